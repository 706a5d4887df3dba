# 821. In a region that was opened later, a half's export had the other half's rows

**How it showed.** An independent check of the operator's tools opened a region, split it, and exported both halves with
no charter or an old one. Deleted records were back and totals doubled, as in bug 234.

**Cause.** The search for the newest record of a change began at version 2, and stopped at the first that was absent. A
later shard has none from before its birth.

**Fix.** The search begins after the [longest chain](../charters-in-backups.md) that is known, which must have the
shard.

**Cost.** For an earlier release's backup, a file from before the region is refused.

**Test.** `the_age_of_a_charter_file_changes_nothing_that_is_written`, in
`crates/cli/tests/operators/backup/charters.rs`.
