# 370. A small shard that is full spends its reserve on empty seals

**Open.** No fix has been built. Nothing is lost, reads go on, and more disk ends it.

**How it showed.** An independent check of the core filled disks of 300 MiB, and left the shard idle. After 7,500 to 12,400
epochs it refused deletes. 445b97c2 does the same.

**Cause.** A seal takes about 2.5 KB of tables, which count twice. So a default retention period takes about 100 MiB, and the
reserve is that large only beside a store of over 5 GiB.

**What to try.** Count a period's seals in the reserve, less those that are kept already.

**Test,** expected to fail: `the_seals_of_a_full_shard_that_idles_leave_its_reserve_for_deletes`.
