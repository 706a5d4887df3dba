# 116. A debit at a change of its limit was called an overdraft

**How it showed.** A charter lowered a credit limit to $10,000. A debit of one cent that was made 10 ms after it took effect was denied as past the limit.

**Cause.** The client fits a debit into a round by the charter of the moment, and then stamps it, up to 100 ms earlier or a little later. Its own check went by the
charter of the stamp, under which that round is not open. The records that it reads for the rules are chosen in the same way.

**Fix.** If one charter has not governed the attempt's beginning, its stamp and its check, a broken rule counts as a conflict, and the function runs again.

**Test.** `a_debit_that_is_made_as_its_limit_changes_is_not_called_an_overdraft`.

**Cost.** A call that does break a rule at that moment runs once more.

**An independent check** read it for a retry without end, and found none: the conflict is bound by the call's deadline like any other, and the next attempt begins
under the new charter.

**A second check** made 3,350 debits of a cent on real processes, through eight changes that raised and lowered their limit. All were saved.
