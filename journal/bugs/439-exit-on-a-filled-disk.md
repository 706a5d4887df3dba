# 439. Running replicas exited when another program filled the disk

**How it showed.** An independent check filled the volumes of running replicas, and they exited. Promise D87 forbids that.

**Cause.** A replica keeps room for its own writes, but another program can take it. The next flush, or the log's next segment,
then met a full disk, and every failed write ended the process. [334](334-no-start-on-a-full-disk.md) had only made it start again.

**Fix.**

| what finds no room | now |
|---|---|
| A flush, or a write behind it | It waits. RocksDB keeps its memtables, and resumes by itself once 48 MiB are free. The replica counts as exhausted, and answers reads |
| The log's next segment | The log goes on in the present one, whose blocks were set aside, and tries again |
| Any other write, or a merge | The replica starts again from its disk within the process, once a second until it has room. The first start frees the ballast |

The last is as safe as a crash, since nothing that rests on the failed write has been sent. By itself it would have been the
smaller change, but a program that goes on writing takes what a start frees, and then no read is answered.

**What failed.** The first form repeated the flush five times a second. It passed the test of six replicas, but when the machine's own
disk filled during another test, that store never resumed. RocksDB resumes only when its threads are idle, and one sleeps for a
second after each flush that it refuses. The store now asks with an empty write, and is reopened if it has had room for a minute.

**A young log ran out in seconds.** The test of six replicas then failed in the whole suite, and in 8 of 14 runs side by side. An idle
replica logs 120 KB a second, and a young log's segments have only 256 KiB to 2 MiB. Rewriting one could not go on either, since each
next file had to be twice as large. Now each file gets the blocks of a full segment while the disk has ample room, and gives none
back, so two files can be rewritten in turn. The unchanged test then passed in 20 of 20 runs side by side. The cost is up to
32 MiB more for a log's first segments, until they are pruned. The slow test below no longer ran out in six minutes, since the log
got a file from the ballast that the test deleted. It now fills a segment first, and keeps the ballast's blocks. Two of three runs
then showed the bug within two minutes, and a later one never did. In one more, five logs had run out after two minutes, and the
sixth had a file to spare, and rewrote two in turn. The test waited for all six. It now waits for three, which leaves too few
for a lease. It then showed the bug in three runs of three, each within two minutes.

**Open in part.** If the log has used up its segment and the other program has taken the ballast too, the replica answers
nothing until there is room. It cannot answer without logging the epochs that it closes. The slow test
`replicas_whose_logs_run_out_of_room_wait_for_it` is expected to fail for that, and also checks that none exits and all resume.
It happens about a minute after the log has moved on to its last file, or if it had not yet made a second. A log that always
held a third file could rewrite itself for ever, but that was not built.

**Tests.** `running_replicas_go_on_reading_while_another_program_fills_their_volumes` and
`a_store_whose_disk_is_filled_is_still_read_and_resumes_once_there_is_room`.
