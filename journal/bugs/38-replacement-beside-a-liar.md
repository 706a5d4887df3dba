# 38. Rotating a healthy replica's key beside a liar stopped the seals

**How it showed.** In two ways, each with a liar that sent heartbeats and no votes.

1. A member dated a transaction at the very first microsecond of the new charter. The successor's vote was the third for it,
   and no objector ever voted late. One microsecond later, all was well.
2. A member sent two writes of one key, dated either side of the change. The old one's late vote waited for the new one. That
   was tied two to two, and waited for the successor, which may not join until the old time is sealed.

**Cause.** A successor's fence is the start of its tenure, and that moment is its own. The gate knew this, but the rule for
late votes had its own comparison, and struck the vote from appeals as forgotten. The second way was a tie, like bug 37.

**Fix.** Both now ask one function, `is_behind`. The fence of a lost disk still covers its own moment, as safety needs.
The second way went with [the ties](37-ties.md).

**Test.** `four_count_a_successors_vote_on_its_very_first_moment` and
`a_tie_of_the_successors_time_does_not_keep_the_old_keys_time_from_its_seal`, in `testkit/sim/tests/replacing.rs`.

**Found by an independent check.** Nothing wrong, in 1,500 runs with rivals dated on and around the change and sent to some replicas.
It left `no_tangle_around_a_change_of_keys_stops_the_seals_beside_a_liar`.
