# 331. A late charge was paid again in a copy or a new bill, and refused in a replacement

**Found by** an independent check of billing.

| how it showed | cause | now |
|---|---|---|
| It was sent again without its earliest line, and paid | Its name changed, and only a copy with every line was caught | Two late charges share no service |
| The stay was voided and billed anew with it, and paid | Only replacements were taken to restate an account | So is a newer original for its days, unless another bill for them stands |
| A replacement of the whole account was rejected | Nothing could take the late charge back | One that adds all of its lines, unchanged, voids it in the same transaction |

**What else was tried.** An independent check broke the first form of these in five ways. It missed a stay billed anew
in the same set, and a copy of a restated late charge. It took an old line for a restated one, a late charge's
correction for the stay's, and two periods that meet for one.

**Cost.** A second, equal service of one day cannot come as a late charge of its own. A replacement that adds one is
taken to restate the first, and must list both.

**Test.** `a_days_second_late_charge_is_paid_and_only_once`,
`a_stay_that_is_billed_anew_does_not_repeat_its_late_charge` and `a_late_charge_is_paid_once_and_replaces_only_itself`.
