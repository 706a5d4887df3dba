# 863. An export resumed from a draft whose sync had failed

**How it showed.** An independent check of disks read that the next run would believe the draft as memory had it, and
could publish a file with holes.

**Cause.** A second sync does not report the first one's failure.

**Fix.** A failed sync removes the drafts.

**Cost.** Such an export begins again.

**Test.** `an_export_whose_sync_has_failed_leaves_nothing_to_resume`.
