# Reports and one window

**The problem.** A client judged a shard's load by its own round trips, which cannot tell a queue from a noisy machine or a longer route.
[Two estimators](delay-or-queue.md) tried, and [bug 171](bugs/171-delay-taken-for-a-queue.md) stayed open. Nor did a client see that it
was over its quota until its parts were late, so a tight quota [still collapsed](queueing.md#on-real-processes) a shard.

**The result.** A replica tells each member its queue delay, and one window follows that. [The manual](../docs/internals/overload.md#reports-and-windows)
has the rules. Noise no longer sheds calls, and a tight quota no longer collapses a shard. **Still missed:** a shard whose ordinary load
is at a tight quota's limit does not recover in 5 s, and a few outcomes can be unknown.

## What was deleted

| mechanism | its constants |
|---|---|
| Calm rates, with their "modesty" (`calm.rs`) | `MARGIN`, `SLOWEST`, `PERIOD`, `MEMORY` |
| Distance, with its drift and its rounds of standing still (`distance.rs`) | `FARTHEST`, `DRIFT`, `ROUND`, `STEADY_ROUNDS`, `STEADY_ROUNDS_IN_DOUBT`, `DOUBTED_FOR` |
| A target for each kind of request (`trip.rs`) | `QUEUEING`, `COMMIT_QUEUEING` |
| Sending past a full limit (`has_spare`, `could_serve`) | |
| Timing a commit in each shard (`waits`, `held_up`, `wait_for_acks`, `unreachable_at`, `shipped_in`) | |
| Cuts for reads that time out, and the fall to 1 after a stall | |

Eight constants came: `TARGET`, `LONGEST_TRIP`, `UNREPORTED_SLACK`, `DISTANCE_PERIOD`, `RACE_ENDS_IN`, `DELAY_STEP`, `TICK_PER_STEP` and
`DELAY_HOLDS_FOR`. `CUT` names a number that was there. `window.rs` stays, since it paces bulk jobs by the time of whole calls.

## The choices

| we tried or considered | what happened |
|---|---|
| A field in every reply | Not built. A message of its own is sent only when the delay is over 30 ms and has changed, so a shard with no queue pays nothing, and no other reply changes with the level |
| The tick's length, reported to everyone | A flood would shrink every honest window to 1. While any job is put off, the scheduler is sharing fairly, so those who have none waiting are told zero |
| Calling a tick busy if it has 16 messages | One distant client whose reads come in bursts would be told its own round trip. A tick counts for at most 16 times its step |
| A shift of 25 ms, and not 50 | Beside the uneven flood below, the last three seconds saved 95 to 150 a second, against 96 to 103. In one real surge, 50 saved more: 12,600 a second, against 7,800 to 11,600 |
| The quickest trip of the last 250 to 500 ms, and not of the last two | The same under real noise. Without reports it left 1 to 4 outcomes unknown in two simulated overloads |
| Without reports, a fixed 300 ms for a trip | 49 unknown among 340 members, and 988 ms for a call 5 s after an overload. It is now the quickest trip and 90 ms, at the price of [bug 520](bugs/520-no-reports-below-level-3.md) |
| Deleting the check that a commit has time left | It was among the changes in that run of 49. It stays, and has two margins more. Each ended one traced unknown outcome: a short line was empty for a moment, and a queue of 1.8 s was still growing |
| Trusting the reports after an abort for lateness | With a queue that no replica sees, one simulated overload left over 14 unknown. If trips then count for a second, it leaves 9. **So such a queue is still handled worse than it was** |
| A new reason for a no vote | Needless. `Closed` and `Throttled` are no conflict to any release, so a withdrawn part and a swamped replica use those, at every level |

Intake threads can be the bottleneck while ticks are short, so the slowest one's time from read to read counts as a tick. No run isolates that.

## A tight quota

The command is that of [queueing](queueing.md#on-real-processes), for 24 s: two shards, 8,001 a second, and three times that from 6 to 12 s.
Two runs at a time had 16 cores each, of a machine whose cores waited 2 to 4% of their time. The build had the window and switches,
but no intake threads. "Before" is from that page, on another such machine.

| a sixteenth of the quota | saved a second in the surge | its worst second | no votes for a part that never came, thousands |
|---|---|---|---|
| before | 5,540, 5,627, 5,315 | 1,700, 1,300, 1,300 | 225, 129, 200 |
| the window | 6,200, 7,100, 8,500 | 5,200, 5,200, 7,400 | 23, 22, 36 |
| **and a waiting part is given up late, unless finishers ask** | 7,600, 8,800 | 7,100, 8,100 | 5, 4 |
| the window, and a part that two peers have admitted needs no permit | 7,800, 8,600 | 6,500, 7,600 | 28, 34 |
| the window, with a target of 40 ms | 8,800 | 8,200 | 12 |
| the window, both of the first two, and no retained permits | 8,600 | 7,000 | 6 |

No outcome was unknown, and no seal was over 3.9 s old. **The window ends the collapse,** and the rest add about a tenth, which is within
the runs' spread. Admitting what peers have admitted would triple what other shards can leave for one to vote on, and break
`worst_case.rs`. We kept the patience, since it ends most of the aborts and has an invariant: a waiting part gets as long as one that
a replica abstains on, which any author can bring about by citing a made-up version. The runs gave it 200 ms more than that.

**None of those nine runs was back under 250 ms within 5 s of the surge,** and in five calls were still being shed. At this quota a
saturated pair of shards saves about as much as the 8,001 that go on being offered, so the lines hardly drain. One run shed calls even
before the surge. We did not search for the rate that holds for 60 s. With room to spare it does recover, as the next table shows.

## The targets

Each figure is one run, and every audit was clean. The first column of runs is as above. The second had nearly the final code, at 2,000 a second
on 4 cores of a machine with twice the work that it has cores for, where runs differ by a third.

| | on 16 cores | on 4 busy cores |
|---|---|---|
| Three times the rate, 2 shards | 7,800, 9,400 and 11,600 a second. **0, 3 and 1 unknown.** Under 250 ms after over 12 s, 4 s and 5 s | **2,800 and 4,500, against 3,900 and 5,500 before this work.** Normal after 3 to 4 s |
| The same, a sixteenth of the quota | above | 3,400 and 3,200. None unknown. Normal after 3 s; as before the surge after 4 s |
| The same, a 64th | | 2,900, 2,500 and 2,800. None unknown, and normal after 4 to 5 s |
| 1 shard, whole quota; a sixteenth | 16,800; 12,400 and 15,000. None unknown, and normal after 3 to 4 s | |
| 16 shards at 3,000, whole quota; a sixteenth | 3,900; 4,500. None unknown, and normal after 4 s, but for later seconds of up to 636 ms | |
| Harbor at 4,000 with hostile members | 7,700, and none unknown. **Not normal afterwards:** p99 stayed near 800 ms, and later calls failed. Not traced | At 1,100: 2,800 and 1,900, against 2,900 and 2,700 before. Its later failures were of claims whose earlier step had been shed |
| `--faults noise` at 40% | All saved in three runs, with a p99 of 665 to 706 ms | All saved at 1,200 and at 1,000 a second, with 1,051 and 632 ms |
| A burst from 2,600 to 7,800, of 340 members | All saved, with a p99 of 177 ms | |
| `--faults lose-each` at 75% | All saved in two runs. The worst second after the return had a p99 of 95 and 113 ms, against 57 to 71 before the loss | All saved at 1,800, and 105 ms |
| `--liars endless-queue`; `no-queue`, in the surge | 11,800 and 11,800; 12,000 and 11,200. None unknown | 3,200; 4,600 |

**At the whole quota an overload may save less than it did,** since a shorter queue makes smaller batches. Four of four pairs above say so, by 3 to 28%. Two
more pairs, of Harbor at 4,000 for 8 s, do not: 62 and 70% saved, against 46 and 68%. A target of 120 ms made no clear difference there.

The surges lasted 6 s and not 60. The members of the burst were light, and not idle: only the simulator has that. The returning replica had
a small store, and we did not measure what it costs its peers.

## A flood whose parts are small in one shard

This still collapsed after queueing, to between 21 and 52 calls a second of 360. **Our wrong guess** was that the uneven sizes mattered.
Parts that are small in both shards do as much harm. The simulated replicas are 26 times slower than the quota assumes, which the test makes
up for with large parts, and small ones escape that. So 100 deserted parts a second are all admitted, and each needs finishers, which
cost many times what the part did. Their long ticks were then reported to honest members, who yielded to the flood.

| calls saved in each of the surge's last 3 s and later | |
|---|---|
| the window, with a tick reported unless a member's job is put off | 74 to 97 |
| unless any job is put off, a finisher's too | 96 to 105 |
| and a shift of 25 ms, and the final code | 115 to 154 |

That is steady, and about half of the shard, which is the members' share. But nearly every hostile part is still undecided when its
epoch closes, so seals are late, as in [bug 144](bugs/144-seals-behind-a-flood.md).

## Room from the machine

The shared room of 480 MiB holds 3.7 s of about 25,000 parts a second. The permits are bound by the time to clear them, and not by memory, so
they stay the same everywhere. The room is now a third of the memory. **It cannot just grow,** because a replica must hold whatever four peers commit:
members could fill the room of large replicas, and so run a small one out of memory. Peers could agree on a size, but a liar would get
a say. So it stops at 1,200 MiB, which the smallest machine in the sizing guide gets, and which is computed to hold 60,000 a second. A unit test shows 35,000.
No real shard has run at such a rate, and the slow test of memory still runs with the least room.
