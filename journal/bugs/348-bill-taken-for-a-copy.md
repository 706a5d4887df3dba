# 348. A lawful bill is rejected if it might be a mended copy of another in its account

**Open.** Nothing is paid wrongly, and the hospital is told.

**How it showed.** An independent check of billing's fixes had two groups of physicians bill one code under a stay's
`CLM01`, three days apart. The second was rejected. So was a late charge with a test that a void, undated one had had.
Our fix of [bug 331](331-late-charge-billed-again.md) caused that case.

**Cause.** A bill that is sent again with a day or a charge mended looks just like a new one.

**What was tried.** We let such bills pass, and an independent check then had copies paid twice.

**Test.** `a_second_group_of_physicians_bills_the_same_code_for_another_day` is expected to fail.
