# 241. After a split, a reloaded consortium could not be given its rules

**How it showed.** An independent check of a growing consortium kept the outline as it was, and the amendment of step 6
was refused.

**Cause.** A founding ignores a shard's `parent`, and an amendment did not.

**Fix.** A founding shard's `parent` is always ignored. The runbook also expected each new shard to equal one export,
although a grown consortium's rows are placed anew. It now compares them together.

**Test.** `crates/cli/tests/operators/pages/after-a-split.md`.
