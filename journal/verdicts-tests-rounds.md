# The tests of deciding, under shard verdicts

What became of each test in `testkit/sim/tests/recovery/{fallback,view_timers,quorums,relaying,evidence,hearsay,held_up,hindering,dear_reads}.rs`
at f4d92c9. A test that is not named here is unchanged, as is `lookups.rs`. **Bold** marks a test that asserts less than it did.

## `fallback.rs` and `view_timers.rs`, now `rounds.rs` and `timers.rs`

| was | is | why |
|---|---|---|
| `attack_12_a_delayed_proposal_of_an_earlier_view_is_not_adopted` | `attack_12_a_delayed_certificate_of_a_round_that_was_given_up_is_not_acked` | With and without a restart, in rounds 0 and 1 |
| `attack_25_…_does_not_climb_views_alone` | `attack_25_…_does_not_climb_rounds_alone` | The same 60 s and 2 s |
| `attack_26_a_silent_leader_is_passed_over` | the same name | Lost acks take it to the liar's round |
| `attack_26_a_leader_that_proposes_both_decisions_…` | `attack_26_a_leader_that_shows_two_rounds_gets_one_verdict` | A round has one decision, so the liar shows two rounds, in both orders |
| `attack_26_a_proposal_that_only_its_leader_stands_behind_…` | `attack_26_a_quorum_that_only_the_liar_stands_behind_is_ignored` | The same three forgeries and two more, for certificates and verdicts |
| `attack_26_a_client_and_a_liar_cannot_demand_new_views` | `…_new_rounds` | |
| `attack_40_a_proposal_to_abort_is_acked_inside_the_grace` | `attack_40_a_part_that_cannot_get_a_yes_is_aborted_inside_the_grace` | |
| `a_liar_alone_cannot_set_its_peers_talking_…` | the same name | It counts exactly one vote and one ack from each to each |
| `replicas_that_all_know_the_outcome_stop_talking_…` | `…_know_the_verdict_…` | |
| `a_member_that_only_reads_a_key_cannot_keep_it_from_being_written` | the same name | The reader splits the votes by withdrawing, and the liar the acks. The same round trips and 2 s |
| `what_was_in_flight_is_decided_soon_after_a_fourth_replica_is_back` | the same name | The same 34 s and 6 s |
| `view_0_is_not_waited_out_once_both_decisions_have_been_acked` | gone | No round has both decisions. `two_no_votes_end_round_0_after_one_wait` is the nearest |

## `quorums.rs`

| was | is | why |
|---|---|---|
| `a_liars_abort_does_not_reverse_a_fast_commit`, `old_acks_and_a_liars_word_do_not_reverse_a_decision` | `a_liars_no_does_not_reverse_a_verdict_that_only_it_has`, and `…_outlasts_a_power_cut_everywhere` | A decision that only the liar can prove still stands |
| `five_votes_make_no_fast_commit`, `late_votes_make_no_fast_commit` | `three_votes_make_no_certificate_and_three_acks_no_verdict`, `attack_51_four_no_votes_are_not_final` | One short of each quorum |
| `four_replicas_whose_acks_are_two_against_two_decide` | `four_replicas_of_which_two_acked_and_two_gave_up_decide` | The same 2 s |
| `two_votes_against_two_abort_without_a_fifth` | `four_replicas_whose_votes_are_split_abort_without_a_fifth` | Also 1 to 3, and 3 to 1 |
| `an_appeal_ends_the_wait_of_the_rival_…` | **`two_rivals_that_split_four_replicas_both_end_and_the_key_is_written`** | The earlier rival was saved within 300 ms. With four, 3 to 1 now aborts, by design. It asserts both outcomes and a further write within 1 s |
| `a_late_voter_that_lacks_what_was_read_asks_who_wrote_it` | **`a_reader_of_what_one_of_four_has_missed_is_saved_within_seconds`** | The first attempt was saved, with seals held up. Now each attempt aborts within 1 s, until the next seal tells the fourth replica. [The cost](verdicts-rounds.md#what-got-worse) |
| `the_appeal_of_a_reader_that_has_aborted_keeps_no_writer_out` | `a_reader_that_has_aborted_unknown_to_some_keeps_no_writer_out` | |
| `five_decide_beside_a_rival_that_another_shard_has_stranded` | the same name | There is no log shard to choose |
| `four_still_wait_beside_a_rival_…` | `so_do_four` | It pinned an exception to promise 4, which is gone |
| `there_is_no_late_vote_after_a_report`, `no_one_reports_while_a_late_vote_may_be_needed`, `the_vote_of_a_replica_that_was_handed_over_to_…`, `there_is_no_late_vote_behind_a_commit_that_has_been_spilled`, `a_change_to_the_charter_gets_no_late_vote` | gone | There are no late votes |

## `relaying.rs`

MACs now carry only acks, and only to other shards, so every script has two shards.

| was | is | why |
|---|---|---|
| `one_mac_too_few_justifies_nothing`, `one_mac_too_few_decides_nothing` | `one_mac_too_few_decides_nothing` | For a yes and for a no |
| `four_macs_on_abort_votes_decide_nothing` | `macs_on_one_round_decide_no_other` | Votes have no MACs |
| `a_liars_mac_counts_once_…`, `a_liars_confirmation_counts_once_…` | `a_liars_mac_counts_once_however_often_it_is_relayed` | For both rounds |
| `a_replicas_own_macs_cannot_be_reflected_as_its_peers_votes` | `…_as_another_shards_acks` | |
| `only_the_author_can_relay_abort_within_the_grace` | gone | No one relays votes. `timers.rs` shows that no one else can end round 0 within the grace |
| `a_commit_that_rests_on_macs_alone_…` | the same name | |
| `an_outcome_that_a_bad_mac_spoils_…`, `a_needed_vote_with_bad_macs_…` | `an_outcome_that_a_bad_mac_spoils_reaches_every_replica_without_a_finisher` | With and without need of the liar's ack |
| `a_liar_with_bad_macs_and_false_complaints_…` | the same name | Two honest acks are slowed, so that the liar's is used |

## `evidence.rs`

| was | is | why |
|---|---|---|
| `two_votes_that_a_client_sees_…` | `two_outcomes_that_a_client_sees_…` | Clients see no votes, and a yes may be followed by a no |
| `two_votes_in_opposite_justifications_are_kept`, `two_acks_in_one_view_…` | `an_ack_of_a_round_that_was_given_up_is_kept_and_one_of_another_round_is_not` | That is the one contradiction of the rounds |
| `a_contradiction_about_next_year_…`, `an_honest_replica_cannot_be_framed` | the same names | With that contradiction |
| `a_liar_and_a_client_that_equivocate_together_…` | **the same name** | Only the replicas that are told both sides must convict, where all five did: no client carries votes between them. Twenty authors take turns, since one was throttled at once. It no longer asks for a later round |

## `hearsay.rs`, `held_up.rs`, `hindering.rs` and `dear_reads.rs`

| was | is | why |
|---|---|---|
| `good_evidence_that_is_shown_again_and_again_…` | the same name | The evidence is a verdict |
| `good_votes_that_are_shown_again_and_again_…` | the same name | A peer shows certificates, where a member sent `Log`. The same 5,000 |
| `a_liar_cannot_have_its_peers_ack_every_transaction_…` | `a_liar_cannot_have_its_peers_sign_again_for_every_transaction_that_was_decided` | None is signed, and the verdicts that are sent are metered |
| `a_liar_cannot_have_a_peer_ask_all_the_others_…` | the same name | No question at all may be asked, so the lower bound of 1 went |
| `a_crowd_cannot_have_a_replica_ask_again_and_again_…` | **the same name** | The upper bound of 20,000 stays. The checks that the attack got through are looser: 9,520 questions, so 9,000 for 10,000, and at least 2,000 lookups for exactly that |
| `made_up_transactions_that_were_confirmed_do_not_stay_in_memory` | `made_up_transactions_do_not_stay_in_memory_with_a_verdict_or_without` | |
| `a_counter_has_an_add_that_commits_after_later_ones_…` | the same name | Lost acks hold the add back, since lost votes would now abort it |
| `parts_that_abort_or_only_read_cannot_fill_the_disk_either` | the same name | Parts are not fetched, or one rival would commit |
| `a_liar_cannot_make_a_copy_take_twice_as_long`, `nor_by_prompt_digests_…` | the same names | The first epoch is now empty, so its seal is kept from the copier, which would otherwise replay history |
| `a_liar_that_asks_who_wrote_what_a_part_has_read_…` | `a_liar_that_speaks_of_spilled_documents_has_only_so_many_loaded` | `WantWriters` is gone, and a batch is the way in |
| `late_votes_do_not_each_read_…`, `a_late_vote_heeds_just_those_…`, `a_late_vote_is_not_given_up_…`, `an_appeal_that_is_shown_again_and_again_…`, `a_liar_that_is_asked_for_writers_…`, `dear_late_votes_take_half_of_the_time_…` | gone | There are no appeals or late votes |

## Unit tests and planted bugs

The tests of `safety/view_change.rs` went with it, and `safety/rounds.rs` has its own. Those of `txn_state.rs` name the new facts. The model in
`table/spill/tests.rs` no longer checks what a spill tells a late vote.

Planted rows went if they edited `view_change.rs`, `fallback.rs`, late votes, or the wait for witnesses. Two more went, on logging and replaying a no
vote: the fence now stands in for that record. So did the one on a starting replica's position, which it has no way to send, and the one on a position behind a backlog, since any message now keeps a lease as it arrives.

The equivocating liar now splits round 0 before round 1, and sometimes acks what it gives up. Its own test gives each round a tick of its own, and allows that ack.
