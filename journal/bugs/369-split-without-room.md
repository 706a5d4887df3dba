# 369. A split can leave both halves without room for new data

**Open.** No fix has been built. Nothing is lost, reads go on, and more disk ends it.

**How it showed.** An independent check of the core split a store of 170 MiB of small records, on disks of 600 MiB that were
45% full. Every put was refused 20 s later, and four retention periods later too. 445b97c2 does the same.

**Cause, by reading.** A merge rewrites tables that the halves share, which frees nothing. Each half then keeps room to merge
all its own. So small records need a disk of over three times the store, and nothing checks that.

**What to try.** Have a replica abstain on a split that its disk cannot hold, and say why. It would also refuse a split whose
child is to be moved away at once.

**Test,** expected to fail: `a_split_is_refused_if_the_disks_cannot_hold_both_halves`.
