# 892. `claim upgrade` neither linked nor listed a typed secondary that had its own member id

**How it showed.** An independent check of billing stored such a pair with 0.3.0. After the step, the primary's void
reopened nothing.

**Cause.** The step had its own search for candidates, which knew no typed claim's account.

**Fix.** It takes them from [one record](../one-record.md). That page has the costs.

**Test.** `each_run_links_a_secondary_by_its_account_or_lists_it_if_its_primary_has_gone`.
