# Shard verdicts on 96 machines

**The question.** Two shards hold their share of 60,000 a second. But with sixteen, a member talks to eight times as many replicas, so its batches are smaller, and more transactions cross shards and wait for the slowest of them.
Only the whole fleet can show what that costs. Does 60,000 hold for 120 s locally, through a failure and at a distance? And how high does it go?

**No rate held.** Each replica had a VM of 8 cores, and members had 60 of 6 cores. The code is 8a97be86, which differs from the final protocol only in counting later rounds in the client's limit.
Every run had 340 members and `--hostile-percent 6`, began on an empty ledger, and had a clean audit. The liar was always in the last seat.

| | offered | seed | saved | p50, ms | p99, ms | unknown | oldest seal, s | client's µs |
|---|---|---|---|---|---|---|---|---|
| 1 | 60,000 for 120 s | 9301 | 96.9% | 120 | none | 21 | 13.4 | 1,201 |
| 2 | the same beside a silent liar, with one more replica of each shard dead for 12 s | 9302 | 95.9% | 124 | none | 1 | 4.5 | 1,160 |
| 3 | 60,000 for 20 s, after 14 of the slowest VMs were replaced by new ones of 8 cores | 9303 | 94.2% | 148 | none | 7 | 7.6 | 1,236 |
| 4 | the same, with busy rounds up to 12 ms apart in clients and 14 in replicas (1b121486) | 9303 | 96.2% | 147 | none | 0 | 4.6 | 1,081 |
| 5 | 40,000 for 120 s, with 3 generators on each host in place of 4 | 9304 | 98.2% | 95 | none | 5 | 4.4 | 1,317 |
| 6 | the same, without 6 slow hosts of members | 9305 | 99.84% | 111 | 590 | 1 | 4.4 | 1,243 |

These are medians over the VMs, with the worst in brackets. The round trip is a bare one, with none of our code in it, and each VM gives its median. It is 2 ms when they are idle.

| | honest replica: cores busy | stolen | round trip, ms | voting thread | members' host: cores busy | stolen | round trip, ms |
|---|---|---|---|---|---|---|---|
| 1 | 2.9 (3.4) | 0.7 (3.8) | 8 (58) | 50% (80%) | 2.6 (3.5) | 0.6 (3.5) | 17 (155) |
| 2 | 2.7 (3.5) | 0.8 (3.6) | 7 (56) | 47% (70%) | 2.5 (3.5) | 0.5 (3.5) | 13 (103) |
| 3 | 2.8 (3.6) | 1.1 (3.9) | 11 (53) | 55% (92%) | 2.6 (3.4) | 0.7 (3.2) | 18 (222) |
| 4 | 2.6 (3.5) | 1.0 (4.0) | 8 (48) | 52% (89%) | 2.3 (3.1) | 0.8 (3.2) | 12 (113) |
| 5 | 2.4 (3.4) | 1.2 (4.0) | 7 (27) | 39% (77%) | 2.2 (3.1) | 0.8 (3.1) | 9 (129) |
| 6 | 2.5 (3.3) | 1.2 (4.0) | 7 (72) | 41% (68%) | 2.3 (3.1) | 0.8 (3.3) | 10 (70) |

## What binds

**The worst VMs waited for their hosts for longer than they ran.** When [the protocol of five votes held 60,000](five-vote-fleet.md), the median replica lost 0.03 cores and the worst 0.8. Most calls that failed were refused as unavailable,
or lacked an earlier stage of their claim. We infer from runs 5 and 6 that they were mostly those of a few starved hosts of members, but we did not count them by host.

**That is not the whole of it.** The voting thread is 50% busy where five votes took 28%, and 80% in the busiest shard, so there is little room for a slow machine. A client costs 1.2 ms where it cost 0.9 to 1.0.
We ran no older version on these VMs, so we cannot divide the miss between the machines and the code. Two shards reach about 16,000 a second when their voting threads are full, which scales to about 90,000. So the goals of 120,000
and 200,000 are out of reach on any such machines while one thread votes.

## Wrong guesses

- **That the slow VMs were a fixed few.** We replaced 14, and others became as slow. A smaller VM for each replica would have asked less of the hosts, since none used over 3.7 cores.
- **That a lower rate would hold.** A third less load took only a sixth off the busy cores, since rounds then come more often.

Longer rounds saved an eighth of the clients' time and a third of their round trip, in one pair of runs. The cadence spaces rounds out only when threads wait for a core, and stolen time does not show as waiting.
One pair is too little to change that for everyone, since it adds latency on a good network, so it was not kept. We did not run at a distance, or above 60,000.
