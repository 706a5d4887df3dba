//! Checks of what a transaction read, against replicas that each answer in one fixed way.

use ledgerline_commit::{Breadth, Done, Doubt};
use ledgerline_protocol::Finding::{Clear, Pending, Stale};
use ledgerline_protocol::{
    Answer, Check, Digest, Entry, Epoch, Finding, Key, Query, Quiet, Refusal, Reply, Request,
    ShardId, Stamp, Subject, Tag, Target, Timestamp, Version, Viewpoint,
};
use ledgerline_samples::{TS, charter, replica, viewpoint, viewpoint_after_restart};

use crate::script::*;

/// What a replica finds, and the newest write that it names. `None` if it is silent.
type Manner = Option<(Finding, u64)>;

const CLEAR: Manner = Some((Clear, 0));
const STALE: Manner = Some((Stale, 0));
const SILENT: Manner = None;

struct Checking {
    result: Result<(), Doubt>,
    requests: usize,
    took_ms: u64,
}

/// Plays shard 0 until the check ends, with a round trip of 1 ms.
fn check(
    script: &mut Script,
    versions: &[Version],
    manner: impl Fn(usize, u8) -> Manner,
) -> Checking {
    let keys = (1..).map(|number| Key::from(format!("note/r0/m0/{number}")));
    let check = Check::new(TS, keys.zip(versions.to_vec()).collect(), vec![]);
    script.clear();
    script.session.check(check, script.session.last_tag(), script.deadline());
    let mut requests = 0;
    for took_ms in 0.. {
        script.step();
        if let Some(Done::Checked(result)) = script.done.pop() {
            return Checking { result: result.map(drop), requests, took_ms };
        }
        for (to, request) in script.sent.drain(..) {
            let Request::Check { tag, round, .. } = request else { continue };
            requests += 1;
            if let Some((finding, newest)) = manner(to.seat.index(), round) {
                // It also repeats an old clearance, which must not count in another round.
                let replies = [(round + 1, Clear), (round, finding)];
                for (round, finding) in replies {
                    let (newest, counters, viewpoint) =
                        (Timestamp(newest), Vec::new(), viewpoint());
                    script.session.receive(
                        to,
                        Reply::Checked { tag, round, finding, newest, counters, viewpoint },
                    );
                }
            }
        }
        script.now = script.now + ms(1);
    }
    unreachable!()
}

fn record() -> Version {
    Version::Written(Stamp::default())
}

/// Checks the result with the replicas in every rotation, so that each gets asked last.
fn expect(mut manners: [Manner; 6], expected: Result<(), Doubt>) {
    for _ in 0..6 {
        let checking = check(&mut Script::idle(), &[record()], |seat, _| manners[seat]);
        assert_eq!(checking.result, expected, "{manners:?}");
        assert!(checking.took_ms < 200, "{} ms", checking.took_ms);
        manners.rotate_left(1);
    }
}

#[test]
fn four_clearances_confirm_a_read_beside_an_outage_whatever_the_liar_says() {
    for liar in [STALE, SILENT, Some((Pending, 0))] {
        expect([CLEAR, CLEAR, CLEAR, CLEAR, liar, SILENT], Ok(()));
    }
    let Checking { requests, took_ms, .. } = check(&mut Script::idle(), &[record()], |_, _| CLEAR);
    assert_eq!((requests, took_ms), (4, 1));
}

#[test]
fn three_clearances_confirm_nothing() {
    for fourth in [STALE, SILENT, Some((Pending, 0))] {
        expect([CLEAR, CLEAR, CLEAR, fourth, SILENT, SILENT], Err(Doubt::TooFew));
    }
}

#[test]
fn a_shard_without_its_quorum_is_not_asked() {
    let mut script = Script::idle();
    [3, 4, 5].into_iter().for_each(|seat| script.session.connected(replica(0, seat), false));
    let Checking { result, requests, .. } = check(&mut script, &[record()], |_, _| CLEAR);
    assert_eq!((result, requests), (Err(Doubt::TooFew), 0));
}

fn is_check(request: &Request) -> bool {
    matches!(request, Request::Check { .. })
}

fn clear(script: &mut Script, tag: Tag, seats: &[u64], viewpoint: Viewpoint) {
    let (round, finding, newest) = (0, Clear, Timestamp::default());
    script.say(0, seats, |_| Reply::Checked {
        tag,
        round,
        finding,
        newest,
        counters: vec![],
        viewpoint,
    });
    script.step();
}

/// Seat 0 may have held a write in its later start, and the copy that cleared it would not know.
#[test]
fn a_clearance_of_an_earlier_start_does_not_count_and_is_asked_for_again() {
    let mut script = Script::idle();
    let check = Check::new(TS, [("note/r0/m0/1".into(), record())].into(), vec![]);
    let tag = script.session.check(check, script.session.last_tag(), script.deadline());
    script.step();
    clear(&mut script, tag, &[0, 1, 2], viewpoint());
    clear(&mut script, tag, &[3], viewpoint_after_restart(0));
    assert_eq!((script.asked(0, is_check).len(), &script.done), (6, &vec![]));
    script.clear();
    script.run(70);
    assert!(script.done.is_empty() && script.asked(0, is_check).contains(&0));
    clear(&mut script, tag, &[0], viewpoint_after_restart(0));
    assert!(matches!(script.done[..], [Done::Checked(Ok(_))]));
}

/// Four replicas find a sealed record quiet, each from the viewpoint that is given for it.
fn read_quietly(script: &mut Script, key: &str, viewpoints: [Viewpoint; 4]) -> (Key, Version) {
    let query = Query { target: Target::Key(key.into()), at: None };
    let tag = script.session.read(query, Breadth::Wide, script.deadline());
    script.step();
    let answer = Answer::Entry(Entry::Record { stamp: Stamp::default(), value: "old".into() });
    script.say(0, &FOUR, |from| {
        let quiet = Some(Quiet { sealed: Epoch(1), viewpoint: viewpoints[from.seat.index()] });
        Reply::Answer { tag, digest: answer.digest(), answer: Some(answer.clone()), quiet }
    });
    script.step();
    (key.into(), record())
}

#[test]
fn quiet_answers_confirm_sealed_records_only_if_those_about_each_are_in_step() {
    let (usual, later) = (viewpoint(), viewpoint_after_restart(0));
    let (in_step, out_of_step) = ([usual; 4], [usual, usual, usual, later]);
    for (first, second, is_confirmed) in
        [(in_step, in_step, true), (out_of_step, out_of_step, false), (in_step, out_of_step, false)]
    {
        let mut script = Script::idle();
        read_quietly(&mut script, "note/r0/m0/0", in_step);
        let began = script.session.last_tag();
        let reads = [("note/r0/m0/1", first), ("note/r0/m0/2", second)];
        let reads = reads.map(|(key, viewpoints)| read_quietly(&mut script, key, viewpoints));
        script.clear();
        script.session.check(Check::new(TS, reads.into(), vec![]), began, script.deadline());
        script.step();
        assert_eq!(matches!(script.done[..], [Done::Checked(Ok(_))]), is_confirmed);
        assert_eq!(script.asked(0, is_check).is_empty(), is_confirmed);
    }
}

#[test]
fn a_liar_can_neither_hide_the_newest_write_nor_invent_one() {
    let stale = |newest| Some((Stale, newest));
    let after = |newest| Err(Doubt::Stale { newest: Some(Timestamp(newest)) });
    expect([stale(1), stale(1), stale(1), stale(7), stale(7), SILENT], after(7));
    expect([stale(u64::MAX), stale(7), stale(7), stale(7), stale(7), SILENT], after(7));
    expect([STALE, STALE, STALE, STALE, SILENT, SILENT], Err(Doubt::Stale { newest: None }));
}

#[test]
fn an_absence_among_several_keys_has_to_pass_twice() {
    let changes_between = |_, round| if round > 0 { CLEAR } else { STALE };
    let twice = |versions: &[Version]| {
        let result = check(&mut Script::idle(), versions, changes_between).result;
        assert!(result.is_err(), "only the last round counts");
        check(&mut Script::idle(), versions, |_, _| CLEAR).requests == 8
    };
    assert!(twice(&[record(), Version::Absent]));
    assert!(!twice(&[record(), record()]) && !twice(&[Version::Absent]));
}

#[test]
fn a_liar_cannot_take_back_its_total_while_another_shard_is_awaited() {
    let mut script = Script::idle();
    let keys = ["cash/r0/m0", "cash/r1/m0"].map(Key::from);
    let check = Check::new(TS, [].into(), vec![]).reading(keys.to_vec(), charter().timing());
    script.session.check(check, script.session.last_tag(), script.deadline());
    let total = |total| Entry::Counter { total, adds: Digest::default() };
    let cleared = loop {
        script.step();
        if let Some(Done::Checked(result)) = script.done.pop() {
            break result.unwrap();
        }
        let asked = script.sent.drain(..).find_map(|(_, request)| match request {
            Request::Check { tag, round, .. } => Some((tag, round)),
            _ => None,
        });
        let (tag, round) = asked.expect("each round is asked for at once");
        let mut clear = |shard, replicas, said| {
            for from in ShardId(shard).replicas().take(replicas) {
                let (newest, counters, viewpoint) =
                    (Timestamp::default(), vec![total(said)], viewpoint());
                let reply =
                    Reply::Checked { tag, round, finding: Clear, newest, counters, viewpoint };
                script.session.receive(from, reply);
            }
            script.step();
        };
        clear(0, 4, 7);
        clear(0, 1, 8);
        clear(1, 4, -7);
    };
    assert_eq!(
        Vec::from_iter(cleared.counters),
        Vec::from_iter(keys.into_iter().zip([7, -7].map(total)))
    );
}

#[test]
fn two_replicas_that_are_not_ready_do_not_end_a_check_that_four_can_clear() {
    let mut script = Script::idle();
    let check = Check::new(TS, [("note/r0/m0/1".into(), record())].into(), vec![]);
    let tag = script.session.check(check, script.session.last_tag(), script.deadline());
    script.step();
    let refusing = script.asked(0, is_check)[..2].to_vec();
    let subject = Subject::Tag(tag);
    script.say(0, &refusing, |_| Reply::Refused { subject, refusal: Refusal::NotReady });
    script.step();
    clear(
        &mut script,
        tag,
        &Vec::from_iter((0..6).filter(|it| !refusing.contains(it))),
        viewpoint(),
    );
    assert!(matches!(script.done[..], [Done::Checked(Ok(_))]), "{:?}", script.done);
}

#[test]
fn a_check_that_is_throttled_is_not_said_to_wait_for_a_key() {
    let is_held = |pending: &[u64]| {
        let mut script = Script::idle();
        let check = Check::new(TS, [("note/r0/m0/1".into(), Version::Absent)].into(), vec![]);
        let tag = script.session.check(check, script.session.last_tag(), script.deadline());
        script.step();
        let refused =
            |_| Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::Throttled };
        let waits = |_| Reply::Checked {
            tag,
            round: 0,
            finding: Pending,
            newest: TS,
            counters: Vec::new(),
            viewpoint: viewpoint(),
        };
        for seat in 0..6 {
            let reply = if pending.contains(&seat) { waits(seat) } else { refused(seat) };
            script.session.receive(replica(0, seat), reply);
        }
        !script.session.step(script.now, &mut script.verifier).idle.is_empty()
    };
    assert_eq!([&[][..], &[0], &[0, 1]].map(is_held), [false, false, true]);
}
