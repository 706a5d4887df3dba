# 26. An 835 gives different claims one account number

**How it showed.** Every FHIR claim of a hospital had the same `CLP01`: the first 38 characters of its identifiers' system.

**Cause.** The reference, `system|value`, was cut to fit.

**Fix.** `CLP01` is the value alone. If that is too long, or has characters that X12 lacks, it is the claim's number. Nor is any
other reference cut.

**Test.** `remittance_two_fhir_claims_are_not_given_one_patient_control_number`, and
`a_patient_control_number_is_whole_or_is_the_claims_number`, which runs pyx12.

**Found by an independent check.** One value under two systems gave two claims one `CLP01`. Where they meet in an 835, each
now has its claim's number. In different 835s each has its own value, and `CLP07` tells them apart.

**Found by a second check.** The references `A*1` and `A:1`, given by hand, both became `A 1`. Those are now told apart too:
`references_that_x12_cannot_write_are_not_made_one_account_number`.
