# 167. Calls that debit an account with a credit limit never shared a batch

**Open** for debits that each need a new round of a different account, as prepaid ones do.

**How it showed.** An independent check of the clients gathered 1,000 such calls at one key. Each went alone, and about
700 ended as conflicts.

**Cause.** `Run::weigh` checked a call before its credit round had been added, and so took it to break a rule.

**Fix.** It checks the call beside a made-up round, and the batch gets the real one. Voters see only a batch's sum, in
which a later credit could hide an earlier overdraft. So a call that moves such an account the other way queues again.

A batch begins a new round for one account at most, and calls that need another's go alone. Without that, 30 debits of 30
prepaid accounts at 70 ms made a batch that was never sent. Now 9 are saved. To save all, balances and rounds must be
fetched side by side.

That check also took the batch's earlier writes to date from 1970, before any table that an amendment has added.

**Test.** `calls_that_debit_an_account_with_a_credit_limit_share_a_batch`, and
`a_later_credit_does_not_hide_an_overdraft_from_the_voters`.
`debits_that_begin_rounds_of_different_accounts_share_a_batch` is expected to fail.
