# 104. A crowd that deserts the largest parts stalled a shard

It broke promise 4. Nothing was lost, and no answer was wrong.

**How it showed.** 102 members sent parts that read 1,000 keys each, a fifth of them with a value of 1 MiB, as fast as they could, and deserted them.
An honest member that wrote keys of its own saved nothing for 13 s.

**Cause.** A window counts parts, and [the sum](../../docs/internals/stalls.md#the-sum) took each to cost 23 µs to clear. One of these costs about 3 ms
to lock, finish, commit and apply, and once it has its votes none of that can be refused. So epochs closed with thousands undecided, the seals fell
behind, and replicas lost their leases. Spilling then gave the crowd its room back.

**Fix.** [Large parts](../../docs/internals/stalls.md#the-quota) are also bounded by weight, on arrival, until they are decided. A member is sure of one,
or of 256 KiB, and all share 64 MiB for more. A shard that is slow to decide them thus takes in fewer.

**Tests.** `attack_41_a_crowd_deserts_parts_of_the_most_keys` and `attack_41_a_crowd_deserts_the_largest_values` count what is undecided.
`a_crowd_that_deserts_the_largest_parts_as_fast_as_it_may_pauses_no_one`, among the slow tests, times real replicas.

**Measured.** The same crowd, with a liar in each shard. The attackers and all the replicas shared eight cores of a busy machine. Each row but the first is one run of 20 s.

| each deserted part | the honest member's longest pause |
|---|---|
| reads 1,000 keys, and a fifth write 1 MiB | 13 s before, and 0.5 to 0.6 s now |
| writes 35 keys, or one value of 15 KB, and is just short of large | 0.2 s, 0.3 s |
| writes 145 keys | 0.2 s |
| writes 250 KB, so that each member is sure of two | 0.4 s |
| writes 1 MiB, or 30 values of 30 KB | 0.5 s, 0.4 s |
| writes 3 MiB, in 3 values or in 1,000 | 1.1 s, 1.1 s |
| writes 1,000 keys in each of two shards | 1.1 s |

The seals kept up in all of these, and no replica took over 1.2 GiB. On four cores the first row is 1.1 s, which is over the slow test's 1 s. About a third of
the replicas' time then goes on copying, decrypting and hashing, and most of what they read they refuse.

**Cost.** While a crowd holds what is shared, an honest member has only one large part under way in a shard, or 256 KiB, where it had 4 MiB. With no
attack it may have 32 MiB, where it could earn 84. A part that only some replicas refuse splits their votes, and takes longer or is tried again.

**A second cause, in the client.** Beside that crowd, a member that started 100 writes of 500 KB at once had about 15 end as unknown. Its concurrency limit
counted attempts, so it sent eight at once, and eight more each second as their slots lapsed. That is 4 MB a second, and the first 4 MB alone took 2.4 s to be
decided on eight cores. All but one were refused, and the inquiries that would have ended them waited behind the later parts.

Now [bulky attempts](../../docs/internals/overload.md#reports-and-windows) are also limited by their bytes. On four cores, five runs of each side by side:

| | sent | saved | unknown | slowest attempt |
|---|---|---|---|---|
| before | 24 to 26 | 0 or 1 | 17 to 23 | 4.0 s |
| now | 3 or 4 | 2 or 3 | 0 | 1.4 s |

The rest of the 100 fail with no effect. With no crowd all are saved, in 0.6 to 0.7 s, against 0.5 to 0.7 s before. A client now begins with 512 KiB under way, and needs
a few round trips to reach its full speed. That has not been timed over a distance. What it had already sent when a flood began can still end as unknown, as in any stall.
The tests are `a_crowd_that_deserts_the_largest_parts_leaves_no_outcome_of_a_bulk_load_unknown`, among the slow tests, and three of bulk in the client's `concurrency.rs`.

**An independent check** made every part large, and asserted in each tick that what is counted is just the undecided parts that the replica holds. That held in 400 seeds and
in the simulator's tests of recovery, exhaustion and voting. It found one gap, by reading. A shard with two replicas down, and a liar that answers probes but does
not vote, has no quorum and is not found to be down. Large parts that named it went on counting in other shards, where their author's next was then refused.

**A second check** showed that gap, and broke the client's limit in two ways. Each has a test that fails without its fix.

- A stuck part now stops counting if another shard that it names has only four replicas that answer:
  `nor_do_those_that_wait_for_a_shard_with_two_down_and_a_liar_that_only_answers_probes`. So while a shard has one replica down and a silent liar, parts
  that name it also stop counting in any other that takes over a second to finish them. Only [room](../../docs/internals/stalls.md#room) bounds those.
- A bulky attempt waited in the longest of its lines, and its turn there admitted it to all. So beside a long line of small attempts, its bytes did not count.
  It now asks for those apart, and last: `a_long_line_of_small_attempts_is_no_way_round_the_limit_on_bytes`. With 200 small calls beside the 100 large ones, on four cores and
  10 s into the flood, five runs of seven had left 13 to 91 large ones unknown. With this fix alone one run of seven did, and left 2.
- That run showed the other. A liar can put every commit on the slow path, and only its confirmations were timed, which carry no part. So attempts that had taken 800 ms
  raised the limit. It now goes by their votes: `quick_confirmations_of_a_slow_bulky_attempt_do_not_let_in_more`. With both fixes, seven more runs left none unknown.
  With no crowd all 100 were saved in 1.1 and 1.4 s, beside the small calls and a liar. That had no control.

**A third check** found the same way round between two shards. Attempts that named both waited in the quicker one's line, and went to the slower at its pace: 20 at once, in a test of
the limit alone. They now wait again if the other is at twice its limit, so 2 go: `nor_is_a_long_line_of_bulky_ones_in_another_shard`.

**What is left.** A fourth check found what that costs. If both shards have steady lines of their own, and are never free at the same moment, an attempt that names both
goes from one line to the other until it is refused. `a_bulky_attempt_in_two_busy_shards_has_its_turn`, a test of the limit alone, is expected to fail. It takes a client whose own bulky
attempts are slow enough to keep both limits low, and it was not run on real processes. The mend stays, since a refusal has no effect, and what it prevents left outcomes unknown.
Two cures were thought through, and not built. To let it wait again only once brings back the 20 at once. To keep its slots in one shard while it waits for the other lets a slow shard fill a quick one.

The slow test of a bulk load begins 3 s after the crowd does. On four cores of a busy machine the crowd can take longer than that to get going. The load then has up to 14 MB under way when
the flood begins, and the test fails, with or without these fixes.

The bound also broke the set-up of two tests of a wiped replica that rejoins beside large transactions, in which 8 members each left two of 7 MiB at once.
Now 16 members leave one each. The transactions, and all that is asserted of them, are the same.

**What did not work.**

- To count only keys would have left each member its three writes of 1 MiB. Then parts of 1 MiB paused the honest member for 4.6 s, and of 30 values for 6.8 s.
- With large beginning at 64 KiB, parts of 145 keys paused it for 0.8 s.
- A slot for every so many keys was rejected on paper. A member's small parts would wait behind its own large one, with no attack at all.

**With [a permit for each request](../permits-for-requests.md).** The attempt in two busy shards now has its turn, and its test passes.
