use ledgerline_model::voting::{Conflict, Outage, Progress, Rules, Voting};

use crate::{fails, holds};

const BUILT: Rules = Rules::BUILT;

const REVERSED: &str = "a commit is reversed";
const RIVALS: &str = "two rivals commit";
const STALLED: &str = "a transaction is never decided";
const MISSED: &str = "a reader misses a write";

fn one(rules: Rules) -> Voting {
    Voting { seals: true, ..Voting::new(rules, 1) }
}

fn two(rules: Rules) -> Voting {
    Voting { forgets_votes: true, ..Voting::new(rules, 2) }
}

/// The first transaction is behind the fence.
fn wiped(voting: Voting) -> Voting {
    let progress = Progress::AllButTiesAndLoneWitnesses;
    Voting { outage: Outage::Wipe { fenced: 1 }, progress, ..voting }
}

fn out(outage: Outage, progress: Progress, voting: Voting) -> Voting {
    Voting { outage, progress, ..voting }
}

fn read(rules: Rules) -> Voting {
    Voting { reader: true, ..Voting::new(rules, 1) }
}

/// Slow votes multiply the states, and the long searches have them.
fn all_fast(rules: Rules) -> Rules {
    Rules { slow_votes: false, ..rules }
}

fn holds_in_any_conflict(voting: Voting) {
    for conflict in [Conflict::Overwrites, Conflict::Supplies, Conflict::Precedes] {
        holds(Voting { conflict, ..voting });
    }
}

#[test]
fn a_transaction_has_one_outcome_through_a_seal_and_a_wipe() {
    holds(one(BUILT));
    holds(wiped(one(BUILT)));
}

#[test]
fn conflicting_transactions_commit_in_order_and_five_decide_them_all() {
    holds_in_any_conflict(Voting { seals: true, ..two(BUILT) });
}

#[test]
fn they_do_so_through_a_wipe() {
    holds_in_any_conflict(wiped(two(BUILT)));
}

#[test]
fn four_that_know_of_an_outage_decide_everything() {
    holds_in_any_conflict(out(Outage::Noticed, Progress::Everything, two(BUILT)));
}

#[test]
fn four_that_do_not_know_decide_all_but_ties() {
    holds_in_any_conflict(out(Outage::Unnoticed, Progress::AllButTies, two(BUILT)));
    fails(out(Outage::Unnoticed, Progress::Everything, one(BUILT)), STALLED);
}

#[test]
fn a_sudden_outage_can_also_leave_a_lone_witness() {
    holds(out(Outage::Sudden, Progress::AllButTiesAndLoneWitnesses, one(BUILT)));
    fails(out(Outage::Sudden, Progress::AllButTies, one(BUILT)), STALLED);
}

#[test]
fn if_a_fast_commit_takes_all_six_then_four_decide_everything() {
    for outage in [Outage::Sudden, Outage::Wipe { fenced: 1 }] {
        holds(out(outage, Progress::Everything, one(Rules::UNANIMOUS)));
        holds_in_any_conflict(out(outage, Progress::Everything, two(Rules::UNANIMOUS)));
    }
}

#[test]
fn a_reader_that_five_have_cleared_misses_no_write_and_strands_none() {
    holds(Voting { seals: true, ..read(BUILT) });
    holds(wiped(read(all_fast(BUILT))));
    holds(out(Outage::Noticed, Progress::Everything, read(BUILT)));
}

#[test]
#[ignore = "long"]
fn two_transactions_with_every_vote_remembered() {
    holds_in_any_conflict(Voting::new(BUILT, 2));
    let exact = Voting::new(all_fast(BUILT), 2);
    holds_in_any_conflict(out(Outage::Sudden, Progress::AllButTiesAndLoneWitnesses, exact));
}

#[test]
#[ignore = "long"]
fn two_transactions_with_slow_votes_seals_and_a_wipe() {
    holds_in_any_conflict(wiped(Voting { seals: true, ..two(BUILT) }));
}

#[test]
#[ignore = "long"]
fn three_transactions() {
    holds_in_any_conflict(Voting { transactions: 3, ..two(BUILT) });
}

#[test]
fn no_quorum_of_votes_can_be_smaller() {
    fails(one(Rules { final_commit: 4, ..BUILT }), REVERSED);
    fails(one(Rules { final_abort: 4, ..BUILT }), REVERSED);
    fails(one(Rules { justify_abort: 2, ..BUILT }), REVERSED);
    fails(two(Rules { justify_commit: 3, ..BUILT }), RIVALS);
}

#[test]
fn only_first_fast_votes_count_for_the_fast_path() {
    fails(one(Rules { all_votes_are_fast: true, ..BUILT }), REVERSED);
    fails(one(Rules { fast_votes_turn_slow: true, ..BUILT }), REVERSED);
}

#[test]
fn an_appeal_takes_exactly_three_commit_votes_of_any_kind() {
    fails(one(Rules { appeal: 2, ..BUILT }), REVERSED);
    fails(one(Rules { appeal: 4, ..BUILT }), STALLED);
    let only_fast = one(Rules { appeals_count_slow_votes: false, ..BUILT });
    fails(out(Outage::Noticed, Progress::Everything, only_fast), STALLED);
}

#[test]
fn an_appeal_must_turn_waiting_rivals_away() {
    fails(two(Rules { appeals_end_waits: false, ..BUILT }), STALLED);
}

#[test]
fn a_late_vote_obeys_and_takes_locks_like_any_other() {
    fails(two(Rules { late_votes_wait_for_locks: false, ..BUILT }), RIVALS);
    fails(two(Rules { late_votes_check_versions: false, ..BUILT }), RIVALS);
    fails(two(Rules { late_votes_take_locks: false, ..BUILT }), RIVALS);
}

#[test]
fn a_replica_that_knows_of_the_commit_must_still_vote_late() {
    let forgetful = Voting::new(Rules { knowers_vote_late: false, ..BUILT }, 1);
    holds(out(Outage::Sudden, Progress::AllButTies, Voting::new(BUILT, 1)));
    fails(out(Outage::Sudden, Progress::AllButTies, forgetful), STALLED);
}

#[test]
fn a_report_waits_for_four_and_ends_late_votes() {
    fails(one(Rules { settled_before_report: 3, ..BUILT }), STALLED);
    fails(one(Rules { reports_end_late_votes: false, ..BUILT }), REVERSED);
    fails(one(Rules { seal: 3, ..BUILT }), REVERSED);
}

#[test]
fn a_hand_over_must_account_for_the_lost_votes() {
    let wiped_two = |rules| Voting { progress: Progress::Nothing, ..wiped(two(all_fast(rules))) };
    fails(wiped_two(Rules { hand_over_strikes_votes: false, ..BUILT }), RIVALS);
    fails(wiped_two(Rules { hand_over: 3, ..BUILT }), RIVALS);
    fails(wiped_two(Rules { rejoiner_takes_locks: false, ..BUILT }), RIVALS);
}

#[test]
fn a_wiped_replica_casts_no_late_vote_behind_its_fence() {
    fails(wiped(one(Rules { late_votes_ignore_fence: true, ..BUILT })), REVERSED);
}

#[test]
fn four_clearances_do_not_exclude_a_write() {
    fails(read(Rules { clearances: 4, ..BUILT }), MISSED);
}

#[test]
fn a_clearance_needs_a_mark_that_survives_a_restart() {
    fails(read(Rules { readers_leave_marks: false, ..BUILT }), MISSED);
    fails(read(Rules { marks_survive_restarts: false, ..BUILT }), MISSED);
}

#[test]
fn a_mark_must_not_bar_a_late_vote() {
    fails(read(Rules { marks_bar_late_votes: true, ..BUILT }), STALLED);
}
