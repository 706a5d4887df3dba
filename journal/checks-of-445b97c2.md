# Independent checks of 445b97c2, and of the first fixes

Each check used only the shipped programs, as separate processes, on three cores of a shared machine. Each find has
[a page](bugs/README.md#found-at-445b97c2-or-since), or is on the page of the fix that caused it. Expected amounts are model-labelled.

| check | minutes | finds | what held |
|---|---|---|---|
| The core, with a record of calls against the promises | 55 | 4, all of availability | 111,725 calls under 117 spells of faults, with liars, 10 splits and round trips of up to 150 ms. None was lost or wrong |
| The clients | 25 | 8 | 4,053 claims across splits, 89 killed runs and crashes of PostgreSQL |
| The connectors | 17 | 10 | All 11 liars beside faults, and full shards |
| The operator's tools | 30 | 11 | 34,700 calls and 399 backups under splits, replacements and restores |
| The fixes of keyrings | 18 | 10, of which 3 were new | Killed `keys` commands |
| The fixes of recovery | 22 | 9, all new | 1,143 transfers through a salvage and a reload |
| The fixes of clients, and level 2 | 20 | 9, of which 7 were new | 22,993 calls through a rolling upgrade, a rollback and the raise |
| The fixes of billing | 13 | 13, of which 10 were new | 165 stays that 445b97c2 had stored |
| The second fixes of keyrings and recovery | 6 | 9, all new or worse | |
| The second fixes of clients | 10 | 10, of which 8 were new | 2,014 nested transactions under faults |
| The third fixes of clients, and the second of billing | 5 | 5, all new or reopened | Killed imports, and listings across a split |
| 57e48e40, with a record of calls against the promises | 50 | 10, of which 9 were in joined functions | 114,929 calls by Python and HTTP under 130 spells of faults, with power cuts and bad disks |
| Its keyrings and the operator's tools | 40 | 12 | Upgrades and reloads from both releases |
| Its billing | 50 | 10 | 160 drawn histories |
| The next fixes of clients | 15 | 8, of which 4 were new | 4,995 calls beside a liar |
| The fixes of starts and clocks, twice | 17, 13 | 6 and 6, of which 3 and 4 were new | 28,143 calls under faults |
| The fixes of full disks | 20 | 5, of which 4 were new | A rollback to 445b97c2 |
| The fixes of repair and copying | 18 | 4 | 3,299 calls through damaged folders |
| The next fixes of keyrings and recovery | 15 | 9, of which 4 were new | |
| The next fixes of billing, twice | 7, 10 | 12 and 12, of which 8 and 7 were new | |
| The core of 4ab79b24, with a record of calls against the promises | 60 | 1, of a full disk | 216,453 calls with liars, mixed builds, the rise to level 2, five splits and power cuts |
| Its clients and billing | 60 | 14, of which 6 were new | 5,280 effects in mirrors and feeds, 470 drawn accounts, and about 90,000 calls in Python |
| Its operator's tools | 60 | 10 | Upgrades from both releases, 682 backups and 7 reloads |
| The fixes of stalls and folders | 30 | 4 | 129,948 calls beside liars and 445b97c2. At 100 ms on shared cores, 23 were shed |
| The last fixes of billing | 30 | 16, of which 14 were new | 655 claims through 21 faults and 2 splits. One fix was [taken out](bugs/179-secondary-outlives-primary.md) |
| The last fixes of keys and clients | 30 | 6 | 5,304 keyed calls under faults, and 15,080 trees of joined functions |
| The last fixes of full disks | 27 | 5 | |

**Each round of fixes brought new bugs,** about as many the second time as the first. Most were where a fix met stored data, an older
build, or another fix. So the last fixes should be taken to have some too.

## Leads that are not settled

- A day of service after its own `BHT04` is accepted, and `:`, `*` and `^` in a `CLM01` become spaces.
- Billing's property test no longer draws two late charges of one day and price. An independent check judged that weaker.
- No vote checks a ruling's read of another hospital's void, so two replicas that are behind and three slow ones can hide it.
- One call that writes in a full shard may fail its whole batch. A transaction that does nothing is denied as empty.
- A member whose name is also a role's shares that entry of `credit`.
- A copy of 4 MB over 1 Mbit/s did not end in 170 s. Two replicas that swap their ports never move.
- With under 12 MiB free, a shard's writes end as unknown. After a long outage on a small disk, its seals can lag for hours.
- Calls to a shard that is down can raise after 9.5 s, where the manual says 5. A `CLM01` that is resent in lower case is paid again.
- A split's child reports `catching_up` until its birth, which may fire an alert. A disk that was 84% full of large values was let split.
- An original and its correction in one `transaction` Bundle are not saved. An 835 now writes a note, and so may fail on a full shard.
- A hold is lost without warning if its record's shard and the keyring are both lost, as [bug 311](bugs/311-reload-forgot-holds.md) says.
- No check has reached the start that an exhausted replica puts off.
- No independent check has seen what was changed in each area after its last check above.
