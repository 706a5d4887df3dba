# 320. A transaction that only scans 12 MB is refused on an idle shard

**Open.** No fix has been tried yet. A snapshot reads the same rows in 0.15 s.

**How it showed.** An independent check of the core scanned 12,000 sealed rows of 1 KB. All 6 calls ended as over the
member's budget, at 445b97c2 too. With one put added, the call was saved.

**Cause, by reading.** The pages use up the member's share of large jobs, and the check that follows is one. Each retry
reads every page again.

**Test.** `a_long_scan_leaves_its_member_enough_budget_to_have_it_confirmed` is expected to fail. Jobs take no
time in the simulator, so it scans 32 MB. There the check fails even after a rest, so its own rounds may use up the share.
