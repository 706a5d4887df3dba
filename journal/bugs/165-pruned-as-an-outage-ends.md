# 165. After a long outage, outcomes and receipts expire before they can be had

**Open.** No fix has been tried yet.

**How it showed.** An independent check of a record of clients' calls kept one of two shards down for longer than the
retention period. Within 3 s of its return, the last transaction across both was past that period.

**Cause.** The healthy shard prunes right up to the other's last seal during the outage. So it has no backlog for
`prune_history`'s pace to hold back.

**Test.** `a_receipt_can_be_had_after_an_outage_that_outlasted_the_retention_period` is expected to fail.
