# 287. Two near replicas that were behind made a client say that the seals had stopped

**How it showed.** An independent check of the core put two of the four working replicas 120 ms from a member. All 20
snapshots failed with "has sealed nothing", and a feed stood still, while the shard's seals were 3 s old.

**Cause.** `Lookup::choose_seal` takes the third newest answer, and makes do with four answers after 100 ms. Replicas
that are not serving answer too. By the same code, a snapshot can be up to 10 s old with no error.

**Fix.** If the third newest answer is over two epochs behind the second, which an honest replica has reached, the
client waits for the rest. One liar cannot bring that about. If the rest are down, it waits for the whole timeout, and
that shard has no quorum.

**Test.** `two_near_replicas_that_are_behind_do_not_hide_a_seal_that_four_have`.
