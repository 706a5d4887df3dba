# 161. One shard's outage stops the others' seals, and during a change to the charter their writes

**Open.** The likely way to stop the writes is closed. The rest has no fix within what seals and proofs promise.

**How it showed.** The manual gave it as a limit, and an independent reading of the promises counted it against the
healthy shards.

**Cause.** A transaction that only the lost shard can decide holds up each seal that it touches, and with that
snapshots, feeds and receipts. If it is a change to the charter, no replica can tell which charter governs once it is
due.

A split waits for a seal too. An independent check stopped another region during one's notice, and the keys that were to
move could not be read or written until that region was back.

**What was mended.** A change that was submitted at any time *during* an outage stopped every shard: the healthy ones
said yes, and could never learn the outcome. That is just when operators would try one, and `charter submit` looked at
quorums only for some changes. `Client::amend` now sends nothing until a quorum of every shard serves. What is left is a
shard that fails in the second between that check and the link, or a submitter that is hostile or of an older build and
has a signed change. An independent check also passed it with two replicas down, beside a liar that says that it serves.
To demand a recent seal would catch that, but would let whoever delays seals block the change that expels it.

**Why the seals must wait.** Shard A has said yes, and hears nothing from B. Either B said yes too, and the author has
its proof, or B said no. A seal lists exactly what committed, so either seal could be false. To decide in one shard, or
in a third, only moves the outage that blocks. A seal with exceptions would let the others through, but an epoch would
have several seals, a receipt of absence would prove nothing, and feeds would have to go back. We did not build that.

**Why the writes must wait.** Every shard changes charter at one epoch, which is what lets a proof verify for ever.
Whichever message last tells A that the change holds can be lost. If A then goes on under the old charter, an expelled
member writes, and A's proofs fail under the true chain. A second phase only moves that last message.

Replicas could make the client's check themselves, before they vote yes, which would bind any submitter. It would put a
round trip to every shard, on cold connections, inside round 0, and leave the same second open. We did not build it.

**Tests.** `a_change_is_not_sent_while_a_shard_lacks_its_quorum` passes.
`a_shard_takes_writes_although_another_is_down_during_a_change_to_the_charter` is expected to fail.
