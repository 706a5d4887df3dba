# 44. Keys stayed held for 19 s after a quorum was back

**How it showed.** A shard had three honest replicas and a liar for half a minute. After a fourth returned, what had been in
flight kept its keys, and the seals waited, for 18.9 s.

**Cause.** One view change from the liar makes up the four that start a view's timer. So the three climbed views throughout the
outage, until each lasted 10 s. A transaction whose next leaders were the liar and the absent replica waited out both.

**Fix.** A view lasts for at most 2 s, or 8 round trips if that is longer. Round trips are measured, so slow peers still get
their time.

**Test.** `what_was_in_flight_is_decided_soon_after_a_fourth_replica_is_back`, in `testkit/sim/tests/recovery/view_timers.rs`.

**Found by an independent check.** Nothing wrong. Over 150 outages of up to 30 s, with the liar's view changes sent only to some, the
last key was free after at most 4.2 s, or 5.6 s at a round trip of 70 ms.
