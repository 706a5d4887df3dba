# Tests of starting and of keys, under shard verdicts

What became of each test in `testkit/sim/tests`. One that is not named here passes as it was, but for the names of messages and
script verbs. `recovery/hand_overs.rs` is new. [The departures](verdicts-starting.md) explain the changes to keys.

## Deleted with their mechanism

| test | mechanism | what stands in its place |
|---|---|---|
| `a_vote_is_repeated_at_once_only_if_it_has_been_witnessed`, `a_replica_without_witnesses_holds_back_no_more_than_a_second_of_statements` | Statements waited for witnesses | Nothing waits |
| `a_hand_over_of_unsealed_time_waits_for_witnesses` | The same | `a_page_waits_for_the_sync_of_the_askers_number` |
| `and_not_at_all_while_the_old_keys_time_is_unsealed`, `a_witness_on_the_wrong_folder_hides_no_old_disk` | Which key's answer cleared a disk, and seconding | No disk is cleared. `a_disk_of_any_age_is_fenced_past_its_lost_votes_at_any_moment_of_a_rotation` keeps the promise |
| `a_lease_that_rests_on_the_old_key_ends_with_that_keys_time`, `a_retired_key_that_thinks_itself_seated_renews_no_lease` | A lease rested on witnesses | A lease bears only on clocks |
| `a_successor_makes_do_with_three_hand_overs_only_beside_two_lost_disks` | Making do with three | `three_hand_overs_start_no_replica` |
| `nor_does_its_hand_over_count`, `nor_does_its_position_stand_for_its_successors`, `not_even_if_it_arrives_after_the_successors_hand_over` | An old key's hand-over never counted | It counts until it is out of step: `an_old_keys_hand_over_does_not_count_once_its_successor_has_said_hello` |
| `but_a_liar_that_is_one_of_the_three_voters_gets_no_late_vote_past_the_rival`, `nor_do_they_however_often_they_are_lost_and_whatever_is_heard_of_them` | Late votes | `disks_that_are_lost_in_turn_let_no_part_of_the_old_time_past_a_rival` |
| The four on a successor's vote in an appeal | Appeals | `nor_one_that_only_two_are_sent_whichever_key_it_falls_to` has the same first moment |
| `and_behind_a_flood_that_is_within_the_quota`, `so_do_four` | Controls, on the quota of unknown headers | The three floods that exceed it are kept |

## Restaged, with the same promise

| test, by its new name if it has one | change |
|---|---|
| `a_disk_that_has_lost_less_than_a_second_contradicts_nothing`, `a_disk_that_has_lost_a_vote_an_ack_or_a_clearance_gets_its_grounds_back_however_soon` | Such a loss is no longer found out. They now demand the fence, the held part and the certificate. The case of an ack after a witnessed vote went |
| `a_stale_replica_sends_no_batch_and_no_echo_until_it_has_its_data_and_its_hand_overs` | Echoes for witnessing, and also while it lacks the data |
| `a_replica_is_ready_and_votes_yes_once_its_fence_has_passed_and_needs_no_seal_for_that` | "Ready" no longer waits for a seal |
| `a_liar_that_floods_positions_delays_no_commit`, `attack_30_a_position_from_before_a_wipe_...`, `a_retired_liars_position_does_not_hide_...` | Positions are in batches. In the last, a successor's first start is no longer counted as stale |
| `attack_10_a_wiped_replica_signs_nothing_against_what_it_may_have_voted_on`, `attack_34_what_was_handed_over_outlives_the_start_that_took_it`, `attack_36_a_crash_loop_...` | R now speaks behind its fence, so they demand that it says nothing but yes, and does not report. It may report once it knows the outcome, and may write to its log while it starts |
| `attack_11_*`, `attack_16_*` | A certificate for a `Log`. The fence is read from R's health. Acks, and not `Decide`, are kept secret |
| `attack_35_a_replica_that_hears_no_peers_...` | It may vote no, so the test demands no yes vote, no read and no closing |
| `attack_37_a_writer_dated_next_year_...` | A hand-over with such a part is never whole, so the honest fourth is let through after 3 s. R must hold nothing |
| `a_liars_hand_over_is_limited_...`, `a_wiped_replica_rejoins_beside_*` | New messages. The ties are kept undecided by the network, as there is no log shard |
| `a_replica_whose_lease_lapses_briefly_...` | All peers' messages are held, since any keeps a lease. It may vote no |
| `a_wiped_replica_is_rebuilt_exactly_beside_every_kind_of_liar` | The new liar that keeps outbidding itself is not required to be serving |
| `a_replica_that_is_back_fetches_every_version_...` | It is cut off and not restarted, since a hand-over would bring them |
| All of `lone_witness.rs`, and `two_faults.rs` | Decided by rounds. In `four_finish_a_decision_that_only_two_...` the one that goes is a yes voter, since no other can ack round 0. A wiped replica may now report |
| `an_old_disk_that_starts_on_a_successors_hand_over_...`, `a_successor_that_is_started_before_its_time_gives_no_hand_over`, `a_disk_from_after_the_change_...`, `an_old_disk_beside_a_liar_...` | Hand-overs for answers. The last now demands the fence even of a disk that was found out |
| `a_shard_survives_the_loss_of_two_disks_at_any_moment_of_a_rotation` | Hand-overs are stopped for at most 10 s, since a restart now needs them too |
| `an_old_key_is_not_let_go_on_a_seal_that_was_only_shown` | **Passes** (bug 140). The seal is the new time's first |
| `..._that_an_old_key_leaves_its_data_with`, `also_if_the_two_have_been_behind_...`, `also_if_the_two_have_applied_no_epoch_at_all`, `also_if_a_second_key_is_to_be_changed_...` | **Pass** (bug 135). They now demand that the old key stays, and that no second change commits |
| The two on an old key that another shard has turned away | All hold the part, since one that only the old key holds is aborted at home |
| `nor_one_that_only_two_are_sent_...`, `a_key_that_is_retired_before_it_has_started_...` | A replica that is never asked now takes part through its peers. The old key is shown to be needed by `the_old_key_decides_and_seals_its_own_time_after_that_has_ended`, and by lost reports |
| `a_retired_replica_answers_no_read_and_is_handed_nothing_of_the_new_time` | For "witnesses no position" |
| In `charter.rs`: those on a prepared change, a parked read, a missed change and a veto | Kept undecided, or unheard, by the network. The liar votes and acks no |
| In `charter.rs`: the three on crowds | Peers fetch a part that two have voted for. So a true copy that commits counts as the change, bug 123's crowd copies only the rival, and the overtaking crowd has 82 members for 12, which now run out of budget |
| In `altered_rows.rs`: those on a copier | A founding now leaves epoch 1 empty, so they had come to replay history, and caught none of three planted bugs. They force a full copy again, and look before the scrub can |

## Weaker than they were

| test | what is given up | why |
|---|---|---|
| `attack_36_empty_disks_do_not_wait_for_each_other_at_first_boot` | They start within the same second, but serve up to 1.6 s later | The design's cost: every start has a fence |
| `nor_does_a_restart_when_the_old_keys_time_has_long_been_unsealed` | With the old key dead too, the start waits for it | The design's stated wait |
| `a_lying_old_key_holds_up_no_one_...` | The successor is let in one epoch later | It takes a seal of the new time |
| `a_successor_reports_as_soon_as_it_has_started_even_behind_its_fence` | Beside a silent liar, one replica's reports are lost from the successor's arrival on, and not from before the change | The same: the successor cannot be one of the 4 that seal its first epoch |
| `a_shard_survives_one_lost_disk_in_a_rotation_while_a_replica_is_behind_all_the_history_that_is_kept` | It lost two disks, and was expected to fail | That is three faults, and is stated as a limit |
