# 350. An insurer's older client lost a deductible that two periods shared

**Found by.** An independent check of the rolling upgrade. Our fix of [bug 206](206-repeated-enrolment.md) caused it.

**How it showed.** An enrolment was given again with an end. A client of 445b97c2 then reversed the patient's only claim,
or ruled on its correction. The claim that stood took $0 of a deductible of $500.

**Cause.** Each period that shares a deductible holds a copy of what is left. The older client gave back to the first
period's copy alone, and rulings went by the second's.

**Fix.** Nothing is written at level 1 any more, and level 2 turns the older client away. What it has done to a stored
record is still shared out when that is read.

**The first fix,** of which only that reading is left: rulings are noted under the newest of those periods, so an older client gives back where it takes. The record also
says what the copies held when it was saved. Whatever has since been done to one is done to all when it is next read.

An independent check then had the older client make the first ruling, which leaves no note to move. So such rulings are
[counted](351-remainder-taken-for-the-whole.md) whenever an enrolment is given again.

**Its limits.** Until that read, an older client that rules on days of both periods can take from each copy, as in bug 206. It can
also give back more than a deductible that has been lowered.

No stored form can prevent that. The older client takes from, and gives back to, just the one period that has a claim's day,
by its own code. If each copy has what is left, it can take twice, and if one has less, it takes too little there. Nor do the
replicas see inside that record. Raising the level to 2 ends it, since such a client is then turned away.

**Test.** `what_an_earlier_release_does_to_one_period_counts_for_all_that_share_its_deductible`.
