# Less work for each part

**The problem.** A part cost a replica over 100 µs, where a bare program with the same sockets, log and signatures spends 16. We aimed at 30.
**We took off 5%, and 8% with all else that changed meanwhile.** This entry says what was tried, and why the rest is not in this code.

**How we knew where to look.** We sampled whole call stacks of replicas under attack, on cores that they had to share. No function of ours had
over 1.5% by itself. The allocator had 8%, over some thirty callers, and keys were the largest of them.

## What was built

Figures are shares of a replica's time, from profiles of different runs. Each is good to about half a point.

| | before | after |
|---|---|---|
| **Rule 1 allocates nothing for a usual part** (6e0a52f). A key's segments are offsets. A new record's fields are split once, and rules name them by number. Lists are evaluated on one stack, and keys are built in place | 10.8 | 7.7 |
| **A key of up to 88 bytes is held inline** (6e0a52f). A part's items are one allocation, and a copy of a key touches no counter. The allocator, over all callers | 8.0 | 5.4 |
| **A part is hashed and measured once**, as it is decoded (c068395). Its shared facts had been hashed twice, and its size counted four times, once from cold memory | 2.7 | 1.5 |
| **Nothing is kept for a key that one part uses alone** (ba35f6d). The index points into the part, so a commit changes one word where it changed a slot for each key. Taking, committing and freeing locks | 5.3 | 3.5 |
| **An account's unsealed debits have a total** (6e0a52f). Each debit had added up as many as 900 slices | 0.5 | 0 |
| **A draft locates each key once** (d55a022). This is a share of the client's time, with the rules that it rehearses | 9.9 | 6.8 |

Two more are for a replica on a machine of its own, where the thread that votes is the limit. Neither was measured alone. Screening now checks the MACs of
relayed outcomes (31a4d05), which were 1.3% of a replica and 3% of that thread. And acks are counted without following a pointer to each (5c7647f). With
most commits on the slow path, hearing and counting them had been 3% of a replica.

Alternating runs on an idle EPYC of 32 cores: `bench --rate 14000 --seconds 15 --liars mixed --hostile-percent 6`. *After* is ba6fc7a with the first six rows and
none of the store's changes.

| | before | after |
|---|---|---|
| replicas' µs a transaction | 1,189; 1,151; 1,156 | 1,094; 1,105; 1,057 |
| clients' | 926; 942; 937 | 958; 963; 960 |
| p50, ms | 103; 86; 91 | 82; 79; 72 |
| p99, ms | 380; 231; 282 | 236; 183; 183 |
| held | 1 of 3 | 3 of 3 |

At a fixed rate these totals understate a gain. [Ticks shorten](cadence.md) until the processors are full again, so a saving is partly spent on latency. That is why
the clients cost more: their profile has more writes and more verifications, and less of the code that changed.

## Where each microsecond goes

Four shards under attack at 3,500 a second on 7 cores of a Xeon, old and new at the same time on different cores, twice. A part is one commit vote, of which a
transaction has 9.4. *Before* is beb9341. *After* is 31a4d05, and has the store's changes too. The floor was measured earlier and at a much higher rate.

| µs a part | before | after | the floor |
|---|---|---|---|
| sockets, in the kernel | 16.1 | 17.1 | 8.7 |
| TLS | 6.3 | 7.1 | 1.5 |
| decoding, and all hashing of parts and headers | 11.4 | 9.9 | 1.2 for hashing, and 3.0 with the rows marked * |
| rule 1 | 13.3 | 9.1 | none |
| locks * | 4.1 | 2.9 | |
| comparing versions, outside RocksDB * | 4.0 | 2.7 | |
| answering reads, likewise * | 1.4 | 1.4 | |
| the rest of the state machine, with the policy and finishing * | 12.1 | 13.2 | |
| applying epochs * | 9.3 | 6.8 | |
| RocksDB, and the scrub | 16.3 | 13.5 | none |
| the log: compressing | 3.3 | 3.6 | none |
| the log: encoding and syncing | 6.6 | 6.7 | 0.8 |
| signing and MACs | 5.2 | 5.3 | 0.1 |
| verifying: positions, reports, and what the attack causes | 3.7 | 3.8 | none |
| other | 3.0 | 3.5 | 0.7 |
| **all** | **116** | **107** | **16** |

Sockets, TLS, the log and RocksDB come to 48 µs. So 30 is out of reach at this rate on this machine, even with a state machine that costs nothing.

With the three stages side by side, on one shard, the thread that votes spent 29% of its time on applying epochs, 23% on votes, 21% on fetching ahead and 11% on outcomes. That is
one short profile. Freeing old parts was 4% of that thread, so it was not moved to another.

## What we got wrong

**We took the profile to name the code that was slow.** It mostly names the code that next has to wait for memory. Decoding a stamp showed as 0.7% of a replica, and
97% of that was at one instruction, just after a load that spanned two earlier stores. Such a load waits until every store before it is done, and we think that those were to
memory just allocated. Aligning digests (f0f24ad) took the function out of the profile, which need not mean that the wait is gone. The rows above add up to
more than the total fell.

**We expected rule 1 to gain from running on a whole batch at once,** with its code warm. Mixed among the replicas of one overloaded run, it took 7.5% against 8.0%. Not kept.

## Not built

| | at most | why not |
|---|---|---|
| A part as one buffer, with keys and values as slices of it, logged as it arrived | 2%: encoding for the log is 0.6, and what is still allocated and copied in decoding about 1.5 | Inline keys took most of the gain. A slice would also keep a whole part alive for as long as anything held one of its keys, which no quota counts |
| Quoting only the fields that a rule consults | 1.5%, for a tenth of the bytes | A field that is left out must not pass for one that is absent, which is a new way to cheat |
| One index for Harbor in place of two | about 5% | Hospitals and insurers each list their own claims. Index rows are 3 of a transaction's 5 writes |
| Acks without signatures | 2%, with half of all commits on the slow path | Two that differ convict a liar, and the simulator's auditor judges replicas by what they sign |
| Believing a peer's position without verifying it | 1.4% here, and less as the rate grows | A forged one would stay, and hide the true ones of whoever next had that seat |
| A smaller table of transactions, which remembers its last lookup | 1.5% | Too little for a mechanism |

All of those figures are estimates from the profile. The one large thing left is the number of parts. A third of them only read a contract or an offer, and each still costs a
frame, a vote, a record in the log and an outcome. An offer is written once, so a signed word from its shard could stand in for that part for good. That changes the protocol, and how
many transactions cross shards.
