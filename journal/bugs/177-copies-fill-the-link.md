# 177. After a short stop, a replica whose link was a third full never catches up

**How it showed.** An independent check of the core stopped a replica for 5 s, on a link of 20 Mbit/s that carried 5.6
of writes. After 150 s its seals were 102 s old, and it had received 356 MiB while 100 were written.

**Cause.** Up to 16 pages are asked for at once, and their deadline goes by the time of a digest. So all are
late, and `widen` asks all five peers for each in full. The copies make the next pages late too.

**Fix.** No page can be called back, so the copier now asks for few that it may not need:

- A late page has all peers asked for its digest, and one more for the page, of those whose digests agree.
- A page is late only after twice what pages have lately taken, each timed from when its sender was asked.
- It asks for one page at a time at first and after a timeout, and for one more with each that comes, up to 16.

The same replica now serves after 40 s, of which over 10 go on its start. At 2 Mbit/s a copy still takes three times its
size, since a page that comes after its timeout is dropped. At 1, beside a silent peer, 4 MB had not come after 170 s.

**Cost.** A copy takes four round trips to reach full speed, and a page that a liar withholds takes one more.

**Test.** `a_replica_whose_link_was_a_third_full_catches_up_after_a_stop_of_five_seconds`.
