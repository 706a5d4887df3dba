# 134. An old key could be let go before all of its time had seals

Nothing was lost or wrong, but the shard did not serve again. That broke D28, and was a fourth way to [bug 85](85-lost-disks-in-a-rotation.md).

**How it showed.** Seed 5012946 at c7f5eee, one of 60,000. No one lies. A shard loses power and two disks just before a key's time ends, and starts again 5 minutes later,
while 15% of packets are lost. Three replicas then stay isolated, and three rejoining. It needs no power cut: a few seconds of lost reports will do.

**Cause.** A run of empty epochs can be sealed out of order. The old key's last epoch was sealed before the one before it, and its peers
turned it away on that seal. Only three of the old time's keys were left, so the missing seal could never be made, and no one could apply past it.
The successor, and after it the two lost disks, waited for that.

A gap just *after* the change did the same. A successor that had started on a seal from beyond it would not rejoin until it had applied that seal, and was itself the fourth
that the gap needed.

**Fix.** The last epoch of a key's time is in no run. Whoever signs it, or a later one, has applied all before, so such a seal now means what every rule took it
to mean. A replica that is in doubt does the same, since it cannot tell whether a key's time ends. And a stale replica that is in a gap asks for its hand-overs at once: it has
all the data. That alone brings the first case back, since the two lost disks can then rejoin and fill the gap. It is not enough if two more replicas
[have yet to copy that time](135-one-copy-after-an-old-key.md), as `also_if_a_gap_keeps_the_third_from_the_end_of_that_keys_time` shows.

**Not done.** Peers could have kept the old key until they had *applied* its time. But which key may clear a disk is argued from the seal that a peer shows, and no
answer proves what its sender has applied. That rule is unchanged.

**Test.** `also_if_the_last_epoch_of_the_old_key_is_sealed_before_the_one_before_it`, and `an_old_key_stays_while_an_earlier_epoch_of_its_time_has_no_seal` with the four after it,
in `testkit/sim/tests/recovery/rotating.rs`. Each of the three parts is a planted bug.

**Cost.** Up to two more rounds of reports, when an outage spans a change of keys.
