# 594. Slots cost a slow write in many shards several attempts

[An independent check](../checking-priority.md) found it by adding priority to an old attack.

**How it shows.** A write takes 300 ms to arrive, and readers turn it away in each of 6 to 16 shards. It collects a reservation in
each, and is saved within 7 attempts. If a hostile reader also keeps priority there, it took 9 or 10, which is all of a call's time.

**Cause, by reading.** An attempt that is refused for priority wins no reservation, so two fifths of the attempts gain nothing.
It must not win one, or priority would hold up each writer only once.

**A relative.** If an attempt takes about a second, every one can be stamped in a slot. At a round trip of 300 ms, that failed 1
of 430 calls, and none at 250 ms.

**Fix.** The voting rules come first, and only a write that they would let in makes way. One that readers have turned away
therefore wins its reservation in a slot too. On busy keys, that alone took the worst case from 11 attempts to 9. With slots of
200 ms between close replicas it is within 7, and quiet keys are out of reach. The relative was not run again.

**Tests.** `a_slow_write_in_many_shards_still_takes_at_most_7_attempts`, and `and_so_does_one_of_busy_keys_whenever_it_begins`.
