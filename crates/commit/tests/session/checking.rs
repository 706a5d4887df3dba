//! Checks of what a transaction read, against replicas that each answer in one fixed way.

use ledgerline_commit::{Done, Doubt};
use ledgerline_protocol::Finding::{Clear, Pending, Stale};
use ledgerline_protocol::{
    Check, Digest, Entry, Finding, Key, Reply, Request, ShardId, Stamp, Timestamp, Version,
};
use ledgerline_samples::{TS, charter};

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
                    let (newest, counters) = (Timestamp(newest), Vec::new());
                    script
                        .session
                        .receive(to, Reply::Checked { tag, round, finding, newest, counters });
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
fn five_clearances_confirm_a_read_whatever_the_sixth_says() {
    for sixth in [STALE, SILENT, Some((Pending, 0))] {
        expect([CLEAR, CLEAR, CLEAR, CLEAR, CLEAR, sixth], Ok(()));
    }
    let Checking { requests, took_ms, .. } = check(&mut Script::idle(), &[record()], |_, _| CLEAR);
    assert_eq!((requests, took_ms), (5, 1));
}

#[test]
fn four_clearances_confirm_nothing() {
    for fifth in [STALE, SILENT, Some((Pending, 0))] {
        expect([CLEAR, CLEAR, CLEAR, CLEAR, fifth, SILENT], Err(Doubt::TooFew));
    }
}

#[test]
fn once_two_have_been_silent_it_gives_way_to_a_vote_at_once() {
    let (mut script, four) = (Script::idle(), |seat, _| if seat < 4 { CLEAR } else { SILENT });
    check(&mut script, &[record()], four);
    let Checking { result, requests, .. } = check(&mut script, &[record()], four);
    assert_eq!((result, requests), (Err(Doubt::TooFew), 0));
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
        check(&mut Script::idle(), versions, |_, _| CLEAR).requests == 10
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
                let (newest, counters) = (Timestamp::default(), vec![total(said)]);
                let reply = Reply::Checked { tag, round, finding: Clear, newest, counters };
                script.session.receive(from, reply);
            }
            script.step();
        };
        clear(0, 5, 7);
        clear(0, 1, 8);
        clear(1, 5, -7);
    };
    assert_eq!(
        Vec::from_iter(cleared.counters),
        Vec::from_iter(keys.into_iter().zip([7, -7].map(total)))
    );
}
