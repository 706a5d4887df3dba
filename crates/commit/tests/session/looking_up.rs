//! Headers, seals and health.

use ledgerline_commit::{Done, ReadError};
use ledgerline_protocol::{
    AuditAnswer, Draft, Epoch, ReceiptsQuery, Refusal, Reply, Request, Seal, SealedIds, ShardId,
    Sought, Statement, Subject, Version,
};
use ledgerline_samples::{INSURER, build, receipts, signatures};

use crate::script::*;

fn seal(epoch: u64, signers: usize) -> Option<Box<Seal>> {
    let report = SealedIds::new([]).report(ShardId(0), Epoch(epoch), Default::default());
    let signatures = signatures(ShardId(0), Statement::Report(report), signers);
    Some(Box::new(Seal { report, signatures }))
}

/// The epoch that is chosen when the first seats show these seals.
fn chosen(seals: &[Option<Box<Seal>>]) -> Result<Option<u64>, ReadError> {
    let mut script = Script::idle();
    let tag = script.session.newest_seal(ShardId(0), script.deadline());
    script.step();
    for (seat, seal) in (0..).zip(seals) {
        script.say(0, &[seat], |_| Reply::NewestSeal { tag, seal: seal.clone() });
    }
    script.run(TIMEOUT_MS);
    let [Done::Seal(seal)] = &script.done[..] else { panic!("{:?}", script.done) };
    seal.clone().map(|seal| seal.map(|seal| seal.report.epoch.0))
}

#[test]
fn the_newest_seal_is_one_that_two_honest_replicas_can_serve() {
    let signed = |epochs: &[u64]| epochs.iter().map(|epoch| seal(*epoch, 4)).collect::<Vec<_>>();
    assert_eq!(chosen(&signed(&[9, 9, 8, 7, 1])), Ok(Some(8)));
    assert_eq!(chosen(&signed(&[9, 9, 9, 1])), Ok(Some(9)));
    assert_eq!(chosen(&signed(&[9, 9, 9])), Err(ReadError::Unavailable));
    assert_eq!(chosen(&[None, None, None, None, seal(1, 4)]), Ok(None));
    assert_eq!(chosen(&[signed(&[9, 9, 7, 7]), vec![seal(8, 3)]].concat()), Ok(Some(7)));
}

/// A brief call asks so whether a stall is over, and the stall has made the wait for a fifth long.
#[test]
fn four_answers_do_if_the_time_runs_out_before_a_fifth_is_overdue() {
    let mut script = Script::author();
    script.run(900);
    script.commits(0, &FOUR);
    script.step();
    let tag = script.session.newest_seal(ShardId(0), script.now + ms(200));
    script.step();
    script.say(0, &FOUR, |_| Reply::NewestSeal { tag, seal: seal(9, 4) });
    script.run(200);
    assert!(matches!(script.done[..], [Done::Seal(Ok(Some(_)))]), "{:?}", script.done);
}

#[test]
fn a_header_is_believed_only_if_it_has_the_stamp() {
    let mut script = Script::idle();
    let reads = [("note/r0/m0/1".into(), Version::Absent)].into();
    let (right, wrong) =
        (script.header.clone(), build(INSURER, &Draft { reads, ..Draft::default() }));
    let tag = script.session.find_header(
        ShardId(0),
        "note/r0/m0/1".into(),
        right.stamp(),
        script.deadline(),
    );
    script.step();
    script.say(0, &FIVE, |_| Reply::Header { tag, header: wrong.header.clone() });
    script.run(1_000);
    script.say(0, &[5], |_| Reply::Header { tag, header: right.clone() });
    script.step();
    assert_eq!(script.done, [Done::Header(Ok(right))]);
}

#[test]
fn a_header_is_said_to_be_no_longer_kept_only_on_the_word_of_four() {
    for (seats, error) in [(3, ReadError::Unavailable), (4, ReadError::Refused(Refusal::NotKept))] {
        let mut script = Script::idle();
        let tag = script.session.find_header(
            ShardId(0),
            "note/r0/m0/1".into(),
            script.header.stamp(),
            script.deadline(),
        );
        script.step();
        let (subject, refusal) = (Subject::Tag(tag), Refusal::NotKept);
        script.say(0, &ALL[..seats], |_| Reply::Refused { subject, refusal });
        script.run(TIMEOUT_MS);
        assert_eq!(script.done, [Done::Header(Err(error))]);
    }
}

#[test]
fn receipts_are_asked_of_one_replica_after_another_until_some_verify() {
    let mut script = Script::idle();
    let header = script.header.clone();
    let right = receipts(&header, ShardId(0));
    let sought = vec![Sought::Writer { key: "note/r0/m0/1".into(), stamp: header.stamp() }];
    let query = ReceiptsQuery { epoch: right.seal.report.epoch, sought };
    let tag = script.session.receipts(ShardId(0), query, script.deadline());
    let asked =
        |script: &Script| script.asked(0, |it| matches!(it, Request::Receipts { .. })).len();
    script.step();
    assert_eq!(asked(&script), 1);

    let reads = [("note/r0/m0/1".into(), Version::Absent)].into();
    let another = build(INSURER, &Draft { reads, ..Draft::default() }).header;
    let [mut empty, mut unsigned, mut astray] = std::array::from_fn(|_| right.clone());
    empty.committed.clear();
    unsigned.seal.signatures = signatures(ShardId(0), Statement::Report(right.seal.report), 3);
    astray.committed[0].1.index ^= 1;
    let wrong =
        [empty, unsigned, astray, receipts(&another, ShardId(0)), receipts(&header, ShardId(1))];
    for (seat, receipts) in (0..).zip(wrong) {
        script.say(0, &[seat], |_| Reply::Receipts { tag, receipts: receipts.clone() });
    }
    script.run(1_000);
    assert!(script.done.is_empty() && asked(&script) > 1);
    script.say(0, &[5], |_| Reply::Receipts { tag, receipts: right.clone() });
    script.step();
    assert!(matches!(&script.done[..], [Done::Receipts(Ok(it))] if ***it == *right));
}

#[test]
fn two_near_replicas_that_are_behind_do_not_hide_a_seal_that_four_have() {
    let mut script = Script::idle();
    let tag = script.session.newest_seal(ShardId(0), script.deadline());
    script.step();
    for (seats, epoch, after_ms) in [([0, 1], 1, 0), ([2, 3], 99, 0), ([4, 5], 99, 400)] {
        script.run(after_ms);
        script.say(0, &seats, |_| Reply::NewestSeal { tag, seal: seal(epoch, 4) });
    }
    script.step();
    let [Done::Seal(Ok(Some(seal)))] = &script.done[..] else { panic!("{:?}", script.done) };
    assert_eq!(seal.report.epoch, Epoch(99), "it made do with the first four answers");
}

#[test]
fn an_epoch_is_gone_only_on_the_word_of_four() {
    for (lacking, keeping) in (0..=6).flat_map(|it| (0..=6 - it).map(move |other| (it, other))) {
        let mut script = Script::idle();
        let tag = script.session.has_pruned(ShardId(0), Epoch(9), script.deadline());
        script.step();
        let (subject, refusal) = (Subject::Tag(tag), Refusal::NotKept);
        script.say(0, &ALL[..lacking], |_| Reply::Refused { subject, refusal });
        let answer = Box::new(AuditAnswer::Reports(Vec::new()));
        script.say(0, &ALL[6 - keeping..], |_| Reply::Audit { tag, answer: answer.clone() });
        script.run(TIMEOUT_MS);
        assert_eq!(script.done, [Done::Quorum(lacking >= 4)], "{lacking} and {keeping}");
    }
}
