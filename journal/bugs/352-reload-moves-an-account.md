# 352. After a reload, an older correction's reversal can go to another account than its payment

**Open,** in part. An independent check of recovery found it. The ledger's amounts are right.

**How it showed.** 445b97c2 wrote a typed correction with no reference, and its $900 was posted under the claim's number.
After a reload, its void took that from the original's account.

**Cause.** Since [bug 188](188-wrong-account-in-835.md), such a correction has its original's account if it was paid at
level 2. A loaded payment bears the time of its loading, which always is.

**Fix.** A loaded payment counts as from before level 2. That is right for all but the corrections with no reference that
were still unpaid when the level was raised, or that other software has written since. Those had kept their account.

**What was tried.** At first this held for corrections that have a reference too, and 4 of 80 new histories of the property test
then had a FHIR system in a `CLP01`. A row of `origin` for such a payment would tell, but only the insurer may read that table, and the
hospital writes 835s too. A rule that ignores the time either moves claims that have been posted, or undoes that fix.

**Test.** `an_older_correction_keeps_the_account_that_it_was_posted_to`, and
`also_if_it_was_paid_after_the_level_was_raised`, which is expected to fail.
