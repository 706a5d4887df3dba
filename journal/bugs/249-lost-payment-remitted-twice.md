# 249. A payment that was lost with its shard, and made again, was in two 835s

**Found by** an independent check of the operator's tools. It paid a claim after its shard's last backup, posted the
835, and lost the shard. The insurer's next run paid the claim again, and a second 835 reported the same $1,200 with no
reversal between. Only a comparison by hand kept it from being posted twice.

**Cause.** Nothing that survives says what an 835 has reported. The recovered ledger is the same whether or not the
first was posted, so no 835 made from it alone is right in both cases.

**Fix.** Step 7 of [the runbook](../../docs/operate/lost-shard.md) gives `x12 remit` the posted 835s. It writes the
difference as one to post, with a reversal of each lost payment or refund. All of a member's 835s then add up to the
ledger, and the script that compared them is gone.

**Cost.** It needs every 835 that was ever posted, as the script did. What a missing one reported is reported again.

**What else was considered.** A note on the ledger of each period remitted would give the span, but not the claims in
it, and might be lost too.

The same check found a lost write on no list. Each list now states the span of such writes.

**Test.** `a_lost_payment_that_is_made_again_is_remitted_once`. Its first form gave the new consortium nothing of the
posted 835, and so asked for the impossible. It now takes step 7, and checks each advice.
