# 476. Two freezes could keep the charter from ever changing again

**How it showed.** An independent check founded 11 members with a threshold of 10, which `propose` allows, and froze two
keys. Both commands succeeded with no warning. An amendment to replace one of them, signed by all nine others and a
frozen member, was denied, and so would every later one have been. With six members and a threshold of 4 it takes three.

**Why it was new harm.** Before there were freezes, members whose keys had been copied could still sign for their own
replacement. Now a thief with those keys, or only their revocation files, could stop all amendments for good: no key or
replica could be replaced, and the frozen members' money could never move. Honest members who followed the runbook
would do the same. The command refused only a key that every amendment needs, and a thief need not use the command.

**Fix.** A frozen signature counts on a change that replaces that key, if every member who is not frozen has signed it
too. That can matter only when those members are fewer than the threshold. Rule 1 is unchanged, so whoever passes such a
change has a threshold of signatures, which was enough for anything before freezes existed. The command's refusal and its
`--force` became needless, and are gone.

`charter submit` also reported this denial, like others by the replicas, with exit code 1 and no advice. It now exits
with 5, and says what to do.

**Rejected.** A replica could refuse the freeze that would leave too few. But replicas hear of freezes in different
orders, and the last victim would be left with a working stolen key. A lower limit on the threshold only changes how
many keys it takes.

**What is left.** If every member's key is frozen, no one can submit a change.

**Test.** `freezes_that_leave_fewer_than_the_threshold_are_ended_by_all_the_rest_and_the_owners`.
