# 144. A crowd can make the newest seal older than 4.5 s

**Open in part.** Snapshots, receipts and feeds can be late. The sum, and one cause of the pause of an honest member's own keys, [are mended](#traced).

**How it showed.** 102 members sent parts that read 30 keys each, dated 450 ms ahead, as fast as they could for 10 s. An honest member wrote keys of its own. The attackers and
one shard with its liar shared eight cores of a busy machine. The commit "Try floods of small parts and of a liar's stamps on real replicas" has the trial: `MODE=desert KEYS=30 LEAD=2450 SECS=10`.

| | the newest seal at the end | the honest member's longest pause | most memory |
|---|---|---|---|
| with windows, at e3deabbb | 9.3 and 7.8 s | 2.7 and 1.7 s | 1,052 MiB |
| with one quota | 7.9, 8.1 and 6.8 s | 1.26, 0.76 and 0.68 s | 728 MiB |

**Cause, by reading.** The quota bounds what is undecided, and not how fast that is replaced. A part of one shard commits unasked, and earns quota until it is applied or spilled. So
nothing takes in less while seals fall behind. Thousands were undecided as their epochs closed. It was not profiled, or tried with a machine for each replica.

**[The sum](../../docs/internals/stalls.md#the-sum) is over the promise too,** from five shards on. With 16 it gives 4.8 s for a seal, and 2.3 s for a key that the crowd reads, where 4.5 and 2 s are promised.
Its 23 µs for each transaction still seems right: about 240,000 abandoned ones in 10 s took a little over half of a replica's main thread.

**Not tried.** Each of these brings the sum back to 1.5 s, and honest members would pay for it.

| | cost |
|---|---|
| 40 MiB shared, not 64 | A member alone may have 1,280 parts undecided, and 640 across two shards. 2,000 a second then leaves a newcomer 320 ms for each |
| A commit earns 1.75 KiB, not 4 | Beside a crowd, a distant member's calls on three shards are refused as in [bug 133](133-own-keys-on-four.md) |

## Traced

[The quota's sum is now fixed](../fewer-defences.md#a-quota-whose-sum-is-fixed), and within the promise. **That did nothing for the flood,** so the cause above was a wrong guess. These runs shared three or six cores of a machine
with nearly twice the work that it had cores for. The commit "Try smaller shares for a crowd and a larger budget for a peer's stamps, and trace the ticks" has the switches.

| | cores | the honest member's longest pause, in s | the newest seal at the end, in s |
|---|---|---|---|
| Before | 3 | 0.80, 0.39, 1.37 | 5.1, 3.0, 5.1 |
| The fixed quota | 3 | 1.22, 1.72, 1.31, 1.11 | 5.2, 7.6, 8.3, 6.8 |
| The same | 6 | 0.73, 0.66, 1.39, 0.53, 1.03 | 8.2, 4.2, 6.2, 3.2, 7.6 |
| Not kept: a crowd's least share is 8 KiB, for shorter ticks | 6 | 3.7, 4.5, 9.1 | 8.1, 9.3, 10.7 |
| A peer pays from its own share | 6 | 0.45, 0.33 | 7.2, 6.3 |
| **And no wait for a part of a closed epoch** | 6 | 0.28, 0.22, 0.78 | 4.2, 4.0, 7.3 |
| Not kept: and a peer may name 50,000 stamps that it does not hold | 6 | 0.70, 0.90, 0.57, 1.03 | 3.0, 4.0, 2.9, 9.3 |

Smaller shares made it far worse, with idle processors and round trips of a second. That showed the cause. A crowd that is over its quota has each replica admit different parts, so peers fetch them from each other.
The transport charges for dense lists, and a peer paid that debt **at the crowd's rate,** 64 KiB a poll, though its share is 1 MiB. Its votes waited behind the parts. It now pays at its own rate.

Every wait is 6 round trips, and a replica that lacked a part waited up to two of them, even once the epoch had closed and it could not vote yes. It now gives up at the close.

**What binds.** On saturated processors a round trip is still 200 to 400 ms. A peer's vote that is over its budget of stamps is dropped, and comes again only after a wait. Each late run had such drops. The two mends were not tried on three cores, or with a machine for each replica.
With two shards on those six cores, beside 102 deserters, the longest pause was 0.48, 0.99, 0.68 and 1.08 s. Before, it was 0.52, 0.54 and 1.36 s.

**Test.** `a_crowd_cannot_slow_the_rate_at_which_a_peer_pays` and `a_part_that_most_replicas_lack_as_its_epoch_closes_holds_no_seal_for_a_wait`. What is left is shown by `nor_do_they_where_peers_votes_are_over_budget`, which is expected to fail.

Honest members that reach their quotas in [an overload](../feeding-an-overload.md) hold up the seals too, and for longer.

We tried again for a test that is expected to fail. With a round trip of 400 ms, a silent liar, and 12,000 or 40,000 parts that were each sent to only two or three replicas, the simulator's newest seal was at most 3.8 s old. Its replicas take no time.

`parts_that_only_half_of_a_saturated_shard_admits_leave_no_seal_older_than_promised` now pins the worst that we could make there: parts that three replicas get just before their epochs close, beside a liar that only seems well.
It passes, with a seal of 4.39 s. It guards the bound, and does not show the flood.

The test that is expected to fail adds what each late run had: two replicas drop every vote until it is repeated, which takes a wait of 2.4 s. The newest seal is then 8.6 s old.
The script makes those drops itself. So it shows what they cost, and a fix that only avoided them would need another test.
