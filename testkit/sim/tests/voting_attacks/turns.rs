//! Many members that update one record, and take turns at it.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Draft, Entry, Kind, MemberId, Query, Request, Submission, TableTerms, Target, Timestamp,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, Ticket, Weather, World, ms, raw};

use super::{one_shard, setup};
use crate::script::*;

const UPDATERS: u16 = 40;

fn turn_at(key: &str, since: Timestamp) -> Query {
    Query { target: Target::Turn { key: key.into(), since }, at: None }
}

/// One call that updates [`X`], as a client runs it.
struct Updater {
    member: MemberId,
    query: Query,
    ticket: Ticket,
    attempts: u32,
}

impl Updater {
    fn begin(world: &mut World, member: MemberId, query: Query) -> Updater {
        let ticket = world.start_read(member, query.clone(), Breadth::Narrow);
        Updater { member, query, ticket, attempts: 1 }
    }

    /// Says whether it has been saved.
    fn step(&mut self, world: &mut World) -> bool {
        match world.done(self.ticket).cloned() {
            None => {}
            Some(Done::Committed { .. }) => return true,
            Some(Done::Read(Ok(Answer::Entry(entry)))) => {
                let update =
                    world.build(self.member, &draft([(X, entry.version())], [(X, put(""))]));
                self.ticket = world.start_commit(&update);
            }
            Some(_) => {
                self.attempts += 1;
                self.ticket = world.start_read(self.member, self.query.clone(), Breadth::Wide);
            }
        }
        false
    }
}

/// A call begins every 2 ms, which is faster than they can end. Returns the attempts of each, in the
/// order in which they were saved.
fn crowd(liar: Option<LiarKind>, query: impl Fn(Timestamp) -> Query) -> Vec<u32> {
    let mut world = World::new(Setup { members: UPDATERS, ..setup() });
    liar.inspect(|kind| world.lie(seats(0)[5], *kind));
    crowd_in(world, query)
}

fn crowd_in(mut world: World, query: impl Fn(Timestamp) -> Query) -> Vec<u32> {
    world.set_weather(Weather { jitter: ms(1), ..Weather::default() });
    let (began, mut members) = (world.now(), (0..UPDATERS).map(MemberId));
    let (mut running, mut saved) = (Vec::new(), Vec::new());
    for tick in 0.. {
        if let Some(member) = (tick % 8 == 0).then(|| members.next()).flatten() {
            let query = query(world.now());
            running.push(Updater::begin(&mut world, member, query));
        }
        saved.extend(running.extract_if(.., |it| it.step(&mut world)).map(|it| it.attempts));
        if saved.len() == usize::from(UPDATERS) {
            break;
        }
        assert!(world.now() < began + ms(5_000), "{} were saved", saved.len());
        world.run_for(Duration::from_micros(250));
    }
    println!("{:?}, {} attempts", world.now().since(began), saved.iter().sum::<u32>());
    world.settle();
    saved
}

#[test]
fn updaters_that_take_turns_seldom_run_twice_whatever_a_liar_does() {
    let racing = crowd(None, |_| Query { target: Target::Key(X.into()), at: None });
    assert!(racing.iter().sum::<u32>() > 5 * u32::from(UPDATERS), "{racing:?}");
    for liar in [None].into_iter().chain(LiarKind::ALL.map(Some)) {
        let attempts = crowd(liar, |now| turn_at(X, now));
        assert!(attempts.iter().sum::<u32>() < 2 * u32::from(UPDATERS), "{liar:?}: {attempts:?}");
    }
}

#[test]
fn a_member_that_takes_all_the_lines_or_all_the_places_leaves_others_their_turns() {
    for (lines, places) in [(300, 1), (1, 17_000)] {
        let mut world = World::new(Setup { members: UPDATERS + 1, ..setup() });
        let (hog, keys) = (MemberId(UPDATERS), (0..lines).map(|it| format!("rec/r0/own/{it}")));
        hold_finishers(&mut world);
        let writes = keys.clone().map(|key| (key.into(), put(""))).collect();
        let deserted = world.build(hog, &Draft { writes, ..Draft::default() });
        world.prepare(&deserted, seats(0));
        for (key, tag) in keys.flat_map(|key| (0..places).map(move |tag| (key.clone(), tag))) {
            let request = Request::Read { tag, query: turn_at(&key, Timestamp(0)), full: false };
            seats(0).into_iter().for_each(|to| world.send(raw(hog), to, request.clone()));
            if tag % 1_000 == 999 {
                world.run_for(ms(5));
            }
        }
        world.run_for(ms(20));
        assert!(world.count(seats(0)[0], Event::ReadParked) >= (lines * places).min(1_024));
        let attempts = crowd_in(world, |now| turn_at(X, now));
        assert!(attempts.iter().sum::<u32>() < 2 * u32::from(UPDATERS), "{lines}: {attempts:?}");
    }
}

/// Leaves a write of `key` prepared, with the attacker first in line behind it many times over.
fn crowd_out(world: &mut World, key: &str) -> Submission {
    let write = world.put(HONEST, key, "first");
    world.prepare(&write, seats(0));
    for (tag, replica) in (0..100).flat_map(|tag| seats(0).map(|replica| (tag, replica))) {
        let request = Request::Read { tag, query: turn_at(key, Timestamp(0)), full: false };
        world.send(raw(ATTACKER), replica, request);
    }
    world.run_for(ms(5));
    write
}

/// How long after `write` is saved a read that waited for it is answered.
fn wait_behind(world: &mut World, write: &Submission, query: Query) -> Duration {
    let ticket = world.start_read(RIVAL, query, Breadth::Narrow);
    world.run_for(ms(5));
    world.commit(write);
    let saved_at = world.now();
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Read(Ok(Answer::Entry(Entry::Record { .. })))), "{done:?}");
    world.now().since(saved_at)
}

#[test]
fn turns_that_go_unused_hold_a_line_up_for_one_grace() {
    let (mut world, all) = one_shard();
    hold_finishers(&mut world);
    let write = crowd_out(&mut world, X);
    let query = turn_at(X, world.now());
    let (waited, grace) =
        (wait_behind(&mut world, &write, query), world.charter().timing().grace());
    assert!(world.count(all[0], Event::TurnGiven) > 1);
    assert!(waited < grace + ms(50), "{waited:?}");
}

#[test]
fn a_turn_cannot_be_kept_by_asking_again_or_by_sending_a_part_that_is_refused() {
    for sends_parts in [false, true] {
        let (mut world, all) = one_shard();
        hold_finishers(&mut world);
        let write = crowd_out(&mut world, X);
        let ticket = world.start_read(RIVAL, turn_at(X, world.now()), Breadth::Narrow);
        world.run_for(ms(5));
        world.commit(&write);
        let (saved_at, anothers) =
            (world.now(), world.build_at(RIVAL, &draft([], [(X, put(""))]), world.now()));
        while world.done(ticket).is_none() {
            let again = Request::Read { tag: 0, query: turn_at(X, Timestamp(0)), full: false };
            let requests = sends_parts.then(|| prepare(&anothers)).into_iter().chain([again]);
            for request in requests {
                all.into_iter().for_each(|to| world.send(raw(ATTACKER), to, request.clone()));
            }
            world.run_for(ms(5));
        }
        let waited = world.now().since(saved_at);
        assert!(waited < world.charter().timing().grace() + ms(50), "{waited:?}");
    }
}

#[test]
fn a_member_that_may_not_write_a_record_gets_no_turn_at_it() {
    let owned = TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]);
    let tables = vec![owned.read_by(&["anyone"]).written_by(&["{member}"])];
    let (mut world, key) = (World::new(Setup { tables, ..setup() }), "own/m0/1");
    hold_finishers(&mut world);
    let write = crowd_out(&mut world, key);
    let query = Query { target: Target::Key(key.into()), at: None };
    let waited = wait_behind(&mut world, &write, query);
    assert!(waited < ms(10), "{waited:?}");
}
