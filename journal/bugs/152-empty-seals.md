# 152. A shard that was switched off fills its disks with empty seals

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core started a shard three days after stopping it, on disks with 202 MiB
of room. Five of six replicas ran out of space within 35 s, and again at each start.

**Cause.** Each missed second gets a whole seal, about 200 MiB for a day. Neither `Epochs::run_from` nor `Room` counts
those, and history is pruned at only twice real time.

**Test.** `sealing_the_time_of_an_outage_fits_in_the_room_that_is_left` is expected to fail.
