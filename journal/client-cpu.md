# What a transaction costs its client

Clients took about 700 µs of CPU a transaction, two fifths of everything. We looked for work that they need not do, and found little.

All figures are from `ledgerline bench --shards 4 --members 85 --rate 3500 --seconds 8`, two runs side by side on 8 cores each, on a
machine that was busy with builds. A busier machine makes larger batches, so only the two halves of a pair compare, and a pair's totals
can be 7% apart for no reason. Counts and shares of a profile are steadier. The counters and switches were not kept.

## The messages are the ones that the protocol needs

For each commit, before there were couriers:

| | reads | read requests | prepares | logs | outcomes | inquiries, probes | replies | steps | writes |
|---|---|---|---|---|---|---|---|---|---|
| no liars | 1.14 | 2.36 | 11.5 | 0.6 | 11.6 | 0.01 | 14.7 | 4.0 | 14.5 |
| a silent liar in each shard | 1.15 | 2.33 | 11.6 | 6.0 | 11.5 | under 0.01 | 17.0 | 4.2 | 15.8 |
| 8 shards at 2,500/s, mixed liars | 1.15 | 2.39 | 12.6 | 5.9 | 12.7 | under 0.01 | 20.7 | 5.5 | 26.5 |

The workload asks for 2.7 records a transaction, so the client's memory already spares over half. Hedges add 1 to 4% to the two requests
that a read takes, and next to nothing is sent twice. We had expected waste here, and were wrong. Couriers later took the writes of the
second row to 5.2.

## Always taking the slow path (ruled out)

| no liars | verified by clients | client µs | replica µs | all | p50 ms |
|---|---|---|---|---|---|
| fast path | 7.5 | 601 | 758 | 1,359 | 37 |
| always slow | 5.8 | 621 | 854 | 1,475 | 56 |
| fast path, with couriers | 6.4 | 515 | 739 | 1,254 | 81 |
| always slow, with couriers | 4.6 | 500 | 798 | 1,298 | 146 |

One pair each. The slow path saves under 2 verifications, since a busy member has most roots already, and costs 12 messages and 6 durable acks.
It was no cheaper in either pair, and took at least half as long again.

## Letting a small member's replies gather (ruled out)

Half of all steps send nothing and finish nothing. We made the driver rest after any step that finished nothing, for up to 6 ms when processors
are short. Steps fell from 4.2 to 3.4 a transaction (3.6 to 3.2 with couriers), and client CPU did not move: 569 against 572 µs, and 464 against 465.
The median grew by 9 and 18 ms. A step with nothing in it is cheap; the cost goes with the messages.

## Following each Merkle path once (kept)

A signature is checked when its certificate is made, to find a liar, and again in `Proof::verify`, as a stranger would check it. We kept both checks,
and the verifier now remembers the last 24 paths that led to their roots, compared in full. Hashing and the verifier fell from 8.0% of the clients'
samples to 6.2%, about 10 µs. That is too little to show in a pair's totals, which went the other way (524 against 559 µs, with the replicas as far apart).

## Whole-program optimization (not kept)

With `lto = "fat"` and one codegen unit, two pairs gave 1,460 against 1,483 µs in all, and 1,259 against 1,290. In a third the ordinary build did not
hold the rate, while we were killing other clusters beside it. About 2% is within the noise, and every test binary would pay for it when linking.

## What is left

Ed25519 is 19% of the clients' samples, the allocator 6%, all of `commit` 6%, and copying 5%. Before couriers the kernel was 33%. The allocator's
hottest function spends 91% of its samples just after loading the next free block: a cache miss.

## Batches in the client: what a second look found

We meant to rebuild the client's path as we had the replica's. A profile of Harbor traffic on 4 shards, with whole call stacks, said not to.

| share of a client's time | |
|---|---|
| verifying Ed25519, already in batches | 26% |
| writing and reading sockets, with TLS | 26% |
| building a transaction and checking its rules | 12% |
| the session's state machines | 11% |
| decoding, and encoding | 4% |
| tokio, the application and the generator | the rest |

The driver already takes all that has arrived, verifies it as one batch, and writes to each connection once. Encoding a part once for its six replicas would save under 1%.
Splitting a draft was made cheaper (d55a022), and nothing else was worth a mechanism. A client that is busy shares its roots and its writes, and then spends 158 µs on a transaction of
`--traffic one-member`. That is about 6,000 a second for its one task, so a member who sends more runs several clients, as the benchmark's members do.

## A hot record's queue in an outage

Once, on a loaded machine, 200 updates of one record took 1,520 attempts instead of 400. We could not make that test fail again, in 39 runs that were
starved, had replicas paused, or had two killed. But the code showed two ways to waste attempts, and each now has a test that failed before its fix.

- A transaction that met an outage gave up its place in the queue. If the outage was of the record's own shard, the next met it too, and so the whole queue
  went round, at two attempts each, until it ended. Now the first keeps its place, and those who time out behind it report the outage, not a conflict.
  Across an outage of 2 s, 100 updates took 994, 201 and 202 attempts in three runs before, and 202 to 207 in eight after. Our guess at the two quiet
  runs is that an attempt took the express lane, whose session had not seen the outage, and waited there.
- A read that found a key absent, and was handled after the client's own write of it, counted as proof that the memory was stale. That turned the memory
  off for the table's next 400 reads.
