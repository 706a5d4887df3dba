# 199. Cancelling a replaced Claim voided its correction

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** A FHIR server cancels a Claim when another replaces it. Sent alone, that voided the paid correction.

**Cause.** A void acted on the latest version, unless the correction was in the same file.

**Fix.** `replaced_version` finds the version that a cancellation is a copy of. If that has been replaced, nothing is
voided.

**Cost.** To void a corrected claim, a hospital cancels its latest Claim.

**What else was considered.** Answering that it is already saved would hide the failure from a hospital that meant to
void the claim.

**Test.** `cancelling_a_replaced_claim_leaves_its_correction`.
