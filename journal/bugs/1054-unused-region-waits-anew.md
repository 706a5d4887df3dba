# 1054. After a restart, an unused region needed an older shard

**Open below level 4.** Nothing is lost. It ends when any older shard is back, and cannot happen after the region's first write.

**How it showed.** An independent check of the core opened a region, wrote nothing there, and restarted it while the older shard was
down. All six replicas were ready, and every write timed out.

**Cause.** A new shard votes yes only once it has seen an older shard's seal of the time before its birth. It kept that only in memory,
and otherwise went by its own first commit.

**Fix.** From level 4 it closes no epoch until then. So any seal of its own shows that the wait is over, to a replica with an empty
disk too, and nothing new is stored. At level 3, 0.4.0's replicas seal without waiting, so a seal proves nothing, and their log has no
record that could hold the fact.

**Cost.** A region that is born while the older shards are down seals nothing until one is back. It took no writes then anyway.

**What is left.** Its replicas still say that they are serving meanwhile.

**Tests.** `an_unused_region_needs_no_older_shard_after_a_restart`. `nor_does_it_at_level_3` is expected to fail.
