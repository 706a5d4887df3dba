# A model of shard verdicts

**The problem.** Shard verdicts need no witnesses because of a counting argument about starts, in which a replica forgets what it said. A run that
breaks it needs a liar, one or two lost disks and 10 to 22 steps in one order, which the simulator seldom draws. [The earlier models](model.md) of voting and
deciding went with the old path.

| option | verdict |
|---|---|
| stateright | Not tried. Our search is 85 lines, and the time goes on the model's own steps, which it would not change |
| A model with rules of its own | It would show that the design is right, and nothing of the code |
| A model whose replicas hold the shipping `Rounds` | Chosen. Votes, acks, hand-overs and resuming go through `safety/rounds.rs`. The rule for quorums in step is the model's own, over sets of signatures, and a test holds it against `Tally::quorum` in a million cases |

Locks, fences and start numbers are restated, since the code that ships for those needs a store, a clock and keys.

## What keeps it small

- Only two seats can lose a disk, so a viewpoint is two small numbers, and all that a seat has signed of one statement is 16 bits.
- A rival's 4 yes votes are taken for its verdict. That a yes needs 4 yes votes is shown apart. So most searches of locks have no rounds, and take under a second.
- **Signatures that too few can still join are dropped.** The shipping rules say who can. This saved most:

| search | states before | after |
|---|---|---|
| 4 rounds | 85,223 | 7,784 |
| 6 rounds | 15,783,281 | 82,956 |
| 3 rounds and an empty disk | 1,124,695 | 468,093 |

- The search now keeps a 64-bit fingerprint of each state, and whole states only for its frontier.

## The searches

All are beside a liar, unless they say otherwise. "Any disk" is intact, empty or any earlier copy. States are in thousands.

| faults | one part, by its rounds | a rival | seals and clearances |
|---|---|---|---|
| any number of sound restarts | 6: 83. 8: 783† | 3 rounds: 47 | 3 rounds: 35 |
| an empty disk | 4: 4,287† | 2 rounds: 3,128† | 2 rounds: 1,304† |
| any disk, once | 2: 237. 3: 2,783† | | |
| any disk, twice | 2: 5,382† | 48 | 42 |
| any disk, three times | | 739† | 647† |
| two empty disks in turn | 2: 6,312† | 75 | 76 |
| two at once, and no liar | | 1,632† | 1,701† |
| a twin | 2: 440. 3: 9,005†. 2, on any disk: 1,031† | twice: 71 | twice: 121. 2 rounds: 13,421† |
| a new key, and a peer's bad disk | 2: 5,898† | once: 231. twice: 12,115† | once: 178. twice: 8,776† |
| a new key, whose disk and a peer's are emptied in turn | | 332† | 299† |

† are among the slow tests, and took 16 minutes on one core of a busy machine. The rest take about 10 s on 2 cores. All hold. Each of 20 weakened rules fails,
and so do two bad disks at once beside a liar.

## What it found

The code departs from the first design in one way that the model had to follow. A hand-over leaves out a part that is neither held nor certified, and in
its place a replica never acks round 0 behind its fence. We first modelled that fence as past whatever the peers that answered had spoken of. That fails in 22 steps:

1. A and B vote no. A loses its disk, and starts on B, C and D. It is fenced, and remembers nothing of the part.
2. B loses its disk, and starts on A, C and D, none of which lists the part. It acks round 0 with C and D.
3. E, which has heard of neither start, votes no. That makes a certificate of round 1 with the old votes of A and B, and A, B and E ack it.

**So the fence must also be past all that the replica's own earlier starts spoke of.** The one that ships is, because it comes from the peers' clocks. With that in the
model the search holds, and the weaker fence is kept as a rule that must fail. But that one part has one verdict now rests on the bound on clocks, once a disk is lost.
In the first design only seals and readers did.

## Credit limits

A commit now has 3 honest yes votes, where it had 2 first votes. So a round's debits come to at most 5 budgets ÷ 3, and the share could rise from 2/5 of the headroom
to 3/5. The search agrees for three debits: 3/5 holds, and 4/5 overspends. Either share needs a replica to count the debits that it is handed. The share stays at 2/5, as slack.

## What we got wrong

- Idle locks were first dropped where states are sorted. A counterexample is retraced on unsorted states, which kept the locks, and so found no path.
- "A start leaves a round open" failed in 2 rounds until the fence came to cover round 0. It now takes 3.
- The test of a budget that each replica refills from the commits that it knows now uses a share of 3/5, which holds without the refill.

**Not modelled:** timers and leaders, so nothing here bounds the number of rounds; that a start ends; pages of a hand-over; runs and gaps of seals; a second change of keys.
