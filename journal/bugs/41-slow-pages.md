# 41. A replica whose pages took over a second never caught up

**How it showed.** With pages that took 1.1 s it changed snapshot 55 times in two minutes, and never served.

**Cause.** It timed only answers that came within 300 ms, and forgot its longer wait after each success. So every page timed out
once, and each timeout chose a newer snapshot, with more history to copy.

**Fix.** It times each request's first answer, however late, and apart from that how long the page itself takes. And once its
rounds no longer gain on the seals, it serves: it then hears what commits, and so has no more to copy.

**Test.** `testkit/sim/tests/recovery/slow_pages.rs`, with pages of up to 7 s.

**Found by an independent check.** One peer that answered at once, as a liar can, brought it back: both times were that peer's, while
the second digest took 2.5 s. A page is now timed until it is vouched for (`and_although_a_liar_answers_at_once`).

**Found by another.** With pages of 7 s it still never caught up, and the test passed because it asked only that the replica serve: it did,
115 epochs behind. The wait grew past 5 s only on two digests and no page. But one peer alone is asked for a digest of history, and a liar
can send a false page. Now the wait grows when two peers answer a request that has been given up, and each test demands that the replica be ready.

**Cost.** On such a link a replica votes while it is some seconds behind. It is not [ready](42-ready-too-soon.md) until it is near.
