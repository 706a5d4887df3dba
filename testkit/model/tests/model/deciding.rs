use ledgerline_model::deciding::{Deciding, Rules};
use ledgerline_protocol::Decision::{Abort, Commit};

use crate::{fails, holds};

const BUILT: Rules = Rules::BUILT;

const REVERSED: &str = "a decision can be reversed";
const STALLED: &str = "four replicas cannot decide";

fn split(rules: Rules, views: u8) -> Deciding {
    Deciding { rules, views, justified: &[Commit, Abort] }
}

#[test]
fn the_log_shard_decides_once_and_any_four_can() {
    holds(split(BUILT, 2));
}

#[test]
#[ignore = "long"]
fn it_does_so_over_more_views() {
    holds(split(BUILT, 3));
}

#[test]
fn it_decides_only_what_the_votes_justify() {
    holds(Deciding { justified: &[Commit], ..split(BUILT, 3) });
    holds(Deciding { justified: &[Abort], ..split(BUILT, 3) });
}

#[test]
fn a_confirmation_needs_four_acks() {
    fails(split(Rules { acks: 3, ..BUILT }, 1), STALLED);
    fails(split(Rules { commits_skip_acks: true, ..BUILT }, 1), STALLED);
}

#[test]
fn a_decision_needs_four_confirmations() {
    fails(split(Rules { confirmations: 3, ..BUILT }, 1), REVERSED);
}

#[test]
fn acks_cannot_decide_by_themselves() {
    fails(split(Rules { acks_that_decide: Some(5), ..BUILT }, 1), REVERSED);
}

#[test]
fn a_proposal_needs_four_view_changes() {
    fails(split(Rules { unopposed: 3, ..BUILT }, 1), REVERSED);
}

#[test]
fn a_proposal_needs_exactly_two_backers() {
    let unjustified = Deciding { justified: &[Abort], ..split(Rules { backers: 1, ..BUILT }, 1) };
    fails(unjustified, "a decision needs no votes");
    fails(split(Rules { backers: 3, ..BUILT }, 1), STALLED);
}

#[test]
fn old_acks_cannot_back_a_proposal() {
    fails(split(Rules { old_acks_back: true, ..BUILT }, 2), REVERSED);
}

#[test]
fn a_wiped_replica_must_keep_silent() {
    fails(split(Rules { ignores_fence: true, ..BUILT }, 1), REVERSED);
}
