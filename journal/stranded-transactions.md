# Transactions that no one may decide

Deciding takes 5 replicas. A fenced one is silent about earlier times, so beside one more silent replica a transaction can stay undecided, and one is
enough to stop the seals. [The review](protocol-review.md) showed that a liar could bring this about at every planned replacement of a healthy peer.

## A replacement left two gaps

The known one was before the change: the old key was cut off with its last transactions undecided. Reading the code again showed a second, after it. The successor
set its fence by the clock, like any stale disk, so nobody could speak for the time from the change until it had started. A key that has never held a lease has
signed nothing, and witnesses show that just as they do at first boot. Its fence is now exactly the start of its time.

| for the first gap | why not |
|---|---|
| Vote abort for 2 s before the change | Tried earlier, and taken out. It stops the shard even to replace a dead replica |
| Both keys connected at once | Every message would have to be routed by its time, on the path of every transaction |
| Keep the old key for a fixed few seconds | An outage in those seconds strands transactions after all |
| **Keep the old key until its time is sealed, and only then admit the new** | Chosen. The successor could do nothing before then anyway |

We expected to need each shard's seals in order to know which key to admit for it. A replica needs another shard's old key only while it has something of that time
undecided itself, so its own seal answers for every shard.

Two things looked right and were not. Having the old replica stop when it sees the last seal lets a liar complete that seal for it alone, and send it away
early; it stops when two peers turn it away. And while peers disagree on who has the seat, both keys could witness positions, so that the two sets of a lease and a restart need not
meet; the old key stops witnessing when its time ends.

Once the random simulator drew this case, 4 seeds in 6,000 stalled, each with replicas stuck at their start. They had restarted while neither key of the seat could vouch for their disks, and
the traitor would not. That is the same as restarting beside a stale disk and a silent peer, and the threat model now says so. A script found a real defect beside it: a replica
that had slept through the change kept to the old key, and could not start if it needed the new one's answer.

With a change in every run, 2 seeds in 15,000 stalled. In one the old replica had been down through the change, and restarted with a position in its successor's time, which no one would witness. The
other had nothing to do with seats: a replica had prepared a change that aborted, came back when its peers had pruned that epoch, and in its doubt refused every seal that could have brought it up to date.

A third seed, in 20,000, made the auditor see a seat contradict itself. The old key had missed the change and voted on its successor's time, which the successor's fence used to cover by luck. The
auditor went by seats, and now drops what a key signed for a time that is not its own, as every verifier with the link does.

Two more failed in the next 24,000. In one a key was retired before it had rejoined, and since it no longer listened to positions it never could. The other was a run that is promised a quorum throughout,
in which we had drawn a replacement that suspends it; such runs now replace only the traitor.

The last was a hole in safety. In 1 of 12,000 ordinary seeds (300291), a change was proved only after it had taken effect, and a client that had not heard of it took the old key's vote as the fourth of an abort. With no liar
the other three make the abort certain, but beside one they would not.

| cure | verdict |
|---|---|
| Witnesses give an unaware key no lease past its time | Leaves up to a second, and nothing at all while the witnesses are in doubt themselves |
| A client ignores a replica that has told it of a longer chain | The notice can be overtaken by the vote, and the old key could still be shown the others' signatures |
| **A header names its version of the charter** | Chosen. Four bytes, and those who have not heard can then only deal in transactions that cannot commit |

It costs a client that has missed a change one aborted attempt, and a proof no longer verifies against a charter file older than itself.

## Lost disks

We looked for a rule by which four replicas decide without the other two. [There is none](bugs/37-ties.md): three commits and an abort
fit both a fast commit and a fast abort. Making the fast abort take 5 votes would not be enough, since acks can be split two and two. A rule for the unanimous cases would be a second way
to decide, which a hostile member could always step around.

But two dead disks under load always stopped the seals for good, with no liar anywhere, and that could not stay. A replica that speaks behind its fence is no worse than a liar, and a
shard tolerates one. So the way out is a flag, and no new argument: operators who believe that none of the others lies spend the shard's one fault on a replica that has forgotten.
