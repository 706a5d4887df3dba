# 1054. After a restart, an unused region needed an older shard

**Open.** Nothing is lost. It ends when any older shard is back, and cannot happen after the region's first write.

**How it showed.** An independent check of the core opened a region, wrote nothing there, and restarted it while the older shard was
down. All six replicas were ready, and every write timed out.

**Cause.** A new shard votes yes only once it has seen an older shard's seal of the time before its birth. It kept that only in memory,
and otherwise went by its own first commit.

**What was tried.** Commit 18495e0a had it close no epoch until then, from level 4, so that any seal of its own showed that the wait
was over. An independent check then saw a region that waited beside 1,500 failing calls a second grow by 4.5 MB a second, since
entries leave memory only once their epochs have closed. We took the change out on that report. The check later saw the memory level
off at 594 MB, against 159 MB before, so it was no leak with four members. It stays out, since many members were not tried, and the
random seeds barely reach the rule.

**What to try next.** Close epochs as usual, and hold back only the reports.

**Test.** `an_unused_region_needs_no_older_shard_after_a_restart` is expected to fail.
