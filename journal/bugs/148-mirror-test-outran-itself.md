# 148. The test that kills mirrors kept them from ever catching up on a slow machine

**How it showed.** `killed_at_any_moment_while_claims_change_it_ends_up_exact` failed once in a full run. With three
copies of it on two cores it failed three times of three: each mirror was killed 78 to 116 times while loading, and
never completed. None had lost or changed a row.

**Cause.** The test was wrong. It shortened a mirror's life whenever that had stored anything, so a mirror made about
one step of five claims in two lives, whatever its speed. Meanwhile the test changed two claims every 100 ms. Once a
life and its check took a second, the work came faster than the test let it be done. [An earlier
failure](../mirror-receipts.md) had been put down to slow receipts, which only made the lives longer.

**Fix.** After 30 kills while loading, lives grow until the mirror is complete. The workload, the seeds, the deadline,
the kills that are required and every assertion are as before.
