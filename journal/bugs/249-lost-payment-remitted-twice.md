# 249. A payment that was lost with its shard, and made again, is in two 835s

**Open.** An independent check of the operator's tools paid a claim after its shard's last backup, posted the 835, and
lost the shard. The insurer's next run paid the claim again, and a second 835 reported the same $1,200 with no reversal
between. The money moves once, since step 8 of [the runbook](../../docs/operate/lost-shard.md) takes the first back.
Only step 7's comparison by hand keeps it from being posted twice.

**Cause.** Nothing that survives says what an 835 has reported. Writing one only reads, so the recovered ledger is the
same whether or not the first was posted, and no 835 made from it alone is right in both cases.

**What to try.** Have step 7 read the posted 835s, and write the difference as one to post, with a reversal for each
lost payment. A note on the ledger of each period remitted would give the span, but not the claims in it, and might be
lost too.

The same check found a lost write on no list. Each list now states the span of such writes.

**Test.** `a_lost_payment_that_is_made_again_is_remitted_once`, in `crates/cli/tests/members/billing/reloading.rs`, is
expected to fail.
