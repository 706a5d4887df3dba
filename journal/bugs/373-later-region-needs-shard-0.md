# 373. Every keyed write in a later region needs shard 0

**Open.** From level 2, a keyed transaction that stores only in regions that opened later is not saved while shard 0 is down.

**How it showed.** An independent check of reloads had three founding shards and a later region. With shard 0 down, a plain
put there was saved, but 0 of 18 keyed ones, against 13 of 18 before the fix of bug 357. With shard 2 down it was 9 of 18.

**Cause.** A later region cannot hold a twin, so `twins` takes the first other shard that can. Shard 0 thus has either the
record or its twin, and takes the load of them all. The twins stay, since paying twice is worse.

**Not tried.** Choosing the shard by the record's hash. An export's rule for when both copies are lost would have to follow.

**Test.** `some_keyed_writes_in_a_later_region_do_without_shard_0`, which is expected to fail.
