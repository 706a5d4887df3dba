use ledgerline_model::verdicts::promises::{MISSED, RIVALS};
use ledgerline_model::verdicts::revival::Revival;
use ledgerline_model::verdicts::revival::RevivalFlaw::{self, *};

use crate::verdicts::{RIVAL, SEALS, VOTES, rounds};
use crate::{fails, holds};

/// Two new processes and two witnesses are a quorum that leaves out the third.
const LOST: Revival = Revival { shard: VOTES, revived: 2, lost_run_on: false, flaw: None };
const CUT_OFF: Revival = Revival { lost_run_on: true, ..LOST };

fn with(flaw: RevivalFlaw, revival: Revival) -> Revival {
    Revival { flaw: Some(flaw), ..revival }
}

#[test]
fn three_witnesses_make_up_for_three_lost_disks_even_if_their_old_processes_run_on() {
    for shard in [RIVAL, SEALS] {
        holds(Revival { shard, ..CUT_OFF });
    }
}

#[test]
fn two_witnesses_do_not_suffice() {
    fails(with(TwoWitnessesSuffice, Revival { shard: RIVAL, ..LOST }), RIVALS);
    fails(with(TwoWitnessesSuffice, Revival { shard: SEALS, ..LOST }), MISSED);
}

#[test]
fn a_witness_must_be_out_of_step_with_the_old_processes_from_its_hand_over_on() {
    fails(with(WitnessForgetsTheStart, Revival { shard: RIVAL, ..CUT_OFF }), RIVALS);
}

#[test]
fn a_lying_witness_can_hide_a_commit_that_both_others_missed() {
    fails(with(WitnessLies, Revival { shard: RIVAL, ..LOST }), RIVALS);
}

#[test]
#[ignore = "long"]
fn at_length_rivals_and_seals_hold_when_all_three_are_revived() {
    for shard in [RIVAL, SEALS] {
        holds(Revival { shard, revived: 3, ..CUT_OFF });
    }
}

#[test]
#[ignore = "long"]
fn at_length_a_part_has_one_verdict_across_a_revival() {
    holds(Revival { shard: rounds(2, VOTES), revived: 1, ..LOST });
}
