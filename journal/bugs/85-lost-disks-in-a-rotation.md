# 85. Lost disks during a rotation can stop a shard for good

**How it showed.** An independent check of [bug 39](39-restart-during-a-rotation.md) found two ways, with no liar. In the first, a
shard loses power just before a key's time ends, two logs are damaged, and it stays off for over 5 minutes. In the second, another
key is rotated before the first one's successor has rejoined, and then one disk is lost. No store is changed, and nothing false is
answered, but the shard does not serve again.

**Cause.** In the first, only the old key could be the fourth to seal its time, and it has been turned away. In the second, three
seats each wait for four hand-overs from the other three.

**Open.** The first needs the old key to be let back in, but the rule for whose answer clears a disk rests on those 5 minutes. The
second needs a successor to make do with three hand-overs of which one may be the liar's. Then a replica could start on the old
key's word, and hear from no one who knows that the successor has been a witness. Neither has been built, since a shard that waits
is better than one that passes an old disk.

**Test.** `a_shard_survives_a_long_power_cut_across_a_rotation_that_damages_two_logs` and
`a_shard_survives_the_loss_of_a_disk_while_two_successors_are_rejoining`, in `testkit/sim/tests/recovery/rotating.rs`, are expected to fail.
