# 369. A split can leave both halves without room for new data

**How it showed.** An independent check of the core split a store of 170 MiB of small records, on disks of 600 MiB that were
45% full. Every put was refused 20 s later, and four retention periods later too. 445b97c2 does the same.

**Cause.** A merge rewrites tables that the halves share, which frees nothing. Each half then keeps room to merge
all its own. So small records need a disk of over three times the store, and nothing checked that.

**Fix.** A child's replica that is founded with `--proposal` adds up what both halves need: the tables twice more, and the slack of each.
If its parent's disk lacks that, it says how much and exits. `charter submit` sends no split until all six wait.

That left a split that is sent with `--force`, or whose disks fill after the founding. So a parent's replica also votes no, by the same sum
but for a seed that must be copied. We had first rejected that as the only check: it comes after members have signed, cannot say which disk
lacks how much, and overlooks two small disks. But two full replicas stop no write, and the founding still gives the early answer. A disk that
is filled after the vote is [an ordinary full disk](../../docs/internals/sealed-data.md#a-full-disk).

**Cost.** A shard whose disks are already too full must have them enlarged before it is split. A split gave those no room anyway.

**Tests.** `a_child_is_not_founded_on_a_disk_that_cannot_hold_both_halves`, on real processes, and
`a_split_is_refused_if_the_disks_cannot_hold_both_halves`.
