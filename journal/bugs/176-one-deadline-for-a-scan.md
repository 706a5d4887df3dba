# 176. A snapshot's scan or listing that needed over 5 s always failed

**How it showed.** An independent check of the clients scanned 2,500,000 records in one call, which ended as unavailable
after 5.0 s. In calls of 10,000 rows the same snapshot gave them all in 27 s.

**Cause.** `Snapshot::scan` made one deadline for all of its pages.

**Fix.** Each page has its own, as a feed's pages do. The snapshot's life still bounds the whole. A listing goes through
the same function.

**Test.** `a_scan_of_a_snapshot_may_take_longer_than_any_one_of_its_pages_may`.
