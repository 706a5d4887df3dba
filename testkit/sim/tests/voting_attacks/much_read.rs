//! Writing a record that a stream of transactions read, on a network that reorders them.

use std::time::Duration;

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Answer, Check, Decision, Draft, Entry, KeyRange, Level, MemberId, Peer, Query, Reason, Request,
    Scan, Target, Use, Write, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, Weather, World, ms, raw};

use super::{one_shard, setup};
use crate::script::*;

const WRITES: u32 = 12;

/// From level 3, a hostile reader also keeps asking for priority at the group of [`X`] in every shard. It keeps each
/// group busy for that.
pub(super) fn press(world: &mut World, member: MemberId) {
    if world.charter().level() < Level::THIRD {
        return;
    }
    for shard in world.charter().clone().shards() {
        let group = format!("rec/r{}/g/", shard.0);
        let write = world.put(member, &format!("{group}busy-{}", world.now().0), "");
        world.start_commit(&write);
        world.press((member, 0), &[(&group, Use::Scan)], shard.replicas());
    }
}

/// A transaction that reads [`X`] begins every 2 ms. With `stalls`, one in 16 is a hostile member's.
struct Stream {
    world: World,
    stalls: bool,
    begun: usize,
}

impl Stream {
    fn beside(liar: LiarKind, stalls: bool) -> Stream {
        let mut world = World::new(Setup { members: 100, ..setup() });
        world.lie(seats(0)[5], liar);
        world.set_weather(Weather { jitter: ms(20), ..Weather::default() });
        Stream { world, stalls, begun: 0 }
    }

    fn tick(&mut self) {
        self.begun += 1;
        let (world, number) = (&mut self.world, self.begun);
        let reads = draft([(X, Absent)], [(&format!("rec/r0/g/{number}"), put(""))]);
        let is_hostile = self.stalls && number % 16 == 0;
        let member =
            MemberId(if is_hostile { 90 + number / 16 % 10 } else { 10 + number % 80 } as u16);
        let ts = world.aim(member, 0);
        let reader = world.build_at(member, &reads, ts);
        match is_hostile {
            true => {
                press(world, member);
                world.misbehave(&reader, Misbehaviour::ALL[number / 160 % Misbehaviour::ALL.len()])
            }
            false => drop(world.start_commit(&reader)),
        }
        world.run_for(ms(2));
    }

    /// Deletes the key, so that what the stream reads stays current. Returns the time and attempts.
    fn write(&mut self) -> (Duration, u32) {
        (0..150).for_each(|_| self.tick());
        let began = self.world.now();
        for failures in 0.. {
            let ts = self.world.aim(HONEST, failures);
            let write = self.world.build_at(HONEST, &draft([], [(X, Write::Delete)]), ts);
            let ticket = self.world.start_commit(&write);
            while self.world.done(ticket).is_none() {
                self.tick();
            }
            let took = self.world.now().since(began);
            assert!(took < ms(5_000), "the write is starved");
            if let Some(Done::Committed { .. }) = self.world.done(ticket) {
                return (took, failures + 1);
            }
        }
        unreachable!()
    }
}

#[test]
fn a_write_outwaits_the_readers_whose_votes_it_splits() {
    for (stalls, down) in [(false, 0), (true, 0), (false, 1), (true, 1)] {
        let mut stream = Stream::beside(LiarKind::Silent, stalls);
        // Four abort whatever splits them.
        seats(0)[1..][..down].iter().for_each(|it| stream.world.crash(*it));
        let (times, attempts): (Vec<_>, Vec<u32>) = (0..WRITES).map(|_| stream.write()).unzip();
        println!("{times:?} in {attempts:?} attempts");
        assert!(down == 0 || stream.world.count(seats(0)[0], Event::GaveUpAfterYes) > 0);
        assert!(times.iter().all(|took| *took < ms(2_000)), "{times:?}");
        assert!(attempts.iter().sum::<u32>() < 4 * WRITES, "{attempts:?}");
    }
}

#[test]
fn a_write_waits_for_an_earlier_reader_that_is_slow_to_be_decided() {
    let (mut world, [a, b, c, d, down, liar]) = one_shard();
    world.take_over(liar);
    world.crash(down);
    let finishers = hold_finishers(&mut world);
    let reader = world.build(RIVAL, &draft([(X, Absent)], []));
    world.prepare(&reader, [a, b, c, d]);
    let write = world.put(HONEST, X, "later");
    let ticket = world.start_commit(&write);
    world.run_for(ms(20));

    world.lift(finishers);
    assert!(matches!(world.wait(ticket), Done::Committed { .. }));
    assert_eq!([Event::Waited, Event::VotedAbort].map(|it| world.count(a, it)), [1, 0]);
    world.settle();
}

#[test]
fn a_key_that_was_reserved_on_a_slow_network_is_free_soon_after_that_has_mended() {
    let (mut world, all) = one_shard();
    let slow_echoes = world.rule(|packet| match packet.peer() {
        Some(Peer::Echo(_)) => Fate::Delay(ms(600)),
        _ => Fate::Pass,
    });
    world.run_for(ms(1_500));
    let held_finishers = hold_finishers(&mut world);
    let reads = draft([(X, Absent)], []);
    let stalled = world.build(ATTACKER, &reads);
    world.prepare(&stalled, all);
    let never_retried = world.put(RIVAL, X, "its author gives up");
    assert_eq!(world.abort_reason(&never_retried), Reason::Overtaken);
    let kept_out = world.build(HONEST, &reads);
    assert_eq!(world.abort_reason(&kept_out), Reason::Overtaken);

    world.lift(slow_echoes);
    world.lift(held_finishers);
    world.run_for(ms(1_200));
    world.run(HONEST, reads);
    world.settle();
}

/// The attempts that a write of a key in each shard takes, if its parts are so long on their way that no
/// lead makes up for it. Every so many ticks of 10 ms, the next of the keys is read.
pub(super) fn write_slowly(
    shards: u16,
    ticks_apart: usize,
    read: impl Fn(&mut World, Draft),
) -> u32 {
    write_slowly_in(World::new(Setup { shards, ..setup() }), ticks_apart, read)
}

pub(super) fn write_slowly_in(
    mut world: World,
    ticks_apart: usize,
    read: impl Fn(&mut World, Draft),
) -> u32 {
    let shards = world.charter().shards().len();
    world.rule(|packet| match packet.request() {
        Some(Request::Prepare { header, .. }) if header.author() == HONEST => Fate::Delay(ms(300)),
        _ => Fate::Pass,
    });
    let keys = Vec::from_iter((0..shards).map(|shard| format!("rec/r{shard}/g/x")));
    let writes = keys.iter().map(|key| (key.as_str().into(), put("large")));
    let write = Draft { writes: writes.collect(), ..Draft::default() };
    let (mut ticks, mut polled) = (0.., keys.iter().cycle());
    for failures in 0..12 {
        let ts = world.aim(HONEST, failures);
        let attempt = world.build_at(HONEST, &write, ts);
        let ticket = world.start_commit(&attempt);
        while world.done(ticket).is_none() {
            if ticks.next().unwrap() % ticks_apart == 0 {
                read(&mut world, draft([(polled.next().unwrap(), Absent)], []));
            }
            world.run_for(ms(10));
        }
        if let Some(Done::Committed { .. }) = world.done(ticket) {
            world.settle();
            return failures + 1;
        }
    }
    panic!("the write is starved");
}

pub(super) fn check(world: &mut World, reads: Draft) {
    let check = Check::new(world.now(), reads.reads, reads.scans);
    world.start_check(RIVAL, check);
}

#[test]
fn readers_that_take_no_lock_turn_a_slow_write_away_only_once() {
    assert_eq!(write_slowly(1, 1, check), 2);
}

#[test]
fn so_they_do_during_a_rest_if_its_author_has_wasted_no_reservation() {
    let mut world = World::new(setup());
    world.run_for(Duration::from_micros(4_000_000 - world.now().0 % 4_000_000));
    assert_eq!(write_slowly_in(world, 1, check), 2);
}

#[test]
fn the_deserted_readers_before_a_write_are_finished_together() {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    for _ in 0..200 {
        let reader = world.build(ATTACKER, &draft([(X, Absent), ("rec/r1/g/x", Absent)], []));
        world.misbehave(&reader, Misbehaviour::StallEarly);
    }
    world.run_for(ms(5));
    let began = world.now();
    world.run(HONEST, draft([], [(X, put(""))]));
    assert!(world.now() < began + ms(250), "{:?}", world.now().since(began));
}

#[test]
fn readers_that_are_voted_on_turn_a_slow_write_away_only_once() {
    let vote = |world: &mut World, reads| {
        let reader = world.build(RIVAL, &reads);
        world.start_commit(&reader);
    };
    assert_eq!(write_slowly(1, 1, vote), 2);
}

#[test]
fn a_slow_write_keeps_its_place_in_each_shard_until_it_has_one_in_all() {
    for (shards, ticks_apart) in [(6, 17), (12, 5), (12, 7), (16, 5)] {
        let attempts = write_slowly(shards, ticks_apart, check);
        assert!((3..=7).contains(&attempts), "{attempts}");
    }
}

#[test]
fn a_read_of_a_reserved_key_waits_for_the_write_unless_it_is_its_authors() {
    let (mut world, _) = one_shard();
    let late = world.put(HONEST, X, "late");
    world.run_for(ms(10));
    world.run(RIVAL, draft([(X, Absent)], []));
    assert_eq!(world.abort_reason(&late), Reason::Overtaken);

    let query = Query { target: Target::Key(X.into()), at: None };
    let (ticket, asked_at) = (world.start_read(RIVAL, query, Breadth::Narrow), world.now());
    assert_eq!(world.text(X), None);
    assert!(world.now() < asked_at + ms(20));
    world.run(HONEST, draft([], [(X, put("in time"))]));
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Read(Ok(Answer::Entry(Entry::Record { .. })))), "{done:?}");
}

#[test]
fn a_member_that_has_its_own_writes_turned_away_reserves_only_so_many_keys() {
    let (mut world, all) = one_shard();
    let key = |part: usize, place: usize| format!("rec/r0/g/{part}-{place}");
    let before_the_marks = world.now();
    world.run_for(ms(10));
    for part in 0..20 {
        let check = Check::new(world.now(), [(key(part, 0).into(), Absent)].into(), vec![]);
        let mark = Request::Check { tag: 0, round: 0, check: check.into() };
        all.into_iter().for_each(|to| world.send(raw(ATTACKER), to, mark.clone()));
        world.run_for(ms(2));
        let writes = (0..1_000).map(|place| (key(part, place).into(), put(""))).collect();
        let late =
            world.build_at(ATTACKER, &Draft { writes, ..Draft::default() }, before_the_marks);
        world.prepare(&late, all);
    }
    let is_reserved = |part: &usize| {
        let reader = world.build(HONEST, &draft([(&key(*part, 999), Absent)], []));
        matches!(world.commit(&reader), Done::Aborted { .. })
    };
    assert_eq!(Vec::from_iter((0..20).filter(is_reserved)), [0, 1, 2, 3]);
    world.settle();
}

/// It was cut off from a shard while someone waited for its key in another, which looks just like a stall.
#[test]
fn a_member_that_is_overdrawn_can_still_write_a_much_read_record() {
    let mut world = World::new(Setup { shards: 2, members: 100, ..setup() });
    let stranded = world.build(HONEST, &draft([], [(Y, put("")), ("rec/r1/g/y", put(""))]));
    world.prepare(&stranded, seats(0));
    world.run(RIVAL, draft([], [(Y, put("waits"))]));
    let is_charged = |it: &_| world.count(*it, Event::Stalled) > 0;
    assert!(seats(0).iter().all(is_charged));

    let (took, _) = Stream { world, stalls: false, begun: 0 }.write();
    assert!(took < ms(2_000), "{took:?}");
}

/// It is overdrawn in shard 0 alone, so shard 1 prepares its part at once, and can be made to finish it early.
#[test]
fn nor_is_it_aborted_because_someone_waits_for_it_in_another_shard() {
    const FAR: &str = "rec/r1/g/y";
    for by_a_liar in [false, true] {
        let mut world = World::new(Setup { shards: 2, members: 100, ..setup() });
        let both = draft([], [(Y, put("")), (FAR, put(""))]);
        let stranded = world.build(HONEST, &both);
        world.prepare(&stranded, seats(0));
        world.run(RIVAL, draft([], [(Y, put("waits"))]));

        let write = world.build(HONEST, &both);
        let ticket = world.start_commit(&write);
        world.run_for(ms(20));
        assert!(seats(0).iter().all(|it| world.count(*it, Event::HeldBack) > 0));
        if by_a_liar {
            let [liar, peers @ ..] = seats(1);
            world.corrupt(liar);
            let fetch = Peer::Fetch { stamp: write.header.stamp(), with_part: false };
            peers.into_iter().for_each(|peer| world.send(liar, peer, fetch.clone()));
        } else {
            let rival = world.put(ATTACKER, FAR, "waits");
            world.start_commit(&rival);
        }
        let done = world.wait(ticket);
        assert!(matches!(done, Done::Committed { .. }), "{by_a_liar}: {done:?}");
        world.settle();
    }
}

/// Its write holds no key while it is held back. Each attempt is overtaken at two replicas, and the next at
/// two others, so that the key is never reserved at all of them at once.
#[test]
fn nor_can_readers_overtake_it_at_one_pair_of_replicas_after_another() {
    for after in [10, 80, 150, 185] {
        let mut world = World::new(Setup { shards: 2, members: 100, ..setup() });
        let stranded = world.build(HONEST, &draft([], [(Y, put("")), ("rec/r1/g/y", put(""))]));
        world.prepare(&stranded, seats(0));
        world.run(RIVAL, draft([], [(Y, put("waits"))]));
        let [honest @ .., liar] = seats(0);
        world.lie(liar, LiarKind::Abort);
        let read = draft([(X, Absent)], []);
        world.run(ATTACKER, read.clone());

        let (began, mut targets) = (world.now(), honest.into_iter().cycle().zip(20..));
        for failures in 0.. {
            press(&mut world, ATTACKER);
            let ts = world.aim(HONEST, failures);
            let write = world.build_at(HONEST, &draft([], [(X, Write::Delete)]), ts);
            let ticket = world.start_commit(&write);
            world.run_for((ts + ms(after)).since(world.now()));
            for (target, member) in targets.by_ref().take(2) {
                let reader = world.build_at(MemberId(member), &read, world.now());
                world.send(raw(MemberId(member)), target, prepare(&reader));
                world.run_for(ms(1));
                world.send(liar, target, inquire(&write.header));
            }
            let (done, took) = (world.wait(ticket), world.now().since(began));
            assert!(took < ms(2_000), "{after}: {took:?} for {} attempts", failures + 1);
            if matches!(done, Done::Committed { .. }) {
                break;
            }
        }
        assert!(world.count(honest[0], Event::HeldBack) > 0);
        world.settle();
    }
}

#[test]
fn a_write_whose_wait_runs_out_turns_away_the_readers_that_are_waiting_for_other_keys() {
    let (mut world, all) = one_shard();
    hold_finishers(&mut world);
    let stalled = world.build(ATTACKER, &draft([(X, Absent)], []));
    world.prepare(&stalled, all);
    let write = world.put(HONEST, X, "waits");
    let ticket = world.start_commit(&write);
    world.run_for(ms(300));
    let blocker = world.put(ATTACKER, Y, "stalls too");
    world.prepare(&blocker, all);
    let reader = world.build(ATTACKER, &draft([(X, Absent)], [(Y, put(""))]));
    all.into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&reader)));
    assert!(matches!(world.wait(ticket), Done::Aborted { .. }));
    world.run_for(ms(10));
    assert_eq!(world.votes(&reader.header), [Some(Decision::Abort); 6]);
}

#[test]
fn so_does_one_that_has_waited_for_a_grace() {
    let (mut world, all) = one_shard();
    hold_finishers(&mut world);
    let stalled = world.build(RIVAL, &draft([(X, Absent)], [(Y, put("stalls"))]));
    world.prepare(&stalled, all);
    let reader = world.build(ATTACKER, &draft([(X, Absent)], [(Y, put(""))]));
    world.prepare(&reader, all);
    let write = world.put(HONEST, X, "waits");
    world.start_commit(&write);
    world.run_for(ms(220));
    assert_eq!(world.votes(&reader.header), [Some(Decision::Abort); 6]);
}

#[test]
fn a_scan_is_kept_out_by_a_reserved_key_in_its_range_only_if_it_does_not_write_that_key() {
    let (mut world, _) = one_shard();
    let scan = Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[]) };
    let one = Draft { scans: vec![scan.clone()], ..draft([], [(X, put(""))]) };
    let both = Draft { scans: vec![scan], ..draft([], [(X, put("")), (Y, put(""))]) };
    let late = world.build(HONEST, &both);
    world.run_for(ms(10));
    world.run(RIVAL, draft([(X, Absent)], []));
    assert_eq!(world.abort_reason(&late), Reason::Overtaken);

    let kept_out = world.build(RIVAL, &one);
    assert_eq!(world.abort_reason(&kept_out), Reason::Overtaken);
    world.run(HONEST, both);
    world.settle();
}
