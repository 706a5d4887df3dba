# Tests that were eased after they failed

An independent check asked two things of seven changes: was the old test wrong, and is the new one as strict? It read the
history and the code. It ran nothing and changed no test, so what it says to restore is still to do, unless marked.

| test | was the old one wrong? | as strict now? |
|---|---|---|
| [Doubts of secondary claims](#doubts-of-secondary-claims) | Yes | Yes |
| [A split under load](#a-split-under-load) | Only for keys that move | Yes, since restored |
| [The longest stalls, and voting](#the-longest-stalls-and-voting) | No, but the protocol that they staged is gone | **No** |
| [A write at 150 ms](#a-write-at-150-ms) | No | Yes, and the failure has its own test |
| [A damaged manifest](#a-damaged-manifest) | Yes, unless the store parses the manifest's edits | Not on reporting damage, but on safety |
| [Planted bugs](#planted-bugs) | The row on marks no longer worked. The other six are not shown to be wrong | Yes, since restored |
| [A flood at the gateway](#a-flood-at-the-gateway) | No | It asserted the opposite, and is restored |

## Doubts of secondary claims

Two tests in `billing/secondary.rs` took any doubt for one about a share. Their files are old and have undated lines, which
now rightly earns a doubt about the day. Since 445b97c2 they ignore that one message. Any other doubt still counts, and the
amounts and wording are checked as before. `billing/days.rs` and `billing/doubts.rs` test the ignored doubt, with a case in
which it must be absent.

**Restore** nothing.

## A split under load

`grow_under_load` demanded that no call fail. When it gained a split, in a74feb4e, that became
`load.failed() == 0 || region == "r0"`, which is always true of the split. D102 excuses only the keys that move, for about
5 s, and no unknown outcome. The audit of the data is as strict as before. The simulator's
`beside_a_liar_in_both_halves_only_moved_keys_pause_and_old_receipts_stand` does time an unmoved key, but not through the
real client, which is where [bug 173](bugs/173-shed-after-a-restart.md) shows.

**Restored** since, and they pass:

- No call fails whose keys all stay. `Load` must record each failure's keys, time and error, and have a writer with only such keys.
- No call ends as unknown, and no moved key is refused after 10 s.

[The second check](promise-runs.md#splits-and-the-second-check-made-again) is right to excuse moved keys for 10 s, but not
every contended call. It should record all of a call's keys, and watch a child's seals from its first. It also lacks splits
beside a silent liar, at a distance, and through the sweep.

## The longest stalls, and voting

The old scripts in `longest_stalls.rs` used the log shard and views, so they had to change. The bound of 2 s and the
distances stayed. But the liar now spoils only round 0 and the first round that has a leader, where
[the model lets it reach round 8](bugs/142-split-rounds.md). So the passes up to 100 ms do not show D12 or D17 in the worst case.

**Restore** the worst case: a liar that also times its peers' messages, through round 8, at each distance from 25 ms. Keep
both assertions, as expected failures of bugs 142 and 49. Done in part: two such tests now have rounds 0 and 1 split.

[Other tests](verdicts-tests-check.md) were weakened at the same time:

| test | verdict | restore |
|---|---|---|
| `a_reader_of_what_one_of_four_has_missed_...` | The old one was right. `also_while_seals_are_held_back` has its case as bug 143, but allows retries | Done: `and_at_its_first_attempt`, which is expected to fail |
| `two_rivals_that_split_four_replicas_...` | Three against one now abort by design. But it accepted either outcome | Done in part. Both outcomes are exact. The old 300 ms holds once the other two have been silent for a second. Before that it is 670 ms, since round 0 must outlast the grace and the skew, or a liar's no could abort any part |
| `marks_that_split_the_votes_of_four_...` | It follows the same rule, and is exact | Nothing |
| `a_member_that_keeps_abandoning_...` | Its count is now the quota's, and every refusal is counted | Nothing |
| `a_liar_and_a_client_that_equivocate_together_...` | Clients no longer carry votes, so not all five can convict | Nothing |
| `a_crowd_cannot_have_a_replica_ask_again_and_again_...` | Its upper bound is the same, and 9,000 questions still show that the attack ran | Nothing |
| `attack_20_a_restart_makes_replicas_forget_a_reader` | It passes without marks | Done: [a test of the marks alone](#planted-bugs) |
| `a_replica_that_is_killed_paused_or_cut_off_...` | It would have passed if the pause did nothing | Done: the replica must give no answer to a question meanwhile |

## A write at 150 ms

`nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` was not eased. It still holds 24 writes to 2 s each. Its one
failure was real, and it passes by its seed, so it is no evidence for D17. `nor_do_they_at_150_ms_whatever_the_seed` has the
same bound over 127 seeds, and passes since [bug 145](bugs/145-queued-readers-at-150-ms.md) was fixed.

**Restore** nothing. The second test is slow, and runs only with the ignored ones.

## A damaged manifest

Two tests put zeros in the last flush but one, and demanded `Damaged`. A power cut can leave the same shape, since up to four
records share a sync. To call that damage empties a sound store, and one cut could do so to a whole shard. So 11fb799e takes
it for a tear, and gave both tests one more flush. That has a price: real damage there now drops flushes that had been synced,
and nothing reports it.

**It loses no saved data and gives no wrong answer, within the faults allowed:**

1. `drop_torn_end` cuts the manifest at the first bad record, so the store is an earlier one, with no hole.
   `whichever_sectors_are_zeros_the_store_is_damaged_or_is_as_it_was_after_some_flush` tries every range of sectors.
2. The log may have been pruned past that store. But its `HardState::sealed` is the newest seal that the replica had seen.
3. `Gate::run_from` keeps the replica from running until the store has applied that seal, so it first copies the gap from peers.

If nearly all of a shard's stores were damaged so at once, the gap could have too few sources, and the shard would wait. That
is beyond the faults allowed, and the old code would have emptied those stores.

**Restored** since, in place of those assertions:

- Both old inputs, which must give `Damaged` or exactly an earlier store, by every row, that claims no durable epoch.
- `a_store_that_has_lost_flushes_which_the_log_has_pruned_is_brought_up_from_peers`, which starts a replica on such a store.

## Planted bugs

From 7219898b on, the row "marks are lost in a restart" removed the fence as well as `cover_mark`, since a start's fence
aborted the test's write with or without marks. The same commit moved six rows on trade from an ordinary test to a sweep of
20,000 seeds.

**Restored.** The marks are not needless: a fence rests on clocks, and with sound disks nothing may.
`a_reader_is_remembered_through_a_restart_in_which_all_clocks_go_back` catches the loss of `cover_mark` alone, and of the
`mark_all` that reads it back. Each row on trade names a script that catches it, in `false_bills.rs` or `overdrawing.rs`.

## A flood at the gateway

The test of [bug 69](bugs/69-strangers-starve-callers.md) demanded a place for a caller beside a flood, and was expected to fail.
Since 9602f15a it has the same input, demands the refusal, and passes. The bug's page argues well that a gateway cannot tell
the two apart. But D70 still says that strangers cannot keep callers out, so the old test was true to the promise.

**Restored** as it was, and the bug counts as open.
