# 720. A frozen key's writes ended as conflicts, or were denied for a false reason

**Found by** [an independent check](../checking-0.4.0.md) of the promises. It was never in a release.

**How it showed.** A member froze its key, and went on writing to a table with the rule `if exists old then body = old.body`. Each call
ran for 5 s and ended with "it kept conflicting with other transactions", which tells a program to try again. Nothing was saved. In a
charter where no rule uses `now`, the call was denied at once, but because "a rule consults a record that the transaction has not read".
So the member's own programs, which a freeze also stops, could not find out why.

**Cause.** The client reads what the rules consult, and passed over any denial of those reads, so that a member who may not write a key
hears that, and not that it may not read some other one. The draft then lacked a record that the member has the right to read. Since rules
can use `now`, that is taken for a second having passed, and the call runs again. Neither feature was wrong by itself.

A sound key could meet the same. The first denied read dropped the others that were under way, and those had not been read either.

**Fix.** Only the lack of a grant is passed over, and the other reads go on. Any other denial ends the call.

**Test.** `a_write_whose_rules_cannot_be_read_for_is_denied_for_its_true_cause_and_is_no_conflict`.
