# Letting readers pass a waiting write, and shortening a hot update

Two targets for [hot keys](hot-keys.md) were missed at 14,000 a second. We logged every attempt in the clients, every hold on the hot record, and every tick with its wait for a
processor. All runs are of 16 shards on 28 cores, where that rate is near the peak, and the host's speed drifted from one run to the next.

## Why a much-read record collapsed

**Wrong guesses.** The hot shard's replicas used 30 to 50% of a core as the collapse began, so they were not short of one. And the writer was seldom overtaken until the machine had drowned.

**The cause** was readers that could not commit. A write waits about 100 ms for the readers before it, and parks new reads meanwhile. They are released as a herd of a thousand or more.
If the next update is in that herd, as it often is at 3 a second, it is quick to be stamped, and most of the herd queues behind it with the version that it is about to replace. In many
tenths of a second every one of 1,000 to 2,400 attempts aborted. That work slows the machine, which lengthens the next wait, which makes a larger herd. So the old code either stays clear of it or falls in for good.

| option | verdict |
|---|---|
| Let the write pass earlier readers | Gives up strictness, as before. |
| Make an abort cheaper | Might halve the waste, and leaves the loop. |
| Stamp the write ahead, and park reads from its arrival | Needs a guess at the lead, and lets a future timestamp gain an attacker something. |
| Stamp the reader with the time of its reads | Chosen. It passes the write, which is waiting for such readers anyway. No voting rule changes. |

A timestamp goes back by half the grace at most. With no such bound, a tenth went back over 120 ms at 15,000 a second, and would have had little or no grace left.

| `--rate 14000 --seconds 8 --traffic hot-read`, alternating | slowest update | others saved | their p99 | attempts each |
|---|---|---|---|---|
| before | 3.4 s; 3.0 s; 227 ms | 87%; 98%; 100% | never; never; 222 ms | 1.43; 1.39; 1.04 |
| after | 154; 331; 371 ms | all | 131; 175; 240 ms | 1.01; 1.01; 1.02 |

**What failed.** The first version had slowest updates of 384, 1,586 and 445 ms. Early readers make the write wait longer, and a trace showed reads giving up on it, which cost 474 aborts at once.
So they now stay parked for the grace. And a writer that lost twice rested for a multiple of a race that had itself taken 250 ms, so a rest now counts from the start of the race.

**What is left.** While the old code stayed clear, its slowest updates were quicker: 121 to 241 ms. Each update takes one turn of the herd, and one that loses to another takes a second, so
four that collide could still take over a second. At 16,000 a second, past the peak, the first version saved 99.95% of the rest, and one update of 22 ended as a conflict. Keeping the herd parked until a
loser has tried again would bound that. We did not build it: a loser that is resting would stall a record that thousands update. The first write of a record that everyone remembers also costs some 1,000 aborts, once.

## Where a hot update's 9 ms went

At 11,000 a second the first replica voted 1.1 ms after the send, the third or fourth after 2.7, and the last after 4.8. Its sync and the way back took 4.2 more. A replica was deaf to the express
lane for the last 2 ms of each rest. And each commit released the parked reads of other clients, who lost to the next update in the winner's run, each with a tick and a sync in its way.

Runs differed by more than the changes did, so we switched between them every 270 ms within one run of 26 s at 12,500 a second.

| | updates a second | lost attempts a second |
|---|---|---|
| before | 90 | 411 |
| reads stay parked through a run, and an outcome goes with the next update | 106 | 253 |
| listening to the end of the rest | 118 | 434 |
| **both** | **128** | 288 |
| both, and losers in the ordinary lane | 111 | 349 |
| both, and rounds put off until something comes by express | 104 | 353 |
| all four | 74 | 300 |

A shorter scheduler slice for the hot shard's replicas, tried the same way at 15,000 a second, gave 51 against 46, which is within the noise.

**The target is still missed near the peak.** Whole runs of `--rate 14000 --seconds 8 --traffic hot-update` gave 89, 77 and 98 a second, alternating with 57, 49 and 73 before. Versions with other
rests gave 121, 90, 27, 85 and 74, beside 76, 92, 76, 90 and 67. In the run of 27 all traffic was slow, and we did not find why. At 8,000 one run gave 112 against 99. The first second, while
every client dials its express lane, has about 40. What remains is the queue for a processor: on the main job at 21,000 a second, a small tick took 0.7 ms of one and waited 1.8 ms for it.

The "after" runs of hot traffic also have the warmed heap, and most "before" runs do not. On the main job, `--rate 18000 --seconds 8 --liars mixed --hostile-percent 6`, both had it. A transaction cost
1,316, 1,374 and 1,369 µs against 1,297, 1,360 and 1,367, and p99 was 86, 122 and 109 ms against 260, 94 and 111.

**Afterwards**, rounds were made to [lengthen sooner](first-touch.md) and the benchmark to use more generators. At 137207f, on 32 cores, the slowest update of the much-read record then took 1,117, 1,428 and 477 ms, and the hot record
served 117, 103 and 85 a second. We suspect the longer rounds, since a write waits a turn of the herd, but did not alternate the two.
