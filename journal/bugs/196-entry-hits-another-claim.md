# 196. A replacement or a void took back another claim's payment

**Found by.** An independent check of billing.

**How it showed.** A physicians' visit replaced a stay with the same `CLM01`. A secondary claim's void voided the
primary. A late charge's replacement replaced the stay, since both had one test.

**Cause.** The first claim that a name led to was taken, whatever its provider, kind and place, and one kept line chose
the main claim.

**Fix.** `claim_meant` sees every candidate and the rest of the account, and answers none, one or ambiguous.

**Cost.** A replacement that changes the billing NPI or the kind of 837, or that fits two bills, must give `CLP07`.

**What else was considered.** Letting a `CLM01` find an account's only interim bill was considered. The void of a
rejected duplicate would then void the bill that it duplicates.

**Test.** `an_entry_of_another_provider_kind_or_place_leaves_the_claim_that_has_its_account`,
`a_late_charge_is_paid_once_and_replaces_only_itself`.
