# 898. Each interim bill read every claim that its patient had ever had

**How it showed.** An independent check of large jobs found 30 bills to take 0.26 s of processor time after 20 other claims,
and 2.2 s after 4,000.

**Cause.** The scan of [897](897-history-blocks-interim-bills.md).

**Fix.** The same. They now take 0.14 s and 0.15 s, in one run on a busy machine. [The design's
page](../one-record.md#what-it-costs) has the costs.

**Test.** `an_interim_bill_reads_only_its_accounts_bills_that_are_near_its_days`.
