# 553. In an overload of unequal machines, a liar that votes by spells makes seals a little late (open)

**How it shows.** In the simulator the newest seal becomes up to 6.5 s old, where 4.5 s is promised. No outcome is
unknown, and the shard recovers. Beside a silent liar the seals are in time.

**Likely cause.** While the liar votes, the quorum does not need the second-slowest honest replica, so clients outrun it.
The seal then waits for that replica. [The journal](../past-the-limit.md) has the runs.

**Test.** `so_they_do_if_the_liar_votes_by_spells`, which is expected to fail.
It tries four sets of machines on five seeds, and stops at the first late seal.

It first tried one set, and then three, on one seed. Those gave 4.2, 4.7 and 6.5 s. Both passed once other changes had
shifted the dice, so we ran more seeds to learn whether the bug had gone. It had not: 5 runs of 33 were late.

| how slow the honest seats are | seeds | late | oldest seal, s |
|---|---|---|---|
| 2, 2, 2, 4, 6 | 6 | 0 | 3.9 to 4.3 |
| 2, 2, 2, 4, 8 | 6 | 0 | 3.8 to 4.4 |
| 1, 1, 1, 4, 4 | 5 | 1 | 3.7 to 5.0 |
| 1, 1, 1, 4, 6 | 6 | 1 | 4.0 to 5.6 |
| 1, 1, 1, 4, 8 | 5 | 0 | 3.5 to 4.3 |
| 1, 1, 1, 4, 12 | 5 | 2 | 4.0 to 5.3 |

Everything else that the test asserts held in all 33. In an earlier run with seats that were 2, 2, 2, 5, 8 and 2 times as
slow, seals were in time, but only 515 calls a second were saved.
