# 173. Just after every replica restarts, or at a split, calls can be shed or end as unknown

**Open.** No fix has been tried yet.

**How it showed.** Three of eight [runs of the check of the promises](../promise-runs.md#after-the-changes-for-overload)
had 12 shed calls and 2 unknown outcomes between them. On busy cores, 51 of 22,007 calls on keys that do not move failed
as a split's change arrived.

**Cause.** Not traced on real processes. In the simulator a restart alone shed nothing, in 20 combinations of outage,
rate and distance. With answers that take 300 ms for a while afterwards, 107 of 150 calls failed. So the shedding may be
[bug 171](171-delay-taken-for-a-queue.md). That does not explain the unknown outcomes.

**Test.** `nor_just_after_every_replica_has_restarted` is expected to fail.
