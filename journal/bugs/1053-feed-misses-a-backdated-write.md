# 1053. A feed from "now" missed a backdated write

**How it showed.** An independent check of files and feeds opened a feed while a shard's links were 24 s late. A write that began
afterwards was saved, and the feed never gave it.

**Cause.** [Bug 1052](1052-backdating-behind-slow-links.md). The feed took every epoch that was 2.25 s old for closed.

**Fix.** The feed starts at the oldest epoch that can still take a part. It and the replicas both go by `Timing::open_at_most`.

**Cost.** Such a feed may begin with changes that are 6 s old, where that was 3 s.

**Test.** `a_feed_from_now_begins_with_the_oldest_epoch_that_slow_links_can_hold_open`.
