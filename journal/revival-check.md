# An independent check of the revival

Someone who wrote none of [the revival](revival.md) followed its runbook on real processes, and then attacked its rules on paper and in the
simulator. With three honest and sound witnesses, nothing was found that loses or tears a transaction. All five finds are in the checks around that rule.

| bug | what | found by |
|---|---|---|
| [527](bugs/527-mark-beside-sound-replicas.md) | A needless mark let one liar undo a saved transaction | Asking what a mark does to a shard that is within its promises |
| [528](bugs/528-backups-cover-for-a-witness.md) | Two restored backups covered for a false witness | Noticing that the test restored one backup, and the runbook three |
| [529](bugs/529-slow-lists-left-out.md) | A liar and a laggard in another shard made the check pass | Counting whom it waits for |
| [530](bugs/530-endless-list.md) | A liar in another shard held up `--force` | The same |
| [531](bugs/531-check-reads-the-spill.md) | The check took longer the longer the outage | Arithmetic |

Each has a script that failed before its fix.

## On real processes

Two shards ran on four shared cores, under payments across both and Harbor's claims, with `watch` and an SQLite mirror running throughout. Three disks
were erased, and two restored from backups. One run was at level 3, before the fixes, and one at level 2, after them.

| | level 3 | level 2 |
|---|---|---|
| Payments saved, and found in both shards | 491 of 491 | 331 of 331 |
| Payments that were refused or unknown, and found in either | 0 of 26 | 0 of 12 |
| Changes in the feed, and distinct ones | 982 and 982 | 662 and 662 |
| The running mirror's claims by stage, against a new mirror's | the same, 69 | the same, 50 |
| Balances, and the audit | right | right |

Both runs made these mistakes first. None did harm.

| mistake | result |
|---|---|
| Marking a replica that is running, with another seat's key, or naming its own restored backup as a witness | Refused at the prompt |
| Marking before restoring | The restore keeps the mark. In a third run that one mark, beside witnesses that stayed up, revived all six |
| `--found` on a lost seat | Its peers show it to be stale, and it rejoins as a lost one |
| Counting seats from 1 | The command warns, and all six logs name the false witness |
| One witness keeps the wrong mark | The other two start. The lost seats name the third, and start once it is marked again |
| Marking all six of a healthy shard, with a wrong list | They start as usual, and the marks are used up |

In the first run the other shard was on an earlier build of level 3, which was never released. It closed the connection at each new request, and the
revival waited until three of its replicas were upgraded. The last release says that it speaks only level 2, so it is not asked. No run had its binary.

## Attacks that failed

| attack | why it fails |
|---|---|
| A lying witness forges data, as the only source of a copy | One source suffices only for history and for records by key, and both are held against seals. A full copy takes two witnesses |
| Operators name different witnesses | Each start needs every one of its own three. A seat that has been revived has all that its witnesses had, and a stale one never counts |
| The lost replicas were only cut off, and still run | Their old words are out of step with any witness that has handed over, and three make no quorum or lease |
| A key's replacement is pending | A successor's `Hello` puts the old key out of step, and one that has never started is no witness |
| Every start now keeps its peers' positions late, so an old disk goes unseen | A position of our own is still acted on at once. A replica with a sound log keeps all that it had echoed. One that has lost its log shows none until its gathering ends, and the ordinary rule never relied on it. A witness that has started has kept them all |
| A lost seat signs wild positions, to make witnesses look late | A witness lags by the least over three seats. The liar can hide a lag, which matters only beside a false witness |
| A liar asks for another shard's commits, to learn more or to crash it | It gets the stamps and authors of what touches its own shard. A new script tries 25 ranges, to both ends of time |
| A liar asks again and again | Each page is charged to its quota for reading, which its inquiries about spilled transactions already share. This was read, and not measured |

## Left as it is

- One operator's `--force`, or a lying lost seat, is a fourth hand-over for the rest. With honest witnesses each of those still gets all that they have.
- A backup's seal counts only while its replica runs. To wait for all six would make `--force` the rule whenever one machine is gone.
- Another shard may know of a seal that only the lost seats had seen. Honest witnesses are then refused, and `--force` loses nothing. That was argued, and not run.

## What the fixes did to other tests

Two scripts drop the hand-overs of replicas that are sound and no witnesses, so since 527 they force their marks. They assert what they did before. The
random simulator's operators now also force a start that says it waits for the traitor. Seed 987 showed that: a forging lost seat started first, and
its hand-over never became whole.
