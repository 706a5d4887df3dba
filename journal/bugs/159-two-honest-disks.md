# 159. A key replacement or a split can leave the data on two disks, from which no one may copy

**Open.** No fix has been tried yet.

**How it showed.** It is what was left of [bug 135](135-one-copy-after-an-old-key.md), and an independent check showed
it on real processes: one replica is behind all kept history, a key is replaced, and two disks are lost. Seed
3500006009292 did the same to a split's child, with a liar, a long absence and one lost disk in each half. Commit
cc4126a5 then stopped the simulator from drawing that, which a fix should undo.

**Cause.** A full copy takes three sources, since two honest ones look just like a liar and a stale one. The old key
leaves before its successor has the data, and a child's seat has no source but its parent's disk.

**Test.** `and_it_survives_two` and `and_it_outlives_one_of_each` are expected to fail.
