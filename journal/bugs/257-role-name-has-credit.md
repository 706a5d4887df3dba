# 257. An account that is named after a role had that role's credit

**Found by** an independent check of rules and credit limits.

**How it showed.** A bank took 1,000,000 from `purse/carrier`, which no member owns.

**Cause.** The key's segment was looked up among names and roles alike.

**Fix.** From level 2, only a member has a limit above 0.

**Cost.** It changes votes, so it binds only once the level is raised. New consortia are founded at level 2.

**Test.** `an_account_that_is_named_after_a_role_has_no_credit`.
