# 553. In an overload of unequal machines, a liar that votes by spells makes seals a little late (open)

**How it shows.** In the simulator the newest seal becomes up to 6.5 s old, where 4.5 s is promised. No outcome is
unknown, and the shard recovers. Beside a silent liar the seals are in time.

**Likely cause.** While the liar votes, the quorum does not need the second-slowest honest replica, so clients outrun it.
The seal then waits for that replica. [The journal](../past-the-limit.md) has the runs.

**Test.** `so_they_do_if_the_liar_votes_by_spells`, which is expected to fail.
It tries three sets of machines, since one alone passed once the dice had shifted.
They gave 4.2, 4.7 and 6.5 s. With seats that are 2, 2, 2, 5, 8 and 2 times as slow, seals were in time, but only 515 calls a second were saved.
