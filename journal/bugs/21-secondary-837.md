# 21. A secondary 837 was paid what the hospital had written off

**How it showed.** Of $1,850 the first plan allowed $1,000 and paid $800. The second paid $1,050, where $200 was owed.

**Cause.** Only `AMT*D` was taken off the bill. And a document that could not be read counted as one that no other plan
had paid.

**Fix.** The cap is what the last earlier plan has left to the patient: `AMT*EAF`, or else `CAS*PR`, with its signs.
What is left of a line goes to that line. A claim that does not say what an earlier plan paid, or whose adjustments come
to more than its bill, is rejected, and is not priced if it reaches the ledger by another way.

**Test.** `secondary.rs` in the billing tests, and `what_other_plans_have_left_is_what_the_last_leaves_to_the_patient`
in the tests of `x12`.
