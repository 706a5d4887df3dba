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
