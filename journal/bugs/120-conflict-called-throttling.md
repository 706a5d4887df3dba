# 120. A conflict was reported as a used-up budget

**How it showed.** Seed 1500000001165 failed: "attackers have got an honest member throttled". Four replicas of one shard had found a read stale, and the
abort was logged on their votes. Before it was confirmed, two replicas of another shard gave up waiting for a slot, since the member had ten
transactions under way and a window of four. The client took that for the cause, so it sent less, and could have told its caller that its budget was used up.

**Cause.** The reason for an abort was the first that any shard vouched for, in the order of the shards.

**Fix.** Throttling is not reported if the votes that ended the transaction give another reason.

**Test.** `throttling_is_not_blamed_for_a_conflict_in_another_shard`, and that seed.

**Cost.** None.
