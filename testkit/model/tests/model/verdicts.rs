use ledgerline_model::verdicts::Comeback::{self, Empty, Intact, RolledBack};
use ledgerline_model::verdicts::Flaw::{self, *};
use ledgerline_model::verdicts::Shard;
use ledgerline_model::verdicts::promises::{MISSED, RIVALS, STUCK, TWO_VERDICTS, UNFOUNDED};

use crate::{fails, holds};

const ANY_DISK: &[Comeback] = &[Intact, Empty, RolledBack];

/// Yes votes on one part, beside a liar.
pub const VOTES: Shard = Shard {
    has_liar: true,
    rounds: 0,
    has_rival: false,
    has_seals: false,
    stops: [0, 0],
    disks: &[Empty],
    bad_at_once: 1,
    has_twin: false,
    is_rekeyed: false,
    flaw: None,
};
pub const RIVAL: Shard = Shard { has_rival: true, ..VOTES };
pub const SEALS: Shard = Shard { has_seals: true, ..VOTES };

pub fn rounds(rounds: u32, shard: Shard) -> Shard {
    Shard { rounds, ..shard }
}

/// One seat comes back so many times, on any disk.
fn stopping(stops: u8, shard: Shard) -> Shard {
    Shard { stops: [stops, 0], disks: ANY_DISK, ..shard }
}

fn wiped(shard: Shard) -> Shard {
    Shard { stops: [1, 0], ..shard }
}

fn wiped_in_turn(shard: Shard) -> Shard {
    Shard { stops: [1, 1], ..shard }
}

fn wiped_together(shard: Shard) -> Shard {
    Shard { bad_at_once: 2, has_liar: false, ..wiped_in_turn(shard) }
}

fn twinned(shard: Shard) -> Shard {
    Shard { has_twin: true, ..shard }
}

fn rekeyed(shard: Shard) -> Shard {
    Shard { is_rekeyed: true, ..shard }
}

fn with(flaw: Flaw, shard: Shard) -> Shard {
    Shard { flaw: Some(flaw), ..shard }
}

#[test]
fn a_part_has_one_verdict_which_any_four_reach_however_often_they_restart() {
    holds(rounds(6, VOTES));
}

#[test]
fn so_it_has_across_a_bad_disk_and_beside_a_twin() {
    holds(stopping(1, rounds(2, VOTES)));
    holds(twinned(wiped(rounds(2, VOTES))));
}

#[test]
fn no_rival_seal_or_reader_gets_past_four_yes_votes() {
    for shard in [RIVAL, SEALS] {
        holds(rounds(3, shard));
        holds(stopping(2, shard));
        holds(wiped_in_turn(shard));
        holds(twinned(stopping(2, shard)));
    }
}

#[test]
fn nor_do_they_while_a_key_is_replaced_beside_a_bad_disk() {
    holds(rekeyed(stopping(1, RIVAL)));
    holds(rekeyed(stopping(1, SEALS)));
}

#[test]
fn each_rule_of_the_rounds_is_needed() {
    fails(with(AcksARoundThatItGaveUp, rounds(2, VOTES)), TWO_VERDICTS);
    fails(with(GivesUpWithoutACertificate, rounds(3, VOTES)), UNFOUNDED);
    fails(with(NoVotesAreFinal, rounds(3, VOTES)), TWO_VERDICTS);
    fails(with(SaysNothingAfterAnAck, rounds(2, VOTES)), STUCK);
}

#[test]
fn each_kind_of_quorum_must_be_in_step() {
    fails(with(VotesOutOfStep, wiped(RIVAL)), RIVALS);
    fails(with(AcksOutOfStep, wiped(rounds(2, VOTES))), TWO_VERDICTS);
    fails(with(ReportsOutOfStep, twinned(wiped(SEALS))), MISSED);
    fails(with(HandOversOutOfStep, rekeyed(stopping(1, RIVAL))), RIVALS);
}

#[test]
fn a_start_needs_four_hand_overs_and_all_that_they_list() {
    fails(with(StartsOnThreeHandOvers, wiped(RIVAL)), RIVALS);
    fails(with(TakesNoHeldParts, wiped(RIVAL)), RIVALS);
    fails(with(TakesNoCertificates, wiped(rounds(2, VOTES))), TWO_VERDICTS);
    fails(with(TakesNoStartNumbers, wiped_in_turn(RIVAL)), RIVALS);
}

#[test]
fn a_start_must_take_up_nothing_of_an_earlier_one() {
    fails(with(LeavesARoundOpen, wiped(rounds(3, VOTES))), TWO_VERDICTS);
    fails(with(RepeatsAYesVote, stopping(2, RIVAL)), RIVALS);
    fails(with(ReusesAStartNumber, stopping(2, RIVAL)), RIVALS);
}

#[test]
fn a_start_must_set_its_fence_after_the_hand_overs_and_keep_to_it() {
    fails(with(SetsNoFence, wiped(SEALS)), MISSED);
    fails(with(AcksRoundZeroBehindItsFence, wiped(rounds(2, VOTES))), TWO_VERDICTS);
    fails(with(SetsItsFenceEarly, twinned(wiped(SEALS))), MISSED);
}

#[test]
fn a_successor_must_wait_for_the_last_seal() {
    fails(with(SucceedsBeforeTheLastSeal, rekeyed(wiped(SEALS))), MISSED);
}

#[test]
fn two_bad_disks_at_once_beside_a_liar_are_too_many() {
    fails(Shard { has_liar: true, ..wiped_together(RIVAL) }, RIVALS);
}

#[test]
#[ignore = "long"]
fn at_length_rounds_hold_across_bad_disks() {
    holds(rounds(8, VOTES));
    holds(wiped(rounds(4, VOTES)));
    holds(stopping(1, rounds(3, VOTES)));
    holds(stopping(2, rounds(2, VOTES)));
    holds(wiped_in_turn(rounds(2, VOTES)));
    fails(with(FencesOnlyWhatPeersList, wiped_in_turn(rounds(2, VOTES))), TWO_VERDICTS);
}

#[test]
#[ignore = "long"]
fn at_length_rivals_and_seals_hold_across_bad_disks() {
    for shard in [RIVAL, SEALS] {
        holds(wiped(rounds(2, shard)));
        holds(stopping(3, shard));
        holds(wiped_together(shard));
    }
}

#[test]
#[ignore = "long"]
fn at_length_all_holds_beside_a_twin() {
    holds(twinned(wiped(rounds(3, VOTES))));
    holds(twinned(stopping(1, rounds(2, VOTES))));
    holds(twinned(wiped(rounds(2, SEALS))));
}

#[test]
#[ignore = "long"]
fn at_length_all_holds_while_a_key_is_replaced() {
    holds(rekeyed(wiped(rounds(2, VOTES))));
    for shard in [RIVAL, SEALS] {
        holds(rekeyed(stopping(2, shard)));
        // The successor loses its own disk, and so does a peer.
        holds(rekeyed(wiped_in_turn(shard)));
    }
}
