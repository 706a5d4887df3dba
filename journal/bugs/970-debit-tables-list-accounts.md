# 970. A role with only `look_up` could list every debited account

**Found by** an independent check of rights and rules.

**How it showed.** A role that may debit any wallet, and only look wallets up, listed and followed `wallet.debits` and
`wallet.round`. Those name every account, and give its balance.

**Cause.** The two tables that serve a credit limit gave `read` to the counter's writers, who need only to look their
keys up.

**Fix.** A table that serves another has that table's `read` grants, and no others. Writers get `look_up`. Replicas
refuse the scans, feeds and listings at every level.

**What is left.** A part can claim to have scanned a range, and its outcome tells whether the guess was right. Refusing
that changes a vote, so it begins at level 4.

**Test.** `what_serves_a_table_can_be_listed_by_no_one_who_may_not_list_that`.
