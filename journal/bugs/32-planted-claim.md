# 32. One planted Claim broke an insurer's search for good

**How it showed.** A Claim whose `type.text` was a number made `fhirclient` refuse the whole page of ClaimResponses that
it was on.

**Cause.** The hospital's JSON was copied unchecked into the ClaimResponse, and whole into a page of Claims.

**Fix.** Both are now made from the ledger's record, with only those names from the resource that were parsed and have
FHIR's form. The record's own unchecked text is held to that form too. The resource as it was sent is served only by its
id.

**Test.** `fhir_one_hospitals_claim_does_not_break_the_insurers_search`, and
`both_searches_are_valid_fhir_whatever_a_hospital_writes`, which asks two libraries.

**Cost.** A search gives a summary of each Claim, and a ClaimResponse drops the `display` and `text` of its type.
