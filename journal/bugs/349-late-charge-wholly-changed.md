# 349. A late charge that is sent again with every code and charge changed is paid as a new one

**Found by** an independent check of the fix of [bug 331](331-late-charge-billed-again.md). It cannot be known, and
stays as it is.

**How it shows.** A late visit of $50 is paid. The hospital finds that it was a scan of $1,200, and sends that as a late
charge again, in a new set, and not as a replacement. Both are paid. 445b97c2 rejected it, with every other second late
charge of a day.

**Why no fix is possible.** A hospital that did both sends the same two files, byte for byte, and must be paid for both.
Frequency 5 says that a bill adds to its account, and 7 is there for what the first hospital meant. A copy that is
mended within its set is still rejected, by its place there.

**What was considered.** A line's `REF*6R` is optional, and is often its number or the `CLM01` with that, so equal ones
prove nothing. Holding each day's second late charge would hold ordinary billing.

**Test.** `a_days_second_late_charge_is_paid_and_only_once` has those files, and expects both to be paid.
