# 325. A secondary insurer's hold on its own patient did not keep that patient's link

An independent check of keyrings found it.

**Cause.** A link's key has the first insurer's pseudonym. Only its body names the second plan.

**Fix.** An erasure opens each link to its member, and goes by holds under both names.

**Test.** `a_secondary_insurers_hold_on_its_own_patient_keeps_that_ones_link`.
