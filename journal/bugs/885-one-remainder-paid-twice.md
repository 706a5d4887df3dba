# 885. What one line had left was paid to two secondary claims

**How it showed.** An independent check of billing sent a secondary again with a modifier added, and both were paid the same
$1,000.

**Cause.** A link was added with no look at the others, and the insurer took the modifier for another service.

**Fix.** An entry of [one record](../one-record.md) says which earlier line each line draws on. A second draw is in doubt,
whatever its code, modifiers or account. That page has the costs.

**Test.** `what_one_line_has_left_is_drawn_once_and_each_of_two_lines_has_its_own`.
