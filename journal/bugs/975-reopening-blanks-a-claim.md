# 975. A secondary claim that was reopened while its key was lost stayed blank

**Found by** an independent check of billing.

**How it showed.** A hospital that had lost its keyring corrected a primary before it had the secondary insurer's keys
back. The secondary lost its account number and days for good, and was later paid as care of another day.

**Cause.** A body that did not open was copied as an empty one.

**Fix.** Reopening is refused until the claim opens. Nothing is copied any more ([974](974-reopening-copies-a-body.md)),
so a copy that an earlier release left blank gets its body back too.

**Test.** `it_waits_for_a_lost_key_and_its_correction_keeps_the_account_and_the_day`.
