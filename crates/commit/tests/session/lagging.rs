//! A shard that is slow to answer: what it is sent meanwhile, and which shards still count as busy.

use std::collections::VecDeque;

use ledgerline_commit::{Breadth, Done, Idle};
use ledgerline_protocol::{Query, Reason, Refusal, Reply, Request, Subject, Tag, Target};
use ledgerline_samples::payment;

use crate::script::*;

fn is_withdraw(request: &Request) -> bool {
    matches!(request, Request::Withdraw { .. })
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

#[test]
fn a_shard_that_lags_is_asked_again_once_a_second_and_a_lost_withdrawal_is_repeated() {
    let mut script = Script::author();
    script.commits(1, &ALL);
    lag(&mut script, 10);
    for withdrawn_from in [&[][..], &ALL, &ALL] {
        script.clear();
        lag(&mut script, 10);
        assert_eq!(script.asked(0, is_withdraw), withdrawn_from);
        assert_eq!(script.asked(0, |it| is_prepare(it) || is_inquire(it)), ALL);
    }
}

/// Steps the session.
fn idle(script: &mut Script) -> Vec<(u16, Idle)> {
    let step = script.session.step(script.now, &mut script.verifier);
    step.idle.into_iter().map(|(_, shard, why)| (shard.0, why)).collect()
}

#[test]
fn a_read_or_a_commit_that_waits_for_a_key_is_no_load_but_not_on_one_replicas_word() {
    let mut script = Script::author();
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    for kept in [Reply::Parked { tag }, Reply::Blocked { id: script.header.id() }] {
        script.say(0, &[0], |_| kept.clone());
        assert_eq!(idle(&mut script), []);
        script.say(0, &[1], |_| kept.clone());
        assert_eq!(idle(&mut script), [(0, Idle::WaitsForKey)]);
    }
}

#[test]
fn a_commit_that_one_shard_holds_up_is_no_load_on_the_other() {
    let mut script = Script::author();
    script.commits(1, &FOUR);
    script.run(200);
    script.now = script.session.next_wake();
    assert_eq!(idle(&mut script), [(1, Idle::Answered)]);
}
