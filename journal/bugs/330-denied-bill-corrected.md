# 330. A denied bill that was corrected was paid beside the bill that took its place

**Found by** an independent check of billing.

**How it showed.** An interim bill was denied, the whole stay was paid, and the interim bill was then corrected: $19,500
for $12,000. A denied late charge did the same.

**Cause.** A correction was excused any clash that its last version had, although that version had been denied.

**Fix.** Only lines that stood excuse a clash. A late charge is also checked against what the main bill has taken in
since any of its versions.

**Test.** `a_denied_bill_is_not_corrected_beside_the_one_that_has_taken_its_place`.
