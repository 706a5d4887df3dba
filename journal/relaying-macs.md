# Replicas check MACs, and only clients check signatures

**The problem.** At the baseline, `bench --rate 5000` on 16 shards counted 87 verifications a transaction, of which the client made 9.
Merkle batching does little for a replica: it sees only a few statements under any one root of another shard, so it ends up verifying
nearly every root that anyone signs. The evidence was also most of the bytes, at about 320 for each signature with its path.

**Options.**

| | verifications a transaction | why or why not |
|---|---|---|
| Signed evidence, with longer ticks | by the model, 15 at replicas with ticks of 10 ms at 60,000 tx/s, and far more at lower rates | Still hashes about 120 Merkle paths a transaction. Not built. |
| Always the slow path | the evidence for an outcome is 5 acks, not 13 votes | Under attack it is the slow path anyway, and the log shard still verifies every shard's votes. |
| **A MAC for each replica beside each signature** (beacdce) | 8.7 with silent liars at 10,000 tx/s, of which 8.4 by clients | Chosen. |

A vote or an ack carries one 128-bit SipHash for each replica that the transaction touches, under keys from Diffie-Hellman between the
charter's keys. The client passes each replica only its own. They cost about 32 µs a transaction to make and check, which is more than the
8 that we guessed, and less than one signature.

**Why it was cheap to do.** MACs convince no one else, which usually breaks recovery. Here [replicas already kept outcomes and not
evidence](outcomes-not-evidence.md), so nothing that they did depended on passing evidence on.

**Two gains that came with it.** The client no longer verifies votes before it asks for acks, so a transaction takes one batch of
verifications and not two. And the log shard's 5 acks are already a quorum's signatures, so a proof leaves out that shard's 4 votes.

**What went wrong.** The first version had a replica that got a bad MAC ask its peers. The review showed that a liar could garble one MAC for
everyone and leave no one to ask, and that one junk request drew 30 messages. Now the client keeps the signed evidence for a second and sends it
to whoever complains. What remains: a liar that garbles for only one replica in each shard is never shunned, and costs that replica a round trip.
