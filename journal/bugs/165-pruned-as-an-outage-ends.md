# 165. After a long outage, outcomes and receipts expire before they can be had

**How it showed.** An independent check of a record of clients' calls kept one of two shards down for longer than the
retention period. Within 3 s of its return, the last transaction across both was past that period.

**Cause.** The healthy shard prunes right up to the other's last seal during the outage. So it has no backlog for
`prune_history`'s pace to hold back.

**Fix.** The retention period is measured on a clock of its own, in `epoch/pruning.rs`. It goes no further than an eighth
of the period past any shard's newest seal, and catches up at twice real time. So what was saved just before an outage
is kept for about half of the period after it.

The pace had a second hole, which this closes too. It counted from the oldest epoch kept, so a consortium younger than
the retention period lost its first receipts as soon as an outage ended. A delay after each wait for another shard would
have missed that, and any outage just shorter than the period.

**Cost.** A healthy shard keeps a whole period of history from before another's outage. The clock is not stored: a start
takes it from the oldest epoch kept, and a replica that has never pruned waits half of the period.

**Tests.** `a_receipt_can_be_had_after_an_outage_that_outlasted_the_retention_period`,
`and_after_one_that_nearly_did_or_in_a_consortium_of_any_age` and `an_outage_does_not_use_up_the_retention_period`.
