# 57. Beside four replicas, a wrong clock was not corrected

**How it showed.** With two replicas out, a client whose clock was a minute ahead ended as unknown, and `outcome` could not
settle that. One from before the founding was given a header that nothing accepts.

**Cause.** The correction needed five samples.

**Fix.** Four do, if the middle two are within the charter's skew of each other. Beside one fault they always are, and beside
a liar and a wrong clock one of them is still right. A header that does not fit the charter is never sent.

**Test.** `a_member_whose_clock_is_ahead_is_served_by_four_replicas`, and
`neither_a_liar_nor_a_wrong_clock_beside_it_moves_the_correction`.
