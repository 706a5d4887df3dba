# 270. A commit of 1,000 keys was denied by the luck of its idempotency key

**Found by** an independent check of the gateway.

**How it showed.** On two shards, about half of all keys had it denied.

**Cause.** The key's record counted in whichever shard its hash fell.

**Fix.** From level 2, one such record does not count.

**Test.** `an_idempotency_key_is_not_among_a_transactions_keys`.
