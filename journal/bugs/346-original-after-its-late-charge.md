# 346. An original that was made after its late charge could repeat it

**Found by** an independent check of billing.

**How it showed.** An original is rejected, and its late scan is paid. The original is made again, now with that scan:
$5,400 for $4,200. 445b97c2 has no such check at all.

**Cause.** A bill was taken to restate its account only if an earlier bill had been saved.

**Fix.** A late charge comes after its bill. So a bill that is surely newer takes the place of one that was never saved,
unless another stands for that day. Whichever of the two arrives second is rejected if they have a service in common.

**Cost.** The scan may have been done twice, and nothing in the files can show that. The hospital then voids the late
charge and bills both, or gives it another `CLM01`.

**Wrong at first.** A stay with $100 of pharmacy was rejected beside a late $800, since the line had gained a unit. A sum
now counts only by its charge.

**What was tried.** The same rule was once given up, because the property test made late charges before their bills.
It still does, and gives one a number of its own once it has been rejected for that. Limiting the rule
to bills for a whole stay would have left the bug for interim ones.

**Test.** `an_original_does_not_repeat_the_late_charge_that_came_before_it`.
