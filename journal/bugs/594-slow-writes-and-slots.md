# 594. Slots cost a slow write in many shards several attempts

**Open.** [An independent check](../checking-priority.md) found it by adding priority to an old attack.

**How it shows.** A write takes 300 ms to arrive, and readers turn it away in each of 6 to 16 shards. It collects a reservation in
each, and is saved within 7 attempts. If a hostile reader also keeps priority there, it took 9 or 10, which is all of a call's time.

**Cause, by reading.** An attempt that is refused for priority wins no reservation, so two fifths of the attempts gain nothing.
It must not win one, or priority would hold up each writer only once.

**A relative.** If an attempt takes about a second, every one can be stamped in a slot. At a round trip of 300 ms, that failed 1
of 430 calls, and none at 250 ms.

**Test.** `a_slow_write_in_many_shards_still_takes_at_most_7_attempts` is expected to fail.
