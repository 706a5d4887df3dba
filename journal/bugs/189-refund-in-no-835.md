# 189. A refund was in no 835

**Found by** us, as a known gap. An independent check of billing showed that whoever posts the 835s stays $300 above the
ledger after a refund of $300.

**Cause.** A claim's refunds are one record that grows, so it had only the last one's time, and a closed period's 835
would have changed.

**Fix.** Each refund after the first writes the times and totals of the earlier ones into the record's body. An 835
lists the refunds that have grown since its period began, and gives each of its own as a reversal and a corrected `CLP`.
A `PLB` offsets them, as it does a void.

**Cost.** An old period's 835 reads every refund since. One that an earlier release wrote lacks its refunds, and must be
written again. Refunds that other software adds without the history count as one, at the last one's time.

**Other ways.** A record for each refund, or a declared field, needs every consortium to amend its charter
first. A `PLB` alone reaches no patient's account. The remark `N770` fits better than `N377`, but validators with an
older list of codes reject it.

**Test.** `each_refund_is_in_the_835_of_its_own_period_for_good`.
