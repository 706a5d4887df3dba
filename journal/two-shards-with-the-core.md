# Two shards, with the smaller core

**The question.** [The last run on two shards](two-shards-with-planes.md) collapsed at 20,800 a second, and missed *all at once*
at 10,400. Since then clients keep to the pace of a slow replica, one patient's rulings share a batch again, and the voter does
less. One machine runs out of processors below 20,800, so only twelve can say whether that rate holds now, what the voter takes on a
core of its own, and whether three times the limit still collapses a shard.

## The runs

These are of 8143ce50, on 12 VMs of 8 cores, with 340 members in 48 generators on 8 more. Each shard had a liar, and the runs had
`--hostile-percent 6`. Every audit was clean, and no outcome was unknown. *Voter* is the voting thread's time for a part, on the
median honest replica and on the worst. *Stolen* is the most cores that one VM lost to its host, on average over the run.

| setting | offered | for | saved | p50, ms | p99, ms | voter, µs | stolen: replica; members | holds |
|---|---|---|---|---|---|---|---|---|
| local | 10,400 | 120 s | 99.999% | 60 | 130 | 28, 37 | 1.9; 1.3 | **yes** |
| local, another seed | 10,400 | 120 s | 99.57% | 58 | 1,154 | 26, 33 | 1.9; **3.5** | no |
| local | 20,800 | 120 s | 96.2% | 133 | none | 32, 41 | 2.4; 1.9 | no |
| local | 45,000 | 60 s | 24,200 a second | 1,206 | none | | | no |
| all at once, with two replicas down from 20 to 30 s | 10,400 | 60 s | 99.87% | 187 | 1,027 | 29, 40 | 1.8; **3.4** | no |

Three more runs at 10,400 gave no verdict, through faults of our scripts. One's results were deleted before they were merged, though
its replicas' figures survive: 26 and 50 µs, and one replica 10 s behind. One was given too early a start. In the third, new replicas were started
while old ones of the same charter still ran, which we take to be why a shard would not serve.

**A shard's share of the peak holds for 120 s, in one run of two.** The run that held did so although single replicas lost over 4 cores
for seconds at a time. In the other, one host of members lost 3.5 of its 8, and 5,118 of the 5,402 calls that failed were its own.

**All at once is near.** For 45 s, through the failure, every second's p99 was 300 to 500 ms. Then it rose to 2 s. Of the 831 calls that failed, 774
were on one host of members that lost 3.4 cores. The replicas that returned took 36 s to serve again, so we cannot say that they had no part in it.

**An overload no longer collapses a shard.** Offered 45,000, the two saved 24,200 a second, where the last build saved 3,000 to 6,000 of 20,800. The
rate sagged from about 26,000 to 21,000, and a seal was 6.6 s old. We did not measure how soon it is normal afterwards.

## Where the time goes

This is the run at 20,800, which is the one that misses its must. The limits are counted as [before](the-fleets-time.md).

| | the limit | 10,400, which held | 20,800 |
|---|---|---|---|
| reading: p50 / p90 / p99, ms | 2.7 | 17 / 28 / 56 | 30 / 67 / 757 |
| committing | 6 | 42 / 62 / 87 | 93 / 257 / 762 |
| earlier attempts | 0 | 0 / 0 / 0 | 0 / 0 / 128 |
| **A median replica's 8 cores** | | | |
| user space, with merges | 0.45 at 10,400 | 1.3 | 2.1 |
| of which the voter; intake | | 0.24; 0.59 | 0.54; 0.97 |
| the kernel, with the tunnel | 0.63 at 10,400 | 1.5 | 1.6 |
| stolen | 0 | 0.7 | 1.0 |
| idle | | 4.4 | 3.1 |
| a bare round trip: p50; p99, ms | 2.7; 12 | 2.7; 30 | 4.0; 23 |

**What stands in the way,** in order:

1. **A replica that falls behind under load stays behind.** At 20,800, the replica of each shard that lost most to its host, 2.1 and 2.4 cores, ended 63 and
   87 s behind. One of them fetched 196,000 parts from its peers. Beside the liar, every call then needs all four others, and goes at the pace of the slowest.
   Calls began to fail at 24 s. We have not shown that the two began together.
2. **Hosts of members that lose cores.** One such host fails more calls than a rate may lose. With 54 of them, the full fleet will nearly always have one.
3. **The voter** was little over half busy at 20,800, so it no longer binds first.

**The `mixed` liar is mostly absent.** It restarts itself, and under load it seldom gets back. In the second run one shard's liar did not serve from before the first
call until after the last. So these runs price a silent liar that keeps asking for hand-overs, more than one that votes falsely.

**A wrong guess.** Two runs went bad at about 45 s, and we suspected the stores' first merges. In the run that held, merges took up to 3 cores over all
replicas at that time, and the p99 stayed near 110 ms.

## On one machine

This compares 14efdf45 with f251614c. They ran by turns on one VM of 32 cores, for 20 s each, under attack. Every audit was clean. The first run of the
older build waited 1% of its time for its host, and the others a quarter of that or less. The difference holds the smaller core, batches across
hospitals, priority, the longer ticks and the packed history together. Each has its own figures in its own entry.

| shards, and offered | build | saved, % | p50, ms | p99, ms | voter, µs | CPU, ms | KB written | held |
|---|---|---|---|---|---|---|---|---|
| 1, 12,000 | before | 99.89, 99.97, 99.97 | 75 to 119 | 405, 170, 190 | 48, 42, 45 | 2.0 to 2.1 | 33 to 36 | 2 of 3 |
| | after | all but one call | 53 to 56 | 108, 193, 94 | 28, 29, 26 | 1.8 | 30 to 31 | 3 of 3 |
| 1, 16,000 | before | 91.2, 89.1, 90.9 | 375 to 390 | never | 49, 48, 50 | 1.9 | 39 to 40 | 0 of 3 |
| | after | 99.99 in each | 89 to 115 | 794, 396, 299 | 32, 36, 30 | 1.7 | 34 to 38 | 0 of 3 |
| 16, 7,000 | before | 99.99 or more | 74 to 76 | 172, 173, 173 | 137 | 3.8 to 3.9 | 38 to 39 | 3 of 3 |
| | after | 99.98 or more | **92 to 97** | **195, 200, 204** | 115 to 119 | 3.6 to 3.7 | 35 to 37 | 3 of 3 |
| 16, 9,000 | before | 99.89 to 99.90 | 112 to 131 | 425, 334, 289 | 114 to 117 | 3.3 to 3.4 | 37 to 40 | 0 of 3 |
| | after | 99.98 to 99.99 | 119 to 126 | 279, 278, 281 | 105 to 108 | 3.2 to 3.3 | 34 to 35 | 0 of 3 |

The voter gains more live, about 40%, than the three replays' 10, 10 and 6% add up to. Fewer second attempts and fewer reads may be the rest, and we did not
price them apart. **Sixteen shards at 7,000 got slower by 20 ms at the median.** [The longer ticks](the-wires-account.md) are the likely cause. With sixteen
shards a replica has one thread, so its *voter* is nearly all its work.
