# 400. A parent that came by its split again waited for ever for room for a second seed

**Open** for a parent that has lost its whole folder. More room ends the wait.

**How it showed.** An independent check of [the fix of 383](383-seed-from-a-volume.md) killed a parent just after it had copied its seed from
its own volume. Restoring it from a backup of before the split did the same. Three such parents stopped their shard's seals.

**Cause.** The child had taken the seed and deleted it, and its store now had that room. The parent found no seed, and wanted room for another.

**Fix.** A parent that copies a seed notes that in `seeds`. If it later lacks the room, and has that note but no seed, it goes on without one. A
child deletes a seed only once its own first epoch is durable, so that seat has had what the seed was for.

**What is left.** A second independent check restored the parent as the runbook says, into an empty folder. The note is in neither the backup nor
the store, so that parent waits, and its shard has five replicas. A parent that is rejoining could skip the seed of a split that is long sealed. We have not tried that.

**Tests.** The end of `a_seed_that_must_be_copied_from_another_mount_is_checked_and_waits_for_room`.
`a_parent_that_has_lost_its_folder_needs_no_room_for_a_second_seed` is expected to fail.
