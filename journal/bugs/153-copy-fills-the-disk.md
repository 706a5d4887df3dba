# 153. A replica whose disk is over half full cannot take a full copy

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core kept a replica with 391 MiB on a disk of 800 away past the retention
period. Its store grew to 681 MiB, and it exited at each of 20 starts.

**Cause.** `Ledger::empty_for_copy` deletes by ranges, which frees no blob file until a merge, and nothing asks for one.
The copy does not look at the room.

**Test.** `a_store_that_takes_over_half_of_its_disk_can_be_emptied_and_copied_again` is expected to fail. Its first form
flushed every 4 MiB and passed, most likely because so many flushes start a merge.
