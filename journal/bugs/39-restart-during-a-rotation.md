# 39. One restart during a rotation stopped the shard

**How it showed.** A healthy replica's key was rotated beside a silent liar, and another replica restarted before the successor
had rejoined. Each waited for the other. The simulator hid it, by making the traitor behave.

**Cause.** Neither key of the seat could clear a disk. The old one could not speak for its successor, nor the successor for it.

**Fix.** The two never witness for the same time: a successor is no witness until it has rejoined, and a lease drops the old key
when that key's time ends. So the old key's answer counts until the successor can have rejoined, and the successor's once the old
time is sealed, or if the asker's disk is from after the change. The protocol has the argument.
Two disks that were lost before the successor had rejoined left three seats waiting for four hand-overs, so a successor now
makes do with three in just that case.

**Test.** `testkit/sim/tests/recovery/rotating.rs`, and `a_retired_key_that_thinks_itself_seated_clears_no_disk`. The simulator's
excuse is gone.

**Cost.** One case still waits, for the liar or the old key: the replica was away from before the change, and the old key is
dead with its time unsealed. Its disk may be current. Or it may have signed since, with the old key, the liar and
the silent peer as its witnesses. It hears the same in both, as `and_not_at_all_while_the_old_keys_time_is_unsealed` shows.

**Found by an independent check.** No old disk passed in 50 orders and moments of restarting, beside a liar. But two ways to stop
a shard for good were left, which are [bug 85](85-lost-disks-in-a-rotation.md).
