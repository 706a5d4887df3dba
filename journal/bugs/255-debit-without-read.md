# 255. A role that may debit and not read was shown the balance, or denied

**Found by** an independent check of rules and credit limits.

**How it showed.** A bank that may debit any account read a balance from `purse.round`. Its own debits were denied
whenever one had to begin a round.

**Cause.** Whoever debits must read the round, which stated the exact headroom. To state it, the client read the
balance.

**Fix.** No new charter may give a right to debit within a limit without one to read, since trying debits shows a
balance anyway. Under a charter that has it, the owner's rounds state only the headroom's power of ten, and the bank's
state 0, which needs no balance.

**Other ways.** At first the owner stated 0 too. An independent check then saw 291 of its 300 debits fail, at 50 a
second and 70 ms.

**Cost.** Under such a charter the bank's debits go one at a time, and its overdraft is denied as a read. The total of
debits, and that power of ten, stay readable.

**Test.** `one_who_may_debit_and_not_read_can_debit_and_is_not_shown_the_balance` and
`no_new_charter_lets_anyone_debit_within_a_limit_what_they_may_not_read`.
