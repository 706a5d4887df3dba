# 294. An insurer that was billed under a made-up pseudonym key, and under its true one, could use only one

It is what [bug 211](211-made-up-keys.md) had left in stored data, and an independent check of that fix found it.
Hospitals with the other key saw none of the insurer's later enrolments or endings, so a lapsed patient's claim could be
approved. The insurer could name their claims only by pseudonym.

**Fix.** A keyring knows which of its keys have been in use or in a gift. A patient has one plan under all of them: the
coverage that was written last counts, and each enrolment and deductible is written under each. A claim is named by
whichever key it was billed under. If a reload has lost the order of two that differ, rulings wait for a new enrolment.

**What else was tried.** The first fix always went back to the true key, which voided holds. To move a hospital to the
other key was rejected: its earlier claims would seem lost, and a resent file would bill them again.

**Cost.** Only such an insurer pays: one or two more reads to name a claim, and one more shard in a ruling. A hospital
cannot bill a patient who was enrolled under the other key alone, until the insurer enrols that one again. What had been
met of a deductible under the older of two enrolments is not counted, as after any new enrolment.

**Tests.** `an_insurer_that_was_billed_under_two_keys_of_pseudonyms_holds_and_names_all_its_claims`, and
`an_ending_under_a_made_up_key_still_counts_once_the_true_one_is_back`.
