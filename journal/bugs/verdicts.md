# Verdicts on what was admitted or glimpsed

At 213b7f9 the documents admitted some shortcomings, the journal left others open, and a few were seen only once. An independent
check held each against the code and [the promises](../../testkit/promises/list.md), which are named here as B7, D17 and so on.

| verdict | meaning |
|---|---|
| **fixed** | It was a bug, and has a test that fails without its fix |
| **open** | It is a bug, with a test that is expected to fail |
| **no promise** | It breaks none, for the reason given |
| **no fix** | None exists, for the reason given |
| **limit** | Only more speed, or a new feature, could mend it |
| **not shown** | It could not be tried |

A verdict that names neither a bug nor a test rests on reading alone.

## Where the documents promised less

This is what they said at 213b7f9. TM is the threat model.
"Brief" means less than the brief. "New" means less than README.md and TM promised at 870e621.

| ↓ | the documents said | less than |
|---|---|---|
| 1 | Promise 4 has exceptions. One is at **five** working replicas: a 3 to 2 vote beside another shard's outage waits, and a member can arrange it (TM). With four, a tie ends as unknown and stops seals, snapshots and feeds, and a mere crash beside a silent liar usually leaves one (README). | New: five sufficed "whatever other clients do". Brief, since the documents call four a quorum |
| 2 | While members stall on a much-read record, most of its updates can fail, so do 4 to 40% of other calls, and "some outcomes have been left unknown" (README). `stalls.md` still promises 2 s. | Brief (B7, B13). New: it was "up to 1.4 s" |
| 3 | A damaged disk beside a liar can stall a busy shard: half saved, a ninth unknown, 19 s to serve. A shard "loses half of its throughput or more" after a crash beside a silent liar (README). | Brief (B7, B14). New: only a lost disk stopped seals, and "other keys still commit" |
| 4 | A starved client can overrun 5 s or end unknown (README); `promises.md` lists unknowns and refusals with a quorum. "Seals within 6 s at any speed" and a lane for parts over 4 MiB are not promised; greedy readers get others' scans and feeds "mostly refused"; a member that is cut off can be charged, and kept from contended keys for 200 s (TM). | Brief (B7). The TM items are new |
| 5 | "Any member can still keep a counter from being read", except in a snapshot (reading, README). The guide says that a balance can be read "however many payments it is taking". | The guide, and the spirit of B13 |
| 6 | The only way out of a tie beside a lost disk and a liar is a waiver, which can reverse a saved transaction (operating). | Brief (B2, B17) |
| 7 | Three lost disks stop a shard for good, and backups do not restart it (TM). | B17, though beyond one fault |
| 8 | A transaction that only reads has no proof unless asked. **Two** leaked retired keys forge a proof of votes (TM). | New: all had proofs, and it took four keys. The first is also less than B1 |
| 9 | An attempt that fails may see a state that never existed (TM), and a batched call sees others' uncommitted writes (guide). | New. The second is less than B4, for a batch that aborts |
| 10 | Every touched shard sees transfers' accounts and amounts, and consulted fields, such as a contract's fees (TM). | New: it saw only the nets |
| 11 | 60,000 has "little slack", and none for two faults in a shard; nothing over 11 GB a replica was run. One machine fell from 17,000 to 12,000 (README). | Brief (B11); the last is new |
| 12 | A disk that is under a second old can pass as current, and vote; so can a stale one with a wrong clock (TM). | User (B16) |
| 13 | A partial refund is in no 835. A secondary FHIR Claim is priced as if no other plan had paid, and replicas do not enforce it for X12 (x12, fhir). | D61 and D62, as a user would read them |

And these are the verdicts.

| | what | verdict |
|---|---|---|
| 1 | Ties, and a vote of 3 to 2 at five replicas | **Fixed:** [37](37-ties.md) |
| | Four replicas wait at 3 to 1, beside a rival that another shard's outage has stranded | **No fix:** two histories look the same to them, and end differently. B7 excludes it, since a shard has lost its quorum. `four_still_wait_beside_a_rival_that_another_shard_has_stranded` |
| 2 | Stallers on a much-read record | In part **fixed:** [56](56-reader-splits-its-acks.md), [86](86-overdrawn-writer.md), [96](96-stock-of-appeals.md). The rest is **open:** [64](64-much-read-record.md), [65](65-stallers-on-skewed-keys.md), and at over 100 ms [88](88-queued-readers.md) |
| 3 | A damaged disk or a crash beside a liar | **Fixed:** [42](42-ready-too-soon.md), [37](37-ties.md) |
| 4 | Unknowns and refusals beside a quorum | **Fixed:** [66](66-shed-after-outage.md), [78](78-refused-after-a-stall.md), [95](95-overload-that-feeds-itself.md) |
| | A starved client overruns its time | **No fix:** a thread that is not run can neither return nor hear an outcome. `outcome` settles it afterwards |
| | Seals at any speed, large parts, greedy readers, lock time | See [below](#what-the-threat-model-does-not-promise) |
| 5 | Any member can keep a counter from being read | **Fixed** where replicas are within 70 ms and shards are alike, and **open** otherwise: [49](49-hidden-credits.md). What that costs the adds is **open** too: [92](92-open-pauses.md) |
| 6 | The waiver can reverse a commit | **Fixed:** it is gone, with [the ties](37-ties.md) |
| 7 | Three lost disks stop a shard | **No fix:** a commit may have just 4 voters. If three lose their disks and the fourth lies, no one can know of it, so going on could reverse it. It is beyond the faults allowed. Reloading from backups was **fixed:** [15](15-lost-shard.md) |
| 8 | A transaction that only reads has no proof | **No promise:** B1 is about writes, and one who asks gets a proof |
| | Two leaked keys forge a proof of votes | **No fix:** [an author can gather honest commit votes and still abort](../../docs/concepts/guarantees.md#how-many-keys-forge-a-proof). It takes two faults in a shard, and a receipt takes four |
| 9 | A failed attempt sees a state that never existed | **No promise:** each value was committed (B4), and nothing of the attempt is saved or reported (B3, D6) |
| | A batched call sees the writes before it | **No promise:** a batch is one transaction of one member, and is asked for. Nothing is reported until it is saved (D13). `a_call_that_fails_writes_nothing_and_its_failure_is_checked_with_the_batch` |
| 10 | Every touched shard sees transfers, and consulted fields | Regional accounts were **fixed:** [13](13-regional-accounts.md). The rest is **no promise:** a charter is refused if either would take anything out of its region (B9) |
| 11 | 60,000 a second, and 20 TB | **Limit,** and **not shown** for this version |
| 12 | A disk that is under a second old, or a stale one with a wrong clock | **Fixed:** [83](83-disk-under-a-second-old.md). With two bad disks at once beside a liar, which is beyond the faults allowed, there is [**no fix**](../../docs/internals/protocol.md#two-bad-disks-beside-a-liar) |
| 13 | A partial refund is in no 835 | **No promise:** D61 is about what the insurer paid, and a refund is the hospital's payment. A later void's reversal includes it |
| | A secondary FHIR Claim is priced as if it were the first | **Fixed:** [20](20-secondary-fhir-claim.md), [21](21-secondary-837.md) |
| | Replicas do not enforce what other plans have left | **Limit:** no member sees another's rulings (D56), so the amounts are the hospital's word. The insurer checks them when it rules |

## What the threat model does not promise

[That page](../../docs/concepts/guarantees.md#what-is-not-promised) has each in full.

| what | verdict |
|---|---|
| Secrecy from operators | **No promise:** D22 binds members as clients, and B9 bounds what an operator holds. To hide values from it is a feature |
| Secrecy of metadata | **No promise:** D21 is about keys, values and amounts in headers, proofs, logs and metrics. See row 10 |
| Protection from an authorized writer | **No promise:** B5 is about writes that are forbidden |
| A consistent view in an attempt that fails | Row 9 |
| Fairness | **No promise:** B7 says that a call ends, and a conflict is an end. Where others make calls fail in bulk it is a bug: [64](64-much-read-record.md), [65](65-stallers-on-skewed-keys.md), [97](97-all-the-lines.md) |
| A lane for parts over 4 MiB | **Limit:** such a part is refused with no effect while a crowd fills the shared room. Room of its own for each member's largest part is more memory. `attack_43` |
| Seals within 6 s at any speed | **Limit:** the bound holds while hostile members commit under 13,000 a second in one shard. Beyond that it takes faster clearing |
| A member that is cut off is charged lock time | **No fix:** a part that is lost and one that is withheld look the same. That the charge kept it from writing was **fixed:** [86](86-overdrawn-writer.md) |
| Full speed against greedy readers | That they could stop a shard was **fixed:** [52](52-scans.md), [59](59-work-for-no-one.md). An equal share of a busy replica is a **limit** |
| An audit at full speed beside a liar | **Fixed** as far as it can be: [75](75-slow-audit.md). A liar that is a little slow looks like a distant replica |
| A bound on disk | **Limit:** quotas on storage are a feature. What filled disks without storing anything was **fixed:** [47](47-memory-and-disk.md) |
| Floods below TLS | **No fix** in a replica, whose link is full before it sees a packet. It is a partition, and loses nothing |

## What the check from outside had found

From [its earlier runs](../promise-runs.md#what-it-had-found).

| what | verdict |
|---|---|
| Refusals and unknowns on a machine with 4 to 21 times the work that it has cores for | **Fixed** up to about 5 times: [66](66-shed-after-outage.md). Beyond that it is the starved client of row 4 |
| Calls shed at 100 a second, behind hot keys, or after one slow commit | **Fixed** before 213b7f9, and further by [66](66-shed-after-outage.md) |
| Keys held while the liars stayed | **Fixed:** [37](37-ties.md) |
| One contended call in a thousand ended as unknown | **Fixed:** an author [withdraws](../../docs/internals/protocol.md#2-voting) a part that waits, and [66](66-shed-after-outage.md). `an_author_that_is_kept_waiting_gets_an_abort_before_its_deadline` |
| `NoQuorum` beside five replicas, once | Two causes were **fixed:** a refused snapshot, before 213b7f9, and [62](62-lookup-marks-replicas-out.md). That run's record is gone, so which it was is **not shown** |
| A commit that ended as unknown, once | **Fixed** before 213b7f9. `attack_31` |
| A shard that stands still for just under a second | **Fixed:** [78](78-refused-after-a-stall.md) |
| A restart ends a snapshot early | **Fixed:** [67](67-old-addresses.md), [101](101-copies-end-snapshots.md) |
| Lost disks end a snapshot early | **Open:** [130](130-snapshot-held-by-too-few.md) |
| Service came back 11 s after all connections had died silently | **Fixed:** [112](112-silent-connections.md) |
| A call of 5.1 s with a quorum, on busy cores | **No promise:** through the gateway the check timed a transaction's reads and its commit as one call, and each of those requests has 5 s. That seed was run again with each one timed. The longest of 600 took 4.5 s, and no call through the library took over 2.8 s of its 3. The check now times each request of a contended transaction |
| Calls on keys of their own are refused beside a liar, where replicas wait for a core twice as long as they run | **Open:** [133](133-own-keys-on-four.md). A tenth to a fifth of them were, with no effect and within 5 s. Those that were looked at named two shards, and replicas had cast over a thousand votes for a full [window](../../docs/internals/stalls.md#the-quota). At half the load on the same cores none was. That many were called conflicts was **fixed:** [109](109-short-wait-for-a-slot.md) |

## What the journal left open

### [Reading the protocol as an attacker](../protocol-review.md)

| reading | what | verdict |
|---|---|---|
| 1 | Enough members together keep a replica busy | Greedy readers, above |
| 1 | One vote reads 1,000 MiB | **Fixed:** [52](52-scans.md). `one_part_or_check_has_only_so_many_documents_loaded_and_the_next_gets_further` |
| 1, 7 | A liar sends good signatures under ever new roots | **Fixed:** [59](59-work-for-no-one.md). `a_liar_buys_only_so_many_verifications_with_good_signatures` |
| 1 | A liar that claims to keep up leaves the fifth behind | **No promise:** the four that keep up are enough (D2), and the fifth copies. Its history is kept for it: `one_that_claims_to_have_everything_leaves_no_replica_behind` |
| 2 | A seal with a retired key's signature | **No promise:** the seal is true. A client verifies each receipt against the chain, and asks all six |
| 3, 4 | Passing over, trust, strikes and slow votes | Those mechanisms are gone |
| 4 | One member fills the room for parked reads | **Fixed:** [97](97-all-the-lines.md) |
| 4 | A key that is retired before it was admitted stops | **Fixed:** [85](85-lost-disks-in-a-rotation.md). No key is replaced until its predecessor's time is sealed, which admits it |
| 4 | Members' background reads go ahead of a peer's pages | **Fixed:** [103](103-members-ahead-of-pages.md) |
| 4 | Any 2 peers vouch for a page | **Fixed:** [84](84-misled-copier.md). That the same two could mislead a client is [98](98-altered-rows.md), which is fixed too |
| 5 | A liar slows an audit; a key is wrongly called taken; a liar floods a client | **Fixed:** [75](75-slow-audit.md), [6](06-free-key-called-taken.md), [53](53-unasked-replies.md) |
| 6 | Spilled transactions come back; a dead shard takes the finishers; a listing does not fit | **Fixed** by the seventh reading, and [45](45-held-up-seals.md) |
| 7 | A very busy client loses the saving of batches beside garbled MACs | **Limit:** beyond 2,000 a second its signatures are verified singly, each root once |
| 8 | An attempt keeps its room in one line while it waits in another | **Fixed** before 213b7f9: it holds no slot while it waits |
| | A liar stops pruning | A liar alone cannot. Beside an outage there is **no fix:** it looks like an honest replica that needs that history. `a_liar_that_claims_to_lack_everything_stops_pruning_only_during_an_outage` |
| 9 | A writer makes each read of its record take a second | **No promise:** D14 allows the second. `a_read_waits_out_a_run_of_updates_but_not_for_ever` |
| 9 | Parked reads fill a tick | **No promise:** their number has a bound, and each look is charged to its member |
| 9 | A client whose clock is behind has an early attempt aborted | **No promise:** the next is not early, and a client corrects its clock ([57](57-clock-beside-four.md)) |
| 9 | A replica keeps the most memory that it has needed | **No promise:** D24 asks for a bound, which [there is](../../docs/internals/stalls.md#the-sum) |
| 9 | Honest members of the random simulator never stamp early | **No promise:** no rule depends on how a stamp was chosen. `distant_calls` does stamp early |
| | A stock of old appeals against one write | **Fixed:** [96](96-stock-of-appeals.md). It broke D17 |

### Other pages

| page | what | verdict |
|---|---|---|
| [Rules](../declared-rules.md) | Before the first acceptance, either party can spoil the contract's fees | **No promise:** those fees price nothing (D50). It stops only a contract that the same party could refuse to make |
| | An 835 repeats what the hospital's document said | **Fixed:** [28](28-misleading-documents.md) |
| [Windows](../windows.md) | Each hostile member gets one stall, or delivers just in time | **Open:** [65](65-stallers-on-skewed-keys.md) |
| | An honest member is charged | Lock time, above |
| | Two dead shards fill a member's window | **No promise:** a part that needs neither is refused with no effect, and is saved a second or two later. `a_backlog_for_a_dead_shard_leaves_a_members_other_parts_room` |
| | A crowd that commits is an overload | **Limit** |
| [Unknown outcomes](../unknown-outcomes.md) | A starved thread, or one that stops just after sending | Row 4 |
| | Brief calls are shed for 10 s after one slow commit | **Fixed:** [66](66-shed-after-outage.md) |
| | Second rounds under load | **Limit:** with [six votes](37-ties.md) they are usual beside a liar |
| [Long overloads](../long-overload.md) | Lost packets and overload put the seals behind; a sudden overload takes 10 s to clear | That an overload fed itself was **fixed:** [95](95-overload-that-feeds-itself.md). How fast a backlog clears is a **limit.** Neither run has been repeated across machines |
| [Batches](../batches.md) | Only one client's calls are merged; culprits keep batches small; all wait for a slow closure | **Limit:** each costs only time (D13). `a_call_that_conflicts_for_ever_on_a_key_of_its_own_lets_the_others_through` |
| | A batch that meets a lost quorum is unknown to all its calls | **No fix:** it is one transaction, which that shard may have committed. B7 excludes it. `an_unknown_outcome_reaches_each_call_at_its_own_deadline_and_the_batch_goes_on` |

## Seen once, or never explained

| what | verdict |
|---|---|
| A replica said that it served for 6 s after its disk had been full, and then exited | **No promise:** it did serve. Its votes are in the log, and a failure of the store shows at its next write or flush, after which nothing leaves. `a_full_disk_stops_a_replica_cleanly_and_it_comes_back_once_there_is_room` |
| A function of 3.1 s failed as "too few replicas" | The blame was **fixed:** `a_function_that_uses_up_its_time_does_not_blame_the_replicas`. It is still not sent, since it might end as unknown (D18) |
| `outcome` took over its time to say "expired" | **Fixed:** `an_outcome_that_has_expired_is_called_so_within_the_timeout` |
| A liar's `Outcome` cost its receiver 30 messages | **Fixed:** [59](59-work-for-no-one.md). `a_liar_cannot_have_a_peer_ask_all_the_others_about_every_outcome_that_it_makes_up` |
| [386 calls refused](../long-runs.md#half-an-hour-under-attack) in a long run, and [4,135 unknown](../five-vote-fleet.md#faults-by-turns-and-a-power-cut) on the fleet | **Not shown:** neither record was kept. The first looks like [66](66-shed-after-outage.md). The second run had [ties](37-ties.md), a backlog like that of [95](95-overload-that-feeds-itself.md), and a power cut, in which unknowns are allowed |
| An offer that a killed run left open misleads the benchmark's audit | **No promise:** the ledger is right, and the audit errs towards alarm. [The fleet's page](../../docs/reference/fleet.md#running-on-much-data) says to begin again |

## What no one had examined

| what | verdict |
|---|---|
| The server's three stages side by side | Nothing leaves before it is synced. See [below](#the-three-stages) |
| A liar that slows a copy | **Fixed:** [94](94-liar-slows-a-copy.md) |
| A silent partition on real sockets | An independent check made such cuts, one-way ones too, and found no lost write and no wrong answer |
| A forked Python process under load | Nothing was wrong. `test_forks_in_the_middle_of_calls_disturb_neither_side` |
| The service units under systemd | An independent check ran them through the runbooks, in an emulated machine. What it found is **fixed:** [77](77-service-unit.md) |
| The console, as an attacker | Read, and not tried in a browser. What members write becomes only text nodes, the one link is a `data:` download, and its policy allows no other origin and no inline script |

### The three stages

Side by side, three things differ from [one thread](../free-running-stages.md).

| | why it is safe |
|---|---|
| A tick's immediate messages leave before its sync | They bind no one. A tick that signs nothing is not synced on one thread either, and the simulator always sends them first |
| The voter is a tick ahead of the log, and may write to the store | The store takes only what is sealed, and a spill, which no start reads. To a crash the two ticks are one. The log takes them in order, and prunes only after a sync |
| A stage fails while the others run | Only `Effects::persist` gives out what can be signed, so a failed sync sends nothing. The log's error is reported before the voter's, and ends the process |

A change of the charter, a step back of the clock and a stop each join the stages first, and what had been read is judged again.

A copy of the server was then made to run side by side always, and to join and part about once a second. One shard ran beside a liar at 150 calls
a second, through power cuts that lost unsynced writes, kills, and full, frozen and old disks. Every call was recorded and judged.

| run | faults | saved | lost or wrong | on time |
|---|---|---|---|---|
| One sync in ten held back by 25 ms, on cores shared with two compilers | 17 | 13,043 | none | 21 calls on keys of their own were shed |
| The same seed, without either | 21 | 20,275 | none | all |

No test in the project strikes a replica while its stages are apart, since that takes a load which a small machine cannot offer.

## Two more that did not show

| what had been noted | finding |
|---|---|
| A replica that was 11 s behind said that it was serving | That is its phase, in which it still votes. It is not ready, which is what `/readyz`, `status` and the console go by. `one_that_is_slow_to_copy_does_not_say_that_it_is_ready` checks that |
| By estimate, made-up parts in a liar's hand-over hold a starter's reports back for 5 to 10 s | With 20,000 such parts in the simulator, its first report came after 2.5 s. That counts no processor time. `made_up_parts_in_a_hand_over_do_not_hold_a_starters_reports_back` checks it |
