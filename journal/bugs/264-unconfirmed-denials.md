# 264. A denial rested on the cache, or hid that a request was saved

**Found by** an independent check of the clients.

**How it showed.** After a grant was withdrawn, the repeat of a saved request was denied. A cached list that led to too
many reads had a lawful call denied for good.

**Cause.** A denial stands once its reads are confirmed. When the confirmation was itself denied, that was taken as
final.

**Fix.** The client then drops what it recalled and runs again. If it recalled nothing, it confirms by itself that the
idempotency key is unused.

**Test.** `no_denial_rests_on_a_cached_record_that_has_been_replaced` and
`a_member_that_is_suspended_has_its_repeats_known_and_misses_no_change`.
