# 343. A member's ration never came back

**How it showed.** In an independent check of [160](160-one-member-fills-the-disks.md)'s fix, a member deleted half of its 60,000
records from a nearly full shard, and was then refused for good. So was one that only overwrote one record.

**Cause.** What it had taken was forgotten only once the disk was no longer low. But a delete takes only history.

**Fix.** Each step of pruning forgives an eighth of what was taken for deletes, reads and changes to the charter.
For data, a member is charged no more than the room has shrunk since it began. Forgiving data too would let a slow
writer fill the disk.

**Tests.** `a_member_may_delete_again_once_the_history_of_its_deletes_is_pruned` and
`a_member_whose_writes_use_up_no_room_is_not_rationed`.
