# What the fixes cost, all together

Three alternating runs of `ledgerline bench --rate RATE --seconds 15 --liars mixed --hostile-percent 6`, on an idle machine with 32 virtual
cores of an AMD EPYC. 213b7f9 is the version in which the bugs were listed. No outcome was unknown in any run.

| rate | version | saved | p50 ms | p99 ms | replicas' µs for each | held |
|---|---|---|---|---|---|---|
| 2,500 | 213b7f9 | 100% | 14 to 16 | 32 to 100 | 3,660 to 3,770 | 3 of 3 |
| | f1b7a4b | over 99.99% | 73 to 79 | 150 to 174 | 6,590 to 6,700 | 3 of 3 |
| 5,000 | 213b7f9 | 100% | 20 to 21 | 42 to 50 | 2,310 to 2,370 | 3 of 3 |
| | f1b7a4b | over 99.99% | 125 to 137 | 211 to 230 | 3,070 to 3,150 | 3 of 3 |
| 10,000 | 213b7f9 | over 99.99% | 41 to 50 | 84 to 96 | 1,250 to 1,280 | 3 of 3 |
| | f1b7a4b | 90 to 92% | 284 to 331 | over 1% were not saved | 2,150 to 2,230 | **0 of 3** |

So beside liars a commit takes five to seven times as long, and this machine holds half the rate or less. Nearly all that was not saved at 10,000 was refused as
an overload. Two fixes make most of the difference, and each page has its own measurement: [the commit on six votes](37-ties.md), and
[the wait for witnesses](83-disk-under-a-second-old.md).
