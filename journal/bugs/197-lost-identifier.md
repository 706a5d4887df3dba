# 197. A Claim that lost or changed its first identifier was paid twice

**Found by.** An independent check of billing.

**How it showed.** A paid Claim was sent again without its first identifier, or with a new trace number before it:
$2,400 for $1,200.

**Cause.** A Claim's other names were looked up, and never noted.

**Fix.** Each is noted for its patient. A new Claim is refused if its first name is a second name of a claim that
stands, or if it shares a second name and all its lines with one.

**Cost.** One more note for each further identifier or `id`, so a `transaction` Bundle holds fewer Claims. [Older claims](293-older-claims-have-no-notes.md)
have no such notes.

**What else was considered.** Matching on a second name alone would refuse two Claims of one visit.

**Test.** `a_claim_that_loses_or_changes_its_first_identifier_is_not_billed_again`.

**Since then.** The insurer holds such a copy as [a duplicate](../duplicates.md), so these notes are gone. The test is now
`a_claim_that_loses_or_changes_its_first_identifier_is_not_paid_again`.
