# 974. Reopening a secondary claim undid an erasure of it

**Found by** an independent check of billing.

**How it showed.** The secondary insurer erased a patient, and the hospital then voided the primary claim. The version
that reopened the secondary had its whole document, under keys that the insurer still held.

**Cause.** That version was a copy of the whole claim.

**Fix.** It is stored with no document, account number, days or modifiers. A reader takes those from the version that it
stands for, if it can open that. Copies that earlier releases stored still open.

**Cost.** One more read for a reopened claim. An inbox's arrival of one has only its codes and charges.

**Test.** `it_shows_the_body_of_the_claim_only_to_a_party_that_has_not_erased_that`.
