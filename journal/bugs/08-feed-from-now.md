# 8. A feed from "now" missed changes

**How it showed.** A write that was backdated by 1.4 s, and saved after the feed was opened, never came. The advice after
`CursorExpired` also lost an honest write, between the snapshot and the new feed.

**Cause.** The feed began 250 ms back, but an epoch takes transactions until 2 s after its end, and a snapshot is older
still.

**Fix.** `Start::Now` begins with the oldest epoch that may be open. The advice is now to read a snapshot, and start the feed
at its `as_of`, which is exact however old the snapshot is.

**Test.** `a_feed_from_now_yields_what_is_saved_after_it_was_opened`,
`a_new_feed_and_then_a_snapshot_miss_nothing_between_them` and `a_feed_since_a_snapshot_takes_up_exactly_where_that_ends`.

**Cost.** A new feed shows about three seconds of earlier changes, where it showed one.
