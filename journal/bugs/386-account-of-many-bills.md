# 386. From afar, an account of many bills could not be corrected

**Found by** an independent check of billing.

**How it showed.** 70 ms from an idle shard, each bill of an account added 0.22 s to every call on it. With a month of daily
bills, no replacement or void was ever saved. Nor was Python's correction of an account with two plans, two earlier
corrections and a late charge, which took about 25 round trips.

**Cause.** The account's list was read one entry at a time, and so were its claims.

**Fix.** The list is read in growing strides, and the claims side by side. So are the lists, the parts and the contract.

A file of 100 replacements still lost 18 as conflicts. They take turns at the hospital's account, which took 445b97c2 nearly
as long, and each had only one call's time. A bill that conflicts while others of its file are saved is now tried again,
up to four times. Only the check's own case shows that.

**Cost.** Up to 15 reads past the end of a long list.

**Test.** `an_account_of_many_bills_takes_few_round_trips`, among the slow tests.
