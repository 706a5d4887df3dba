# 373. Every keyed write in a later region needed shard 0

**How it showed.** An independent check of reloads had three founding shards and a later region. With shard 0 down, a plain
put there was saved, but 0 of 18 keyed ones, against 13 of 18 before the fix of bug 357. With shard 2 down it was 9 of 18.

**Cause.** A later region cannot hold a twin, so `twins` took the first other shard that can. Shard 0 thus had either the
record or its twin, and took the load of them all.

**Fix.** The record's hash chooses the twin's shard, and each further attempt takes the next. So a call fails only if the
record's own shard is down, as before there were twins, or if there is no third. An export's rule already held for any two
lost shards.

**Cost.** A call whose first choice is down waits a second for it.

**Test.** `some_keyed_writes_in_a_later_region_do_without_shard_0`.
