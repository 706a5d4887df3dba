# 553. In an overload of unequal machines, a liar that votes by spells makes seals a little late (open)

**How it shows.** In the simulator the newest seal becomes 4.6 to 5.1 s old, where 4.5 s is promised. No outcome is
unknown, and the shard recovers. Beside a silent liar the seals are in time.

**Likely cause.** While the liar votes, the quorum does not need the second-slowest honest replica, so clients outrun it.
The seal then waits for that replica. [The journal](../past-the-limit.md) has the runs.

**Test.** `so_they_do_if_the_liar_votes_by_spells`, which is expected to fail.
