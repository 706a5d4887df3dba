# 153. A replica whose disk is over half full cannot take a full copy

**How it showed.** An independent check of the core kept a replica with 391 MiB on a disk of 800 away past the retention
period. Its store grew to 681 MiB, and it exited at each of 20 starts.

**Cause.** `Ledger::empty_for_copy` deletes by ranges, which frees no blob file until a merge, and nothing asks for one.
The copy does not look at the room.

**Fix.** `Store::reclaim` merges all tables, as soon as no reader has an older snapshot. No page is asked for until it
has ended. A start that finds a full copy with no page yet does it again. The same replica now rejoins with 411 MiB.

A restart in the middle of a copy had the same effect, since it copies again all that follows the first of its 16
stretches. It now stores no row that it has already. A copy that waits for room also flushes, since unflushed rows
count twice.

**Cost.** A full copy begins one merge later, of tables whose rows are nearly all deleted.

**Test.** `a_store_that_takes_over_half_of_its_disk_can_be_emptied_and_copied_again`. Its first form flushed every 4 MiB
and passed with no fix, most likely because so many flushes start a merge.
