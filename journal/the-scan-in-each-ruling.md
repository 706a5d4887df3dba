# The scan in each ruling

## The problem

A fix for deductibles that older clients had miscounted made a ruling scan its patient's voids, unless the enrolment had
recorded its whole deductible. It was meant for old data. But a plain enrolment recorded no whole, so every ruling in the
benchmark took that path: a second round trip, and a scan on all six replicas. Each ruling also read an `origin` row that
only a reloaded consortium can have. No test noticed. A study of a272ed92 found it in a profile, as 22 to 26 of the voting
thread's 77 to 93 µs for a part.

## The options

| option | verdict |
|---|---|
| Make scans cheaper, by finding locked keys by their family | The study's replay went from 61 µs to 47 with the scan kept, and to 43 without it. It is worth doing for other scans, but a ruling would still have two round trips |
| Repair old data once, and have every enrolment record its whole | Chosen. `claim upgrade` does the repair, and a ruling on a deductible that it has not accounted for is refused |

`billing::costs` now pins the round trips, reads, scans, keys and parts of each operation, so the next such cost fails a test.

## The gain by itself

f8809d04 removes the scan and the read, and 6073f67d is its parent. Both enrol as users do. They ran by turns on 32 idle
cores, with `ledgerline bench --shards 16 --rate 7000 --seconds 20 --hostile-percent 6 --liars mixed`. Every audit was clean.

| | p50, ms | p99, ms | CPU for a transaction, µs | held |
|---|---|---|---|---|
| With the scan | 102, 100, 79 | 279, 253, 195 | 3,963; 3,921; 3,795 | 1 of 3 |
| Without it | 74, 63, 61 | 167, 141, 143 | 3,737; 3,547; 3,660 | 3 of 3 |

So it saves about 7% of all CPU, and takes the median p99 from 253 ms to 143. The cores waited for their host for 15, 20
and 1 s in the first row's runs, and for 10, 2 and 1 s in the second's, so the last pair is the fairest: 4% of the CPU, and
195 ms against 143.

One shard was to be measured in the same runs, since the voting thread binds there. It could not load: the check for
duplicates had given a claim more keys than the benchmark's loader allowed for in a batch. That is mended, but these two
commits were not run again.

## What the other fixes cost

A typed submit gained two keys, for the check across insurers and for a later plan's link, and the first usually lies in a
second shard. A ruling gained one key for each approved line. A typed correction went from one round trip to three.

An enrolment no longer takes `details`, so the benchmark's coverage and deductible records lost 190 bytes of filler each.
That flatters any comparison with a272ed92 a little. It does not bear on the table above.

## The whole against a272ed92

2bbbb76a has all of those fixes, freezing and the backlog. The builds ran by turns on 32 idle cores, for 20 s under attack, as above. Every
audit was clean, and the cores waited for their host for 2 to 9 s in each set of three runs.

| shards, and offered | build | p99, ms | CPU for a transaction, µs | held | voter, µs for a part | reads for a transaction |
|---|---|---|---|---|---|---|
| 16 at 7,000 | a272ed92 | 185, 202, 180 | 3,783; 3,756; 3,770 | 3 of 3 | | |
| | 2bbbb76a | 174, 182, 183 | 3,785; 3,827; 3,798 | 3 of 3 | 137 to 139 | 4.1 to 4.2 |
| 16 at 9,000 | a272ed92 | 348, 260, 314 | 3,297; 3,121; 3,283 | 0 of 3 | | |
| | 2bbbb76a | 286, 313, 324 | 3,305; 3,305; 3,351 | 0 of 3 | 119 to 121 | 4.3 |
| 1 at 9,000 | a272ed92 | 568, 300, 356 | 1,984; 1,987; 2,025 | 0 of 3 | | |
| | 2bbbb76a | 108, 115, 106 | 1,995; 2,029; 1,960 | 3 of 3 | 64 to 66 | 4.2 |

One shard gains, since its voting thread was the limit. **Sixteen shards gain nothing,** and take about 1% more CPU: the new keys, and the
second shard in each submit, seem to cost as much as the scan did. They were not measured one by one. At 9,000, the new build also saved a
little less, 99.91 to 99.92% against 99.95 to 99.97. With 16 shards on one machine each replica runs on one thread, so the voter's figure there includes
the network and the log.
