# 208. At the credit limit, a run paid newer claims before older ones

**Found by.** An independent check of billing.

**How it showed.** With room for 6 of 12 claims, a run paid 6 at random.

**Cause.** It went by the second of the ruling, which many share.

**Fix.** If not all fit, it goes by the time of submission, within each sweep of 100,000 claims or each part of a run
with a `limit`.

**Cost.** A paying run first waits a few seconds for the last rulings to be sealed. At the limit it reads each claim.

**Test.** `at_its_credit_limit_a_run_pays_the_claims_that_were_submitted_first`.
