# 360. After a long outage, a mirror gave up receipts that replicas still kept

**Found by** an independent check of the mirror.

**How it showed.** A shard was down for longer than the retention period. The mirror then listed the receipts from just
before the outage as missed, for good, though replicas went on serving them.

**Cause.** It did not ask about epochs that had expired by the charter. Replicas do not count an outage, and prune later.

**Fix.** Only replicas say that a receipt is gone. The client asks from the newest epoch back, and skips a shard's
older ones once an expired one is gone, so a first load of years of claims still costs few questions.

**Test.** `it_gives_up_no_receipt_that_replicas_have_kept_through_an_outage`.
