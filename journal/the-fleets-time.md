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
