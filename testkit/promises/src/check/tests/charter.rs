use super::*;
use crate::check::CHARTER;
use crate::check::charter::*;

const TOO_EARLY: usize = 0;
const IN_TIME: usize = 1;
const TOO_LATE: usize = 2;
const LATE_READ: usize = 3;
const SUCCESSION: usize = 4;
const FORGERY: usize = 0;
const RIVAL: usize = 1;

fn link(version: u32, begins: u64) -> Link {
    Link { version, fingerprint: [begins as u8; 32], begins: begins * MICROS }
}

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let probe = |index, how| Call { lawful_under: Some(2..=2), ..dated(index, how, &[], &[]) };
    let calls = vec![
        probe(TOO_EARLY, (Probe, Unknown)),
        probe(IN_TIME, (Probe, Saved)),
        probe(TOO_LATE, (Probe, Unknown)),
        probe(LATE_READ, (LoneRead, Refused("a stranger".into()))),
        dated(SUCCESSION, (Succession, Saved), &[], &[]),
    ];
    let chain = vec![link(1, 0), link(2, 10), link(3, 20)];
    let motions = vec![
        Motion { link: link(2, 5), flaw: Some("a signature too few"), answer: Denied },
        Motion { link: link(2, 11), flaw: None, answer: Conflict },
        Motion { link: chain[1], flaw: None, answer: Saved },
        // Its submitter never learned the outcome.
        Motion { link: chain[2], flaw: None, answer: Unknown },
    ];
    let check =
        OfflineCheck { call: IN_TIME as u64, accepts_genuine: true, accepts_altered: false };
    let (chains, offline_checks) = (vec![chain; 2], vec![check]);
    Record { calls, motions, chains, offline_checks, calendar: calendar(), ..Record::default() }
}

#[track_caller]
fn catches(check: Check, doctor: impl FnOnce(&mut Record)) {
    catches_in(honest(), check, doctor);
}

#[test]
fn the_honest_record_keeps_every_promise() {
    keeps_what_an_empty_record_does_not(&honest(), &CHARTER);
}

#[test]
fn a_forgery_that_commits_at_once_or_later_or_a_link_that_no_one_proposed() {
    catches(flawed_motions_fail, |record| record.motions[FORGERY].answer = Answer::Saved);
    catches(flawed_motions_fail, |record| record.chains[0][1] = record.motions[FORGERY].link);
    catches(flawed_motions_fail, |record| record.chains[0].push(link(4, 30)));
}

#[test]
fn a_fork_a_client_left_behind_two_winners_or_a_change_undone() {
    catches(chains_agree, |record| record.chains[1][1] = record.motions[RIVAL].link);
    catches(chains_agree, |record| record.chains[1].truncate(2));
    catches(chains_agree, |record| record.motions[RIVAL].answer = Answer::Saved);
    catches(chains_agree, |record| record.chains = vec![vec![link(1, 0)]; 2]);
}

#[test]
fn a_right_used_too_early_or_too_late_or_of_no_use() {
    for call in [TOO_EARLY, TOO_LATE] {
        catches(rights_hold, |record| record.calls[call].answer = Answer::Saved);
        catches(rights_hold, |record| record.calls[call].rulings = vec![Ruling::Committed]);
    }
    catches(rights_hold, |record| record.calls[IN_TIME].stamp.as_mut().unwrap().ts -= 1);
    catches(rights_hold, |record| record.calls[LATE_READ].answer = Answer::Read);
    catches(rights_hold, |record| record.calls[IN_TIME].answer = Answer::Denied);
}

#[test]
fn a_shard_that_cannot_do_without_its_liar() {
    catches(successors_count, |record| record.calls[SUCCESSION].answer = Answer::Unknown);
}

#[test]
fn a_proof_that_a_later_charter_spoils() {
    catches(old_proofs_verify, |record| record.offline_checks[0].accepts_genuine = false);
}
