# What a client waits for, and what it does about a hot record

The figures are from an open-loop load on 2 shards and 20 members, on a 32-core machine that other work was using too.
Each transaction reads and rewrites one record and puts another in the second shard. They are single runs of 2 to 4 s,
and the other work varied between them, so only large differences mean anything.

## Waiting for the fast path

One silent replica takes the fast path from its whole shard, so a fixed wait for the sixth vote would be paid by every
transaction. No wait at all would give up the fast path whenever the sixth vote is a moment behind the fourth.

A client waits about as long as the slow path would take (1 to 25 ms), and only for replicas that have lately been prompt.
A late or useless vote has to be made good by four timely ones, so a liar wastes a wait in at most one transaction of five.
Timers are set from the fourth vote and the first answer to a read, which one replica cannot delay.

| 500 a second, on cold records | fast path | p50 | verifications for each |
|---|---|---|---|
| all replicas running | 99% | 2.2 ms | 11.3 |
| one of each shard paused | 0% | 3.2 ms | 13.0 |

A script found that a finisher began this wait only once the grace had ended, which kept a stalled transaction's keys
locked for longer to no purpose. It now runs during the grace.

## A record that more transactions update than it can serve

The first version retried after a random, doubling pause. At 1,000 updates a second of one record it saved about 150 a
second, and with four such clusters on the machine at once, about 10. Replicas then began to refuse honest members.

Our guess was that the pause was too short. It was wrong: growing it fourfold, capping it at 2 s instead of 0.5 s, or
both, gave 7 to 22 a second. Thousands of transactions were waiting to retry, and of all that read one version only one can win.

So once a transaction has met a conflict, it takes the front of a queue for each record that it updates, and the same
client's other updates of that record wait behind it without being sent. Replicas see one contender from each client.

| saved a second, of 1,000 offered | back-off alone | with queues |
|---|---|---|
| one cluster | 154 | 383 |
| one cluster, a replica of each shard paused | 81 | 279 |
| four clusters at once | 10 | 56 to 59 |

With queues, every transaction that was not saved ended as a conflict, within 5.1 s. They help only as far as the
contenders share clients; this was not measured with hundreds of members on one record.

## Errors that rest on reads

An attempt can see a state that never was, so a closure's own error is returned only after a read-only vote confirms
what it read. `create` has the same trap. It assumes that its key is absent, to save a round trip, and finding the key
taken after an abort proves nothing: the key may have been chosen from a stale read, as the next invoice number is. The
closure runs again, and "already exists" is the answer only if it wants the same key with its reads confirmed.
