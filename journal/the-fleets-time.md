# Where the fleet's time goes

**The question.** The last run on 96 machines missed 60,000 a second, and could not say whether the code or the machines
were the cause. One machine cannot say either: it gives each replica a third of a core. At full size, with 4 cores for
each replica, which phase of a call is slow, what are the machines doing meanwhile, and why are the last ones last? We
ask it before the data path is rebuilt, and again afterwards.

## Before the planes

This is 964d0983: 16 shards on 96 VMs of 4 cores, and 340 members in 162 generators on 54 more. Every shard had a `mixed`
liar, and the run had `--hostile-percent 6`. The VMs share their hosts with others, and their packets go through a tunnel
in software, which uses their own cores. Each column is one run. Machines' figures are from `scripts/host-time.py`, for the
80 honest replicas, and a triple is *half of the machines / 90% / the last one*.

**Neither rate held, and both ended in a collapse that fed itself, with a core idle on most machines.**

| | the limit | offered 30,000 for 40 s | offered 60,000 for 120 s |
|---|---|---|---|
| **How long it took** | | | |
| saved a second | about 190,000 | 26,300, and 16,500 at the end | under 18,000, judged by the parts that arrived |
| saved | all | 89.5%, with 4,902 unknown and a clean audit | not known: one host never began, so there is no audit |
| a typical call | 9 ms | 254 ms | |
| the slowest 1% | | never saved. In the first 12 s, 750 to 2,600 ms | |
| age of the newest seal at the end | 3 s | 15 / 18 / 32 s | 82 / 112 / 121 s |
| **Phases of a saved call,** ms: p50 / p90 / p99 (mean in the slowest 1%) | | | |
| waiting to start | 0 | 1 / 5 / 34 (3) | |
| earlier attempts | 0 | 0 / 0 / 446 (429) | |
| reading | 2.7 | 52 / 224 / 1,359 (975) | |
| committing | 6 | 151 / 584 / 1,911 (1,744) | |
| **A replica's 4 cores** | | | |
| computing, in user space | | 0.86 / 1.02 / 1.21 | 1.25 / 1.37 / 1.40 |
| sending and receiving: the kernel, with the tunnel | | 1.26 / 1.37 / 1.46 | 1.29 / 1.40 / 1.45 |
| stolen by the host | 0 | 0.47 / 1.45 / 2.25 | 0.43 / 1.30 / 2.28 |
| idle, waiting for messages | | 1.18 / 1.76 / 1.99 | 0.96 / 1.16 / 1.55 |
| idle, waiting for the disk | | 0.09 / 0.12 / 0.14 | 0.03 / 0.05 / 0.07 |
| the voting thread: computing; waiting for a core | | 0.44; 0.17 | 0.69; 0.19 |
| the log's thread: computing; waiting for the disk | | 0.09; 0.23 | 0.09; 0.11 |
| parts a second | | 4,400 / 5,000 / 5,100 | 2,500 / 2,800 / 3,000 |
| MB sent a second | about 6 at 30,000 | 18 / 22 / 36 | **53** / 59 / 71 |
| **A host of members:** user space; kernel; stolen; idle | | 0.78; 1.23; 0.60; 1.39 | 0.80; 1.27; 0.53; 1.46 |
| **A bare round trip,** ms: each machine's median | 2.7 / 5.2 / 9.4 when idle | 9 / 22 / 65 | 12 / 28 / 70 |
| and its slowest 1% | 12 / 36 / 60 when idle | 116 / 204 / 299 | 157 / 254 / 445 |

**How the limits are counted.** A call needs one round trip to read, and one and a half with two syncs to commit. An idle
round trip here is 2.7 ms, and we allow 1 ms for a sync. For the rate, we take a part to need 50 µs of computing: 8 for the
prototype's core, intake and sealer, 16 to decrypt, decode and hash, 12 for the log and 14 for the store. It needs three
packets too. These machines spent 23 µs in the kernel for each segment that they sent. That makes 120 µs, so 4 cores carry
33,000 parts a second, and the busiest shard gets 0.17 parts for each transaction. The run at 30,000 spent 485 µs on a part. The
6 MB are an ack of 660 bytes, 590 bytes of votes and acks for peers, and an answer to a read for every other part.

**Why the last ones were last.**

- **Slower machines.** A tenth of the VMs lost 1.4 cores or more to their hosts, and some lost nearly one while idle. Calls
  from the three hosts of members that lost most had medians of 420 to 750 ms, against about 200 on the best. The slowest
  shard was the one whose honest replicas lost most: 0.4, 0.5, 1.2, 1.8 and 2.2 cores. Beside a liar a shard needs four of
  its five honest replicas, so it goes at the pace of the second slowest.
- **Waiting for others.** That does not explain the failures. Hosts that lost nothing failed 4 to 14% of their calls, like
  the rest. At 25 s the seals stopped in nearly every shard at once, since an epoch waits for every shard that its
  transactions touch. The rate fell from then on, and did not come back while the load lasted.
- **More work, of our own making.** Once messages are later than the grace of 200 ms, replicas give up on parts, finish
  others' transactions and help their peers, all with signed evidence. At 60,000 the median replica saw 300,000
  parts, started 25,000 finishers, helped peers 54,000 times, and voted no on a quarter. It sent 21 KB for each part. It was
  also asked for 1.4 reads for each part, where a healthy one is asked for 0.3. All that makes messages later still.

**What follows.** The machines mostly waited, so the first thing to change is how they coordinate: lateness must not buy
more traffic. The second is packets, which cost more than all of our own code. The voting thread is only the third.

**Wrong guesses.** We expected 4 cores to be short of processors at 60,000, and 30,000 to hold with ease. We also began the
run at 60,000 too soon after its loading, which had itself left one shard behind. So its collapse began before its first call.

## After the planes

This is f3fa4996, with intake, readers and the sealer, the client's window, and [the cure for late
messages](late-messages.md). The fleet was of the same size, but of other VMs, and the run has the same flags and seed.

**It still does not hold, but it no longer collapses.**

| offered 30,000 for 40 s | the limit | before | after |
|---|---|---|---|
| saved a second | about 190,000 | 26,300, and falling | 29,300, and steady |
| saved; unknown | all; 0 | 89.5%; 4,902 | 98.45%; 0, with a clean audit |
| a typical call | 9 ms | 254 ms | 142 ms |
| the slowest 1% | | never saved | never saved |
| age of the newest seal at the end | 3 s | 15 / 18 / 32 s | 3.3 / 3.4 / 25 s |
| **Phases,** ms: p50 / p90 / p99 (mean in the slowest 1%) | | | |
| waiting to start | 0 | 1 / 5 / 34 (3) | 1 / 6 / 67 (40) |
| earlier attempts | 0 | 0 / 0 / 446 (429) | 0 / 0 / 250 (582) |
| reading | 2.7 | 52 / 224 / 1,359 (975) | 37 / 123 / 596 (607) |
| committing | 6 | 151 / 584 / 1,911 (1,744) | 94 / 263 / 753 (730) |
| **A replica's 4 cores** | | | |
| computing, in user space | | 0.86 / 1.02 / 1.21 | 0.72 / 0.92 / 1.16 |
| sending and receiving | | 1.26 / 1.37 / 1.46 | 1.11 / 1.29 / 1.43 |
| stolen by the host | 0 | 0.47 / 1.45 / 2.25 | 0.42 / 1.67 / 2.50 |
| idle, waiting for messages | | 1.18 / 1.76 / 1.99 | 1.47 / 1.97 / 2.23 |
| idle, waiting for the disk | | 0.09 / 0.12 / 0.14 | 0.09 / 0.12 / 0.14 |
| the voting thread: computing; waiting for a core | | 0.44; 0.17 | 0.23; 0.09 |
| MB sent a second | about 6 | 18 / 22 / 36 | 10 / 13 / 16 |
| finishers started | | 3,900 / 6,000 / 7,200 | 900 / 2,600 / 13,200 |
| **A host of members:** user space; kernel; stolen; idle | | 0.78; 1.23; 0.60; 1.39 | 0.80; 1.22; 0.56; 1.45 |
| **A bare round trip,** ms: median | 2.7 | 9 / 22 / 65 | 6 / 14 / 53 |
| and its slowest 1% | 12 | 116 / 204 / 299 | 64 / 147 / 268 |

**Why the last ones were last.**

- **Slower machines.** The host of members that lost 2.6 of its 4 cores failed 31% of its calls, with a median of 1.7 s, and
  one that lost 2.2 failed 10%. Most hosts that lost little failed 0.1 to 1%. The two slowest shards had medians near 175 ms
  and the quickest 122, and they had replicas that lost 1.7 to 2.5 cores.
- **Waiting for others.** 5,400 calls ended in conflict, which alone is over four times what a rate may lose. Three hosts
  with little stolen failed 3 to 7%. We did not trace those, but [rulings on one popular patient](second-attempts.md) take a
  commit each, and at this rate the hottest patient has about 50 a second.
- A replica that fell behind on a slow machine stayed behind while the load lasted.

**What stands in the way,** in order:

1. **The hottest patients.** Until rulings for several hospitals share a commit, we expect them alone to keep any rate above
   about 12,000 from saving 99.9%. On two shards, conflicts were 0.05% at 10,400, and 0.2% at 15,600.
2. **Packets.** A host of members spends 1.2 cores in the kernel for 550 calls a second, and a replica more there than in its
   own code. With this many small members, most writes carry one message.
3. **The hosts.** With a bare round trip's slowest 1% at 64 to 268 ms, a call of five hops can hardly have a p99 of 250.
   It is 12 to 60 ms when the fleet is idle, so much of that is our own traffic's doing.
4. The voting thread was a quarter busy. It binds only on two shards, at twice a shard's share of the peak.

**The run at 60,000 was spoilt.** Twenty of the 54 hosts were ready a second or two after the agreed start, and so never began.
The rest offered about 38,000 a second for 120 s, with no audit. The seals stayed 3.4 s old on nine replicas in ten, and the
median replica sent 12 MB a second. Loading needs 3 minutes on such a fleet, and its end should be checked before the start.
