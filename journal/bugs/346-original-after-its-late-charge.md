# 346. An original that is made after its late charge can repeat it

**Open.** Found by an independent check of billing.

**How it shows.** An original is rejected, and its late scan is paid. The original is made again, now with that scan:
$5,400 for $4,200. 445b97c2 has no such check at all.

**Cause.** No earlier bill was saved, so nothing says whether that is the same scan or a second one of that day.

**What was tried.** Refusing every newer original with a late charge's service. The property test then had an honest
bill refused, for a test that was done twice. Next to try: refuse only a bill for the whole stay, and teach that test
that a late charge is made after its bill.

**Test.** `an_original_does_not_repeat_the_late_charge_that_came_before_it` is expected to fail.
