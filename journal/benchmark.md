# The benchmark's generators, audit and attackers

## Who offers the load

340 members with 96 connections each need 32,640 descriptors, and the hard limit where this was built is 20,000 a process. So
the members are spread over several generator processes. The parent draws the whole schedule and hands out slices, rather than
each generator deriving it from the seed: that way slices are balanced by the traffic that was really drawn, and a trace and the
Harbor workload are the same thing to a generator.

The first guess was one generator for each 1,200 transactions a second, from what a client costs. It was wrong for a full machine.
In the first 16-shard run (5,000 a second, 5 generators, other work on the same cores) the slowest 1% of transactions *began* 8.5 s
late: the scheduler gives a generator no more than it gives each of 96 replicas. The default is now one for each 300 a second, up to
the number of cores, and `start_delay_p99_ms` is reported so that a starved generator cannot pass for a slow cluster. More generators
do not make up for missing cores: 16 of them at 2,000 a second, with the load average over 100, still began 5.3 s late.

In a profile of a generator, the benchmark's own functions, with formatting and filler, had 1.2% of the samples.

## One audit, by key

The benchmark must show that money sums to 0, that no claim is paid twice, that saved writes are there, and that reads were of
committed values. Checking each in Harbor's terms would need a second model of Harbor. But every commit has a stamp, and stamp order
is a serial order, so it is enough to record digests of what each attempt read and wrote, and to replay each key by itself. That
gives all four checks and serializability too, splits over threads by key, and serves traces unchanged. It trusts the stamps, and
says nothing of real-time order; the history checker, which sees no stamps, covers that for traces.

Final values are read from a snapshot after the last epoch is sealed. An ordinary read by two replicas may be stale when one is a
liar and the other has just restarted, which would be a false alarm. The seal also settles every stalled transaction, so nothing has to
be hunted down first. The price is that a seal which never comes stops the audit, and a wiped replica beside a silent liar can do
that: with `--liars silent --faults wipe,kill` on 2 shards the seals were 18.9 s old when the load ended, and had not caught up 15 s
later. So the benchmark then restarts its liars as honest replicas, and says so. That run's audit was clean.

A schedule never pays a claim twice, so that check could not have failed. Generators now try it on purpose after each run.

## What a hostile member can reach

The simple choice is to make the smallest members hostile and leave them out of the honest traffic. Under Harbor's rules they could
then touch nothing that anyone else uses: a contract is for its two parties, a deductible for its insurer, an account can be read only by
its owner, and credits commute. The attack would be a sham. So hostile members stay in the workload as the counterparties of honest
transactions, and go for what that exposes: their fee schedules, their patients' coverage, and their own accounts. The busiest keys of
all, the large insurers' accounts and the hottest deductibles, are out of their reach by the rules; a trace can aim at any key.

## A stage without its predecessor

Leaving such a transaction out of the count would make one loss count once, but would also flatter an overloaded cluster by shrinking
what it was offered. It counts as not saved, under its own name. In the overloaded run above, 13,720 of 78,305 failures were of this kind.

## Bytes written

One run reported 21 GB written for 16,000 transactions. The kernel charges a process for a whole cached folio each time it dirties one.
Synced writes of 500 bytes were charged 4.6 KB each in a file that had been filled 4 KB at a time, and 37 KB each in one filled 1 MiB at a
time. So `disk_written_mb` is an upper bound, and a loose one at low rates.
