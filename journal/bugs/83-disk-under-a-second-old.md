# 83. A disk that is under a second old passed as current

**How it showed.** A replica voted, and its disk was put back to just before the vote. No peer had witnessed a later position, so
it started as current, and could then vote the other way. It takes a snapshot from the last second before a crash, or a disk that
loses what it has synced. Alone it broke nothing, but it was the shard's one fault, and a liar beside it was a second.

**Cause.** A replica signed for up to a second on a position that peers had witnessed.

**Fix.** [Whatever binds a replica waits](../../docs/protocol.md#the-lease) until three peers have witnessed a position that was taken
after it. There are at most 4 positions in 10 ms, which keeps them within a peer's budget of signatures, so each is still verified.

No rule at the start could do it. In one history the replica lost power before the vote, and in the other it voted to a client and
was put back. Its disk and all five peers are the same in both. To fence the last second at every start would leave a shard that
loses power with no one to decide what was in flight.

From a vote to the release of its keys is now 4 hops where it was 2, and on the slow path 11 where it was 5. What had counted on the old figures
was changed with it:

- A wait for a key or a slot, a reservation and a finisher last for 16 round trips, not 8.
- What has been witnessed is repeated at once, which spares a finisher two hops.
- Replicas begin to finish a transaction half as far apart, and leave view 0 as soon as they see both decisions acked.
- A parked read waits for 8 round trips. One that has stood in a record's line for 600 ms goes before the next update.
- A client counts half of the wait for confirmations as a round trip, or it would take their hops for a queue.

**Twins.** A clock that has just jumped is believed for up to a second, and a fence allowed only for the skew. So a replica that lost its disk
just then could vote again. And its own clock and the liar's could together put its fence an hour ahead. A fence now comes from the peers' clocks alone, and is a second later.

**Test.** `a_disk_that_has_lost_less_than_a_second_is_found_out`, and the four after it, in `testkit/sim/tests/recovery/starting.rs`.
The random simulator puts disks back by any time up to 2 s, where it had spared the last 1.6 s.

**Found by an independent check.** Nothing wrong. It put back disks of any age around a rotation, beside a liar, in 3,000 runs with
skewed clocks and lost packets, and left `a_disk_of_any_age_is_fenced_past_its_lost_votes_at_any_moment_of_a_rotation`. With four
replicas, a round trip of 70 ms and 2% of packets lost, the slowest of 100 commits took 2.3 s.

**Cost.** A rejoin takes a second longer. In the simulator at a round trip of 70 ms, beside a silent liar, a record that is read 200 times a second
takes just over one update a second, where it took two: 57% of them are saved, where 96% were, and [bug 64](64-much-read-record.md) is worse by that. A write that hostile readers
queue before takes 1.5 s, where it took 1.0.

**What failed.** To reserve a waiting write's keys half-way
through its wait let the reservation lapse, and made the write slower.
