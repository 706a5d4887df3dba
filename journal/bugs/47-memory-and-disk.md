# 47. Memory grew with the keys, and held-up seals filled the disk

**How it showed.** One member's empty records grew every replica by 2 bytes a key, without end. Spilling took a replica to 2 GB.
And while seals are held up, the log and the spill grew until all six disks were full, and a restart then failed too.

**Cause.** The store's cache was sized by the number of keys alone. A batch of the spill was 512 transactions, whatever their size.
Nothing looked at the disk.

**Fix.** The cache stops at `--cache-mib`. A batch of the spill ends at 8 MiB. A replica whose disk has less room than
four times its spill votes abort on writes, and the caller is told why.

**Test.** `the_cache_grows_with_the_keys_only_as_far_as_its_bound`, `large_parts_are_spilled_a_few_at_a_time`,
`writes_are_refused_before_held_up_seals_fill_the_disk`.

**Cost.** Beyond 500 million keys, reads get slower unless the operator raises the bound. In a long outage of one shard the
others refuse writes sooner than their disks would have stopped them. Each restart still writes the spill again, so a replica that is
restarted more than twice at that point may need more room.

**Found by an independent check.** Parts that abort stay in the log and are never spilled, and parts that only read were let through, so
either could still fill the disk. Both now count, and both are refused: `parts_that_abort_or_only_read_cannot_fill_the_disk_either`.
Plain reads go on. The vote that refuses a part is itself logged, so a member that keeps sending still adds a header each time.
