# 36. Two stale disks and a restart deadlocked a shard

**How it showed.** A power cut damaged two logs, or one beside a silent liar. The sound replicas stayed Starting and the stale
ones Rejoining, for good.

**Cause.** A start needed four peers that were not stale, and a hand-over needed four that had started.

**Fix.** A start takes four answers, of which three remember what they witnessed. The fourth may have lost its disk, but may not
be [a newcomer that cannot say](39-restart-during-a-rotation.md). The protocol has the argument.

**Test.** `testkit/sim/tests/recovery/starting.rs`, and `a_shard_comes_back_when_two_disks_are_restored_and_a_third_replica_restarts`
on real processes. The random simulator now demands that five honest replicas start without the traitor.

**Cost.** A liar, an old disk and a lost disk together are beyond the threat model, and used to make the old one wait. Now it
can pass, if its one honest witness does not answer for a second. No rule can tell that from the case which must start.

**What failed.** Counting any stale peer as the fourth. A newcomer is stale without being a fault, so a liar, an old disk and a
rotation would have passed. It also let four empty folders found a shard.
