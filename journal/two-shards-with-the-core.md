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
