# 204. A ruling that rested on a guess was saved before its doubt was shown

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** A share with no reason was paid in full, unclear figures of earlier plans were paid low, and unlisted
codes were passed over. Only runs held such claims. An `SV207` that took nothing off a fee was not even a doubt.

**Cause.** Doubts were worked out by the interfaces, after the ruling had been written.

**Fix.** `Adjudicate` itself fails before it writes, with the doubts and the amounts, unless they are accepted. Such an
`SV207` is a doubt, and so is an undated line whose earlier version does not open. A denial of the whole claim needs no
acceptance. The list of inert UB-04 codes has still not been checked against its source.

**Cost.** A program that rules on such claims must pass `accept_doubts`.

**What else was considered.** Holding for every doubt stopped ordinary secondary claims: a duplicate line, a line for
another payer, or Medicare's 2%, beside a share that the first plan states. That share is no guess, so those are saved.

**Test.** `a_ruling_that_is_in_doubt_is_shown_and_then_saved_only_if_that_is_accepted`,
`a_full_fee_for_a_line_that_is_covered_in_part_is_in_doubt`,
`a_stated_share_is_paid_beside_a_doubt_which_is_told_and_adds_nothing`.
