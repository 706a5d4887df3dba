# 158. If one of only four working replicas restarts, the shard waits for a fifth

**Open.** No fix has been tried yet.

**How it showed.** The manual gave it as a limit, and an independent reading of the promises pointed out that it breaks
the fourth. A split's child with four replicas waits in the same way, and so does a shard that loses a disk beside a
silent liar while a key is replaced.

**Cause.** A start takes hand-overs from four peers, because a replica cannot tell whether its disk is old. Only three
are there.

**Test.** `one_of_four_may_restart` is expected to fail.
