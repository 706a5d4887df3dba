# 185. A Claim was paid by another insurer than its Coverage's

**Found by** an independent check of billing.

**How it showed.** A secondary Claim kept the first plan's `insurer`, which paid the second's $240 too. Claims were also
paid on another patient's Coverage, and as primary on one whose `order` was 2.

**Cause.** The focal Coverage was read only if `insurer` was missing.

**Fix.** `fhir/parties.rs` looks up the Coverage's payors and beneficiary, the payee and the Encounters' subjects,
whether contained or in the Bundle. Each must be the billed party, unless its name cannot be compared.

**Cost.** FHIR allows gaps in `order`, and such a Claim must now leave it out. Only the hospital has the directory, so a
stored claim is not held for these.

**Test.** `the_focal_coverage_must_agree_with_its_claim_whether_contained_or_bundled`.
