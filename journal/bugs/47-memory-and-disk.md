# 47. Memory grew with the keys, and held-up seals fill the disk

**How it showed.** One member's empty records grew every replica by 2 bytes a key, without end. Spilling took a replica to 2 GB.
And while seals are held up, the log and the spill grow until the disk is full.

**Cause.** The store's cache was sized by the number of keys alone. A batch of the spill was 512 transactions, whatever their size.

**Fix.** The cache stops at `--cache-mib`. A batch of the spill ends at 8 MiB.

**Test.** `the_cache_grows_with_the_keys_only_as_far_as_its_bound`, `large_parts_are_spilled_a_few_at_a_time`.

**Cost.** Beyond 500 million keys, reads get slower unless the operator raises the bound.
