# 59. Work that was charged to no one

**How it showed.** A member showed 400 true aborts again and again, and bought 47,808 verifications in 20 ms. A liar that talked about every transaction had each peer log, sign
and broadcast an ack for each, which took the p99 from 90 ms to over 900. And each outcome that a liar made up had its receiver send 30 questions.

**Cause.** Evidence was verified before it was decided whether to keep it, and only failures and batches were charged. The other two verify nothing, and so met no bucket.

**Fix.** Whatever would have evidence dropped is asked first, for `Decide` and for `Log`, so a good signature is verified only if the replica then learns from it. Acks for what is
already decided, and fetches on one peer's word, come from a bucket of 100 a second for each party. They are throttled and not removed, since a lone witness needs them.

Prices have now been found too low three times, so there is also a backstop that needs none. The server lends the replica a stopwatch, a tick gives 50 ms each to messages, votes and
checks, and once one of those runs long, whoever has had the least time goes next: [the stopwatch](../../docs/internals/overload.md#the-scheduler).

**Test.** The four in `recovery::hearsay`. For the backstop, `work_that_takes_longer_than_its_price_is_put_off_and_others_go_before_it` and those of `policy::rota`.

**Cost.** One reading of the clock for each message, vote and check. In a tick that runs long, parts of different members are voted on out of order, which aborts more of those that conflict.

**Found by an independent check.** The stopwatch itself let a crowd stop a shard. 102 members took turns, each sending three small requests every 5 s, for scans that cost about 130 MiB.
Nothing was saved for 17 and 20 s in two runs, against 0.07 s, and a replica lost its lease. One such job ended the shift, so the next began a fresh tick, and the rule for long ticks never
refused it. It also left the replicas one message a tick, and each newcomer got a longer head start than the last. Now dear jobs share half of the time (`policy/dear.rs`), each side gets
its half of a shift whatever the other took, and the head start does not grow. The longest pause is then 0.4 to 0.6 s. At ten times that rate, with six replicas on four busy cores, it was 1.2 s,
and 0.2 s when only three of them were attacked. The cost is that requests of over 2 MiB are refused while others' take half of a replica's time. The tests are
`once_dear_requests_have_had_half_of_the_time_only_small_ones_are_served`, two more in `policy::rota`, and on real replicas
`a_crowd_that_takes_turns_with_dear_requests_pauses_no_one_for_a_second`.

**Found by a second check.** A made-up outcome now costs its receiver no more than the bucket allows. But a liar that was asked who wrote
what an appealed part had read could name 256 made-up writers, and each was fetched: 115,000 questions in a second, for four appeals.
Only the latest that a peer names is now fetched on its word alone:
`a_liar_that_is_asked_for_writers_cannot_have_all_those_that_it_makes_up_fetched`.

A crowd could do the same with versions that its parts claimed to have read, at 30 questions each. That paused an honest member for 0.6 and 2.1 s,
against 0.14 s with versions too old to ask for. A replica that has many fetches under way now asks only once for these, and the pause is 0.25 to 0.4 s:
`a_crowd_cannot_have_a_replica_ask_again_and_again_for_every_version_that_it_makes_up`. The cost is that, under such an attack, a lost
question about a true version is not repeated until 0.6 s have passed and it is cited again.

## In decoding

**How it showed.** Eight members left frames of 260,000 empty keys one byte short on 28 connections each, and then sent the last bytes.
If each frame had one byte too many, one poll took 2.9 s, against 0.06 s. And three members took a replica from 110 MiB to 768
with parts that had 170,000 shared facts.

**Cause.** A frame's fields were counted only if it decoded. A part's weight left out its shared facts, which can take 5 bytes
on the wire and 136 in memory, and nothing limited them until the part was checked.

**Fix.** A frame is charged for the fields that were read, whether or not it then fails. Shared facts and scans
[have their limits as they are decoded](53-unasked-replies.md), and each transfer, quote and copy weighs as much as an item.

**Test.** `frames_that_fail_to_decode_are_paid_for_like_any_others`, the timed `a_member_pays_for_a_long_list_that_fails_to_decode`,
`a_part_is_sent_exactly_if_its_lists_would_be_decoded` and `shared_facts_weigh_no_less_than_they_take_in_memory`.

**Cost.** A transfer, a quote or a copy takes 400 bytes more of its author's room.
