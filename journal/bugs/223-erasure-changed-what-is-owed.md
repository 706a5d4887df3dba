# 223. An erasure changed what a patient owes

An independent check of keyrings and erasure found that a patient owed $20 before a secondary claim was erased, and $140
after.

**Cause.** Only the ruling's body says which line has an amount that lines share. Without it, that was worked out anew.

**Fix.** An erasure keeps a ruling's body if it has only those amounts. If it has a document too, it goes, and what
rests on it is unknown: null in JSON, left out of a ClaimResponse, and no new row in the mirror's `rulings`. For 835s,
see [bug 229](229-835-after-an-erasure.md).

The same check noted that no rule can read those amounts. Readers now hold each to what the claim leaves of its line.

**Test.** `what_a_patient_owes_stays_the_same_after_an_erasure_or_is_unknown`.
