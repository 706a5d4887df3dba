//! When an author gives up, and what it is told.

use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::Decision::Abort;
use ledgerline_protocol::{
    Ack, Query, Reason, Reasons, Refusal, Reply, ShardId, Subject, Target, Violation,
};
use ledgerline_samples::{replica, viewpoint_after_restart};

use crate::script::*;

const DENIED: Reason = Reason::Denied(Violation::MayNotWrite);
const TAKEN: Reason = Reason::Taken { shard: ShardId(0), item: 0, is_write_once: false };

#[track_caller]
fn reason(script: &Script) -> Option<Reason> {
    let [Done::Aborted { reason, .. }] = script.done[..] else { panic!("{:?}", script.done) };
    reason
}

#[test]
fn four_acks_of_a_no_from_one_shard_abort_and_the_others_are_told() {
    let mut script = Script::author();
    script.aborts(0, &[0, 1], DENIED);
    script.aborts(1, &[0, 1, 2], Reason::StaleRead);
    script.step();
    assert_eq!(script.done, []);

    script.aborts(1, &[4], Reason::StaleRead);
    script.step();
    assert_eq!([0, 1].map(|shard| script.announced(shard)), [Some((Abort, Way::Macs)), None]);
    assert_eq!(
        script.done,
        [Done::Aborted { reason: Some(DENIED), refusal: None, is_contested: false }]
    );
}

#[test]
fn three_acks_of_a_no_and_a_forged_one_are_reported_as_unknown() {
    let mut script = Script::author();
    script.aborts(0, &[0, 1, 2], Reason::StaleRead);
    script.acks_with(0, &[5], 1, |ack| ack.signed.signature.batch.ed25519[40] ^= 1);
    script.run(TIMEOUT_MS);
    assert_eq!(script.announced(1), None);
    assert_eq!(script.done, [Done::Unknown { header: script.header.clone() }]);
}

#[test]
fn an_author_that_has_withdrawn_listens_on_and_may_be_saved() {
    let mut script = Script::author();
    let is_withdraw = |it: &_| matches!(it, ledgerline_protocol::Request::Withdraw { .. });
    script.commits(1, &FOUR);
    script.commits(0, &[0]);
    script.run(TIMEOUT_MS / 2);
    assert_eq!([0, 1].map(|it| script.asked(it, is_withdraw)), [vec![1, 2, 3, 4, 5], vec![]]);
    script.commits(0, &FOUR);
    script.step();
    script.saved();
}

#[test]
fn a_liars_reason_is_not_believed_for_being_repeated_by_every_honest_replica() {
    let mut script = Script::author();
    script.reports(0, &ALL, &[(5, DENIED), (5, DENIED), (0, Reason::Overtaken)]);
    script.step();
    assert_eq!(reason(&script), None);
}

#[test]
fn nor_for_what_the_liar_says_that_it_has_heard() {
    let mut script = Script::author();
    script.reports(0, &[5], &ALL.map(|voter| (voter, DENIED)));
    script.reports(0, &[0, 1, 2], &[(5, DENIED)]);
    script.step();
    assert_eq!(reason(&script), None);
}

#[test]
fn the_reason_of_two_voters_that_have_not_acked_is_believed_from_two_that_have() {
    for (reporters, expected) in [(1, None), (2, Some(DENIED))] {
        let mut script = Script::author();
        script.reports(0, &FOUR[..reporters], &[(4, DENIED), (5, DENIED)]);
        script.acks(0, &FOUR[reporters..], 1);
        script.step();
        assert_eq!(reason(&script), expected);
    }
}

#[test]
fn a_record_that_can_be_deleted_is_called_taken_only_on_the_word_of_four() {
    for (is_write_once, sayers, is_believed) in
        [(true, 2, true), (false, 3, false), (false, 4, true)]
    {
        let taken = Reason::Taken { shard: ShardId(0), item: 0, is_write_once };
        let mut script = Script::author();
        script.aborts(0, &FIVE[..sayers], taken);
        script.aborts(0, &FIVE[sayers..], Reason::Overtaken);
        script.run(50);
        assert_eq!(reason(&script) == Some(taken), is_believed, "{sayers}");
    }
}

#[test]
fn and_only_if_they_are_in_step() {
    let mut script = Script::author();
    let knowing = ack(replica(0, 3), &script.header, 1, viewpoint_after_restart(0));
    let reasons = Reasons(vec![(knowing.signed.signature.seat, TAKEN)]);
    script.say(0, &[3], |_| Reply::Ack(Ack { reasons: reasons.clone(), ..knowing.clone() }.into()));
    script.aborts(0, &[0, 1, 2], TAKEN);
    script.aborts(0, &[4, 5], Reason::Overtaken);
    script.step();
    assert_eq!(reason(&script), Some(Reason::StaleRead));
}

/// Or the call would try again until its time was up.
#[test]
fn a_quick_liar_cannot_hide_that_a_record_is_taken() {
    let mut script = Script::author();
    script.aborts(0, &[5], Reason::Overtaken);
    script.aborts(0, &[0, 1, 2], TAKEN);
    script.step();
    assert_eq!((script.announced(1), &script.done), (Some((Abort, Way::Macs)), &vec![]));
    script.aborts(0, &[3], TAKEN);
    script.step();
    assert_eq!(reason(&script), Some(TAKEN));
}

#[test]
fn throttling_is_not_blamed_for_a_conflict_in_another_shard() {
    let mut script = Script::author();
    script.aborts(0, &[4, 5], Reason::Throttled);
    script.aborts(1, &FOUR, Reason::StaleRead);
    script.step();
    assert_eq!(
        script.done,
        [Done::Aborted { reason: Some(Reason::StaleRead), refusal: None, is_contested: false }]
    );
}

#[test]
fn one_liar_in_each_shard_cannot_make_a_conflict_look_like_a_denial() {
    let mut script = Script::author();
    script.aborts(0, &[5], DENIED);
    script.aborts(1, &[5], DENIED);
    script.aborts(0, &FOUR, Reason::Overtaken);
    script.step();
    assert_eq!(
        script.done,
        [Done::Aborted { reason: Some(Reason::Overtaken), refusal: None, is_contested: false }]
    );
}

#[test]
fn a_refused_author_reaches_a_certain_abort_just_after_the_grace() {
    let mut script = Script::author();
    script.commits(1, &ALL);
    script.refuse(0, &ALL, Refusal::Throttled);
    script.run(199);
    assert_eq!(script.asked(0, is_inquire), []);
    assert_eq!(script.done, [], "a refusal is never a vote");
    script.run(5);
    assert_eq!(script.asked(0, is_inquire), ALL);

    script.aborts(0, &ALL, Reason::Abandoned);
    script.step();
    let (reason, refusal) = (Some(Reason::Throttled), Some(Refusal::Throttled));
    assert_eq!(script.done, [Done::Aborted { reason, refusal, is_contested: false }]);
}

#[test]
fn throttling_is_reported_although_a_liar_supplied_the_second_no_vote() {
    let mut script = Script::author();
    script.refuse(0, &[0, 1], Refusal::Throttled);
    script.aborts(0, &[0], Reason::Throttled);
    script.aborts(0, &[5], Reason::Overtaken);
    script.acks(0, &[2, 3], 1);
    script.step();
    assert_eq!(
        script.done,
        [Done::Aborted { reason: Some(Reason::Throttled), refusal: None, is_contested: false }]
    );
}

#[test]
fn an_author_that_met_a_stalled_shard_asks_again_soon_after_it_is_said_not_to_be_ready() {
    for (sayers, is_asked) in [(1, false), (2, true)] {
        let mut script = Script::author();
        script.run(900);
        script.refuse(0, &FIVE[..sayers], Refusal::NotReady);
        script.step();
        script.clear();
        script.run(100);
        assert_eq!(script.asked(0, is_inquire).contains(&0), is_asked, "{sayers}");
    }
}

#[test]
fn a_refusal_is_not_blamed_if_the_part_was_taken_after_all() {
    let mut script = Script::author();
    script.refuse(0, &[0, 1], Refusal::Throttled);
    script.acks_with(0, &FOUR, 1, |ack| ack.is_held = true);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: None, refusal: None, is_contested: false }]);
}

#[test]
fn two_replicas_that_are_not_ready_are_no_outage_for_a_commit_or_a_read() {
    for (sayers, refusal) in [(&[4, 5][..], None), (&[3, 4, 5], Some(Refusal::NotReady))] {
        let mut script = Script::author();
        script.refuse(0, sayers, Refusal::NotReady);
        script.acks(0, &FOUR, 1);
        script.step();
        assert_eq!(script.done, [Done::Aborted { reason: None, refusal, is_contested: false }]);

        script.clear();
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        let tag = script.session.read(query, Breadth::Wide, script.now + ms(50));
        script.step();
        let subject = Subject::Tag(tag);
        script.say(0, sayers, |_| Reply::Refused { subject, refusal: Refusal::NotReady });
        script.run(50);
        let error = refusal.map_or(ReadError::Unavailable, ReadError::Refused);
        assert_eq!(script.done, [Done::Read(Err(error))]);
    }
}

#[test]
fn one_voter_gives_no_reason_but_shows_whether_there_was_a_rival() {
    for (said, is_contested) in [(Reason::Overtaken, true), (Reason::Closed, false)] {
        let mut script = Script::author();
        script.aborts(0, &[0], said);
        script.acks(0, &[1, 2, 3], 1);
        script.step();
        assert_eq!(script.done, [Done::Aborted { reason: None, refusal: None, is_contested }]);
    }
}
