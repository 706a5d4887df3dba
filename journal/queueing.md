# Queueing over quota

**The problem.** A replica used to refuse a part that was over its author's quota. Permits come back at slightly different
times at each replica, so each refused other parts, and the votes split. A split part holds its permits until a timer or
a withdrawal ends it, so more were refused. That is the collapse of [bug 137](bugs/137-unknown-in-an-overload.md).

**The result.** Such a part now waits in its author's backlog. That ends the collapse in the simulator. **On real
processes it only eases it.**

## The design

The invariant is that a waiting part is one that has yet to arrive. It has no entry, permit, lock or vote, and passes
every guard when it leaves. So freezes, changes of the charter, the watermark and the closing of epochs need no new
rule, and an attacker gains nothing that it could not have by sending later.
[The manual](../docs/internals/stalls.md#the-backlog) has the limits. A part that fits its quota pays one test for an
empty map. Each waiting part keeps the time at which it came, so a member's queue delay is the age of its oldest.

| we tried or considered | what happened |
|---|---|
| One line for each member | Parts for a dead shard kept the member's other parts waiting, and `a_backlog_for_one_dead_shard_keeps_no_other_part_from_being_saved` failed. Refusing at once behind stuck permits did not mend that, since a part is stuck only after a second. There is now a line for each pool |
| Leaving in the order of stamps, which is the same at every replica for several connections too | No gain in the simulator: 309 to 332 saved a second, against 297 to 331. A part that fits is admitted as it comes, so only the order of arrival is one order throughout |
| A backlog as large as a member's own room | 102 members' junk could then take 408 of the 480 MiB that are shared. It is 1 MiB, and grows with the member's commits |
| Emptying the backlogs when the charter changes | Needless: its test passed with that line removed, since a part's key is checked again when it leaves |
| Answering a dropped inquiry once its part is refused | The answer would bring a copy of the part. The refusal already makes the author ask again |
| Deleting the early withdrawal of refused parts | Still needed, as a full backlog refuses. A planted row shows that its test fails without it |

## In the simulator

With `Hardware::charges_for_work`, a tick takes as long as its jobs. The costs are estimates. The quota is made tight
with no switch in the product: there are 16 shards, and each part has 200 keys. Two shards have the work, and a silent
liar each. These are calls saved a second, in single runs.

| offered | before | after |
|---|---|---|
| 600 a second, where about 360 could be saved (`calls/tight_quotas.rs`) | 66 | 301 |
| The same, while three members keep their backlogs full | 36 | 221 |
| 750 a second on quicker replicas, with the first design; 550 are saved if the quota is ample | 61 to 101 | 412 to 472 |
| **The second row, if the hostile parts are small in the other shard** | 11 to 58 | about 200 for 3 s, **then 21 to 52** |

In the last row the other shard admits every hostile part, and its finishers probably use up the replicas' time. We did
not trace it, and it has no test.

## On real processes

`ledgerline bench --shards 2 --members 56 --traffic even --liars mixed --rate 8001 --surge 3 --seconds 32`, with seeds 1
to 3, alternating between the builds. The surge is from 8 to 16 s. The machine had 32 idle cores of an AMD EPYC. The two
quotas ran at once, on 16 cores each, and shared its disk. For the sixteenth, `EARNED_QUOTA_BYTES` and
`SHARED_QUOTA_BYTES` were edited before the build.

The search for the highest rate that holds gave no result in the 100 s that we allowed it. So the rate is a guess. Before
the surge, no second had a p99 over 175 ms, and the surge is about twice what the shards can save. Every audit was
clean, and **no outcome was unknown.**

| | whole quota, before | after | a sixteenth, before | after |
|---|---|---|---|---|
| Share of the run's calls saved, % | 75.3, 80.7, 80.0 | 78.4, 78.4, 79.0 | 41.1, 41.1, 40.9 | 53.5, 57.7, 54.8 |
| Saved a second in the surge | 10,574, 12,981, 12,792 | 11,979, 11,944, 12,245 | 4,399, 4,557, 4,517 | 5,540, 5,627, 5,315 |
| Its worst second | 8,400, 11,200, 11,100 | 10,700, 10,500, 9,700 | 3,200, 2,000, 2,400 | **1,700, 1,300, 1,300** |
| Saved a second in the last 8 s | all | all | about 3,300 in each | 4,600, 5,700, 5,400 |
| Seconds after the surge until p99 is under 250 ms | 4, 3, 2 | 3, 3, 2 | never | **never** |
| Oldest seal, s | 4.0, 3.9, 3.8 | 3.9, 3.9, 3.8 | 4.2, 3.9, 4.1 | **4.7,** 4.5, 4.5 |
| Parts queued, thousands, at all honest replicas | | 0 | | 1,696, 1,731, 1,926 |
| Parts refused, thousands | 0 | 0 | 1,728, 1,676, 1,798 | 388, 484, 634 |
| No votes for a part that never came, thousands | 9, 18, 9 | 7, 11, 20 | 17, 19, 14 | **225, 129, 200** |

At the whole quota no part waited, so the builds did the same work. The new build's first run had two later seconds with a
p99 over 250 ms, of 274 and 335.

**Our wrong guess** was that the simulator's cure would carry over. Real shards save 9,600 to 10,600 in the surge's first
second, fall to under 2,000, and never quite recover. The last row suggests why. Once a part has waited past its grace
at some replicas while others have admitted it, the first give it up as never sent. We tried two changes, each alone,
at a sixteenth and with the same command. Neither is kept.

| change | saved, % | a second in the surge | in the last 8 s | unknown | p99 under 250 ms again |
|---|---|---|---|---|---|
| An abandoned part gives its permits back at once | 58.8, 60.5, 53.6 | 6,350, 7,554, 5,830 | 4,815, 5,349, 4,714 | 6, 0, 22 | never |
| In `first_round.rs`, a waiting part is not `is_lacked`, so only the last timer gives it up, as `Throttled` | 63.7, 64.1, 54.9 | 6,824, 6,004, 5,688 | 8,000, 8,026, 5,214 | 0, 0, 1 | nearly; after 6 s; never |

So the permits that abandoned parts keep are not the cause, which was our second wrong guess. The second change brought
the rate back in two runs of three, and is the one to pursue. It breaks the invariant, though: an author could hold keys
for longer by filling its backlog, and no attack has been run against it. Both still fall to between 900 and 4,900 a
second early in the surge, probably because clients send far more than the quota before they see a queue. Replicas'
reports of each member's delay are meant to end that.

[Reports and one window](reports-and-one-window.md) takes up both.
