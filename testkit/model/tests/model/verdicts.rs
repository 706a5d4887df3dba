use ledgerline_model::verdicts::Comeback::{self, Empty, Intact, RolledBack};
use ledgerline_model::verdicts::Flaw::{self, *};
use ledgerline_model::verdicts::Shard;
use ledgerline_model::verdicts::promises::{MISSED, RIVALS, STUCK, TWO_VERDICTS, UNFOUNDED};

use crate::{fails, holds};

const ANY_DISK: &[Comeback] = &[Intact, Empty, RolledBack];

/// Yes votes on one part, beside a liar.
const VOTES: Shard = Shard {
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
const RIVAL: Shard = Shard { has_rival: true, ..VOTES };
const SEALS: Shard = Shard { has_seals: true, ..VOTES };

fn rounds(rounds: u32, shard: Shard) -> Shard {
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

macro_rules! t { ($($n:ident: $e:expr;)*) => {$(#[test] fn $n() { let t=std::time::Instant::now(); let r=ledgerline_model::search(&$e); println!("RES {} {:?} {:.1?}", stringify!($n), r.map_err(|e| (e.broken, e.steps.len())), t.elapsed()); })*} }
t! {
 r4: rounds(4,VOTES); r6: rounds(6,VOTES); r8: rounds(8,VOTES);
 w2: wiped(rounds(2,VOTES)); w3: wiped(rounds(3,VOTES)); w4: wiped(rounds(4,VOTES));
 s2: stopping(1,rounds(2,VOTES)); s3: stopping(1,rounds(3,VOTES)); ss2: stopping(2,rounds(2,VOTES));
 turn2: wiped_in_turn(rounds(2,VOTES));
 riv: stopping(1,RIVAL); riv2: stopping(2,RIVAL); rivturn: wiped_in_turn(RIVAL); rivtog: wiped_together(RIVAL);
 seal: stopping(1,SEALS); seal2: stopping(2,SEALS); sealturn: wiped_in_turn(SEALS); sealtog: wiped_together(SEALS);
 rivr: wiped(rounds(2,RIVAL)); sealr: wiped(rounds(2,SEALS));
 twriv: twinned(stopping(1,RIVAL)); twseal: twinned(stopping(1,SEALS)); twr2: twinned(wiped(rounds(2,VOTES))); twr3: twinned(wiped(rounds(3,VOTES)));
 kriv: rekeyed(stopping(1,RIVAL)); kseal: rekeyed(stopping(1,SEALS)); kr2: rekeyed(wiped(rounds(2,VOTES)));
 f_ack: with(AcksARoundThatItGaveUp, rounds(2,VOTES));
 f_give: with(GivesUpWithoutACertificate, rounds(3,VOTES));
 f_silent: with(SaysNothingAfterAnAck, rounds(2,VOTES));
 f_final: with(NoVotesAreFinal, rounds(3,VOTES));
 f_votes: with(VotesOutOfStep, wiped(RIVAL));
 f_acks: with(AcksOutOfStep, wiped(rounds(2,VOTES)));
 f_rep: with(ReportsOutOfStep, twinned(wiped(SEALS)));
 f_hand: with(HandOversOutOfStep, rekeyed(stopping(1,RIVAL)));
 f_three: with(StartsOnThreeHandOvers, wiped(RIVAL));
 f_held: with(TakesNoHeldParts, wiped(RIVAL));
 f_cert: with(TakesNoCertificates, wiped(rounds(2,VOTES)));
 f_num: with(TakesNoStartNumbers, wiped_in_turn(RIVAL));
 f_open: with(LeavesARoundOpen, wiped(rounds(2,VOTES)));
 f_repeat: with(RepeatsAYesVote, stopping(2,RIVAL));
 f_reuse: with(ReusesAStartNumber, stopping(2,RIVAL));
 f_nofence: with(SetsNoFence, wiped(SEALS));
 f_early: with(SetsItsFenceEarly, twinned(wiped(SEALS)));
 f_succ: with(SucceedsBeforeTheLastSeal, rekeyed(wiped(SEALS)));
 f_many: Shard{has_liar:true,..wiped_together(RIVAL)};
}
