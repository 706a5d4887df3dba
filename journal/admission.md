# When a client should hold back

[The window](overload.md) was built and measured on one machine, where all shards are overloaded together and only far past the peak. It had two faults, in opposite directions.

## It made the tail at the peak

At 20,000 a second under attack, p99 was 491 ms, while in most seconds 99% of commits took under 125. So we timed each stage of every transaction. Of the slowest 1%, 72% had spent their time waiting for
admission, and 23% were second attempts behind the client's own update of a deductible. One generator's thread had been short of processor time for four seconds. That put its commits at 160 ms,
the window closed at 100, and the line behind it grew to 900 ms. Holding back could not help, since the replicas were not the slow part.

The window now closes at 200 ms, where the number is lost anyway. One run each, on a host whose speed drifted by a tenth between them:

| under attack | closing at 100 ms | at 200 ms |
|---|---|---|
| 21,000/s, 32 generators: saved; p99 | 98.5%; never | 100%; 326 ms |
| 20,000/s, 16 generators: p99, ms | 335, 354 | 308, 339 |

So the gain shows only when the machine is just full. The price is longer queues in a real overload. `--rate 16000 --surge 2.5 --seconds 24 --traffic even` still shed clearly, left nothing unknown, and
had a p99 of 152 ms in the third second after the surge.

We also tried 32 and 48 generators, and sharing members among them by cost and not by count. Neither was better, so the rig is as it was.

## It did not see one shard drown

On [four shards of VMs](earlier-fleets.md#one-replica-to-a-vm) offered more than they could take, a tenth of all transactions ended as unknown, and the seals fell 19 s behind. One replica was losing over three cores to the hypervisor,
and beside a liar every ack needs it. Our reading is that the commits of the other shards kept the mean quick, so that the window stayed open. On a real fleet that is the usual overload: the busiest shard fills first.

| option | verdict |
|---|---|
| Close the one window when any shard is slow | One slow disk would then throttle a member's traffic to all 16 shards. Not built. |
| Refuse to send while an older commit to that shard is overdue | No state, but a pause of half a second would shed what waiting would have saved. Not built. |
| **A window for each shard as well** (bb985b0) | Chosen. It is the same code, entered just before sending, when the shards are known. |

A shard is judged only by its own answers, or a slow one would close the healthy ones too. On the slow path those are the log shard's acks, which no rival transaction can delay. On the fast path we first blamed the shard that
voted last, but [a review](protocol-review.md) showed that a liar could make that its own. Now each is timed by its fourth vote.

In three alternating pairs the unknown outcomes fell from 46,416, 27,499 and 910 to 31, 566 and 8. On 16 shards at 60,000 a second, with packets being lost, one pair went from 25,229 to 6,707. **So an overload can still leave outcomes unknown.**
A window learns only from commits that come back, and each client always has room for four.
