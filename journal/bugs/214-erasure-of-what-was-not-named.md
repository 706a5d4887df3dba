# 214. An erasure destroyed other applications' records, and live enrolments' details

[The first check of encryption](../secrecy-check.md) saw it, and the manual was reworded. A second showed it on real
programs: erasing one patient destroyed an order for two crates, and erasing a period destroyed the details of an
enrolment that was on hold.

**Cause.** The erasure kept keys for what it found, and it can list only claims and links.

**Fix.** The key that an insurer has with itself is kept. If the charter has other tables of records, the erasure is
refused. `--including` consents to either loss, by table, and a held enrolment is then looked up by its name.

**What else was considered.** A level of key for each application changes the format of bodies, and helps none that is
stored. Other tables cannot be surveyed: a scan needs a group, and a body does not say its subject.

**Cost.** In a consortium with other tables, `forget` needs the option.

**Tests.** `other_applications_records_go_only_with_consent_and_what_the_key_file_opens_is_a_failure`,
`the_details_of_enrolments_go_only_with_consent_and_never_under_a_hold`.
