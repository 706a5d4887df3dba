# 352. After a reload, an older correction's reversal could go to another account than its payment

An independent check of recovery found it. The ledger's amounts were right.

**How it showed.** 445b97c2 wrote a typed correction with no reference, and its $900 was posted under the claim's number.
After a reload, its void took that from the original's account.

**Cause.** Since [bug 188](188-wrong-account-in-835.md), such a correction had its original's account if it was paid at
level 2. A loaded payment bears the time of its loading, which always is.

**Fix.** The ruling says so, in its body, if it is made at level 2. No time is consulted, so a reload changes nothing.

**Cost.** Such a correction goes by its own number, as it does in 445b97c2, if it was ruled on before level 2 or by other
software.

**What was tried.** First a loaded payment counted as from before level 2, which moved those that had been paid since.
Applied to corrections that have a reference too, that gave 4 of 80 histories of the property test a FHIR system in a
`CLP01`. A row of `origin` for the payment would tell, but only the insurer may read that table, and the hospital writes
835s too. A mark on the payment would have every payment read its claim.

**Test.** `an_older_correction_keeps_the_account_that_it_was_posted_to` and
`also_if_it_was_paid_after_the_level_was_raised`.
