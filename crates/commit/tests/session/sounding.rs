//! Telling when a shard is behind, and what is kept from it meanwhile.

use std::collections::VecDeque;

use ledgerline_commit::{Breadth, Done, Goal};
use ledgerline_protocol::{
    Answer, Entry, Query, Reason, Refusal, Reply, Request, ShardId, Subject, Tag, Target,
};
use ledgerline_samples::{payment, replica};

use crate::script::*;

fn behind(script: &Script) -> Vec<u16> {
    script.session.behind().map(|shard| shard.0).collect()
}

fn is_withdraw(request: &Request) -> bool {
    matches!(request, Request::Withdraw { .. })
}

fn latest_probe(script: &Script) -> Tag {
    let tag = |request: &Request| match request {
        Request::Health { tag } => Some(*tag),
        _ => None,
    };
    script.sent.iter().rev().find_map(|(to, it)| tag(it).filter(|_| to.shard.0 == 0)).unwrap()
}

/// Any answer will do.
fn answer(script: &mut Script, seats: &[u64], tag: Tag) {
    script.say(0, seats, |_| Reply::Refused {
        subject: Subject::Tag(tag),
        refusal: Refusal::Throttled,
    });
    script.step();
}

/// For so many tenths of a second, shard 0 works through a backlog of answers that are of no use.
fn lag(script: &mut Script, tenths: u64) {
    for _ in 0..tenths {
        answer(script, &ALL, Tag::MAX);
        script.run(100);
    }
}

/// Shard 1 votes, and shard 0 says nothing of it.
fn fall_behind(script: &mut Script) {
    script.commits(1, &ALL);
    lag(script, 9);
    assert_eq!(behind(script), []);
    lag(script, 1);
    assert_eq!(behind(script), [0]);
}

#[test]
fn a_shard_that_is_behind_is_sent_one_probe_a_second_and_nothing_again() {
    for (mut script, withdrawn_from) in
        [(Script::author(), &ALL[..]), (Script::finisher(Goal::Outcome), &[])]
    {
        fall_behind(&mut script);
        script.clear();
        lag(&mut script, 14);
        assert_eq!(script.asked(0, is_withdraw), []);
        lag(&mut script, 1);
        assert_eq!(script.asked(0, is_withdraw), withdrawn_from);
        lag(&mut script, 15);
        assert_eq!(script.asked(0, is_withdraw), withdrawn_from);
        assert_eq!(script.asked(0, |it| matches!(it, Request::Health { .. })), ALL.repeat(3));
        assert_eq!(script.asked(0, |it| !is_withdraw(it)), ALL.repeat(3));
        assert_eq!(script.asked(1, is_inquire)[..6], ALL);
    }
}

/// Shard 0 answers everything in 400 ms, but holds the part back for a full window until it is withdrawn.
/// The attempt has as long as one that is sent at the last moment in an overload.
#[test]
fn a_part_that_is_held_back_in_silence_is_withdrawn_in_time_for_an_outcome() {
    let mut script = Script::idle();
    script.session.commit(payment(), script.now + ms(2_500));
    script.step();
    script.commits(1, &ALL);
    let mut under_way = VecDeque::from([vec![], vec![], vec![]]);
    while script.done.is_empty() {
        under_way.push_back(std::mem::take(&mut script.sent));
        lag(&mut script, 1);
        for (to, request) in under_way.pop_front().unwrap() {
            let seat = [to.seat.index() as u64];
            match request {
                _ if to.shard.0 != 0 => {}
                Request::Health { tag } => answer(&mut script, &seat, tag),
                Request::Withdraw { .. } => script.aborts(0, &seat, Reason::Overtaken),
                _ => {}
            }
        }
    }
    assert!(matches!(script.done[..], [Done::Aborted { .. }]), "{:?}", script.done);
}

/// The first went while the shard was behind, and was lost.
#[test]
fn a_withdrawal_is_repeated_once_the_shard_has_caught_up() {
    let mut script = Script::author();
    fall_behind(&mut script);
    lag(&mut script, 19);
    let probe = latest_probe(&script);
    script.clear();
    answer(&mut script, &ALL, probe);
    script.run(1_000);
    assert_eq!(script.asked(0, is_withdraw), ALL);
}

#[test]
fn it_has_caught_up_once_four_answer_the_latest_probe_and_is_then_asked_again() {
    let mut script = Script::author();
    fall_behind(&mut script);
    let first = latest_probe(&script);
    lag(&mut script, 19);
    let second = latest_probe(&script);
    answer(&mut script, &ALL, first);
    answer(&mut script, &[0, 1, 2, 2], second);
    assert_eq!(behind(&script), [0]);
    answer(&mut script, &[3], second);
    assert_eq!(behind(&script), []);
    script.clear();
    script.run(1_000);
    assert_eq!(script.asked(0, is_prepare)[..6], ALL);
}

#[test]
fn one_that_falls_behind_again_must_answer_promptly_but_is_not_shunned_for_ever() {
    for is_prompt in [true, false] {
        let mut script = Script::author();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        answer(&mut script, &ALL, probe);
        script.commit_another();
        fall_behind(&mut script);
        for _ in 0..10 {
            let probe = latest_probe(&script);
            script.run(300);
            answer(&mut script, &ALL, probe);
            script.run(200);
            assert_eq!(behind(&script), [0]);
        }
        if is_prompt {
            let probe = latest_probe(&script);
            script.run(150);
            answer(&mut script, &FOUR, probe);
        } else {
            lag(&mut script, 30);
        }
        assert_eq!(behind(&script), []);
    }
}

/// Shard 0 is a quarter of a second away, but for a liar that answers a read at once.
#[test]
fn a_distant_shard_is_prompt_by_its_own_round_trip() {
    let mut script = Script::idle();
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    let absent = Answer::Entry(Entry::Absent);
    let (digest, whole) = (absent.digest(), Some(absent));
    for (seats, after_ms) in [(&[5][..], 0), (&FIVE, 250)] {
        script.run(after_ms);
        script.say(0, seats, |_| Reply::Answer { tag, digest, answer: whole.clone(), quiet: None });
        script.step();
    }
    for _ in 0..2 {
        script.commit_another();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        script.run(250);
        answer(&mut script, &FIVE, probe);
        assert_eq!(behind(&script), []);
    }
}

/// Two replicas are near, and vouch for a read at once. The rest are a quarter of a second away.
#[test]
fn and_by_that_of_its_quorum_although_two_replicas_are_near() {
    let mut script = Script::idle();
    script.commit_another();
    script.run(250);
    script.commits(0, &ALL);
    script.commits(1, &ALL);
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    let absent = Answer::Entry(Entry::Absent);
    let (digest, whole) = (absent.digest(), Some(absent));
    script.say(0, &FIVE, |_| Reply::Answer { tag, digest, answer: whole.clone(), quiet: None });
    script.step();
    for _ in 0..2 {
        script.commit_another();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        script.run(250);
        answer(&mut script, &FIVE, probe);
        assert_eq!(behind(&script), []);
    }
}

/// Four replicas were near, and one of them has gone. The next is a quarter of a second away.
#[test]
fn and_by_that_of_the_replicas_that_are_left_once_a_near_one_has_gone() {
    let mut script = Script::author();
    script.commits(0, &FOUR);
    script.commits(1, &ALL);
    script.commit_another();
    script.commits(0, &[1, 2, 3]);
    script.commits(1, &ALL);
    script.run(250);
    script.commits(0, &[4]);
    for _ in 0..2 {
        script.commit_another();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        answer(&mut script, &[1, 2, 3], probe);
        script.run(250);
        answer(&mut script, &[4], probe);
        assert_eq!(behind(&script), []);
    }
}

#[test]
fn one_replica_that_votes_slowly_gives_the_others_no_more_time() {
    let mut script = Script::author();
    script.commits(0, &FIVE);
    script.commits(1, &[0, 1, 2]);
    script.run(800);
    script.commits(0, &[5]);
    script.commits(1, &[3, 4, 5]);
    for still_behind in [&[][..], &[0]] {
        script.commit_another();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        script.run(450);
        answer(&mut script, &ALL, probe);
        assert_eq!(behind(&script), still_behind);
    }
}

/// Its only read has met a stall, and its votes have come at once.
#[test]
fn one_slow_read_does_not_make_a_near_shard_seem_distant() {
    let mut script = Script::author();
    script.commits(0, &ALL);
    script.commits(1, &ALL);
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    let absent = Answer::Entry(Entry::Absent);
    let (digest, whole) = (absent.digest(), Some(absent));
    for (seats, after_ms) in [(&[5][..], 0), (&FIVE, 800)] {
        script.run(after_ms);
        script.say(0, seats, |_| Reply::Answer { tag, digest, answer: whole.clone(), quiet: None });
        script.step();
    }
    for still_behind in [&[][..], &[0]] {
        script.commit_another();
        fall_behind(&mut script);
        let probe = latest_probe(&script);
        script.run(500);
        answer(&mut script, &FIVE, probe);
        assert_eq!(behind(&script), still_behind);
    }
}

#[test]
fn neither_a_liar_beside_an_outage_nor_a_wait_for_a_key_puts_a_shard_behind() {
    let mut script = Script::author();
    let id = script.header.id();
    script.commits(1, &FOUR);
    // The others have voted, which an author does not hear.
    script.say(0, &[0, 1], |_| Reply::Blocked { id, by: None });
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    script.say(0, &[0, 1], |_| Reply::Parked { tag });
    for _ in 0..40 {
        lag(&mut script, 1);
        assert_eq!(behind(&script), []);
    }
}

#[test]
fn a_read_that_is_ignored_puts_its_shard_behind_and_is_not_sent_again() {
    let mut script = Script::idle();
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    script.session.read(query, Breadth::Narrow, script.deadline());
    script.step();
    lag(&mut script, 10);
    script.clear();
    lag(&mut script, 30);
    assert_eq!(script.asked(0, |it| matches!(it, Request::Read { .. })), []);
    assert_eq!(behind(&script), [0]);
}

#[test]
fn a_shard_that_has_been_restarted_or_has_stopped_is_not_behind() {
    let mut restarted = Script::author();
    restarted.run(500);
    for up in [false, true] {
        ALL.into_iter().for_each(|seat| restarted.session.connected(replica(0, seat), up));
    }
    restarted.run(500);
    assert_eq!(behind(&restarted), [1]);

    let mut stopped = Script::author();
    stopped.run(1_500);
    assert!(!stopped.session.reachable(ShardId(0), stopped.now) && behind(&stopped).is_empty());
}
