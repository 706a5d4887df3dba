# 394. A short outage can be reported as a conflict

**Fixed.** Nothing was saved either way, and the call could be retried. 445b97c2 did the same.

**How it showed.** An independent check of the clients paused one of two shards for 2.3 to 2.8 s. Some calls on keys of their
own ended as `Conflict`, where `Unavailable` was due.

**Cause.** Traced in the simulator. An author withdraws a part when half of its time has gone, and a replica that has the part
then votes no as `Overtaken`. The client blames rivals for that, and goes on doing so if its next attempt runs out of time.

**Why the client does not just blame the outage.** A replica that holds a part back behind real rivals is silent too, and
answers the withdrawal in the same words. Those calls would end as outages beside a quorum.

**Fix.** A withdrawn part gets `Overtaken` only if it was waiting for a key or a pause, and otherwise `Closed`. Every release
reads that as lateness, so it needs no new level.

**Test.** `calls_on_keys_of_their_own_do_not_blame_rivals_for_a_shard_that_stood_still`.
