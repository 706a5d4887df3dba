# 1084. After 128 void versions, a bill to another insurer was refused for good

**How it showed.** An independent check of billing voided 140 versions of one scan, and billed it to another insurer. No release had this.

**Cause.** A transaction reads 128 fates, and any other version counted as live, even for a refusal.

**Fix.** Past 128, the voids are first sifted out by reads outside the transaction, since a void is final. That costs up to two reads for
each. A version whose fate is still unread raises at most a doubt.

**Test.** `void_claims_hold_up_no_other_however_many_they_are`.
