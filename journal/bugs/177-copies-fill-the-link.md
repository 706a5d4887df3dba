# 177. After a short stop, a replica whose link was a third full never catches up

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core stopped a replica for 5 s, on a link of 20 Mbit/s that carried 5.6
of writes. After 150 s its seals were 102 s old, and it had received 356 MiB while 100 were written.

**Cause, by reading.** Up to 16 pages are asked for at once, and their deadline goes by the time of a digest. So all are
late, and `widen` asks all five peers for each in full. The copies make the next pages late too.

**Test.** `a_replica_whose_link_was_a_third_full_catches_up_after_a_stop_of_five_seconds` is expected to fail.
