# 29. A correction after a renewal doubled the deductible

**How it showed.** A claim took the $200 deductible, the plan was renewed at $200, and the claim was corrected. The
patient then owed $400.

**Cause.** What the first version had taken was added to whatever deductible then stood.

**Fix.** Each enrolment keeps its own deductible ([bug 18](18-ended-plan.md)). Rulings, corrections and reversals use
that of the claim's first version. This also stops a claim that waits over a renewal from taking the new year's.

**Test.** `deductible_a_correction_after_a_renewal_does_not_double_it`, and
`each_enrolment_keeps_its_own_deductible_through_rulings_corrections_and_reversals`.

An independent check compared random lives of claims, through renewals and endings, with a plain model, and found no fault: `billing/lives.rs`.
