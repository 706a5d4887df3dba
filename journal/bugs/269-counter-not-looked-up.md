# 269. `look_up` did not let a member read a counter

**Found by** an independent check of rules and credit limits.

**How it showed.** A plain read was denied, and the same read from a snapshot was answered.

**Cause.** The right was listed for each kind of question, and the one for counters was missing.

**Fix.** Only a range needs `read`. No vote depends on this, so it needs no level.

**Test.** `a_counter_may_be_looked_up`.
