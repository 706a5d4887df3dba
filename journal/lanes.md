# One client on several threads

**The problem.** A client was one task, so a large member had to divide its patients among several by hand.

| option | |
|---|---|
| Threads of the client's own | Every small client would pay for wake-ups between threads. Not built |
| Connections divided by shard, around one session | It shares every root and write, but the session, a quarter of the work, stays on one thread. Not built |
| **Lanes:** whole drivers, as tasks of the caller's runtime, under one cache and one set of queues | Chosen |

Each lane verifies every root for itself, and takes one of a member's 64 connections at each replica. So a client uses one for every 2,000 calls a second, up to 8, and a lane dials before it gets a call.
A call stays in its lane, because quiet reads count towards a check by their session's tags.

## Measured

Single runs of `--traffic one-member --generators 1`, with the replicas on the same 4 cores of a busy machine. **That cannot show how lanes scale.**

| | saved | p50, p99, ms | client µs |
|---|---|---|---|
| 2 shards, 2,000 a second, a round trip of 70 ms: before | all | 351, 1,573 | 171 |
| with lanes and [the new limit](permits-for-requests.md) | all | 290, 2,029 | 172 |
| and with [one quota](one-quota.md), at 4b9363ea | all | 246, 379 | 191 |
| 1 shard, 8,000 a second, local, at 4b9363ea | all | 117, 604 | 103 |

In the last, the benchmark's one thread of callers had 35% of the client's samples. That is 36 µs a call, so it would be full at about 28,000 a second.

## Where a client's time goes

**Our wrong guess** was that boxes, channels and copies were much of it. With 4 shards and 85 members, after the rare steps of a call's future had been boxed:

| share of the generators' samples | |
|---|---|
| writing and reading sockets, with TLS and decoding | 36% |
| Ed25519 | 15% |
| rules: finding what they need, building, checking | 11% |
| the session's state machines | 9% |
| copying, among all of these | about 4% |

A request now costs one box and one channel, whose allocation is 0.2%, so no slab was built. Checking a proof again as a stranger would is under 1%, and stays. Acks are boxed in their tallies,
and an announcement shares its verdicts. Neither was timed alone. The rewrite as a whole showed no gain in CPU beyond the noise: 450 against 443 µs in an overload.

With 4 shards and 340 members, a commit takes these messages. So there is little to cut that the protocol does not need.

| sent | | received | |
|---|---|---|---|
| parts | 11.5 | acks | 10.6 |
| outcomes | 10.5 | verdicts, and complaints about MACs | 0.3 |
| requests for 1.35 reads | 2.9 | answers | 2.9 |
| health, for the clock and as probes | 0.1 | refusals | 1.0 |
