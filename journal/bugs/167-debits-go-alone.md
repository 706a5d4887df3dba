# 167. Calls that debit an account with a credit limit never share a batch

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the clients gathered 1,000 such calls at one key. Each went alone, and about
700 ended as conflicts.

**Cause.** `Run::weigh` checks a call before its credit round has been added, and so takes it to break a rule. A fix
must not let a later call's credit cover an earlier one's overdraft.

**Test.** `calls_that_debit_an_account_with_a_credit_limit_share_a_batch` is expected to fail.
