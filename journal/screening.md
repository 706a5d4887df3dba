# Taking pure work off the thread that votes

**The problem.** One shard saved 8,800 parts a second on machines of its own, with the voting thread 96% busy and the network's 22%.
We wanted 16,000, and a part for 30 µs of a replica's time. **We reached neither.**

**How we knew what to move.** In a profile, a quarter of `Replica::step` needed nothing of the replica's state: rule 1, the part's
digest, MACs, and encoding for the log.

## What was built

- The network stage *screens* each batch: it hashes the parts and applies rule 1. Each `Verdict` names its transaction and the length
  of the chain of charters, so it cannot be applied to another. What is not screened, the tick checks itself. Half of the simulator's
  replicas screen, and half do not.
- A tick only lists its log records and statements. The log stage encodes them and makes the MACs.
- A verdict is kept, so a part that waits for a key no longer goes through the rules each time that it is judged.

Screening comes before any quota, so it leaves alone parts with over 64 items, or with long lists to search. A replica that is short
of processors does not screen at all, and so spends nothing more on a part that it refuses.

## Rule 1 itself

On 1,141 parts from a real log, of 1,700 bytes on average, with warm caches:

| | µs a part |
|---|---|
| as it was | 6.8 |
| each key located once, and no `Key` made to look a record up (a29d365) | 5.6 |
| terms computed without a `Result` around each, and fields ruled out by length (7d4955b) | **4.2** |
| each record's fields split once, besides | 3.9: not worth a second type |

We had guessed at allocation and string searches. The largest single cost was copying `Result<Term, Violation>` in misaligned pieces.

## What it gave

Alternating runs of 9 s on an idle EPYC of 32 cores. *After* is 7d4955b, which also fetches a screened batch's rows ahead, and has
some changes to the policy.

| | before | after |
|---|---|---|
| 16 shards under attack at 12,000/s: replicas' µs a transaction | 1,318; 1,280; 1,419 | 1,226; 1,258; 1,374 |
| 1 shard, offered 16,000/s: saved each second | 8,061; 12,467 | 12,924; 13,083 |
| 1 shard, offered 22,000/s: saved each second | 10,034 | **6,296** |
| the network thread, at 16,000/s | 39% busy | 71% |

The first row is within the noise; with only this change mixed among the replicas of one cluster, user time fell by 5% and by 2%. No
run on one shard held, and the voting thread was always fully busy. Far past its limit the new build did worse, in the one run that we
have, and we have not found why. A second thread for half of the screening saved 9,485 and 5,089 a second, and was not kept.

## Where each microsecond goes

Two shards under attack on a busy Xeon, just before the last step above. A part cost 101 µs there, and about 113 on 16 shards. The
floor is a bare program with the same sockets, log and signatures, and no rules, store or attackers. It was measured earlier, at a
much higher rate, where a tick's fixed cost is spread more thinly.

| µs a part | a replica | the floor |
|---|---|---|
| sockets, in the kernel | 12.8 | 8.7 |
| TLS | 4.4 | 1.5 |
| framing and decoding, with the hashes of values and headers | 10.3 | 3.0, with the four rows marked * |
| the part's digest | 2.2 | 1.2, for all its hashing |
| rule 1 | 11.7 | none |
| locks, and comparing versions * | 7.8 | |
| answering reads * | 1.3 | |
| the rest of the state machine, with finishing * | 9.7 | |
| applying epochs * | 9.3 | |
| RocksDB | 13.5 | none |
| the log: compressing and syncing | 9.0 | 0.8 |
| signing, MACs and verifying | 7.2 | 0.1 |
| other | 1.7 | 0.7 |
| **all** | **101** | **16** |

**Parsing in place was not built.** Decoding a part takes 1.9 µs when warm, with the hashes of its values, and the allocator is about 5% of a
replica over all its callers. That bounds the gain at a few percent, for a second form of every part. No line here is a seventh of the
whole, so 30 µs would take less work for each part, and not faster code for the same work.
