# 370. A small shard that is full spends its reserve on empty seals

**Open** for a store under 150 MiB that fills its disk in its first retention period. Nothing is lost, reads go on, and more disk ends it.

**How it showed.** An independent check of the core filled disks of 300 MiB, and left the shard idle. After 7,500 to 12,400
epochs it refused deletes. 445b97c2 does the same.

**Cause.** An empty seal takes 2.3 KB, and the reserve held a period's seals only beside a store of over 4 GiB.

**A wrong guess.** We had thought that seals stay in tables, which count twice, and that pruned ones linger without end. But they go to
blob files. And the check's epochs of 10 ms left a hundredth as many merges for each. So we gave a store with 64 MiB of tables the writes
of an idle replica, with a flush for every 7 epochs and the default period of 21,600:

| epochs | 7,000 | 21,000 | 28,000 | 56,000 | 126,000 |
|---|---|---|---|---|---|
| MiB in blob files | 15 | 47 | 63 | 61 | 58 |
| the most that the store had grown, in MiB | 22 | 55 | 72 | 75 | 83 |

**Fix, in part.** New data leaves 4 KiB for each epoch that the history lacks of its period, up to 84 MiB. A shard that has a whole
period's history leaves nothing, since its seals then come and go within the reserve.

**What is left.** It leaves no more than the store has beyond 64 MiB. Otherwise a disk under 150 MiB would take no data at all, though it
serves for hours. A period that is longer than the default is provided for only six hours ahead, so that one of years does not halve a disk.
To force merges on a full disk was not built: replicas that share one would each begin theirs in the same room.

An idle shard seals each epoch as it closes, so one seal for a run would not help. The history would have to leave empty epochs out, which
[is not simple](152-empty-seals.md).

**Cost.** In its first six hours a shard is full up to 84 MiB sooner.

**Tests.** `new_data_leaves_room_for_the_seals_of_the_first_retention_period` passes.
`the_seals_of_a_full_shard_that_idles_leave_its_reserve_for_deletes`, whose store is tiny, is expected to fail.
