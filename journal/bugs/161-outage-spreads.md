# 161. One shard's outage stops the others' seals, and during a change to the charter their writes

**Open.** No fix has been tried yet.

**How it showed.** The manual gave it as a limit, and an independent reading of the promises counted it against the
healthy shards.

**Cause.** A transaction that only the lost shard can decide holds up each seal that it touches, and with that
snapshots, feeds and receipts. If it is a change to the charter, no replica can tell which charter governs once it is
due.

**Test.** `a_shard_takes_writes_although_another_is_down_during_a_change_to_the_charter` is expected to fail.
