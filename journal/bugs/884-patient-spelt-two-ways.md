# 884. Two insurers both paid if two Claims referred to one patient in different ways

**How it showed.** An independent check of billing sent one scan in a Bundle and as a bare Claim, with the same member id.

**Cause.** A Claim was listed under the first of its patient's names alone.

**Fix.** It is entered in [one record](../one-record.md) under each of them, and under its member id. That page has the
costs.

**Test.** `a_claim_goes_by_each_name_of_its_patient_and_by_the_member_id`.
