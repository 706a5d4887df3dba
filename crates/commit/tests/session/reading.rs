//! Reads, against replicas that each behave in one fixed way.

use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::{
    Answer, Digest, Entry, Epoch, Query, Refusal, Reply, Request, Stamp, Subject, Tag, Target,
    Timestamp, Violation,
};
use ledgerline_samples::replica;

use self::Manner::*;
use crate::script::*;

#[derive(Clone, Copy)]
enum Manner {
    /// Holds this version.
    Has(u64),
    /// Holds this version, and takes 3 ms to say so.
    Slow(u64),
    /// Says that it is waiting for a write, and gives this version 200 ms later.
    Parks(u64),
    /// Says that it is waiting for a write, and no more.
    FeignsParking,
    /// Gives this version's digest with another value.
    Garbles(u64),
    /// Gives this version's digest, and ignores a request for the value.
    Withholds(u64),
    Refuses(Refusal),
    Silent,
    /// Stands still, which costs it its lease, and gives this version once it has that back.
    Stalls(u64),
}

const STALL_ENDS_MS: u64 = 900;
const LEASE_RETURNS_MS: u64 = 950;

fn version(number: u64) -> Answer {
    let stamp = Stamp { ts: Timestamp(number), ..Stamp::default() };
    Answer::Entry(Entry::Record { stamp, value: number.to_string().into() })
}

fn reply(manner: Manner, tag: Tag, full: bool) -> Option<Reply> {
    let (digest, answer): (Digest, _) = match manner {
        Withholds(_) if full => return None,
        Has(held) | Slow(held) | Parks(held) | Withholds(held) | Stalls(held) => {
            (version(held).digest(), version(held))
        }
        Garbles(held) => (version(held).digest(), version(666)),
        Refuses(refusal) => return Some(Reply::Refused { subject: Subject::Tag(tag), refusal }),
        Silent | FeignsParking => return None,
    };
    Some(Reply::Answer { tag, digest, answer: full.then_some(answer), quiet: None })
}

struct Reading {
    result: Result<Answer, ReadError>,
    /// Each request's seat, and whether it was for the value.
    asked: Vec<(usize, bool)>,
    took_ms: u64,
}

/// Plays shard 0 until the read ends, with a round trip of 1 ms.
fn read(script: &mut Script, breadth: Breadth, manners: [Manner; 6]) -> Reading {
    read_at(None, script, breadth, manners)
}

fn read_at(
    at: Option<Epoch>,
    script: &mut Script,
    breadth: Breadth,
    manners: [Manner; 6],
) -> Reading {
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at };
    script.clear();
    script.session.read(query, breadth, script.deadline());
    script.step();
    let (mut asked, mut replies) = (Vec::new(), Vec::new());
    for now_ms in 0.. {
        for (to, request) in script.sent.drain(..) {
            let Request::Read { tag, full, .. } = request else { continue };
            let manner = manners[to.seat.index()];
            let due_ms = match manner {
                Slow(_) => now_ms + 3,
                Parks(_) => now_ms + 200,
                Stalls(_) => STALL_ENDS_MS.max(now_ms + 1),
                _ => now_ms + 1,
            };
            let manner = match manner {
                Stalls(_) if due_ms < LEASE_RETURNS_MS => Refuses(Refusal::NotReady),
                _ => manner,
            };
            if matches!(manner, Parks(_) | FeignsParking) {
                replies.push((now_ms + 1, to, Reply::Parked { tag }));
            }
            asked.push((to.seat.index(), full));
            replies.extend(reply(manner, tag, full).map(|reply| (due_ms, to, reply)));
        }
        if let Some(Done::Read(result)) = script.done.pop() {
            return Reading { result, asked, took_ms: now_ms };
        }
        script.now = script.now + ms(1);
        for (_, from, reply) in replies.extract_if(.., |(due_ms, ..)| *due_ms == now_ms + 1) {
            script.session.receive(from, reply);
        }
        script.step();
    }
    unreachable!()
}

/// Checks the result with the replicas in every rotation, so that each gets asked first.
fn check(breadth: Breadth, mut manners: [Manner; 6], expected: Result<u64, ReadError>) {
    for _ in 0..6 {
        assert_eq!(read(&mut Script::idle(), breadth, manners).result, expected.map(version));
        manners.rotate_left(1);
    }
}

fn beside_five(liar: Manner) -> [Manner; 6] {
    [liar, Has(2), Has(2), Has(2), Has(2), Has(2)]
}

const DENIED: Refusal = Refusal::Denied(Violation::MayNotRead);
const LIARS: [Manner; 6] =
    [Has(9), Garbles(2), Withholds(2), Refuses(DENIED), Silent, FeignsParking];

#[test]
fn a_narrow_read_takes_one_value_and_one_digest_and_spreads_the_load() {
    let (mut script, mut load) = (Script::idle(), [0; 6]);
    for _ in 0..300 {
        let Reading { result, asked, .. } = read(&mut script, Breadth::Narrow, [Has(1); 6]);
        assert_eq!(result, Ok(version(1)));
        assert!(matches!(asked[..], [(first, true), (second, false)] if first != second));
        asked.iter().for_each(|(seat, _)| load[*seat] += 1);
    }
    assert!(load.iter().all(|reads| (60..140).contains(reads)), "{load:?}");
}

#[test]
fn one_liar_changes_no_answer() {
    for breadth in [Breadth::Narrow, Breadth::Wide] {
        LIARS.into_iter().for_each(|liar| check(breadth, beside_five(liar), Ok(2)));
    }
}

#[test]
fn a_liar_is_soon_avoided_but_gets_another_chance() {
    for liar in [Has(9), Refuses(DENIED), Silent] {
        let mut script = Script::idle();
        let readings: Vec<_> =
            (0..2_000).map(|_| read(&mut script, Breadth::Narrow, beside_five(liar))).collect();
        let delayed =
            |readings: &[Reading]| readings.iter().filter(|read| read.took_ms > 1).count();
        assert!(delayed(&readings) < 20 && delayed(&readings[1_000..]) > 0);
    }
}

#[test]
fn a_first_read_passes_over_a_replica_that_has_yet_to_tell_its_health() {
    for silent in 0..6 {
        let (mut script, mut manners) = (Script::idle(), [Has(2); 6]);
        manners[silent] = Silent;
        let until = script.now + ms(500);
        script.session.health(replica(0, silent as u64), until);
        let is_asked = |script: &mut Script, manners| {
            read(script, Breadth::Narrow, manners).asked.iter().any(|(seat, _)| *seat == silent)
        };
        assert!((0..100).all(|_| !is_asked(&mut script, manners)));
        // The question may only have been lost.
        script.run(500);
        assert!((0..100).any(|_| is_asked(&mut script, [Has(2); 6])));
    }
}

#[test]
fn one_answer_alone_is_never_believed() {
    let alone = [Has(1), Silent, Silent, Silent, Silent, Silent];
    check(Breadth::Narrow, alone, Err(ReadError::Unavailable));
    check(Breadth::Wide, alone, Err(ReadError::Unavailable));
    check(Breadth::Narrow, [Has(1), Silent, Silent, Has(1), Silent, Silent], Ok(1));
}

#[test]
fn attack_21_a_liar_and_a_laggard_cannot_keep_a_wide_read_stale() {
    check(Breadth::Wide, [Has(1), Has(1), Slow(2), Slow(2), Slow(2), Slow(2)], Ok(2));
    check(Breadth::Wide, [Has(1), Has(1), Has(1), Slow(2), Slow(2), Silent], Ok(2));
}

#[test]
fn an_answer_that_is_agreed_but_slow_to_come_is_no_contention_whatever_a_liar_says() {
    let mut slow = [Withholds(1); 6];
    for liar in [Withholds(1), Has(666)] {
        slow[0] = liar;
        assert_eq!(
            read(&mut Script::idle(), Breadth::Narrow, slow).result,
            Err(ReadError::Unavailable)
        );
    }
}

#[test]
fn answers_that_never_agree_end_as_contention_well_before_the_deadline() {
    let busy = [Has(1), Has(2), Has(3), Has(4), Has(5), Silent];
    let reading = read(&mut Script::idle(), Breadth::Narrow, busy);
    assert_eq!(reading.result, Err(ReadError::Contended));
    assert!(reading.took_ms < 500);
}

#[test]
fn a_refusal_is_believed_from_two_unless_others_can_answer() {
    let not_kept = Refuses(Refusal::NotKept);
    check(Breadth::Narrow, [Refuses(DENIED); 6], Err(ReadError::Refused(DENIED)));
    check(Breadth::Narrow, [not_kept; 6], Err(ReadError::Refused(Refusal::NotKept)));
    check(Breadth::Narrow, [not_kept, not_kept, not_kept, not_kept, Has(1), Has(1)], Ok(1));
    let starting = [Refuses(Refusal::NotReady); 6];
    check(Breadth::Narrow, starting, Err(ReadError::Refused(Refusal::NotReady)));
}

/// The three are the liar and two that are behind.
#[test]
fn a_refusal_that_would_end_the_matter_takes_four() {
    for refusal in [DENIED, Refusal::Invalid, Refusal::NotKept] {
        let no = Refuses(refusal);
        for breadth in [Breadth::Narrow, Breadth::Wide] {
            check(breadth, [no, no, no, Slow(1), Slow(1), Silent], Ok(1));
            check(breadth, [no, no, no, Silent, Silent, Silent], Err(ReadError::Unavailable));
            check(breadth, [no, no, no, no, Has(9), Silent], Err(ReadError::Refused(refusal)));
        }
    }
}

/// Beside the liar, one is down, is not serving, or has yet to drop the snapshot.
#[test]
fn four_that_refuse_end_a_read_promptly_whatever_the_other_two_do() {
    let starting = Refuses(Refusal::NotReady);
    for (refusal, most_ms) in [(DENIED, 500), (Refusal::NotKept, 2_500)] {
        let no = Refuses(refusal);
        let at = (refusal != DENIED).then_some(Epoch(1));
        let liars = LIARS.into_iter().chain([Has(1), starting, Refuses(Refusal::Throttled)]);
        let others = [Silent, starting].into_iter().chain(at.map(|_| Has(1)));
        for (liar, other) in liars.flat_map(|liar| others.clone().map(move |it| (liar, it))) {
            for (first, second) in (0..36).map(|n| (n / 6, n % 6)).filter(|(a, b)| a != b) {
                let mut manners = [no; 6];
                (manners[first], manners[second]) = (liar, other);
                for breadth in [Breadth::Narrow, Breadth::Wide] {
                    let reading = read_at(at, &mut Script::idle(), breadth, manners);
                    assert_eq!(reading.result, Err(ReadError::Refused(refusal)));
                    assert!(reading.took_ms < most_ms, "{refusal:?}: {} ms", reading.took_ms);
                }
            }
        }
    }
}

/// Beside the liar, one has lost a row, and two are out of reach.
#[test]
fn a_snapshot_on_which_too_few_agree_is_not_called_contended() {
    let manners = [Has(1), Has(1), Has(2), Has(2), Silent, Silent];
    let reading = read_at(Some(Epoch(1)), &mut Script::idle(), Breadth::Narrow, manners);
    assert_eq!(reading.result, Err(ReadError::Unavailable));
}

#[test]
fn a_read_that_two_replicas_have_parked_is_put_to_no_more() {
    let Reading { result, asked, .. } = read(&mut Script::idle(), Breadth::Narrow, [Parks(2); 6]);
    assert_eq!((result, asked.len()), (Ok(version(2)), 2));
}

#[test]
fn a_liar_cannot_keep_a_read_parked_for_longer_than_honest_replicas_do() {
    for (honest, within_ms) in [(Has(2), 100), (Parks(2), 500)] {
        let mut manners = [FeignsParking, honest, honest, honest, honest, honest];
        for _ in 0..6 {
            let Reading { result, took_ms, .. } =
                read(&mut Script::idle(), Breadth::Narrow, manners);
            assert_eq!(result, Ok(version(2)));
            assert!(took_ms < within_ms, "{took_ms} ms");
            manners.rotate_left(1);
        }
    }
}

#[test]
fn a_read_that_met_a_stalled_shard_is_asked_again_soon_after_the_shard_is_back() {
    let mut manners = [Stalls(1); 6];
    manners[0] = Silent;
    let Reading { result, took_ms, .. } = read(&mut Script::idle(), Breadth::Narrow, manners);
    assert_eq!(result, Ok(version(1)));
    assert!(took_ms < LEASE_RETURNS_MS + 200, "the read took {took_ms} ms");
}

#[test]
fn one_answer_that_trickles_holds_up_no_read_and_two_are_waited_for() {
    for (tricklers, others_asked) in [(1, 5), (2, 0)] {
        let mut script = Script::idle();
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        script.session.read(query, Breadth::Narrow, script.deadline());
        script.step();
        let trickling = Vec::from_iter(script.sent.iter().map(|(to, _)| *to).take(tricklers));
        script.clear();
        for _ in 0..10 {
            trickling.iter().for_each(|replica| script.session.arriving(*replica, script.now));
            script.run(100);
        }
        assert!(script.sent.iter().all(|(to, _)| !trickling.contains(to)));
        let asked = script.asked(0, |_| true);
        assert_eq!(ALL.iter().filter(|seat| asked.contains(seat)).count(), others_asked);
        for _ in 0..3 {
            trickling.iter().for_each(|replica| script.session.arriving(*replica, script.now));
            script.run(100);
        }
        assert!(!script.sent.is_empty(), "two are not waited for without end");
    }
}

/// How many copies are asked for in so many milliseconds, if all of those keep arriving.
fn copies_asked_for(milliseconds: u32) -> usize {
    let mut script = Script::idle();
    let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
    script.session.read(query, Breadth::Narrow, script.deadline());
    let mut copies = Vec::new();
    for _ in 0..milliseconds {
        script.run(1);
        for (to, request) in std::mem::take(&mut script.sent) {
            match request {
                Request::Read { full: true, .. } => copies.push(to),
                Request::Read { tag, .. } => {
                    script.session.receive(to, reply(Has(1), tag, false).unwrap());
                }
                _ => {}
            }
        }
        copies.iter().for_each(|replica| script.session.arriving(*replica, script.now));
    }
    copies.len()
}

#[test]
fn beside_two_answers_that_trickle_only_a_third_copy_is_asked_for() {
    assert_eq!(copies_asked_for(3_000), 3, "bug 170: they fill the link");
}

/// Two copies of 2 MB take this long on a link of 20 Mbit/s, which a third would only share.
#[test]
#[should_panic(expected = "bug 170:")]
fn and_none_while_two_fill_the_readers_own_link() {
    assert_eq!(copies_asked_for(1_600), 2, "bug 170: a third slows them");
}
