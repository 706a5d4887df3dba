# 51. A hospital could stop a shard with parts whose rules are slow to check

**How it showed.** Ten parts of 157 KB, each with 249 corrections under a made-up contract whose fees were `a,a,a,…`, stopped all saving for 11.6 s.
Each took 0.8 s to check, and was charged as 25 ms.

**Cause.** The charge was an estimate from the lengths of the lines, and the search for a price stopped wherever the list looked like its code.

**Fix.** The rules count their steps as they go: terms, entries, fields passed, and bytes searched or compared. A part that takes over 4,000,000 is denied,
which every replica finds alike, and its author pays for what it did take. A tick that is already long, and the thread that screens, give a part only as
many steps as it has bytes. A late vote uses the verdict that is kept, where it checked the part anew on every appeal. A page of a hand-over is
checked only as far as 2,000,000 steps, and the rest is asked for again.

**Test.** `a_part_whose_rules_take_too_many_steps_is_denied` and `a_member_or_a_crowd_has_only_a_few_parts_checked_at_once_if_their_rules_are_slow`
in `voting_attacks::work`, and on real replicas `a_member_cannot_stop_a_shard_with_parts_whose_rules_are_slow_to_check`.

**Cost.** It changes rule 1: a transaction with hundreds of records that each go through very long lists has to be split.

**Found by an independent check.** Under a full list of fees, an honest ruling on 9 lines takes 20,000 steps for its 17,000 bytes, and the longest correction 123,000 for 45,000. So a crowd
that kept ticks long had them all aborted. A long tick now gives any part 262,144 steps, and charges for them:
`a_part_whose_rules_take_a_few_more_steps_than_it_has_bytes_is_checked_in_a_long_tick`.

**Found by a second check.** No quota refused a change to the charter. A crowd's 102 made-up ones, each with all their signatures and then
forged ones, paused an honest member for 2.3 s, and padded to 300 KB for 1.2 s. Yet a genuine change was throttled in a long tick,
by the charge for its own verdict. Signatures are now counted first and tried in an order drawn from the id, a pressed replica checks
only changes of the usual size, and the charge comes after the vote:
`a_pressed_replica_checks_a_change_to_the_charter_only_if_it_is_of_the_usual_size`, and the test in `protocol/amendment.rs`.
