# 385. A late charge stopped the correction of the next period's bill

**Found by** an independent check of billing. 445b97c2 takes it.

**How it showed.** A late charge for days 1 to 10 had $50 of pharmacy. The bill for days 11 to 20 could not raise its own.

**Cause.** Every range was given one more day, for a discharge that its days might leave out. And one common day was enough.

**Fix.** A range gains that day only if its statement goes on. Periods that only meet have charges of their own, as they
already had between two late charges.

**Test.** `a_late_charge_bears_on_no_bill_for_the_next_period`.
