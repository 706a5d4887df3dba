# 198. Two plans both paid one 837 claim as the primary

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** Neither enrolment stated a place. One file billed both insurers as primary under one `CLM01`, and
each paid $1,200.

**Cause.** No insurer can see another's claims, and the hospital kept nothing that tied them.

**Fix.** The hospital notes each account's claims, by month. A claim is refused if another insurer has one in the same
place, for a service that it has not denied. Claims with different `CLM01`s, or from FHIR, cannot be told to be one.

**Cost.** Each 837 claim writes more notes. Where there are pseudonyms, [one has its
key](337-claims-key-left-its-region.md). Elsewhere a claim is found only if both plans have one id for the patient.
[Older claims](293-older-claims-have-no-notes.md) get their notes later.

**What else was considered.** Probing every insurer for the same name needs no note, but takes 40 reads for each claim
and misses a patient with two ids.

**Test.** `a_second_plan_is_billed_as_the_primary_only_after_a_denial_or_a_void`.

**Since then.** Every claim has an account number, and [all forms are checked](../duplicates.md#two-insurers). The tests are in
`billing/rivals.rs`.
