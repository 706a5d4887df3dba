# 306. A test of the gateway's limits could take the last place with its own probe

**How it showed.** `one_subject_cannot_take_all_the_requests_feeds_or_connections` failed in one of four full runs. Its
greedy subject sent 1,100 requests that stall, and was then never refused.

**Cause, by reading.** The test probes with one more request at once. If that is let in before the stalled ones have
taken every place, it holds one while the rest are turned away, and that place then stays free. Syncing the access log
has made a probe hold its place for longer. We did not reproduce it.

**Fix.** After each probe that is served, the subject stalls ten more requests. Every assertion is as before.
An independent check saw that this alone would in the end meet the limit on connections, so it must stay below that.
