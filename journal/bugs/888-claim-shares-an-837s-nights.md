# 888. A FHIR stay was paid for nights that an 837 of its account had billed

**How it showed.** An independent check of billing billed three nights in a ward as an 837I, and in intensive care as a
Claim: $13,500.

**Cause.** The check of nights knew fewer kinds of account number than the check of insurers did.

**Fix.** Both go by the names of [one record](../one-record.md). So a patient's Claims to one plan share no night either.
That page has the costs.

**Test.** `a_claim_does_not_bill_the_nights_of_its_accounts_837`.
