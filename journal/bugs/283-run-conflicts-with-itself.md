# 283. A lone run at its credit limit skipped claims that fit

**Found by.** An independent check of the clients.

**How it showed.** At a round trip of 70 ms, up to 263 of 3,000 claims were skipped as conflicting.

**Cause.** Near the limit, debits take turns. A group that waited past its deadline was split into 64 calls to the same
queue.

**Fix.** A group of payments that conflicts is tried again whole, if the run has saved another meanwhile. Trying each by
itself waits until the run makes no progress.

**Test.** None in the project: it takes a delayed network and a deadline, and so the wall clock.
