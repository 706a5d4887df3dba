# 155. Three or more early clocks close the future, and the shard takes no write until it comes

**Open.** No fix has been tried yet.

**How it showed.** It is what was left of [bug 43](43-clocks-ahead.md). An independent check saw that three early clocks
are enough.

**Cause.** The shard's time is then the early one, epochs close by it, and a closed epoch never reopens. A fix must keep
them from closing.

**Test.** `nor_do_four` is expected to fail. It is in `clocks_ahead.rs`.
