use ledgerline_model::voting::{Conflict, Outage, Rules, Voting};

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
    Voting { outage: Outage::Wipe { fenced: 1 }, ..voting }
}

/// One replica may stop for good at any moment, which leaves four.
fn out(voting: Voting) -> Voting {
    Voting { outage: Outage::Sudden, ..voting }
}

fn read(rules: Rules) -> Voting {
    Voting { reader: true, ..Voting::new(rules, 1) }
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
fn four_decide_everything() {
    holds(out(one(BUILT)));
    holds_in_any_conflict(out(two(BUILT)));
}

/// A fast commit on five votes needs 3 for an abort, and then four are stuck at two against two.
#[test]
fn four_could_not_if_an_abort_took_three_votes() {
    fails(out(one(Rules { justify_abort: 3, ..BUILT })), STALLED);
}

#[test]
fn nor_if_only_a_justified_decision_made_the_log_shard_talk() {
    let exact = |rules| Voting { conflict: Conflict::Precedes, ..out(Voting::new(rules, 2)) };
    fails(exact(Rules { inquiries_start_the_talk: false, ..BUILT }), STALLED);
}

#[test]
fn a_reader_that_five_have_cleared_misses_no_write_and_strands_none() {
    holds(Voting { seals: true, ..read(BUILT) });
    holds(wiped(read(BUILT)));
    holds(out(read(BUILT)));
}

#[test]
#[ignore = "long"]
fn two_transactions_with_every_vote_remembered() {
    holds_in_any_conflict(Voting::new(BUILT, 2));
    holds_in_any_conflict(out(Voting::new(BUILT, 2)));
}

#[test]
#[ignore = "long"]
fn two_transactions_with_seals_and_a_wipe() {
    holds_in_any_conflict(wiped(Voting { seals: true, ..two(BUILT) }));
}

#[test]
#[ignore = "long"]
fn three_transactions() {
    holds_in_any_conflict(Voting { transactions: 3, ..two(BUILT) });
    holds_in_any_conflict(out(Voting { transactions: 3, ..two(BUILT) }));
}

#[test]
fn no_quorum_of_votes_can_be_smaller() {
    fails(one(Rules { final_commit: 5, ..BUILT }), REVERSED);
    fails(one(Rules { final_abort: 4, ..BUILT }), REVERSED);
    fails(one(Rules { justify_abort: 1, ..BUILT }), REVERSED);
    fails(two(Rules { justify_commit: 3, ..BUILT }), RIVALS);
}

#[test]
fn only_first_votes_count_for_the_fast_path() {
    fails(one(Rules { all_votes_are_fast: true, ..BUILT }), REVERSED);
}

#[test]
fn an_appeal_takes_exactly_three_commit_votes() {
    fails(one(Rules { appeal: 2, ..BUILT }), REVERSED);
    fails(out(one(Rules { appeal: 4, ..BUILT })), STALLED);
}

#[test]
fn an_appeal_must_turn_waiting_rivals_away() {
    fails(out(two(Rules { appeals_end_waits: false, ..BUILT })), STALLED);
}

#[test]
fn a_late_vote_obeys_and_takes_locks_like_any_other() {
    fails(two(Rules { late_votes_wait_for_locks: false, ..BUILT }), RIVALS);
    fails(two(Rules { late_votes_check_versions: false, ..BUILT }), RIVALS);
    fails(two(Rules { late_votes_take_locks: false, ..BUILT }), RIVALS);
}

#[test]
fn a_report_waits_for_four_and_ends_late_votes() {
    fails(out(one(Rules { settled_before_report: 3, ..BUILT })), STALLED);
    fails(one(Rules { reports_end_late_votes: false, ..BUILT }), REVERSED);
    fails(one(Rules { seal: 3, ..BUILT }), REVERSED);
}

#[test]
fn a_hand_over_must_account_for_the_lost_votes() {
    let wiped_two = |rules| Voting { must_progress: false, ..wiped(two(rules)) };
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
    fails(out(read(Rules { marks_bar_late_votes: true, ..BUILT })), STALLED);
}
