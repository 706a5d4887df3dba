# Bytes, hashes and rules

**The problem.** A part was to cost a replica 33 µs. An earlier profile gave reading and decoding 11%, sending 8%, peers'
batches 7.6%, the log's sync 7% and rule 1 6.5%. We set out to redesign all five. **We found no large cause, and took off
about 2 µs a part, one verification a tick, and one of the author's three passes over the rules.**

## How it was measured

A small program replayed 1,144 of Harbor's parts, of 1,234 bytes on average, from a replica's log. Each figure is the best of 60
passes, with old and new taking turns four times on an EPYC that was busy with other work. The worse turns were up to twice as slow, on either side.
Caches were warm, so a loaded replica pays more. None of these changes was timed by itself in a cluster.

| ns a part | before | after | |
|---|---|---|---|
| rule 1 | 2,275 | 1,888 | 3723f472. Keys are cut eight bytes at a time. A consulted key copies a run of segments at once. A time is spelt once for all of a record's index rows. Short fields are split without a call |
| of that, placing every key | 538 | 465 | The same |
| rule 1 | 1,888 | 1,822 | 4bb0d301, the hasher in place |
| decoding a `Prepare`, with its hashes | 2,060 | 1,902 | The same |
| hashing one peer's vote and ack | 389 | 336 | The same |
| | 336 | 257 | 4bb0d301, three children to a node. A path has about 8 siblings where it had 6 |

These were counted, and not timed:

| | |
|---|---|
| **A replica does not hash or verify its own batch** (d1fb577a) | One batch in six. It knows the batch by its address in memory, since a predecessor's key can speak from the same seat |
| **A quorum whose viewpoints are equal needs no search** (d1fb577a) | 3 comparisons, where there were 16 to 36 |
| **An author encodes a part once** (44247350) | Five encodings of about 90 ns, and five copies. That commit could reorder a connection's frames. Its own test showed so, but had not been run. 4f3eb7a6 mends it |
| **One record leaves by `send`** (44247350) | By [an earlier measurement](cold-connections.md#the-kernels-part-did-not-move), a list of buffers costs about 1 µs more |
| **An author does not apply again the rules that have just held** (3723f472) | About 1% of a client. Replicas still apply them all, and the tests of rules demand that both checks agree |

**A wrong guess.** Three children to a node first gained 12%, for a third fewer blocks. The rest of the time was not in SHA-256.
`Hasher::with` took the hasher by value, and each move waited for the bytes that had just been stored in it.

## Passing on outcomes: built and removed

With 340 members nearly every message is a packet, and sockets with TLS take 35 to 40% of all processor time. In 2ef8efa2 an author
that was short of processors wrote its outcome to only 3 replicas of a shard. They signed it in their next batch, and the rest believed 2 of
them. The other 3 still got the author's copy whenever a write was due anyway. It passed 1,200 seeds with those copies all dropped.

One binary with a switch, on 4 cores of a busy machine:
`bench --shards 4 --members 200 --seconds 10 --liars mixed --hostile-percent 6`. Each cell is off, then on. Packets are those with data, set-up and audit included.

| rate | seed | packets, thousands | CPU, µs a transaction | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1,050 | 4 | 718, 677 | 3,634, 3,673 | 100, 120 | 307, 554 |
| | 5 | 716, 649 | 3,719, 3,773 | 73, 159 | 241, 415 |
| | 6 | 723, 684 | 3,598, 3,652 | 89, 112 | 340, 437 |
| 1,300, where three runs were overloaded | 1 | 780, 724 | 3,014, 3,062 | 75, 123 | 254, 379 |
| | 2 | 698, 694 | 3,081, 3,155 | 231, 310 | 1,884, 2,056 |
| | 3 | 685, 721 | 3,081, 2,986 | 329, 122 | 2,204, 359 |

Only about 1.5 replicas a transaction learnt the outcome from their peers. We had expected over 3, but a busy member's outcome already rides
with its next message. CPU and latency were worse in five pairs of six, and we did not find out why latency was. 4c5f16bc removed it.
It was not tried on a quiet machine, or between machines, where a packet costs more.

## Not built

| | measured or estimated | why not |
|---|---|---|
| A part kept as the bytes that came | Encoding one takes 89 ns. Decoding takes 1.9 µs, about half of it hashing, which would stay | Under 1 µs, for a new type at every use of a key. Released digests cover a value by its own digest, so a part's bytes cannot be hashed as they lie. A slice would keep a whole part alive |
| A log that does not compress documents | Measured: 1,157 ns a part becomes 1,054, and 1,004 bytes become 1,024 | LZ4 already skips what it cannot shrink. It would take a new format |
| No compression at all | 1.2 µs less, and 1,993 bytes | The disk is the next limit |
| rustls's unbuffered interface | The copy that it saves is 0.16% of all processor time | Version 0.23 still copies each record that it opens, and would copy each that it seals once more |
| Filling new segments of the log with zeros | A sync took 199 and 265 µs of CPU on fresh blocks, and 130 and 222 on used ones | Segments are used again once the log has been pruned. Until then it would double what is written |
| Verifying no batch while five votes agree, since four of them must then be well signed | Estimated: 3 to 4% of all processor time | Waiting for a fifth vote costs about a sixth of a tick, and unverified signatures would enter the log and hand-overs |
| Hearing only three peers | Estimated: 2 verifications in 5 | The same delay, spent on longer ticks, saves as much |
| Rules in one array, in place of a tree of boxes | Rule 1, placing and drafts are still 7% of all processor time in a cluster. About 60% of the evaluator's 1.4% is waiting for a node to be fetched | About 1%. It is the next thing to try here |
