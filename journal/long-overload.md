# Why a long overload fed on itself

[An earlier run](fleet.md#a-collapse-under-attack) left seals a minute behind, and replicas without their leases. We blamed spilling, and clients that do not see
the seals. Watching each replica's own metrics on VMs showed three other causes. We did not repeat that run to see how much of it each explains. Each figure is one run, on one shard unless it says otherwise.

## Applying went by messages

A bulk load is a few messages with a thousand writes each, so a tick voted on many slices' worth and applied one. The two slowest replicas fell 154 and 267 s behind,
took up to 1.5 GB, and spilled epochs that were already sealed, only to read them back. Spilling was the symptom. Now a replica applies up to 64 slices a tick once the next
epoch has closed, so the slow one is late with its votes, which its clients can see, and not with its store.

| loading 4.5 million claims | before | after |
|---|---|---|
| it took | over 7 minutes, when we stopped it | under 3 minutes |
| the oldest seal | 267 s | 4 s, at the slowest |
| memory at most | 1.2 to 1.5 GB | 0.8 GB, at the slowest |

We also put a filter before the spilled writes, so that a look at any other key needs no seek. Its gain was not measured.

## A late ack was taken for a split

A client asks again for an ack that is overdue, and a replica that had already acked took that as the hint to start the fallback. Under load the first ack was merely on its way. So the
replicas signed, sent and verified stances for transactions that were about to be decided, which made more acks overdue. Now a replica first waits twice the usual time.

| under attack, offered 14,000/s for about a minute | before, two runs | after |
|---|---|---|
| answers to a peer's stance | 633,000 and 1,034,000 | 6,000, in a later run with a minute at 20,000/s |
| commit votes a second at a replica | mostly 7,000 to 9,000 | mostly 10,000 to 12,000 |

The second row's run was spoiled for anything else, because we gave its two generators different starts. A later probe on the same VMs saved only 7,800 a second, so
part of that gain may be the hypervisor's.

## Old receipts were made in the tick

Every replica lost its lease for 9 to 15 s just as the benchmark began to ask what had become of the hostile transactions. A question about an epoch that is not among the last 8
read and hashed all of that epoch's headers, in the tick. Each member was within its budget, and together they stopped the shard: an attack that we had run on ourselves by accident.
A budget for all members together would let the hostile use it up. So this is now an errand, like [a page](cold-data.md), done once for all who ask about one epoch. On the same shard, the lapses did not come back.

## The result

[A minute at 20,000 a second](earlier-fleets.md#a-long-overload) no longer lowers what is saved by much, and on 2 shards it was over 2 s after it ended. `testkit/sim/tests/overload.rs` has a script for each cause.

## What is left

- **Lost packets and overload together** still put the seals behind. With one generator, whose VM's network was at its limit, parts reached some replicas seconds late. Reports then differed in every epoch,
  and they are reconciled one epoch at a time, at about one a second. The seals stayed 19 s behind until the load ended, memory stayed at 550 MB, and 3,700 a second were saved. With two generators the same replicas saved 8,700.
- **A sudden overload** gets in before any client has seen a slow commit. Going from idle to 10,000 a second, with one replica's disk cold, left 14,000 undecided, and took about 10 s to clear.

## Found by the simulator on the way

- With a retention of 2 epochs, seed 2146 pruned a change to the charter before any replica had its proof, and the shard stayed in doubt for good. Nothing is now pruned while a change awaits its proof.
- In seed 3677 an honest member was kept from a deserted key for ever: its announcements came after the seal, and so earned no trust. They now count.
