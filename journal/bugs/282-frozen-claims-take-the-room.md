# 282. Claims that could not be paid used up a run's credit

**Found by.** An independent check of the clients.

**How it showed.** Five claims of an expelled hospital took all the room in every run, and three payable ones were
skipped for the limit.

**Cause.** The room was shared out once, before anything was tried.

**Fix.** `Budget` gives what was not spent to the next claims, until none fits.

**Test.** `at_its_credit_limit_a_run_pays_the_claims_that_were_submitted_first`.
