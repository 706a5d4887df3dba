# Attackers that work

## The problem

Outside tests broke the fourth promise in four ways that the benchmark never showed. Its hostile members each took all five misbehaviours at random, so the blatant ones had them suspended within a second,
and after that 1.1% of their transactions held a key. A rate also held while outcomes were unknown or memory grew, and the members of one generator shared their tables of keys.

## What we chose

- **Raids are state machines beside the misbehaviours**, and make their own transactions. None of their writes can commit, so the audit need not record a million of them.
- **A member keeps to one attack.** Against any limit that a member earns, that is stronger than mixing them.
- **They stay within `--hostile-percent`**, so that the number means what it did. A flood's power is in its opening burst, which is a flag of its own.
- **They have their own thread.** On the generator's, a flood would slow honest members without reaching a replica.
- **The seals' age is kept for each shard from the last answer.** It used to be the worst among replicas that answered within a second, so a shard too busy to answer looked healthy.

## Do they work?

Against the defence of scores, at c123e77. Single runs of 12 to 20 s on 2 to 4 shards, on a busy machine; the last is of 16 shards on an idle one.

| attack | what broke |
|---|---|
| `flood`, 30 members with bursts of 8,000 | no seal for the whole run, and 0 of 23 writes to the victim; 99.95% held a key |
| `freeze`, 3 members | 11 of 23 writes to the victim failed |
| `junk`, 102 members | 42% were saved, 2,078 were unknown, the seals were 15 s old, and a replica took 1.8 GB |
| `--traffic zipf-stalls` | 94.6% were saved |
| `--traffic stranded` | 14.5% of the calls that touched no stranded key failed |
| all together, 30% of members and of traffic | 34 of 39 writes to the victim failed; 43% held a key |

Three of our first versions were harmless. A steady flood of 2,300 a second was within what finishers cleared. A hundred freezers all struck at the same instant, and left a gap for the write: each now has a phase of its own.
And with 30 of 3,000 records stranded, too few calls waited for the harm to spread: it took 15 of 300.

## Against the windows

On 16 shards and 32 idle cores of an AMD EPYC, with 102 hostile members sending 30% of the traffic. Single runs of 15 s. No seal was over 4.0 s old, no outcome was unknown, and all 29 writes to the victim and all 14 of 1 MiB were saved.
There 14,000 a second under the usual attack saved 99.99% with a p99 of 560 ms, so the peak is somewhat lower. The rows at 9,000 are from before the change to five votes.

| attack | honest, a second | saved | p99, ms | slowest write to the victim, ms | held a key |
|---|---|---|---|---|---|
| `flood` | 9,000 | 100% | 68 | 216 | 33% |
| `flood-across` | 9,000 | 100% | 90 | 255 | 72% |
| `freeze` | 9,000 | 100% | 143 | 238 | 59% |
| `defect` | 9,000 | 100% | 114 | 80 | 76% |
| `junk`, at f915653 | 7,000 | 100% | 68 | 59 | 0% |
| `part-time`, at f915653 | 7,000 | 100% | 118 | 30 | 41% |
| bursts of 8,000, at f915653 | 7,000 | 100% | 111 | 467 | 2% |
| all together, at f915653 | 7,000 | 99.99% | 169 | 203 | 44% |

An earlier run of `junk` had shut out all 14 large writes, by using up the replicas' time to decode, and the bursts had cost the victim 2 writes of 29. Both were mended before these runs.

Two targets were missed at f915653. `zipf-stalls` saved 98.4% over a minute, where 99.5% is wanted. With keys stranded for a minute, 28 of the 31,180 calls that avoided them failed, and none in the control.

## The audit's memory

It took 3.8 KB for each transaction. It now keeps each key once, and sorts the events of a sixteenth of the keys at a time. Merging one run of 90,000 took 191 MB where it had taken 342, and 0.5 s where it had taken 0.35.
It still holds every fact in memory. Streaming them from disk would be the next step.
