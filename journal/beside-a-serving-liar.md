# Beside a liar that stays in service, and what is left of the gap

**The problem.** Until "Keep the mixed liar in service", the benchmark's liar was [absent for most of a run](false-starts.md), so every
profile had priced a silent one. Sixteen shards on 32 cores had held 7,000 a second, and should hold 12,000, with 30 KB written for each.

**Beside the serving liar, 7,000 no longer held.** It does again, after two changes, in the one undisturbed run that we have of them. 12,000 and
30 KB are still missed, and nothing that we found comes near either.

All runs are `bench --shards 16 --hostile-percent 6 --liars mixed`, of 10 to 15 s, on two VMs with 32 virtual cores of an EPYC. The build had counters and
switches. Hostile members made every attack but the one on [priority](priority.md), which was being mended. Figures are for one transaction.
No audit found a violation. **The host disturbed most runs,** so each says what share of the cores was stolen.

## What the liar and the hostile members cost

These had under 0.3% stolen, at 7,000 a second, with the first change below and without the second. Each is one run.

| | replicas + clients, µs | verifications | reads | p50, ms | p99, ms |
|---|---|---|---|---|---|
| a silent liar, and hostile members | 1,819 + 1,555 | 10.1 | 2.42 | 94 | 170 |
| the mixed liar alone | 1,970 + 1,556 | 14.5 | 2.03 | 92 | 185 |
| both | 2,203 + 1,599 | 15.2 | 2.41 | 102 | 299 |

So the liar costs about 430 µs more than a silent one, and the hostile members 280, of which 80 are their own threads'. We also counted every
message and verification, before either change:

| what the attack adds | count | cost |
|---|---|---|
| The liar's batches, most with one vote each, and each verified alone | 2.26 verifications | **About 130 µs. Mostly removed** |
| The liar's own process, over an honest replica's | | About 40 µs, nearly all of it signing |
| Signed evidence, after bad MACs and from liars and attackers | 1.5 signatures, in 0.25 batches | About 40 µs, calculated |
| Signed outcomes from honest clients | 0.32 messages, 1.5 KB | Left. Up to 0.13 answer the liar's own complaints |
| Finishers' inquiries and their answers, and outcomes that they send | 2.2 messages, 1.5 KB | Left |
| Quorums shown to peers | 0.23 messages, 0.5 KB | Left. They come out of the asker's budget |
| Notices that a part waits for a key | 0.38 messages | Left |
| More reads | 0.4, and none beside the liar alone | Left |
| Pages and hand-overs | under 0.02 messages, and 100 bytes | They went with the false starts |

*A wrong guess:* we expected slow paths and pages. Apart from Ed25519, no function of an honest replica gained more than 10 µs.

## A distrusted peer's batches are verified together

Whoever has spoilt a batch verification is kept out of the next 10,000. So each of its batches was then verified alone, at three times the price, and
the liar sends hundreds a second. Now one peer's batches make a batch of their own, and if that fails they are all dropped. No honest peer
forges, and any message may be lost. One that is signed under a longer chain of charters is no forgery, and is left out as before.

| honest replicas | verified alone | verified apart | Ed25519, µs |
|---|---|---|---|
| before, with 1% stolen | 2.26 | | 270 |
| after, with 2% stolen, on the other VM | under 0.02 | 2.52, in 0.31 batches | 170 |

That is 2.5% of all. Sockets and the state machine, which serve as controls, differed by 5% or less between those runs.

| not built | why |
|---|---|
| A smaller budget for a distrusted peer | It would gain at most another 1%, and only from a liar that lets itself be caught |
| Verifying a failed group again, one by one | A liar that spoilt one batch in each tick would then cost more than before |
| Passing over a batch whose position is not new | The benchmark's liar reuses its position, but a real one need not |

## Ticks

[The last change of pacing](the-wires-account.md#where-the-waiting-should-be) had three parts, and was never run against its parent. It raised the longest tick from
20 to 28 ms, and lowered a client's longest step from 16 to 8. It also doubled the rest that a given rate of messages allows, from 5 to 10 µs for each
message a second. **The third did the harm.** At 7,000 a second it gave replicas their longest tick while a seventh of the cores were idle.

| 7,000 a second: tick, step, rest | stolen | ticks | processor, µs | p50, ms | p99, ms | held |
|---|---|---|---|---|---|---|
| 20, 16, 5: the parent | 0.1%; 4% | 0.75; 0.70 | 3,934; 4,035 | 89; 123 | 214; 310 | yes; no |
| 28, 8, 10: as it was | 0.2%; 5% | 0.47; 0.44 | 3,802; 3,931 | 102; 144 | 299; 459 | no; no |
| 20, 8, 5 | 0.1%; 6% | 0.75; 0.65 | 3,978; 4,043 | 79; 157 | 182; 474 | yes; no |
| **28, 8, 5: kept** | 0.04% | 0.75 | 3,930 | 73 | 194 | yes |

The last two do not differ until a replica gets 4,000 messages a second. Beyond that we keep the longer tick, since processors are then what binds. That is
a judgement: the ten runs at 8,000 and 8,500 a second cannot settle it. None held, and only two had under 1.5% stolen:

| | offered | saved | p50, ms | p99, ms |
|---|---|---|---|---|
| 20, 8, 5 | 8,000 | 99.99% | 111 | 362 |
| 20, 16, 5 | 8,500 | 99.88% | 165 | 1,134 |

The other eight had 1.6 to 24% stolen. Those with under 5% had a p99 of 553 ms or more, and those with 19% or more saved three quarters or less.

**We did not find why the tail grows faster than the tick.** With the longer ticks, 26,500 votes waited for a key, against 10,000, and committing took
235 ms at its 99th percentile, against 151. We suspected a client's wait of up to 100 ms for a better ack than a suspect's. But in the simulator, with three shards,
delays of 5 to 33 ms and free processors, the p99 was 171 ms beside the mixed liar, 218 beside a silent one, and no more beside any single tactic.

## Bytes

Runs that saved nearly everything wrote 33 to 37 KB under attack, and one wrote 31 without. They are short, so it matters where the last flush falls. Over six seconds:

| | KB |
|---|---|
| the log's records, compressed from 38.5 | 20.5 |
| the log's padding | 1.0, and about 1.5 with the ticks that we kept |
| the store's flushes | 7.6 to 9.5 |

No block is written twice, and no segment is filled with zeros. **[Linked LZ4](fewer-bytes.md#the-log) lost again.** The log went from 21.4 KB to 21.2, where
we had calculated 2.3 less, and compressing and checksums from 72 µs to 94. A group here has 35 parts in 85 KB, which is more than LZ4's window of 64, so the
one before it has little to offer. The earlier figures were of groups of 3 to 10. So 30 KB still needs [documents to be written
once](fewer-bytes.md#why-documents-are-still-written-twice), which is a new store.

## The gap

12,000 a second on 32 cores allows about 2,500 µs. This profile is of 7,000 a second, before either change. The two together leave its total about where it was.
A fuller machine spends less on each transaction, and took about 3,450 µs at 8,500.

| µs | clients | honest replicas | liars | all |
|---|---|---|---|---|
| sockets, in the kernel | 377 | 332 | 64 | 773 |
| TLS, and the transport | 129 | 104 | 21 | 254 |
| verifying signatures | 292 | 270 | 30 | 592 |
| the disk, and the rest of the kernel | 43 | 123 | 28 | 194 |
| copying, comparing and allocating | 195 | 223 | 51 | 469 |
| decoding, hashing and compressing | 44 | 194 | 44 | 282 |
| all other code | 475 | 708 | 193 | 1,376 |
| **all** | **1,555** | **1,954** | **431** | **3,940** |

The first three rows are 1,620 µs, and follow from the protocol: a part, an ack and an outcome for each of 15 replicas, and eight signatures for the client.
So all the rest would have to fall from 2,320 to 880. It is flat: apart from `memmove`, with 5%, and the allocator, with 3%, no function has much over 2%.
**What binds is that 96 replicas and 340 members share 32 cores,** so that most writes carry one or two messages, and a client verifies 14 signatures at a time.

| lead | outcome |
|---|---|
| Finishing that is linear in a transaction's width | [Built.](wide-transactions.md) At 16 shards it takes an eighth of the messages, and 131 for each shard against 106 at five. Bytes still grow with the square, as an honest author's do, and so do messages once it is stuck |
| An inquiry gets the ack or the verdict | Built, with the above |
| A signed outcome is verified as one batch | Built |
| Hand-overs and pages for a liar | [Hand-overs are spaced out.](false-starts.md) Pages keep their old limit, since no lower one tells the liar from a replica that was away. Today's liar costs next to nothing in either |
| Rare probes of idle connections | [Lost:](the-wires-account.md#what-gained-nothing) within the noise, and it would reopen a bug |
| Outcomes that wait for a ride | [Built twice,](needless-work.md#the-client) and removed. A write that is saved comes back as a bare acknowledgement |
| The attackers' own time, apart | Built: 70 to 90 µs |
| Another library's batch verification | [Timed, and not built:](the-wires-account.md#what-gained-nothing) 1.5%, for a second library and a second guard |
| Checking rules only after a denial | [Not built:](needless-work.md#the-client) 0.25% |
| An idempotency key beside a record | [Not built,](needless-work.md#an-idempotency-key-beside-a-record) since it would break "at most once". A key on every payment adds 9% to the parts, and 7,000 a second had a p99 of 213 ms, beside the absent liar |
| Needless reads | [Built:](needless-work.md#two-reads-became-guesses) 5.9 became 2.4 |
| Index rows left out of the wire and the log | [Not built:](needless-work.md#where-the-bytes-are) 0.5 KB, and under 2% |
| Documents written once | [Not built:](fewer-bytes.md#why-documents-are-still-written-twice) 5 to 6 KB, for a new store |
| One batch for all of a patient's hospitals | [Built](excerpts.md) |
| Datagrams, or three witnesses in place of six acks | Not built. They are what could shrink the first three rows. Datagrams gain little at an ordinary MTU, and a witnesses' proof is weaker than a quorum's |
