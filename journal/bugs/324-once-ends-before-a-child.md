# 324. `watch --once` could end at a split without the child's changes

**Found by** an independent check of the fix of [bug 314](314-feed-ends-too-soon.md). A slow reader's command outlasted
a split whose child was slow to start. It exited with 0 after 2,500 of 4,000 keys, in 8 of 12 runs.

**Cause.** Once a page passes the split, the moved keys' history is left to the child. A child with no seal yet was
taken to have nothing more.

**Fix.** A feed with an end waits for every shard whose place is before that end.

**Test.** `a_feed_with_an_end_waits_for_a_child_that_has_part_of_its_history`.
