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

**Open in part.** If the log has used up its segment and the other program has taken the ballast too, the replica answers
nothing until there is room. It cannot answer without logging the epochs that it closes. The slow test
`replicas_whose_logs_run_out_of_room_wait_for_it` is expected to fail for that, and also checks that none exits and all resume.
A log that always held a second file of full size could rewrite itself for ever, but that was not built.

**Tests.** `running_replicas_go_on_reading_while_another_program_fills_their_volumes` and
`a_store_whose_disk_is_filled_is_still_read_and_resumes_once_there_is_room`.
