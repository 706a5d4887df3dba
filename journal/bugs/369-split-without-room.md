# 369. A split can leave both halves without room for new data

**Open** only for a split that is sent with `--force`, or whose disks fill after the check. Nothing is lost, and more disk ends it.

**How it showed.** An independent check of the core split a store of 170 MiB of small records, on disks of 600 MiB that were
45% full. Every put was refused 20 s later, and four retention periods later too. 445b97c2 does the same.

**Cause.** A merge rewrites tables that the halves share, which frees nothing. Each half then keeps room to merge
all its own. So small records need a disk of over three times the store, and nothing checked that.

**Fix.** A child's replica that is founded with `--proposal` adds up what both halves need: the tables twice more, and the slack of each.
If its parent's disk lacks that, it says how much and exits. `charter submit` sends no split until all six wait.

**Not chosen.** To have the parents abstain. That would bind `--force` too, but comes only after members have signed, cannot say which
disk lacks how much, and overlooks two small disks. Neither check holds if a disk is filled afterwards. It is then
[an ordinary full disk](../../docs/internals/sealed-data.md#a-full-disk).

**Cost.** A shard whose disks are already too full must have them enlarged before it is split. A split gave those no room anyway.

**Tests.** `a_child_is_not_founded_on_a_disk_that_cannot_hold_both_halves` passes, on real processes.
`a_split_is_refused_if_the_disks_cannot_hold_both_halves`, which asks for the abstention, is expected to fail.
