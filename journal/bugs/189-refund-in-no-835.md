# 189. A refund was in no 835

**Found by** us, as a known gap. An independent check of billing showed that whoever posts the 835s stays $300 above the
ledger after a refund of $300.

**Cause.** A claim's refunds are one record that grows, so it had only the last one's time, and a closed period's 835
would have changed.

**Fix.** Each refund after the first writes the times and totals of the earlier ones into the record's body. An 835
lists the refunds that have grown since its period began, and gives each of its own as a reversal and a corrected `CLP`.
A `PLB` offsets them, as it does a void.

Our first fix put each old refund in its own period, whose 835 an older build had already written without it. An
independent check showed that a later void then left it posted for good, and that an older client's second refund
counted the first again. So refunds made at level 1 count as of the moment when level 2 begins, and no older build runs.
A correction that was paid before then keeps its number for the same reason.

**Cost.** No refund is reported until the level is raised. An old period's 835 reads every refund since. [Other
software's refunds](292-refund-without-history.md) may lack the history.

**Other ways.** A record for each refund, or a declared field, needs every consortium to amend its charter
first. A `PLB` alone reaches no patient's account. The remark `N770` fits better than `N377`, but validators with an
older list of codes reject it.

**Test.** `each_refund_is_in_the_835_of_its_own_period_for_good`.
