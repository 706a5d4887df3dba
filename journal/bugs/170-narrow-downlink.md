# 170. A member on a narrow link could not read a large value

**Open** for a read whose two copies take over a second, as a scan of 2 MB does at 20 Mbit/s.

**How it showed.** An independent check of the core read 1 MB over 20 Mbit/s. It received 82 MB in 33 s, and failed.

**Cause.** `Read::time_out` took an answer that was still arriving for a lost one, and asked every replica for all of it,
again and again. The check's answers queued behind those copies.

**Fix.** The transport says which replicas are in the middle of a message. Those are not asked again, and while two are,
no one is. One is not enough, since the liar could trickle for ever. Until two replicas agree on a digest, a repeat asks
only for digests.

**Cost.** A read that has waited out an outage takes one more round trip.

**Test.** `a_megabyte_is_not_asked_for_again_while_it_is_arriving` in the simulator,
`links::no_replica_is_asked_twice_for_a_megabyte_that_is_arriving` on real processes, and
`one_answer_that_trickles_holds_up_no_read_and_two_are_waited_for`.

**A regression.** An independent check put two replicas on links of 2 Mbit/s, and 4 of 21 reads of 1 MB then failed, since two
answers that were arriving were waited for without end. After a second, a third is now asked for.

**And another.** That change asked for the third copy, and then for one from every replica that had none on its way, the third included. So a scan of 2 MB over
20 Mbit/s filled the link again, and failed in 3 of 13 runs. While an answer is arriving, a repeat now asks for just enough copies to make two, or three
after a second, and for digests from the rest. `beside_two_answers_that_trickle_only_a_third_copy_is_asked_for` shows it.
The scan then passed in 22 of 22 runs, and so did 60 of 60 reads beside two slow replicas.

**What is left.** On a busy machine, an independent check then saw from 2 of 16 such scans to 10 of 14 end as unavailable, by the link's
queue, and none at 1,000 Mbit/s. Two copies take 1.6 s, so the third is nearly always asked for, and those that lose slow the next call.
The client cannot tell two slow replicas from its own slow link. We have tried nothing further.
`and_none_while_two_fill_the_readers_own_link` is expected to fail, and shows only the third copy. The simulator's link carries one copy
after the other, and does not show it.
