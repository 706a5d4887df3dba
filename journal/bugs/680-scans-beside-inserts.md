# 680. A scan can lose to inserts for all of its time

**Open.** It is as in the last release. Priority mended it for a while, and [we cut that back](../bounding-priority.md).

**How it shows.** In the simulator, a range gets a new record every 20 ms, at a round trip of 10 ms. A scan of all of it is never
cleared. If the same writes go to ten records of the range, it is.

**Cause.** A scan's priority refuses only writes of records that already have an unsealed write.

**Why that is so.** A member may list its own rows of an index, and others' transactions insert those. While a scan went before
inserts, a tenth of Harbor's members could have up to 3% of all transactions refused, at no cost to themselves.
A snapshot, the feed, or a range that ends before the new records reads them without conflict.

**Test.** `so_can_one_that_gets_new_records_all_the_time` is expected to fail.
