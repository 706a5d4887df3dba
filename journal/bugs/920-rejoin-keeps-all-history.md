# 920. A replica that rejoined kept every write of the history in memory

**How it showed.** An independent check of the core emptied the disk of a replica with `--memory-mib 1024`. It took 2,211 MiB to copy a history of 5.5 million
writes to 8,000 records. Killed at 1,804 MiB, it began again, and so never rejoined.

**Cause.** A stale replica makes its whole copy while it is starting, and watermarks moved only after a start. So every write that it copied was after its
watermark. A restored backup, a disk that was rolled back and a revival's lost seats did the same.

**Fix.** Watermarks move in every phase. A replica that is starting cannot trust its clock, so it notes no watermark of its own, and goes only by those of two peers.
Recent writes also have a limit in bytes now, whatever the watermark says: see [921](921-recent-writes-in-no-room.md).

**Cost.** None.

**Test.** `and_it_does_so_before_its_start_has_ended_whatever_its_clock_says`. The test before it looked only after the start had ended.
