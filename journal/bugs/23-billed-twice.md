# 23. One FHIR Claim is billed twice

**How it showed.** A correction took the identifier of another claim that stood. A Claim that the gateway had served, sent back,
became a second claim.

**Cause.** Any identifier that was taken passed for an earlier version's. A served Claim has the ledger's key among its
identifiers, and another `id`, so it seemed new. That was also so for claims that had come as X12, and for corrections, which were
applied again.

**Fix.** A correction may use a taken name only if its own claim has had it, as in X12. A Claim that bears a served key or id is a
repeat if it says what is served, and is otherwise refused unless it is a correction or a void.

**Test.** `fhir_a_correction_cannot_take_the_identifier_of_another_claim_that_stands`,
`fhir_a_claim_that_the_gateway_gave_back_is_not_billed_again` and
`fhir_no_claim_that_the_gateway_serves_is_billed_or_corrected_again`.

**Found by an independent check.** A Claim that was given an identifier after it was billed by its `id`, or had another put in
front of its own, was billed twice. An original is now refused if its patient has a claim to that insurer under any of its names.
