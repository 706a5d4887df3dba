# 206. Repeating an enrolment took the deductible twice

**Found by.** An independent check of billing.

**How it showed.** A roster that was loaded twice, or a place that was added, made a patient owe $1,000 on a deductible
of $500.

**Cause.** Every enrolment began a period with a whole deductible.

**Fix.** An enrolment with the same first day shares the earlier one's deductible, less what has been met. The whole
amount is kept in the list of what has been taken, since earlier releases cannot read a longer record.

**Cost.** An earlier release kept only what is left, so [its rulings are counted](351-remainder-taken-for-the-whole.md).
The first fix took a lower amount for the whole deductible, and an
independent check showed that this lost it, or took it twice.

**What else was considered.** Changing the period in place would put it behind a later lapse or enrolment.

**Test.** `an_enrolment_that_is_given_again_keeps_what_has_been_met`.
