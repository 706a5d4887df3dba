# Voting, resolving and reading under shard verdicts

What had to be decided around rows 1, 2 and 7 to 10 of [the design](verdicts.md). All figures are from the simulator.

## Admit, then vote

`judge` had 11 exits before the voting rule and 4 overrides after it, and readers' marks and credit limits were `if`s beside the rule. Now
`vote/admission.rs` can only delay a part or end in a no, and `vote_rules::rule` is the one maker of a `Ballot`. It asks a `Lookup` for
the mark, the obstacle, the reads and the cover, cheapest first.

One step remains after the rule: `waiting::review`, which may turn a yes or a wait into a no. It needs the rivals that the rule has just found, and to
go through the locks twice would cost more than it tidies. A marked write now waits for its slot before it gets its no.

## Finishers

| option | for | against |
|---|---|---|
| A new, small inquirer that counts MACs | No signatures to verify | A second copy of the author's counting, retries and receipts. Not built |
| The author's own state machine, as before (chosen) | One copy. It also proves changes to the charter | It asks its own shard too |

The limit of 256 and the four ranks went. A replica has a finisher only for what it holds, which the windows bound. That fixed
[bug 138](bugs/138-seals-over-slow-links.md): 7.5 s became 4.2 s. One limit is left. Any number of parts can wait for a shard that has lost its
quorum, and each finisher for those would ask six healthy peers several times a second, so only 32 run at once.

The design starts a finisher only after a yes. But lock time is charged on the word of replicas that lack the part, and a part that is held back gives way when
finishers ask. So one also starts without a verdict, once the part is 100 ms old.

The design also has a peer inquire for an old key that another shard has turned away. That was built, and removed when no test missed it. The old key's `Inquire` names the part to its
peers. They then learn the verdict, fetch and hold the part by row 7, and finish it as their own. `an_old_key_learns_from_its_peers_...` has the trace.

## Reserving upon an abort

The design reserves a held or waiting write's keys upon any abort. Trace: a payment is denied in shard Y, having been held in X. X reserves its keys, no retry
comes, and readers of those keys are turned away for a second. So an abort reserves at once only if the replica's own shard said no. After another shard's no,
the old rule holds. `a_write_that_another_shard_denies_keeps_no_reader_out` has the trace.

The rule for an overdrawn member's deferred write went, when its planted bug was no longer caught. Each replica now either turns such a write away, or holds it, and both reserve.

## A part that three replicas lack

Peers fetch a part a wait after 2 yes votes. So an author that leaves out three replicas holds a key for 20 ms, or 6 round trips, and is never charged, since the part commits.
A crowd that did so on one write in three held the honest writer up for 2.34 s in 10, where `attack_44` allows 2.

| option | held up for | |
|---|---|---|
| As designed | 2.34 s | |
| A shorter wait before every fetch | not built | Under load a `Prepare` often trails its votes, and each would be fetched |
| A holder offers a small part when someone waits for it (chosen) | 0 | It costs nothing unless a key is contended and 3 replicas are 2 round trips late |

## A liar that splits rounds

`longest_stalls.rs` has a reader wait for another key, get three yes votes and two no, and then has the liar split it. It shows for how long a write is kept out.

| | at a round trip of 25 ms | at 100 ms |
|---|---|---|
| As designed. The liar sends a yes to two and a no to a third, with no timing | 1.24 s, round 5 | 3.57 s |
| A certificate is shown at once if 2 votes are of another round. The same liar | 0.45 s, round 1 | 0.96 s |
| The same rule. The liar waits until one replica has given round 0 up | 0.76 s, round 2 | 2.16 s |

**Wrong guess:** that later rounds could wait half as long. The design's timed model passes round 8 with waits of 2, 2.5, 3, 3.5 and 4 round trips, with leaders 1.5 round trips
sooner, even if every certificate is shown at once. So the wait stays at 6.

**Open.** That model lets the liar reach round 8, in about 60 round trips, if it also times the honest replicas' messages. No script does that. It would break the 2 s for a
key from a round trip of about 25 ms, and outlast a counter's pause from about 8 ms. The old protocol kept both up to 70 ms.

## Times

| in round trips | before | now | why |
|---|---|---|---|
| An abort and a second attempt | 14 | 6 | |
| The least for a timer that gives up on others | 8 | 6 | It is the rounds' wait |
| A wait for a key | 16 | 10 | With 12, the slowest add took 1.76 s at 70 ms, and a pause ends after 1.75 s |
| Finishing | 16 | 16 | With 12, a part whose round 0 was split passed for stuck from 40 ms on |

## Reads

Every check takes 4 clearances, so every check needs the guard against lost rows that sealed ones had. Quiet answers no longer wait for the fence's epoch to be applied, since
every start has the held parts from its hand-over. A replica serves nothing until its fence has passed, though.

## Left

`state/recent.rs` still keeps old writes in scratch rows. Only late votes asked for a watermark that old, so `shows_older_writes` could go. The rows for counters could not, since
each sealed add is held against them.
