use super::*;
use crate::check::DOORS;
use crate::check::doors::*;

const ORPHAN: usize = 0;
const REPEAT: usize = 1;
const REUSE: usize = 2;
const TRESPASS: usize = 3;

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let errand = |index, answer| Call {
        idempotency_key: Some(7),
        ..call(index, (Errand, answer), &[], &[])
    };
    let orphan =
        Call { orphaned: true, rulings: vec![Ruling::Committed], ..errand(ORPHAN, Unknown) };
    let repeat = Call { repeats: orphan.stamp, ..errand(REPEAT, AlreadySaved) };
    let reuse = Call { request: Some("other".into()), ..errand(REUSE, KeyReused) };
    let mut calls = vec![orphan, repeat, reuse, call(TRESPASS, (Trespass, Denied), &[], &[])];
    for door in Door::ALL {
        for how in [(Private, Saved), (LoneRead, Read), (Snapshot(1), Read), (Forbidden, Denied)] {
            calls.push(Call { door: Some(door), ..call(calls.len(), how, &[], &[]) });
        }
    }
    Record { calls, ..Record::default() }
}

#[test]
fn the_honest_record_keeps_every_promise() {
    keeps_what_an_empty_record_does_not(&honest(), &DOORS);
}

#[test]
fn an_undocumented_answer_or_a_door_that_never_gives_one_kind() {
    catches_in(honest(), answers_are_documented, |record| {
        record.calls[REPEAT].door = Some(Door::Http);
        record.calls[REPEAT].answer = Answer::Garbled("500".into());
    });
    for call in TRESPASS + 1..honest().calls.len() {
        catches_in(honest(), answers_are_documented, |record| {
            record.calls[call].answer = Answer::Refused("not now".into());
        });
    }
}

#[test]
fn a_wrong_token_that_gets_in() {
    for answer in [Answer::Saved, Answer::Unknown] {
        catches_in(honest(), tokens_are_needed, |record| record.calls[TRESPASS].answer = answer);
    }
}

#[test]
fn a_payment_made_twice_or_never_or_left_in_doubt() {
    let catches = |doctor: fn(&mut Record)| catches_in(honest(), errands_pay_once, doctor);
    catches(|record| record.calls[REPEAT].answer = Answer::Saved);
    catches(|record| record.calls[ORPHAN].rulings.clear());
    catches(|record| {
        record.calls[REPEAT].answer = Answer::Conflict;
        record.calls[REUSE].answer = Answer::Conflict;
    });
}

#[test]
fn other_content_taken_for_a_repeat_or_a_repeat_for_other_content() {
    let catches =
        |doctor: fn(&mut Record)| catches_in(honest(), keys_stand_for_one_request, doctor);
    catches(|record| record.calls[REUSE].answer = Answer::AlreadySaved);
    catches(|record| record.calls[REPEAT].answer = Answer::KeyReused);
}

#[test]
fn the_proof_of_another_transaction_or_member_or_of_one_that_aborted() {
    let catches =
        |doctor: fn(&mut Record)| catches_in(honest(), repeats_get_the_first_proof, doctor);
    catches(|record| record.calls[REPEAT].repeats = Some(Stamp::default()));
    catches(|record| record.calls[REPEAT].member = 1);
    catches(|record| record.calls[ORPHAN].rulings = vec![Ruling::Aborted]);
}
