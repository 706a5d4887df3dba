# 314. An HTTP feed with `once` said that it had caught up, without the newest changes

**Found by** an independent check of the connectors.

**How it showed.** A change was saved, and `/v1/feed?once=true` then ended without it.

**Cause.** It stopped at the newest seal, which is about 3 s old. Only `watch --once` waited.

**Fix.** A feed that has an end waits until each shard has sealed that far, or its seals have stopped. The request takes
about 3 s longer.

**Test.** `a_feed_that_ends_when_it_has_caught_up_has_what_was_saved_just_before`.
