# Starting, and replacing a key, under shard verdicts

The design gave every start a hand-over, so that no vote waits for a witness. Its sections on starting and on keys were
argued, and only partly modelled. This page has where the code departs from them, and why.

## An old key stays until the new time has a seal

**The problem.** Bugs [135](bugs/135-one-copy-after-an-old-key.md) and [140](bugs/140-unsynced-last-seal.md): an old key was let go on the last
seal of its own time, which it may have signed itself. Two lost disks then left one copy.

| option | cures 135 | cost | |
|---|---|---|---|
| The design's: the old replica serves pages beside its successor, until that has reported | while history lasts | Two keys for one seat in the transport, the server, the simulator and every address. A key could no longer be rotated on one address, since the successor must run first | not built |
| Keep the old key until the beacons of 4 others say that they have applied its time | the same | Beacons prove nothing to a third replica, so the release needs a logged flag, a field in the beacon, and a rule for following 2 peers | not built |
| **Keep it until a seal of the new time** | the same | The successor is let in one epoch later | built |

A report is signed only by a replica that durably has all before it, and the old key cannot sign the new time. So that seal is
the second option's evidence, signed, logged and passed on by code that was there. The lone source of pages went.
So did the rule that the old time's last epoch is reported alone, even in doubt: its planted bugs were no longer caught, since that seal now
releases no one. It is enough that no run crosses into the new time.

It works only because the old replica now gives hand-overs until it is turned away. Beside two lost disks the three sound replicas
cannot seal the new time, and the stale ones need 4 peers that have started. The design stopped the old replica's hand-overs at its last
seal, but the model had always let it give them for ever: the successor's `Hello` is what keeps the seat from counting twice.

**What is left of 135** is three faults, as in the design: two disks lost, and a third replica behind all kept history, before the
successor has the data. To wait for all five others would mend it, and would let a liar keep every successor out for good.

## A position stands for the successor's report

The design had a replica sync one report of each successor, as proof that it has the data. Trace: the successor's clock is 100 ms slow.
Four peers close each epoch first, it has the seal before it may report, and so it never reports. No other key of that shard can be
replaced again. Instead a replica sends no batch, and so no position, until it has durably applied its start's seal. Positions were already logged and handed over.

## A bare no vote is not handed over

The design listed every entry with `next` > 0, so that a replica does not ack a round 0 that an earlier start gave up. But anyone
can have one replica vote no on any number of made-up headers, and a liar can list any stamps at all. The asker cannot cap those
without waiting for ever on an honest peer, and would log each one and list it onward.

Now no replica acks round 0 up to its fence. If a no vote of an earlier start is in a certificate, an honest peer voted on that `ts` before it
answered, so the fence is past it. All that is still listed is a held part, which has the old cap, or a quorum, which verifies.
The price is a rare trip to round 2, for 1.5 s after a start, when the restarted replica is the fourth acker of a part that it did not vote on.
It rests on the fence, as every forgotten vote did before. That argument was too short: [the model](verdicts-model.md) showed that with disks lost in turn, the fence
must be past the replica's own earlier votes too. It is, since it is set by clocks. So once a disk is lost, that a part has one verdict rests on the bound on clocks.

## A hand-over is taken as it comes

The design merged at the end, and ignored what is listed past the fence. The fence is not known until then, so pages would have had to
be kept. Here each part is held at once, and one whose `ts` is ahead of the asker's clock is *waited for*. An honest peer's wait is
at most the skew, and a liar's hand-over is never whole. Nothing is ever ignored by a clock.

A page lists stamps, at 46 bytes each, and the asker then fetches what it lacks, from a different stretch of the list at each peer.
The design's digests of each epoch were left out. They would save bytes and not the scan, and 4 s of a busy shard are about 1 MB.

"In step" is checked more simply than for other quorums. The asker takes every `Hello` of every hand-over, and counts a
hand-over only while its giver's number is the newest that it knows.

## Smaller ones

- **Probe, then take a number.** A replica that is cut off or crash-looping then outdates no one, and an empty disk
  knows that it is stale before it gives a hand-over. It costs a round trip.
- **An echo is an unsigned message,** not a field of a batch. As a field, each pulse would have had five peers sign a batch for all five.
- **Any replica copies data while it starts,** once its peers have shown that they are of its history.
- **A replica is reported as serving only once its fence has passed.** Otherwise a client that waits for that has its first writes aborted.

## What a start costs

One shard on 4 cores that also ran its load, 1,200 transactions a second beside a silent liar, one run of 25 s each (`bench --shards 1 --members 24
--patients 20000 --rate 1200 --liars silent --faults ...`). The fence is 1.5 s of each time. Every audit was clean.

| fault | times | serving again after | saved | p99 |
|---|---|---|---|---|
| `kill` | 4 | 2.6 to 3.0 s | 100% | 83 ms |
| `wipe` | 5 | 2.7 to 3.4 s | 100% | 111 ms |
| `rollback` | 3 | 3.3 to 3.5 s | 100% | 79 ms |
| `restart-all` | 5 | 2.3 to 2.7 s | 63% | |

Not measured: a start after hours of held-up seals. Each peer then reads its whole spill, and the asker reads its own once for each peer.
The first version looked each listed stamp up apart, again for every request, and was replaced by one pass before it was ever timed.

## Wrong guesses

- A successor judged once, as it began, whether it was its shard's newest key. With an empty folder its chain may be too short to tell. A
  restaged test found that, and it now judges again at each link, as does whoever takes its hand-over.
- The design spared only the shard's *newest* key from being stale on an empty log. Seed 224 of `no_loss_of_reports_around_a_change_of_keys_stops_the_seals`,
  past the test's own range, stopped a shard for good: a successor has yet to start, a change names the next key for the same seat, and two disks are lost.
  That made three stale. Only a new key in *another* seat shows that a successor has run, so only that counts now.
- Over a dozen planted bugs were at first not caught by the tests that were meant for them. Most had a second defence behind them. Three tests of
  copying had silently stopped making a full copy, since a founding now leaves the first epoch empty.
