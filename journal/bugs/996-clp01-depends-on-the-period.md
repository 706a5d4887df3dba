# 996. A claim was paid under one `CLP01` and reversed under another

**How it showed.** An independent check of the clients billed one account as a FHIR Claim and by hand. Both payments
lost the account's number, and a later reversal had it.

**Cause.** An 835 renumbered the claims that clashed within its own period.

**Fix.** That step is gone, so `CLP01` follows from the claim's own records. A typed claim whose reference X12 cannot
write now takes part in settling whose a number is, when it is saved.

**Cost.** Claims that [were not told apart](291-old-claims-share-an-account.md) share their number even in one 835, and
a period in which 0.4.0 renumbered them has that number when written again. Having every typed claim take part would add
a key on another shard to each submission.

**Test.** `a_claims_account_number_does_not_depend_on_what_else_its_835_has`.
`references_that_x12_cannot_write_are_not_made_one_account_number` now expects the first claim to keep its number.

**A regression.** An independent check then had `A 1` and `A*1` share a number. A typed reference with a space now takes part in settling
whose a number is, at the cost of one key.
