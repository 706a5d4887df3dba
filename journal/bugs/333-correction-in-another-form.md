# 333. An 835 posted a correction in another form to the wrong account or payee

**Found by** an independent check of billing. The ledger was right.

| the correction | was remitted | cause |
|---|---|---|
| A typed one of a FHIR Claim | Under `system\|value` | Only its own document could say which part is the system |
| A FHIR Claim for an 837, or the reverse | Under the ledger's number | Its claim's earlier version passed for [a namesake](188-wrong-account-in-835.md) |
| A typed one of an 837, with two NPIs listed | To no NPI | Only its own document could name the payee |

**Fix.** All three look at the earlier versions. A typed correction that was paid before level 2 is remitted as it was
then.

**Cost.** An 835 reads the earlier versions of every correction.

**Test.** `a_correction_in_another_form_is_posted_to_its_claims_account` and
`a_correction_by_hand_is_remitted_to_the_npi_that_billed`.
