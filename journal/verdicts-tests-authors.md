# Tests of authors that shard verdicts changed

No seed, load or limit was loosened. Tests whose scripts only say acks in place of votes are not listed.

## `crates/commit/tests/session`

| deleted | why |
|---|---|
| `appealing`, all six | Appeals and late votes are gone, and so are the special rules for a change to the charter |
| `committing`: `the_slow_path_...` (two), `a_sixth_vote_is_waited_for_...`, `lapses_in_one_hiccup_count_once`, `busy_replicas_are_not_given_a_second_round_...`, `the_log_shard_is_asked_again_...` | No sixth vote is waited for, and there is no log shard |
| `aborting`: `two_abort_votes_...` (two) | The author no longer chooses the decision |
| `aborting`: `a_refused_author_asks_again_once_slower_clocks_...`; `finishing`: `replicas_without_the_part_are_asked_again_as_the_grace_ends` | A replica now remembers an early inquiry, and votes when its own grace ends |
| `relaying`: the four about `Log` | Votes are no longer relayed. The two about outcomes are in `announcing` |
| `reaching`: `a_late_sixth_vote_changes_neither_...` | `after_votes` is gone |

| restaged | how |
|---|---|
| `six_votes_..._fast_path`, now `four_acks_of_every_shard_commit_...` | 8 verifications, where it allowed 12 |
| `confirmations_decide_only_if_four_...`, now `acks_decide_only_if_four_are_of_one_round` | Rounds for views |
| `a_replica_that_keeps_lapsing_...`, now `a_replica_whose_acks_stay_away_...` | It also checks that the replica is not asked to read |
| `a_replica_that_votes_both_ways_...`, now `..._signs_both_outcomes_...` | Outcomes are the only contradiction that an author can see |
| `five_abort_votes_...`, now `four_acks_of_a_no_...`; `an_abort_that_is_only_justified_...`, now `three_acks_of_a_no_and_a_forged_one_...` | The new quorum |
| `a_finisher_pushes_abort_only_after_the_grace_...`, now `a_finisher_only_inquires_...` | It pushes nothing at any time |
| `only_what_is_missing_is_sent_again_...` | Those that have acked are now asked too, as the protocol says |
| `a_record_that_can_be_deleted_...` | It runs for 50 ms, since a fifth ack is waited for |
| `throttling_is_not_blamed_...` | One case, since its two paths are one |
| `checking`: `five_clearances_...`, `four_clearances_confirm_nothing` | Four and three. `an_absence_...` counts 8 requests, and not 10 |
| `once_two_have_been_silent_it_gives_way_...`, now `a_shard_without_its_quorum_is_not_asked` | Four can now clear a reader |
| `reaching`: `a_commit_says_how_long_...` | A commit that waited for a rival has no confirmations to be timed by |
| `a_liar_cannot_make_its_shard_seem_slow` | The liar's late ack comes before the other shard's, since the commit no longer waits for it |
| `sounding`: `neither_a_liar_beside_an_outage_nor_a_wait_...` | Stricter: two replicas say that they wait, and not four |

## `testkit/sim/tests/voting_attacks`

| deleted | why |
|---|---|
| `missing_parts`: `a_narrow_abort_is_acked_in_the_end_...` | There are no narrow aborts |
| `much_read`: `a_write_gives_way_to_a_reader_that_it_keeps_from_a_late_vote_...` | There are no late votes, and nothing is displaced |

| restaged | how |
|---|---|
| `missing_parts`: `abort_with`, and the five that use it | The liar votes, acks and shows no votes, where it sent `Log` |
| the two about a liar and late parts | The liar says `Lacks`, and acks are slow, where `Log` was. Fetched parts are as late as sent ones |
| `an_author_stops_waiting_for_a_vote_...` | Merged into the next, at both distances. Stricter: no write may abort, where two could |
| `a_write_that_is_aborted_just_as_...`, `so_does_one_...` | Yes votes are withheld, and the liar and a withdrawal abort it. Where the write waits at all four, **one of them is withdrawn from, and only three are checked**: it takes three no votes to move them, and a withdrawal never reserved |
| `nor_can_it_by_way_of_the_one_replica_...`, `nor_can_a_member_...` | The parts come as the grace ends, and the two no votes overtake the yes votes |
| `a_narrow_abort_of_a_made_up_header_...`, now `a_no_to_...` | It also counts finishers |
| `a_crowd_keeps_no_finisher_..._from_its_confirmation`, now `..._ack` | `Inquire` for `Log` |
| `much_read`: `a_write_outwaits_the_appeals_...`, `a_write_waits_for_an_earlier_reader_...`, `a_key_that_was_reserved_...` | The same limits, with no appeal. Echoes are slow, where witnesses were |
| `overdrawing`: `a_budget_is_not_refilled_...` | It waits until the restarted replica serves, and not for 1 s, since that abstains up to its fence |
| `a_liar_takes_back_its_total_...`, `a_pause_is_kept_open_even_where_...` | Their planted bugs went uncaught, since four clear a reader without the fifth. Two replicas are now away, and two hold the add |
| `own_keys` | It passes, and is no longer expected to fail |
| `readers`: `a_reader_casts_no_vote_...` | Two checks take 8 clearances, and not 10 |
| `hold_outcomes`, here and in `sealed_reads` | It withholds acks from replicas too. Without that, `attack_20_a_reader_is_cleared_behind_a_saved_write` passed and showed nothing, so it now asserts that the write is undecided |
| `attack_20_a_reader_is_cleared_by_four_while_a_write_has_three_votes` | Four may now clear it, and the write must then abort. A new test has three beside four votes |
| `attack_20_a_restart_makes_replicas_forget_a_reader` | It must abort, **for any reason**: the fence now turns it away before the marks do |
| `marks_that_split_the_votes_...` | Three against one now abort, as the protocol says. The next attempt must be saved |
| `hostile_readers_can_refuse_only_...` | It begins 100 ms later, past the fences, and marks once before each attempt, since a tick votes before it reads |
| `replaying`: `attack_14`, both | It reads the replica's votes, where it read its reply |
| `stopping_others`: `attack_23` | The liar's no, its certificate, its `Decide` and a stranger's `Withdraw` race slow yes votes |
| `work`: `flood`, and all that use it | Votes are overheard in batches. `keys_that_are_only_read_...` keeps its parts from being abandoned. The hand-over's parts are fetched, and still one at a time |

## On real processes, in `crates/cli/tests`

| restaged | how |
|---|---|
| `Direct::prepare` | It waits for acks |
| `repair`: `two_lost_disks_..._two_against_two` | The two are paused first, or they would fetch the part. The no votes come from withdrawals |
| `repair`: `status_tells_what_has_stopped_the_seals_...` | `status` no longer names replicas that lost their votes, since they count again. It must still name the transaction, and exit with 6 |
| `bench`: `a_replica_that_is_killed_paused_or_cut_off_...` | Reversed: over 75% must now commit in round 0. **A pause has no sign of its own any more** but `faults_injected` |
| that one, and `what_a_replica_makes_up_for_...` | A hand-over now counts as making up for what was missed |
| `bench`: `harbor_stays_correct_beside_...` | One shard needs no finisher, so it must show abandoned parts. A second run, on two shards, must show finishers |
| `hostile_wire`: `long_paths`, both | Each ack is in the longest batch, and in a verdict with a 10 MB path. The control's batches are unsigned |
| `hostile_work`: `mixed` | The liar sends batches and verdicts |
| `verify` | It has the new proofs, and all ten of format 6, from that release's own bytes |
| four tests that make a contradiction | An ack and the vote that gives its round up, for two votes |

In `crates/client`, `quick_confirmations_of_a_slow_bulky_attempt_...` is now `a_quick_verdict_on_...`, with the same numbers.
