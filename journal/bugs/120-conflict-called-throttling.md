# 120. A conflict was reported as a used-up budget

**How it showed.** Seed 1500000001165 failed: "attackers have got an honest member throttled". Four replicas of one shard had found a read stale, and the
abort was logged on their votes. Before it was confirmed, two replicas of another shard gave up waiting for a slot, since the member had ten
transactions under way and a window of four. The client took that for the cause, so it sent less, and could have told its caller that its budget was used up.

**Cause.** The reason for an abort was the first that any shard vouched for, in the order of the shards.

**Fix.** Throttling is not reported if the votes that ended the transaction give another reason.

**Test.** `throttling_is_not_blamed_for_a_conflict_in_another_shard`, and that seed.

**Cost.** None.

**A check that was wrong.** Seed 500002021453 failed with the same words, and there the throttling was the cause. But no attacker was: the member had sent 22 rival
transactions in 50 ms, and the last waited out its time behind the member's own, as [a window](../../docs/protocol/stalls.md) is meant to make it. The simulator now
blames attackers only for an attempt that was sent behind fewer than 8 of its member's.
