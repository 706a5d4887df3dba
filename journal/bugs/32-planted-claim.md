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

**Found by an independent check.** A document under the limit of 1 MiB took over a minute to read, which is longer than a search's snapshot lasts, and
an 835 reads it too. There were three such: 13,000 plans that refer to one long response, a payee and a provider with 34,000 identifiers each, and an 837
with 60,000 `SVD`s beside a long plan. A Claim now has at most 11 plans, each with a response of its own, and the other two are read in linear time.
The tests are `no_document_takes_its_insurer_long_to_read`, which is timed, and
`a_claim_has_few_plans_and_each_earlier_one_has_a_response_of_its_own`.
