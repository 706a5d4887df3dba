# 115. A gateway's first request went by its machine's clock

**How it showed.** A gateway was started with its clock an hour off, and had answered only `/readyz`.

- *Ahead,* it noted a FHIR correction as arriving an hour later. The next correction was then refused as older, and the claim stayed billed at the wrong amount.
- *Behind,* a FHIR search found nothing of what had just been saved, and a read of the newest snapshot was told that its epoch is in the future.

**Cause.** A client corrects its clock in its first call. These three read the clock before they made any, as [bug 100](100-watch-from-an-age.md) had.

**Fix.** `Client::learn_time` gives the time once replicas have told it, and fails as unavailable if they cannot. All three use it.

**Test.** The three in `crates/cli/tests/harbor/billing/clocks.rs`.

**Cost.** The first such request takes one more round trip, or a second more while shard 0 has no quorum.

**Found by an independent check.** `learn_time` could still give a wrong time, in three ways.

- A gateway woke from a suspension of 6 s during an outage of 1.5 s. Its one check of the clock got no answer, so a correction was noted as arriving 6 s early,
  and was refused as older than the one before. After a jump of the machine's clock, it now waits for any shard to tell the time, or fails as unavailable.
- Answers that had waited out an outage fitted any clock that was ahead by less than it lasted, so one that was 2 s ahead stayed so. The survey is now made once more
  if its answers took over 500 ms. If those are as slow, the clock can still be off by as long as they took, until the next check.
- Such answers also undid a correction that was right, for up to 30 s, since no correction was preferred whenever it fitted. One that fits now stands.

See `a_gateway_that_was_suspended_does_not_go_by_the_time_at_which_it_stopped`, and the two in `crates/cli/tests/members/client/clocks.rs`. A first call whose
survey is slow takes one more round trip, or up to 500 ms more while replicas are out.
