# 22. FHIR Claims are acknowledged and not saved

**How it showed.** A correction back to an earlier amount was "already saved", while the other amount stood. A Claim inside a
Parameters or a Bundle in a batch was answered with 200 and dropped.

**Cause.** A correction was known by its content alone. An entry that was not itself a Claim was taken for one that Claims refer
to.

**Fix.** Within a file or a set, a correction is also known by how often it has come, so it can change a claim back; an 837 had
that fault too. Between files, a known correction with another `id` or `meta` is refused if the claim has changed since, for it
may equally be an old one exported again. A Bundle is refused if an entry hides a Claim, is addressed to `Claim` without one, or
asks for anything but a POST or a PUT of one. So is a Parameters with a second resource.

**Test.** `fhir_a_correction_back_to_an_earlier_amount_is_saved_or_refused`,
`fhir_no_claim_in_a_batch_is_answered_with_200_and_dropped`, `fhir_no_claim_is_passed_over_in_a_file_or_a_parameters` and
`a_file_may_change_a_claim_back_to_what_it_has_said_before`.

**Found by an independent check.** A claim that was voided and then billed anew in the same words was "already saved", though
it stayed void. So was a FHIR Claim that was made `active` again. A new export of either is now refused, unless its file goes on
to void it.
