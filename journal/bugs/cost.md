# What the fixes cost, all together

Three alternating runs of `ledgerline bench --rate RATE --seconds 15 --liars mixed --hostile-percent 6`, on an idle machine with 32 virtual
cores of an AMD EPYC. 213b7f9 is the version in which the bugs were listed.

| rate | version | saved | p50 ms | p99 ms | replicas' µs for each | held |
|---|---|---|---|---|---|---|
| 2,500 | 213b7f9 | 100% | 12 to 13 | 31 to 49 | 3,700 to 3,840 | 3 of 3 |
| | b432ee3 | 100% | 77 to 80 | 159 to 221 | 6,570 to 6,620 | 3 of 3 |
| 5,000 | 213b7f9 | 100% | 18 to 20 | 40 to 42 | 2,320 to 2,440 | 3 of 3 |
| | b432ee3 | over 99.99% | 139 to 147 | 230 to 249 | 3,110 to 3,150 | 3 of 3 |
| 10,000 | 213b7f9 | over 99.99% | 42 to 47 | 79 to 92 | 1,270 to 1,300 | 3 of 3 |
| | b432ee3 | 88 to 89% | 367 to 385 | over 1% were not saved | 2,390 to 2,430 | **0 of 3** |

No outcome was unknown. So beside liars a commit takes six to eight times as long, and this machine holds half the rate or less. Most of what was not saved at 10,000 was refused as
an overload. Two fixes make most of the difference, and each page has its own measurement: [the commit on six votes](37-ties.md), and
[the wait for witnesses](83-disk-under-a-second-old.md).

[The watermark](98-altered-rows.md) was the last of those fixes. At f1b7a4b, before it, the same runs had a p99 of 211 to 230 ms at 5,000, and saved 90 to 92% of 10,000. On
saturated cores, an independent check saw it save 5 to 12% fewer calls.

## With bugs 111 to 132 fixed too

The same runs, on another day.

| rate | version | saved | p50 ms | p99 ms | within 250 ms |
|---|---|---|---|---|---|
| 2,500 | 213b7f9 | 100% | 14 to 16 | 35 to 40 | 3 of 3 |
| | c7f5eee | over 99.99% | 81 to 87 | 174 to 186 | 3 of 3 |
| 5,000 | 213b7f9 | 100% | 21 to 24 | 46 to 56 | 3 of 3 |
| | c7f5eee | over 99.98% | 167 to 176 | 305 to 373 | **0 of 3** |
| 10,000 | 213b7f9 | over 99.99% | 48 to 54 | 90 to 106 | 3 of 3 |
| | c7f5eee | 77 to 88% | 411 to 1,040 | over 1% were not saved | **0 of 3** |

So 5,000 a second no longer held. But 213b7f9's median was also about 15% longer than on the first day, so these runs do not tell how much of that the later fixes cost.
In the run that saved 77%, 2 outcomes were unknown. Its cores waited for their host about three times as long as in any other run of c7f5eee.

Four alternating runs of b432ee3 and 0299517, which ships the same code as c7f5eee, showed that it was the machine. Both were slower still, and alike.

| version | p99 ms at 5,000 | saved of 10,000 | unknown there, in each run |
|---|---|---|---|
| b432ee3 | 325 to 395 | 66 to 77% | 1, 2, 0, 0 |
| 0299517 | 327 to 423 | 69 to 74% | 0, 3, 0, 2 |

Those unknown outcomes are [bug 137](137-unknown-in-an-overload.md).

## With every fix

The same three alternating runs as at first. 155bf08 is the last change to shipped code.

| rate | version | saved | p50 ms | p99 ms | within 250 ms |
|---|---|---|---|---|---|
| 2,500 | 213b7f9 | 100% | 12 to 16 | 30 to 106 | 3 of 3 |
| | 155bf08 | over 99.99% | 78 to 84 | 162 to 203 | 3 of 3 |
| 5,000 | 213b7f9 | 100% | 20 to 24 | 44 to 54 | 3 of 3 |
| | 155bf08 | over 99.98% | 139 to 201 | 236, 239 and 627 | **2 of 3** |
| 10,000 | 213b7f9 | over 99.99% | 47 to 53 | 94 to 121 | 3 of 3 |
| | 155bf08 | 88 to 92% | 340 to 436 | over 1% were not saved | **0 of 3** |

No outcome was unknown, but the machine was as quick as on the first day, when none was either. In the run that missed at 5,000, its cores waited for their host over ten times as long as in the other two.

## Against 445b97c2

4ab79b24 has the fixes of bugs 147 to 374. The two commits took turns, three runs each, of `ledgerline bench --seconds 25
--hostile-percent 6` with seed 1, on an idle VM of 32 cores. [The results](../../docs/reference/results.md) give each setting's flags.
Every audit was clean, and no outcome was unknown.

| setting | offered | version | saved | p50 ms | p99 ms | attempts each | batched | replicas' + clients' µs | held |
|---|---|---|---|---|---|---|---|---|---|
| attack | 9,000 | 445b97c2 | 99.99% | 105, 89, 86 | 317, 189, 197 | 1.009 | 0.15 to 0.22% | 1,965 + 1,153 | 2 of 3 |
| | | 4ab79b24 | 99.92 to 99.93% | 145, 131, 135 | 438, 405, 406 | 1.038 | 0.04 to 0.05% | 2,205 + 1,163 | **0 of 3** |
| attack | 7,000 | 445b97c2 | 99.99% | 65, 61, 58 | 141, 125, 121 | 1.006 | 0.04 to 0.06% | 2,216 + 1,315 | 3 of 3 |
| | | 4ab79b24 | 99.98 to 99.99% | 88, 79, 91 | 221, 241, 232 | 1.013 | 0% | 2,468 + 1,357 | 3 of 3 |
| failure | 5,000 | 445b97c2 | 99.98 to 99.99% | 40, 42, 40 | 137, 140, 134 | 1.004 | 0% | 2,938 + 1,448 | 3 of 3 |
| | | 4ab79b24 | 99.99% | 50, 49, 53 | 155, 176, 191 | 1.006 | 0% | 3,022 + 1,527 | 3 of 3 |
| distance | 6,000 | 445b97c2 | 99.98% | 219, 221, 242 | 347, 354, 430 | 1.011 | 0.24 to 0.29% | 2,564 + 1,373 | 3 of 3 |
| | | 4ab79b24 | 99.88 to 99.90% | 237, 239, 241 | 566, 574, 590 | 1.031 | 0.02 to 0.03% | 2,754 + 1,461 | **0 of 3** |

Attempts and CPU are medians. So the fixes cost 4 to 8% more CPU and a longer tail, and 9,000 no longer holds, nor 6,000 at a distance.
No rate that holds at a distance was searched for.

The cost was not bisected. Two things show in the figures. The run stores 3% more keys. And batches have all but gone, while retries
have tripled: a ruling no longer shares a transaction with another hospital's, whose parts would show it that claim. So the rulings
of the busiest patients go one at a time, which probably explains the conflicts, up from 9 to 28 in a run to 92 to 132.

## Against 49b5083f

d76375c7 has the first fixes of the bugs from 820 on. The two commits took turns, three runs each, of `ledgerline bench --rate 7000
--seconds 30 --liars mixed --hostile-percent 6`, on an idle VM of 32 cores. Every audit was clean, and no outcome was unknown.

| version | saved | p50 ms | p99 ms | CPU µs each | largest replica, MB | held |
|---|---|---|---|---|---|---|
| 49b5083f | over 99.99% | 91, 79, 81 | 231, 182, 187 | 4,064, 4,007, 3,978 | 256 to 263 | 3 of 3 |
| d76375c7 | over 99.99% | 82, 83, 86 | 187, 192, 189 | 4,028, 4,015, 4,043 | 262 to 270 | 3 of 3 |

3fb7f6ec, which has the later mends too, then took turns with it for 20 s with `--faults lose-each`. No run held, and none left an
outcome unknown.

| version | saved, % | p50 ms | p99 ms |
|---|---|---|---|
| 49b5083f | 98.49, 99.98, 99.99 | 145, 109, 94 | over 1% were not saved, 1,674, 714 |
| 3fb7f6ec | 99.95, 99.99, 99.98 | 101, 93, 92 | 1,386, 873, 880 |

So no cost shows in the main job. Runs at a distance and past the rate that holds were not made. The bound on
backdated writes may matter there, since a part that arrives over 5 s late now waits for two peers' votes.
