# 1028. A secondary 837 that copied the 835 of a refunded primary was rejected

**How it showed.** An independent check of billing copied the exchange's own latest advice, which has the payment less
the refund.

**Cause.** Only the ruling's benefits passed for what was paid.

**Fix.** The benefits less the total after any of the refunds pass too. What is left to the patient must still be the
ruling's.

**Cost.** None. If nothing is left to the patient, `OA-129` still gets the claim refused, since from a plan outside the
exchange it may be a denial.

**Test.** `a_secondary_837_may_copy_the_advice_that_follows_any_refund`.
