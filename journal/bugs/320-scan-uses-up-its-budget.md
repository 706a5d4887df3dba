# 320. A transaction that only scans 12 MB is refused on an idle shard

**How it showed.** An independent check of the core scanned 12,000 sealed rows of 1 KB. All 6 calls ended as over the
member's budget, at 445b97c2 too. With one put added, the call was saved.

**Cause.** The pages used up the member's share of large jobs, and the check that follows is one. Its refusal ended the
attempt, and each retry read every page again.

**Fix.** A check that is throttled counts as pending, so it is repeated for up to a second. On real processes on three busy
cores, 6 of 6 such calls then ended rightly, in 0.4 to 1.8 s. Without the fix, none did.

**Test.** `a_long_scan_leaves_its_member_enough_budget_to_have_it_confirmed`.
