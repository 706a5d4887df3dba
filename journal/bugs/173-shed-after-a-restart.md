# 173. Just after every replica restarts, or at a split, calls can be shed or end as unknown

The shedding is fixed. The two unknown outcomes were never traced, and have not been seen again. They count under
[bug 137](137-unknown-in-an-overload.md), which is open. We looked for them in the simulator, with every message delayed after
a restart of all six, on own keys and on busy ones. Delays of 100 to 500 ms left none of 1,200 calls unknown. One of 600 ms left
4 of 200, and none in two other workloads, which is too fickle and too far from those runs to stand as their test.

**How it showed.** Three of eight [runs of the check of the promises](../promise-runs.md#after-the-changes-for-overload)
had 12 shed calls and 2 unknown outcomes between them. On busy cores, 51 of 22,007 calls on keys that do not move failed
as a split's change arrived.

**Cause.** Not traced on real processes. In the simulator a restart alone shed nothing, in 20 combinations of outage,
rate and distance. With answers that take 300 ms for a while afterwards, 107 of 150 calls failed. So the shedding was most
likely [bug 171](171-delay-taken-for-a-queue.md).

**Fix.** That bug's. Three runs of `ledgerline-promises --restart-in-rotation` then kept every promise, with seeds 1700001 to
1700003. In the first two, replicas waited for a core 6.2 times as long as they ran.

**Test.** `nor_just_after_every_replica_has_restarted`. `a_shard_splits_under_load_...` again demands that no call fails whose
keys stay, that none is unknown, and that no moved key is refused after 10 s.
