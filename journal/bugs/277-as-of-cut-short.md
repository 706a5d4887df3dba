# 277. A mirror held up to a second of transactions after its `as_of`

**Found by** an independent check of the mirror.

**How it showed.** 16 of 19 complete states had a higher balance than the proofs gave at that time.

**Cause.** Epochs end at the founding time's fraction of a second, which was cut off.

**Fix.** `as_of` has microseconds.

**Test.** `both_parties_have_the_receipts_of_every_refund_and_link_and_an_exact_time`.
