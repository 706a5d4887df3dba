# 288. Two replicas that missed a member's admission turn any outage into a rejection

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core had a new member call while one shard restarted. It was told that
its key is not in the charter, and did not wait, although ten of twelve replicas knew the key.

**Cause.** `Driver::explain` puts any shard's silence down to a rejection by two replicas of any shard.

**Test.** `two_replicas_that_do_not_know_a_member_are_not_blamed_for_another_shards_outage` is expected to fail.
