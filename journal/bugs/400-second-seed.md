# 400. A parent that came by its split again waited for ever for room for a second seed

**How it showed.** An independent check of [the fix of 383](383-seed-from-a-volume.md) killed a parent just after it had copied its seed from
its own volume. Restoring it from a backup of before the split did the same. Three such parents stopped their shard's seals.

**Cause.** The child had taken the seed and deleted it, and its store now had that room. The parent found no seed, and wanted room for another.

**Fix.** A parent that copies a seed notes that in `seeds`. If it later lacks the room, and has that note but no seed, it goes on without one. A
child deletes a seed only once its own first epoch is durable, so that seat has had what the seed was for.

A second independent check restored the parent as the runbook says, into an empty folder. The note is in neither the backup nor the store, so that
parent still waited. Now one that lacks the room also goes on if its shard has sealed the child's first epoch. That seal shows that three honest
replicas have left exact seeds, from which any other seat of the child catches up. The note stays for parents that are killed before that seal.

**Tests.** The end of `a_seed_that_must_be_copied_from_another_mount_is_checked_and_waits_for_room`,
`a_parent_that_has_lost_its_folder_needs_no_room_for_a_second_seed`, `a_parent_that_is_restored_from_before_its_split_needs_no_room_for_a_second_seed`
and `parents_without_room_for_a_seed_go_on_only_once_four_have_left_theirs`.
