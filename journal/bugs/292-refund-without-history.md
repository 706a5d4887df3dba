# 292. A second refund by other software reports the first again

**Open.** Found by us, as a cost of the fix of [bug 189](189-refund-in-no-835.md).

**How it shows.** A claim is paid $1,000, and an 835 reports a refund of $400. The hospital's own software, which writes
the record itself, refunds $100 more. The next 835 takes off $500. The ledger, and one 835 for both periods, are right.

**Cause.** No rule makes a refund keep the history in its body. That is also gone if the last refund had a note, which
has been erased.

**What to try.** A rule that each refund comes with a record of its own, from which the 835 is then made.

**Test.** `a_second_refund_that_keeps_no_history_does_not_report_the_first_again`, which is expected to fail.
