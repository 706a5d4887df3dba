# 497. A service inside another claim's line of several days is paid twice (open)

**How it showed.** An independent check billed three daily visits on one line, and the second day's under another account
number. Both were paid.

**Cause.** Except for [a room](490-overlapping-nights.md), a line has one key, which goes by its first day.

**Why it is open.** A key for each day grows with the range, and 450 such lines would not fit in a transaction. Keys by
the month would cost every recurring visit a second attempt. Refusing such lines would refuse ordinary 837s.

**Expected failure.** `a_visit_repeats_one_on_a_line_of_several_days`.
