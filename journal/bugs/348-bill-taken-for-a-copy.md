# 348. A lawful bill was rejected if it shared only a code or a charge with another in its account

**Found by** an independent check of billing's fixes.

**How it showed.** Two groups of physicians bill one code under a stay's `CLM01`, three days apart. The second was
rejected as a changed copy of the first.

**Cause.** The test for a copy ignored days.

**Fix.** Mending a line changes one of its code, day and charge. So in the same kind of 837, a line is a copy only if it
keeps the other two.

**What cannot be known.** With the same charge too, the second bill is byte for byte the first with its NPI and day
mended. We once let such bills pass, and an independent check then had copies paid twice. It is still rejected, and so
is a late charge that may be a void, undated one with its day filled in. Each goes through under another `CLM01`.
[Bug 349](349-late-charge-wholly-changed.md) is the other side of that line.

**Test.** `a_second_group_of_physicians_bills_the_same_code_for_another_day`.
