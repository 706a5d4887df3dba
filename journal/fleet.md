# The benchmark across hosts

## Hosts that never talk

On one machine the benchmark gives its generators orders through pipes. Across hosts that would be a server that does what it is told,
on every generator. Instead each host draws the whole job, splits it as if all the generators were its own, and runs every Nth share through the same
code as a local run. The clock replaces the orders: a start time, and 15 s after the end for the others to finish. Neither is trusted. A late host
stops, and the merge checks that all drew the same job and that no commit is later than any host's reading back.

Drawing everything everywhere looked too dear for 60,000 a second over 120 s. It takes 8 s and 1.3 GB, so there is no streaming version.

Results are the raw facts, about 500 bytes a transaction, and not digests. Claims pass from a hospital's generator to an insurer's, so few keys
could be checked by one host alone, and digests would have needed a second, weaker audit. Merging 215,000 commits took 0.5 s.

## What 12 VMs showed

These had 4 cores each, and a network in software that took up to half a core of those. The hypervisor stole much, and unevenly: on the worst
VM more time than its programs and kernel used together. Each figure is from one run, on 2 shards, with 2 generator VMs of 8 cores. All but the first
row, and the one-shard figures, had the change to spilling that is described below.

| offered | saved | p50, p99 | |
|---|---|---|---|
| 4,000/s | all | 37 ms, 84 ms | before clients shed load |
| 2,000/s, mixed liars, 6% hostile | all | 47 ms, 115 ms | |
| 9,000/s | 4,715/s | | replicas' VMs 51% busy, seen from outside |
| 9,000/s, on a faster disk | 4,131/s | | 49% busy |

So the disk is not the limit, and neither is the VM as a whole. A replica's one ticking thread took 60% of a core on one VM and 85% on another, where it
was in the log's write for a fifth of the samples. Mere overload also made replicas catch up over 100 times a run, and suspend an honest member 3 and 8 times.

On one shard, `--backlog 300000` made 1.04 million records in 28 s. An emptied replica then copied their 634 MB in 11 s (58 MB/s) under 1,500 transactions
a second, whose p99 by the second went from 39-65 ms to 58-94 ms meanwhile.

## Slow recovery after power cuts

The first run of [the power test](../docs/testing.md#cutting-the-power) lost nothing, but one replica, whose log we read, applied no seal for a minute. It counted 277,000
finishers and 2.3 million restores of spilled transactions, and replicas kept losing their leases. Shedding in the clients, and fewer finishers under load,
which were written meanwhile, ended the stall and raised what was saved from 43% to 64%.

That still left 368,000 restores, and once anything is spilled every look at a key is a seek in the store. So the guess was that spilling kept recovery slow.
Spilling only beyond 160 MiB removed it from the run altogether, and 68% were saved: too little to tell from noise, so it was not kept. Replicas still lost their leases
for 0.1 to 0.7 s at a time while they cleared the backlog. Meanwhile they refuse parts, and later have to fetch them (63,000 times), which is more work. That
loop is the next suspect, and is not proven.
