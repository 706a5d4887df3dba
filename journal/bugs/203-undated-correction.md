# 203. A correction by hand lost its claim's dates

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** Correcting a modifier moved a scan into the next plan year: $200 for $1,200.

**Cause.** An undated line has the day of the first submission, even if the replaced version gave one.

**Fix.** `Correct` keeps the reference, and the one day that the replaced version gave each procedure. Where there is no
such day, the ruling is in doubt if another day would change it.

**Cost.** A correction by hand cannot drop a date or a reference.

**What else was considered.** A range's first day would do for the fee, but would hide days on which the plan had ended.

**Test.** `a_typed_correction_keeps_the_dates_and_the_reference_that_it_does_not_restate`.
