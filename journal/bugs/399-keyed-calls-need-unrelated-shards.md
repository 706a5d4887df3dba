# 399. In a loaded consortium, a client's first keyed call needs shards that it does not touch

**Open.** The call is refused as unavailable, and nothing is changed. Our fixes caused it.

**How it showed.** An independent check stopped one shard of three, and made 96 keyed puts in another, from clients that had
made none before. A third should fail, for their own records. 445b97c2 saved 61. This build saved none with pseudonyms, and 18
without.

**Cause.** Before such a call, a client reads the two flags of [bug 357](357-idempotency-key-in-a-lost-shard.md). With
pseudonyms and no keyring, it also reads its keyring's history, to learn whether its key file is the first. Those records are
placed by their hashes. Both reads stay, since without them a payment can be made twice.

**Not tried.** The loader could put a copy of each flag in every shard, so that a call reads the one beside its own record.

**Test,** expected to fail: `in_a_loaded_consortium_some_keyed_calls_do_without_a_shard_that_is_down`.
