# 200. An old file undid a newer correction of another form

**Found by.** An independent check of billing.

**How it showed.** An 837 of six days before replaced or voided a paid correction by hand, or by FHIR. So did a reissue
of a replaced correction.

**Cause.** Only times of one kind were compared, a correction by hand was compared with an entry's arrival, and `BHT02`
was not read.

**Fix.** Every stated time gives a window in UTC, and an entry whose window is over before a saved correction's is
superseded. A reissue cannot bring back a replaced version, and its repeat leaves no mark. Overlapping windows were
[fixed later](180-zoneless-time.md).

**Cost.** A FHIR correction with an older `created` day needs a `meta.lastUpdated` to follow one by hand.

**Test.** `an_old_entry_undoes_no_newer_correction_of_any_form`.
