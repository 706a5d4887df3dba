# 83. A disk that is under a second old passes as current

**How it showed.** A replica votes, and its disk is put back to just before the vote. No peer has witnessed a later position, so
it starts as current, and may then vote the other way. It takes a snapshot from the last second before a crash, or a disk that
loses what it has synced. Alone it breaks nothing, but it is the shard's one fault, and a liar beside it is a second.

**Cause.** A replica signs for up to a second on a position that peers have witnessed.

**Open.** No rule at the start can mend it. In one history the replica lost power before the vote, and in the other it voted to a
client and was put back. Its disk and all five peers are the same in both. To fence the last second at every start would leave
a shard that loses power with no one to decide what was in flight. What is left is to have every tick witnessed before its
statements leave. That adds a round trip and a sync at three peers to every vote and ack.

**What failed.** A trial of that, in the simulator only, mended the test below and passed 300 random seeds. But 14 other scripted
tests failed, of 332, and the reasons were not traced. It also signs a position in every tick, where a peer verifies at most 500
signatures of that kind a second. So it needs pacing and a check on real processes, and was not kept.

**Test.** `a_disk_that_has_lost_less_than_a_second_is_found_out`, in `testkit/sim/tests/recovery/starting.rs`, is expected to fail.
