# 886. A secondary was paid on a denial while a copy of the denied claim still waited

**How it showed.** An independent check of billing billed a primary twice, had the first denied and passed on, and then had
the copy paid.

**Cause.** Only a claim that had gained the service since the denial stopped the secondary.

**Fix.** In [one record](../one-record.md), any line that is not denied or void is live, whenever it came. That page has the
costs.

**Test.** `no_claim_rests_on_a_denial_while_a_copy_waits_on_any_account`.
