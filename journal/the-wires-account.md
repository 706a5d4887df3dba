# What a transaction sends, and what that costs

**The problem.** Sixteen shards on 32 cores take 3.6 to 3.8 ms of processor time for a transaction, and 12,000 a second needs
2.5. [On 96 machines](the-fleets-time.md) the kernel's sending and receiving cost more than all our own code. So we counted
every message, write and packet, and looked for the needless ones.

**We found few.** Sockets, TLS and signatures are 1.4 ms, and nearly all of that is the protocol's own three messages for each
replica of each part. One change is kept, of about 3%. 12,000 a second is not in reach this way.

All runs are `bench --shards 16 --seconds 10 --hostile-percent 6 --liars mixed` on an EPYC with 32 virtual cores, from a build with
counters and switches. Counts are of seconds 3 to 9, for each transaction offered, and include what liars and attackers sent.
No audit found a violation.

## The account

This is 14efdf45 at 8,000 a second. A transaction has 2.6 parts, and so reaches 15.8 replicas.

| messages | from clients | from replicas |
|---|---|---|
| parts; acks | 15.8 | 15.1 |
| outcomes under MACs; with signatures | 15.2; 0.24 | 0.4; 0.3 |
| reads; answers | 2.8 | 2.8 |
| batches for peers | | 3.9 |
| beacons and echoes | | 0.6 |
| inquiries, verdicts, complaints and all else | 0.2 | 5.7 |
| KB | 35 | 31 |

| | clients | replicas |
|---|---|---|
| steps; ticks | 2.4 | 0.59 |
| writes | 18.8, of which 4.7 carry only outcomes | 17.6, of which 3.9 go to replicas |
| reads | 13.2 | 22.0 |
| polls of an endpoint | 2.8 | 2.9 |
| calls that hold back TCP's acknowledgement | 6.6 | 9.2 |
| signatures verified | 7.9 | 4.7 |

The machine made 6.6 context switches and sent 56.9 segments. Of those 36.7 had data, 12.1 were acknowledgements whose 40 ms had
run out, 2 were probes of idle connections and their answers, and 6 were other bare acknowledgements.

The profile is of another run, from which the host stole 6%. A sample in the kernel counts for its system call, and any other for
the function that it fell in.

| µs | clients | replicas |
|---|---|---|
| sending, which on one machine includes the receiver's TCP | 214 | 255 |
| receiving, polling, TCP's timers and options | 104 | 134 |
| TLS, and the transport's own code | 111 | 127 |
| Ed25519 | 247 | 182 |
| the disk, in the kernel | 4 | 87 |
| page faults, and the rest of the kernel | 71 | 118 |
| copying, comparing and allocating | 183 | 290 |
| decoding, hashing and compressing | 38 | 219 |
| all other code | 410 | 919 |
| **all** | **1,382** | **2,331** |

So a write costs about 23 µs at its two ends, and a signature 35 to 40. No other function has more than 2%, except `memmove` with 5%.

## Where the waiting should be

A call may wait only so long, and [the cadence](cadence.md) spends that time on gathering, in replicas' ticks and in clients' steps.
We had never priced the two apart. These are two runs of each at 8,500 a second, which no setting held. All rows but the first
also have the rule for outcomes that is described below, and those with longer ticks allow twice or three times the rest for a given rate.

| longest tick; step, ms | ticks | replicas' + clients' µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 20; 16, as it was | 0.54 | 2,300 + 1,373; 2,191 + 1,392 | 151, 112 | 532, 300 |
| 20; 16, with the rule for outcomes | 0.54 | 2,224 + 1,397; 2,226 + 1,395 | 127, 122 | 365, 328 |
| 20; 8 | 0.54 | 2,195 + 1,397; 2,179 + 1,398 | 114, 119 | 352, 320 |
| 28; 16 | 0.37 | 2,125 + 1,426; 2,116 + 1,429 | 137, 130 | 402, 341 |
| **28; 8** | 0.37 | 2,083 + 1,452; 2,054 + 1,439 | 119, 121 | 300, 291 |
| 28; 4 | 0.37 | 1,974 + 1,465; 2,108 + 1,450 | 113, 133 | 285, 383 |
| 36; 8 | 0.29 | 1,971 + 1,465; 1,987 + 1,462 | 133, 139 | 315, 395 |

**A tick has a fixed price of about 0.7 ms, and a step next to none.** By itself the longer tick takes 105 µs from replicas, of which
clients spend 30 on more steps, and it adds 9 ms to the median. By itself the shorter step costs nothing that shows but 0.8 writes, and takes 8 ms off.
Together they save 3% at the same median. Neither acts while a processor is free, so an idle cluster's call is as it was.
The doubled rest [was later taken back](beside-a-serving-liar.md#ticks), since it harmed lower rates.

## The attack

One run with no liars and no attackers took 1,912 + 1,384 µs, with 0.63 ticks, a median of 76 ms and a p99 of 157. It held. Replicas sent
19 KB where they send 30 under attack, and only acks, answers, batches, beacons and echoes. So the attack costs about 320 µs, or 9%, and 45 ms
of the median. The attackers' own threads take 72 µs of that, which the benchmark now reports. Some of the rest is the liars' own work.

## What gained nothing

| | what it gave | verdict |
|---|---|---|
| An outcome waits for a ride only on a connection that is written to often. Elsewhere it goes at once, and carries TCP's acknowledgement | 3 fewer late acknowledgements and 2.6 fewer system calls, but 1 or 2 more writes. Segments 55.0 against 54.8, and no time | Built and removed: "Let an outcome wait for a ride only where one is likely" |
| No outcome waits; or each waits 160 ms, not 48 | 22.7 and 18.4 writes by clients, against 18.8. Segments 58.2 and 55.2, against 56.9. One run of each | A write that is saved comes back as a bare acknowledgement |
| Small members gather six times as long | 1.7 steps for 2.4, and 2% off clients in one run | Within the noise |
| Probes after 60 s, CUBIC, and no lanes for members, together | 2 fewer segments, 2.3 fewer polls, and 2% in one run | Within the noise. Rare probes would also reopen [bug 112](bugs/112-silent-connections.md) |
| ed25519-dalek's batch before zebra's, with keys decompressed once | See below | Not built |

| µs for each signature, hot, on a busy Xeon: signatures, keys | 2, 2 | 6, 6 | 12, 12 | 12, 6 | 60, 20 |
|---|---|---|---|---|---|
| zebra | 41.0 | 28.6 | 25.1 | 19.3 | 15.4 |
| dalek | 36.4 | 24.0 | 20.7 | 20.7 | 19.3 |

Dalek saves 4.5 µs a signature, which is 1.5% of all, and loses where keys repeat. Its batch ignores the cofactor, so a liar could have every batch
fail there and pass in zebra. That takes a second guard, besides a second library for auditors to read.

Two leads were true already. A client verifies only four acks of each shard, in one batch. A read asks two replicas, and only the attack makes it more.

## What is left

A small member's part needs six writes, six acks, six outcomes and four verifications, and no pacing changes that, since such a member
has only one transaction in a shard at a time. To send fewer takes another protocol: datagrams, fewer witnesses, or outcomes that one
replica passes to its peers. Within this one, we calculate these from the counts above:

| | of all time |
|---|---|
| A replica does not verify its own batch | 0.3% |
| A peer that has sent a bad signature gets a smaller budget of batches, each of which is now verified alone | up to 1.5% |
| rustls's unbuffered interface, which saves one copy into cold memory | about 1% |
