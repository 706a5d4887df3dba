# 492. A hospital's and a physician's claims were held in FHIR, and never in 837s

**How it showed.** An independent check billed an emergency visit as an institutional and a professional Claim, and the
second was held. It then billed one scan, with no modifier, in an 837P and an 837I, and both were paid in full.

**Cause.** The exception for the two parts of a visit knew only 837s, and covered every code.

**Fix.** A Claim's `type` counts too. The exception leaves out images, tests and drugs: a physician's part of those has
the modifier 26, or there is none.

**Tests.** `a_hospital_and_its_physicians_each_bill_a_visit_in_either_form_but_not_a_whole_scan` and
`a_whole_scan_in_an_837p_repeats_that_in_an_837i`.
