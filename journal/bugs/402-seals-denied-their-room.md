# 402. The room that a young shard keeps for seals was denied to seals

**How it showed.** An independent check of [the fix of 370](370-seals-spend-the-reserve.md) switched off a young shard with 80 MiB free for ten
minutes. Its seals then stayed 550 s behind, though they needed 1.4 MB. No release had this.

**Cause.** `Room::takes_seals` went by the room for new data, from which that fix had taken the room for seals.

**Fix.** It goes by all that is spare beyond the reserve, as it did before.

**Test.** `missed_time_is_sealed_in_the_room_that_is_kept_for_seals`.
