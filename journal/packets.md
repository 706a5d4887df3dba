# Counting packets, and sending fewer

**The problem.** A member talks to 6 replicas in each of 2.2 shards, and each exchange is a part, a vote and an outcome. With TCP's acknowledgements that can be nearly
80 packets. On VMs, whose network is in software, we believed that they set the round trip.

## We had counted the wrong thing

We reported 100 packets a transaction from the clients and 120 from the replicas. That was the kernel's count of all TCP segments, and those VMs carry their traffic
through a tunnel that is itself TCP, in segments of 1,348 bytes. A generator that made 17,000 writes a second showed 62,000. On the cluster's own interface there are
1.2 to 1.4 packets for each write. Counting messages by kind also showed next to no waste: retries, inquiries and hedges were a few percent.

## What was tried

2 shards on 12 VMs, with 8 for generators, at 10,000 a second under attack. One run of 12 s each, in this order; every one held. A transaction has 1.6 parts there.

| | packets a transaction, both ways | p50, p99 in ms |
|---|---|---|
| ticks at least 4 ms apart | 32 | 57, 158 |
| and `TCP_QUICKACK` off before each read, and after each of a client's writes | 34 | 54, 155 |
| and outcomes always wait 16 ms for company | 29 | 49, 141 |
| and CUBIC in place of BBR (a slow VM also cost this run the fast path) | 41 | 67, 151 |
| late acknowledgements and waiting outcomes together, with ticks 8 ms apart | **25** | 63, 162 |
| ticks at least 4 ms apart, again | 30 | 65, 178 |
| and `TCP_QUICKACK` off before each read | 30 | 61, 158 |

The two plain runs differ by 7%, so only the run with longer ticks is clearly lower. **We kept the longer ticks**: a busy replica's ticks are spaced in proportion to its messages, up to 8 ms.
A replica with a few hot records and little else keeps its short ticks. Outcomes wait only when processors are short, as before, since the next update of a record waits for them.

The largest saving is the fast path. The slow one adds a round with the log shard and acks among its six, which is the difference between 41 packets and 31.
Waiting longer for a fifth vote (af7f5b6), and [keeping slow machines from falling behind](free-running-stages.md), both serve that.

## Not built

- **Outcomes by way of one replica**, over the links between peers. It would save 11 outcomes and their 11 acknowledgements. But the client would then acknowledge 11 votes
  in packets of their own, and it takes two carriers, since one may lie. We reckon the net at 7 packets in 50, for much of what [couriers](couriers.md) cost.
- **Datagrams**, for [the same reasons as before](cold-connections.md#the-kernels-part-did-not-move).
