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

**Each round of fixes brought new bugs,** about as many the second time as the first. Most were where a fix met stored data, an older
build, or another fix. So the last fixes should be taken to have some too.

The record of calls did not judge power cuts, full or damaged disks, large values, long scans or HTTP.

## Leads that are not settled

- `status` exits with 6 for a healthy shard that is 600 ms away.
- `/v1/feed?once=true` omits changes that are saved and not yet sealed. Two `watch` commands on one cursor repeat changes.
- By reading: `x12 submit` and `fhir submit` may hide an unknown outcome.
- `--found` could not be run again after a full disk. That was seen once.
- A key that is not UTF-8 in a query reads as absent. A member whose name is also a role's shares that entry of `credit`.
- The note by which [bug 198](bugs/198-two-primaries.md) finds another plan's claim has a claim's key, encrypted for the hospital, in a
  table with no region. No one has judged that against the promise on regions.
- A day of service after its own `BHT04` is accepted, and `:`, `*` and `^` in a `CLM01` become spaces.
- A long sweep of the simulator still exits with 1 for paths that it did not reach.
- What the fixes cost has not been measured. Rulings read more keys, and their batches now split by hospital.
- Two fixes stop short of their promises, with no test to show it. Without pseudonyms, replicas let a correction change a place that its claim
  did not state ([210](bugs/210-two-rules-too-weak.md)). A doubt beside a stated share holds a run, but not `claim adjudicate` ([204](bugs/204-guess-saved.md)).
- No independent check has seen the keyrings' third fixes, or what was changed after the last check above.
