# 383. A split stopped the whole shard if its stores were volumes of their own

**How it showed.** An independent check of the operator's tools split a shard whose data folders were on small disks, with a larger volume
at `store`. Every check passed. At the split all six parents exited with "No space left on device", and again at each start.

**Cause.** A seed is made in the data folder. Across mounts RocksDB copies the files that it would have linked, and a failure there is fatal.

**Fix.** [The child's check of the room](369-split-without-room.md) tries a link from the parent's store, and counts the copy if that
fails. So the split is refused before it is submitted. If the room has gone by the time of the split, the parent does not begin the copy.
It logs what it lacks and looks again every 5 s. Meanwhile it seals nothing, as for any seed that is slow.

**Not chosen.** To refuse such a layout. It works where the copy fits.

**Test.** `a_seed_that_must_be_copied_from_another_mount_is_checked_and_waits_for_room`.
