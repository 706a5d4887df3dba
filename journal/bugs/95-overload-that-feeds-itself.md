# 95. An overload fed itself, and went on after its cause had ended

**How it showed.** An independent check starved every replica of processor time for some seconds, under a load that they had kept up with.
When they had their share back, nothing was saved, thousands of outcomes were unknown, and the seals were 20 s old and more. It takes
many members with few calls each, as the exchange has. With 40 members one shard recovered, and with 300 it did not.

**Cause.** We counted what one replica was sent, at 700 calls a second and 0.06 of a core. It was 1,400 messages a second before, and
7,000 to 16,000 after: parts that were sent again, withdrawals, probes, and its peers' finishers. Three things kept that up.

1. **No client held back.** A limit fell only when a commit was slow, and none committed. Slots lapsed after a second, so each client let in
   8 calls a second whatever became of them, which was more than it had. Clients and finishers asked again at least once a second, of
   replicas that had yet to get to the first request. None of that depended on what the replicas could do.
2. **The lease was lost to the backlog.** A peer's position waited behind all its other messages. Without a lease a replica signs nothing,
   so what work it did was thrown away, and was asked for again.
3. **The more there was to read, the less was done.** Messages had a shift of 50 ms in ticks that took 200 to 400.

**Fix.** A shard that has left a request unanswered for a second is [*behind*](../../docs/internals/overload.md#reports-and-windows). It is sent no new
attempt and no repeat, but only a probe, until it answers one in time. The client then begins again with one slot. So what one party has waiting
there is what it began in one second, whatever is offered. It takes three silent replicas, and any answer counts, so neither a liar nor a member
that holds a key can bring it about. A backlog no longer delays positions, and gets as much time as reading and writing took.

One shard and 300 members, starved to 0.02 of a core for 8 s. These are single runs on a very busy machine.

| share of a core, and calls a second | before | after |
|---|---|---|
| 0.12, and 2,000 that read and write | 27,794 unknown, and no recovery in 28 s | 426 unknown, none after it ended; seals fresh within 6 s |
| 0.07, and 700 that write | about 9,000 to 13,000 unknown, and no recovery | 1,000 to 1,900 unknown; most saved again after 8 to 10 s, and seals fresh after 12 to 14 |

**Test.** `commit/tests/session/sounding.rs`, `a_shard_that_is_behind_gets_nothing_as_slots_lapse_and_then_one_at_a_time`,
`a_backlog_of_a_peers_messages_costs_neither_of_them_its_lease`, `a_backlog_gets_as_much_time_as_the_driver_took_up_to_a_heartbeat`,
and on real processes the slow `a_shard_recovers_by_itself_once_its_replicas_are_no_longer_starved`.

**What failed.** Opening again when the overdue attempt ended sent all the clients back in waves. Opening at any answer within a second
held the shard just where it loses its lease, hence the 200 ms for one that relapses. Slower retries alone, or positions first alone, changed
nothing. Fewer finishers, and a random rest before the first probe, gained too little to keep.

**Cost.** After a pause of over a second, a client's limit begins at 1, and doubles with each quick round trip. A lost request to a shard that
is behind is repeated up to a second later.

**Found by an independent check.** The round trip that is added to those 200 ms was the quickest answer of any replica in any shard, or 0 for a
client that had read nothing. So a sound shard that is over 200 ms further than that, and had paused twice, was sent nothing for 8 s. It is now
the least that this shard has taken to vote or to vouch for an answer: `a_distant_shard_is_prompt_by_its_own_round_trip`. A second check found that two
near replicas, of which one may lie, still made a shard seem near, since two vouch and a probe takes four. The time to vote now counts first:
`and_by_that_of_its_quorum_although_two_replicas_are_near`. A client that has never had a vote from that shard has only the other to go by.
At first the longer of the two counted. A third check found that one slow read then made a near shard seem distant to a client that only wrote from then on,
however quick its votes: `one_slow_read_does_not_make_a_near_shard_seem_distant`.
A fourth found that the nearest four still counted after one of them had gone. Each replica is now allowed its own quickest vote, which a liar can stretch only for
itself: `and_by_that_of_the_replicas_that_are_left_once_a_near_one_has_gone`. If the routes themselves grow longer, a client learns of that only by reading.

**What is left.** What was sent in the second before a shard is seen to be behind can still end as unknown, if the replicas stay too slow to
decide it. So can one attempt of each client in every 8 s of such starvation. No client can know beforehand that they will be.

A call with two minutes was also shed after 2 s in line, which made a test flicker. It now stands in line for half of the time in which it may be sent.

**With [a permit for each request](../permits-for-requests.md).** Slots no longer lapse, and soundings are gone. The slow test passed without them.
