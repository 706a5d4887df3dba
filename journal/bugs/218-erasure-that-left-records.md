# 218. `forget` succeeded although what it named still opened

An independent check of keyrings and erasure found three forms: claims under the key file, a patient's enrolment
details, and "no key opens any of that" said of claims that opened. A check of reloads found that claims in the clear
then went unreported. A refund's replaced note was a known miss.

**Cause.** The report was predicted from the charter and the list of keys.

**Fix.** The new keyring is tried on every record, and the command fails if any of its target opens. A patient's erasure
covers every key retired since that patient's first record.

**What cannot be mended.** No command can destroy a key that is in the key file, so claims from before a first rotation
are a failure until that file is replaced. A claim that was never saved is in no index.

**Cost.** An erasure reads the records twice, and a patient's leaves a larger keyring.

**Tests.** `other_applications_records_go_only_with_consent_and_what_the_key_file_opens_is_a_failure`,
`the_details_of_enrolments_go_only_with_consent_and_never_under_a_hold`,
`erasing_a_patient_reaches_a_note_that_has_been_replaced`.
