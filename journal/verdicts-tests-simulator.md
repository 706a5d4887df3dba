# The simulator's and the liars' tests under shard verdicts

Each test of `testkit/adversary`, and of the scripts on sealing, copying and old rows, that was deleted or restaged. Tests that are not named
here are unchanged, or changed only in the name of a message.

## Deleted, with their mechanism

| test | why |
|---|---|
| `old_rows::r_casts_no_late_vote_on_a_row_whose_write_it_no_longer_has_in_memory` | There are no late votes. A yes vote is cast only while its epoch is open, which the other tests of that file cover |
| `old_rows::nor_although_the_seals_were_held_up_for_longer_than_the_retention_period` | The same |
| `old_rows::r_casts_no_late_vote_behind_a_spilled_reader_that_it_has_lost` | The same. Only a closed epoch spills, and a write before its reader is then closed too |
| `empty_epochs::a_replica_that_fills_a_gap_does_not_run_on_across_its_fence` | A replica now reports behind its fence, since the hand-over has given it all that was held there |
| `liars::equivocate_as_leader_makes_two_valid_proposals_of_opposite_decisions` | There are no proposals. `equivocate_acks_each_round_to_some_peers_and_gives_it_up_to_the_others` takes its place |

## Restaged

| test | what changed |
|---|---|
| `sealing::attack_15_*`, `attack_39_*` | The liar shows the certificate, where the author showed the votes. Same assertions |
| `sealing::attack_31_*` (two), `such_an_author_needs_no_seal_*` | The author is denied the fourth ack, not the fourth vote. It must still get a proof by receipt, by outcomes within 100 ms, or by the verdict |
| `sealing::made_up_transactions_with_two_votes_*` (was `with_one_ack`) | No member can draw a lone ack now. Two no votes are the most that leave a stamp undecided. Same bound |
| `old_rows::lose_a_write_after` (a helper of five tests) | A start takes 1.5 s, so the two restart together, 1.5 s sooner. They serve at the same moment as before |
| `old_rows::r_votes_for_no_reader_of_a_counter_*` | One that doubts its row abstains until the part is late. The test waits for the vote, which must still be no |
| `old_rows::a_replica_that_is_behind_does_not_blame_the_author` | The reason is read from the batch, since an author is sent no votes |
| `old_rows::a_full_copy_makes_no_add_*`, `pages::a_copy_in_many_stretches_*`, `two_sources::and_although_the_liar_lures_*` | The first epoch is now over before anyone serves, so it is empty, and a wiped replica applies it and then replays the history. Its seal is kept from the copier, so that it takes the full copy that the test is about |
| `empty_epochs::a_run_of_reports_stops_short_*` | Acks are withheld to keep it undecided. Same assertions |
| `snapshots::a_snapshot_outlives_two_rolling_restarts_*` | Each stays down until the write is sealed. Otherwise the hand-over brings it, and nothing is copied |
| `two_sources::a_lone_source_is_never_heard_*` (was `is_heard_only_at_the_end`) | The lone source is gone, so all three cases must now refuse it |
| `two_sources::whatever_a_liar_and_one_disk_*`, `a_liar_that_lures_*`, `a_liar_wastes_*`, `two_sources_are_waited_for_*` (were of a lone source) | The fewest sources are now two: the liar, and a disk that spoils its pages alike. Same seeds, limits and assertions |
| `beacons::lure` | The claimant hears no batches, where it heard no positions |
| `hostile::*` | The stand-ins ack a round once its votes are in. `equivocate` must split the votes and mislead half, and `inside-grace` starves a whole shard if there are two |
| `liars::*` | Votes are read from batches, and acks from replies. New: hand-overs, padded batches, spoiled batches, and `out-of-step` |

## Changes to what every run checks

- **Memory.** `settle` demands that every honest replica holds no transaction. The `forge` liar now makes up stamps for ever, so those that it
  sends after the wait begins are withheld. All that came before must still go.
- **The storm waits for the founding** in 85% of the runs that did not wait before. A founding takes 1.5 s, and half of all storms are 0.6 s long.
- **A rollback during a rotation** had to be found out *or* fenced. Now it must be fenced.
- **A disk may fail** as soon as the last one's replica serves, where it waited for a seal past the fence. It may also fail during a change of keys,
  and be rolled back while its replica is down or starting.
