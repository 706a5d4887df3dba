# 384. A denied bill could not be sent again beside a later late charge

**Found by** an independent check of billing. 445b97c2 takes it.

**How it showed.** A stay's pharmacy is corrected from $500 to $600, and denied. A late charge brings $50 more. The stay
was then rejected with its lines unchanged, and the hospital held $50 of $3,650.

**Cause.** After a denial, a replacement was compared with its claim's first version, so the $100 seemed to be the late $50.

**Fix.** What a version had that is surely older than the late charge is the bill's own. The very same line is not, since
the late charge may have billed that again after the denial.

**Test.** `a_denied_bill_is_sent_again_with_what_it_had_before_a_late_charge`.
