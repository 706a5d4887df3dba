# 531. A revival's check read all that every other shard had spilled during the outage

**How it showed.** An independent check worked out what the lists cost. A stranded transaction holds up the other shards' seals, so they spill all that
they commit. Each of their replicas went through all of that on its voting thread, for each of six askers, at most 512 transactions or 1 MB a page, and
one page at a time. Forty minutes at 35 MB/s make 84,000 pages. That computes to 10 minutes at the quota for reading, or 42 minutes with round trips of
30 ms, first for the witnesses and then again for the lost seats. Meanwhile those shards' disks fill.

**Cause.** The list ran until the time of the check, although a shard that is down commits nothing.

**Fix.** The table notes its newest commit with each shard, and a list ends there. In the test, 2,560 commits during the outage took 3 pages, and now add
none. The figures above are computed, and were not measured.

**What is left.** If nothing was stranded, the other shards go on sealing, and their history is still read to its end. That has headers and no documents,
and is read in the background, 4,096 or more transactions a page.

**Test.** `the_check_does_not_go_through_what_another_shard_has_spilled_during_the_outage`.
