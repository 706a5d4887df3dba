# 288. Two replicas that missed a member's admission turned any outage into a rejection

**How it showed.** An independent check of the core had a new member call while one shard restarted. It was told that
its key is not in the charter, and did not wait, although ten of twelve replicas knew the key.

**Cause.** `Driver::explain` put any shard's silence down to a rejection by two replicas of any shard.

**Fix.** A rejection is blamed only if it alone explains the silence: three replicas of the shard that was asked have
given it, so the rest are no quorum.

**Cost.** A client with the wrong charter is told of a timeout, if only two of a shard's replicas are up.

**Test.** `two_replicas_that_do_not_know_a_member_are_not_blamed_for_an_outage`.
