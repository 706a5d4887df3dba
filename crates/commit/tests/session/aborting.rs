//! When an author gives up, and what it is told.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Reason, Refusal, ShardId, Violation};
use ledgerline_samples::charter;

use crate::script::*;

const DENIED: Reason = Reason::Denied(Violation::MayNotWrite);

#[test]
fn five_abort_votes_of_one_shard_abort_on_the_fast_path() {
    let mut script = Script::author();
    script.aborts(0, &[0, 1], DENIED);
    script.aborts(1, &FOUR, Reason::StaleRead);
    script.step();
    assert_eq!(script.done, []);

    script.aborts(1, &[4], Reason::StaleRead);
    script.step();
    assert_eq!(script.announced(), Some((Abort, Path::Fast)));
    assert_eq!(script.done, [Done::Aborted { reason: Some(DENIED), refusal: None }]);
}

#[test]
fn one_liar_in_each_shard_cannot_make_a_conflict_look_like_a_denial() {
    let mut script = Script::author();
    script.aborts(0, &[5], DENIED);
    script.aborts(1, &[5], DENIED);
    script.aborts(0, &FOUR, Reason::Overtaken);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: Some(Reason::Overtaken), refusal: None }]);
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
        script.step();
        let [Done::Aborted { reason, .. }] = script.done[..] else { panic!("{:?}", script.done) };
        assert_eq!(reason == Some(taken), is_believed, "{sayers}");
    }
}

#[test]
fn two_abort_votes_do_not_prevent_a_commit_that_comes_soon() {
    let mut script = Script::author();
    script.aborts(0, &[4, 5], Reason::Overtaken);
    script.step();
    script.commits(0, &[0, 1, 2, 3]);
    script.commits(1, &[0, 1, 2, 3]);
    script.step();
    assert_eq!(script.logged(), Some(Commit));
}

#[test]
fn two_abort_votes_abort_if_commit_does_not_come_soon() {
    let mut script = Script::author();
    script.aborts(0, &[4, 5], Reason::Overtaken);
    script.commits(0, &[0, 1, 2]);
    script.commits(1, &ALL);
    script.run(30);
    assert_eq!(script.logged(), Some(Abort));

    script.commits(0, &[3]);
    script.run(500);
    assert_eq!((script.logged(), &script.done), (Some(Abort), &vec![]));
    script.confirms(&FIVE, 0, Abort);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: Some(Reason::Overtaken), refusal: None }]);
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
    let (reason, refusal) = (Some(Reason::Abandoned), Some(Refusal::Throttled));
    assert_eq!(script.done, [Done::Aborted { reason, refusal }]);
}

#[test]
fn a_refused_author_asks_again_once_slower_clocks_have_passed_the_grace() {
    let mut script = Script::author();
    // Slow votes make for long waits between retries.
    script.run(600);
    (0..2).for_each(|shard| script.commits(shard, &ALL));
    script.step();
    script.commit_another();
    script.refuse(0, &ALL, Refusal::Throttled);
    script.run(210);
    assert_eq!(script.asked(0, is_inquire), ALL);
    script.clear();
    script.run(charter().timing().skew_ms.into());
    assert_eq!(script.asked(0, is_inquire), ALL);
}

#[test]
fn throttling_is_reported_although_a_liar_supplied_the_second_abort_vote() {
    let mut script = Script::author();
    script.refuse(0, &[0, 1], Refusal::Throttled);
    script.aborts(0, &[0], Reason::Throttled);
    script.aborts(0, &[5], Reason::Overtaken);
    script.confirms(&FIVE, 0, Abort);
    script.step();
    assert_eq!(script.done, [Done::Aborted { reason: Some(Reason::Throttled), refusal: None }]);
}

#[test]
fn throttling_is_not_blamed_for_a_conflict_in_another_shard() {
    for last in [&[][..], &[4]] {
        let mut script = Script::author();
        script.aborts(1, &FOUR, Reason::StaleRead);
        script.run(200);
        script.aborts(0, &[4, 5], Reason::Throttled);
        script.aborts(1, last, Reason::StaleRead);
        script.confirms(&FIVE, 0, Abort);
        script.step();
        assert_eq!(script.done, [Done::Aborted { reason: Some(Reason::StaleRead), refusal: None }]);
    }
}

#[test]
fn an_abort_that_is_only_justified_is_reported_as_unknown() {
    let mut script = Script::author();
    script.aborts(1 - script.log_shard(), &[0, 1, 2], Reason::StaleRead);
    script.confirms(&[0, 1, 2], 0, Abort);
    script.run(TIMEOUT_MS);
    assert_eq!(script.logged(), Some(Abort));
    assert_eq!(script.done, [Done::Unknown { header: script.header.clone() }]);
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
