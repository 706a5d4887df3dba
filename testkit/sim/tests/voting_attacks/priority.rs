//! What a member's priority can do to others' writes, and what it cannot.

use std::time::Duration;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Decision, Draft, Kind, Level, MemberId, Phase, Priority, Query, Reason, Request,
    Revocation, TableTerms, Target, Timestamp, Use, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, Weather, World, ms, raw, trade_tables};

use crate::script::*;

const GROUP: &str = "rec/r0/g/";

fn world() -> World {
    World::new(Setup { level: Level::THIRD, ..Setup::default() })
}

fn ask(world: &mut World, member: MemberId, call: u64, uses: &[(&str, Use)]) {
    world.press((member, call), uses, seats(0));
    world.run_for(ms(5));
}

fn run_to_next_slot(world: &mut World) {
    let (timing, now) = (*world.charter().timing(), world.now());
    let next = Priority::slot(&timing, Priority::slot(&timing, now).end.min(now + ms(400)));
    world.run_for(next.start.since(now));
}

/// Writes `key`, and returns its version as a slot begins.
fn make_busy(world: &mut World, key: &str) -> Version {
    let written = world.run(HONEST, draft([], [(key, put("first"))]));
    run_to_next_slot(world);
    written_by(&written)
}

#[track_caller]
fn assert_yields(world: &mut World, member: MemberId, draft: Draft) {
    let submission = world.build(member, &draft);
    assert_eq!(world.abort_reason(&submission), Reason::Priority);
}

fn blind(key: &str) -> Draft {
    draft([], [(key, put("blind"))])
}

#[test]
fn a_readers_priority_refuses_every_write_until_it_is_ended() {
    for name in [(X, Use::Read), (GROUP, Use::Scan)] {
        let mut world = world();
        let read = make_busy(&mut world, X);
        ask(&mut world, RIVAL, 0, &[name]);
        assert_yields(&mut world, HONEST, blind(X));
        assert_yields(&mut world, HONEST, draft([(X, read)], [(X, put("updated"))]));
        assert_yields(&mut world, RIVAL, blind(X));
        world.run(HONEST, draft([(X, read)], [("rec/r0/other/x", put("it only reads"))]));
        ask(&mut world, ATTACKER, 0, &[]);
        assert_yields(&mut world, HONEST, blind(X));
        ask(&mut world, RIVAL, 0, &[]);
        world.run(HONEST, blind(X));
    }
}

#[test]
fn that_of_an_update_or_of_a_read_that_waits_refuses_only_blind_writes() {
    for how in [Use::Update, Use::Wait] {
        let mut world = world();
        let read = make_busy(&mut world, X);
        ask(&mut world, RIVAL, 0, &[(X, how)]);
        assert_yields(&mut world, HONEST, blind(X));
        world.run(HONEST, draft([(X, read)], [(X, put("updated"))]));
    }
}

#[test]
fn two_calls_that_each_read_what_the_other_updates_do_not_refuse_each_other() {
    let mut world = world();
    let (x, y) = (make_busy(&mut world, X), make_busy(&mut world, Y));
    ask(&mut world, HONEST, 0, &[(X, Use::Read), (Y, Use::Update)]);
    ask(&mut world, RIVAL, 0, &[(X, Use::Update), (Y, Use::Read)]);
    world.run(HONEST, draft([(X, x), (Y, y)], [(Y, put("updated"))]));
}

/// The times in their second at which writes are stamped that a hostile reader has refused, in three rounds.
fn refused_at_ms(round_trip_ms: u64) -> Vec<u64> {
    let mut world = world();
    world.set_weather(Weather { latency: ms(round_trip_ms) / 2, ..Weather::default() });
    world.run_for(ms(2_000));
    make_busy(&mut world, X);
    let mut refused = Vec::new();
    for call in 0..60 {
        // That is 25 ms into each twentieth of a second in turn.
        let ts = Timestamp((world.now() + ms(200)).0.next_multiple_of(1_000_000))
            + ms(25 + call % 20 * 50);
        world.run_for((ts - ms(100)).since(world.now()));
        ask(&mut world, ATTACKER, call, &[(X, Use::Read), (GROUP, Use::Scan)]);
        let write = world.build_at(HONEST, &blind(X), ts);
        if matches!(world.commit(&write), Done::Aborted { .. }) {
            refused.push(ts.0 / 1_000 % 1_000);
            world.run_for(ms(400));
            world.run(HONEST, blind(X));
        }
    }
    refused
}

#[test]
fn however_often_it_is_asked_for_it_refuses_only_the_writes_of_200_ms_in_each_second() {
    for round_trip_ms in [2, 10] {
        assert_eq!(refused_at_ms(round_trip_ms), [25, 75, 125, 175].repeat(3));
    }
}

#[test]
fn or_of_400_ms_between_distant_replicas() {
    assert_eq!(refused_at_ms(70), [25, 75, 125, 175, 225, 275, 325, 375].repeat(3));
}

/// Takes a turn at [`X`] for a call that is `age` old, as a slot begins. Returns when that came, in its second.
fn update_beside_a_reader(world: &mut World, age: Duration) -> Duration {
    run_to_next_slot(world);
    let began = world.now();
    ask(world, ATTACKER, 0, &[(X, Use::Read)]);
    let query = Query { target: Target::Turn { key: X.into(), since: began - age }, at: None };
    let Done::Read(Ok(Answer::Entry(entry))) = world.read(HONEST, query, Breadth::Wide) else {
        panic!("it has no turn");
    };
    let waited = world.now().since(began);
    world.run(HONEST, draft([(X, entry.version())], [(X, put("updated"))]));
    waited
}

/// Bug 593.
#[test]
fn an_update_waits_for_readers_only_until_its_call_is_800_ms_old() {
    let mut world = world();
    make_busy(&mut world, X);
    for (age, turn_at) in [(0, 200), (700, 100), (800, 0), (60_000, 0)] {
        let waited = update_beside_a_reader(&mut world, ms(age));
        assert!((ms(turn_at)..ms(turn_at + 20)).contains(&waited), "{age} ms old: {waited:?}");
    }
}

/// Bug 681.
#[test]
fn readers_have_the_rest_of_that_slot_and_yield_to_no_update_for_its_priority_alone() {
    let mut world = world();
    make_busy(&mut world, X);
    update_beside_a_reader(&mut world, ms(800));
    let read = world.get(HONEST, X).version();
    ask(&mut world, HONEST, 0, &[(X, Use::Update)]);
    assert_yields(&mut world, HONEST, draft([(X, read)], [(X, put("updated"))]));
}

/// Bug 681. Readers wait for such a record to be written, so to refuse its updates would cost them the slot.
#[test]
fn anyone_may_update_a_record_that_is_reserved() {
    let mut world = world();
    let read = make_busy(&mut world, X);
    ask(&mut world, ATTACKER, 0, &[(X, Use::Read)]);
    let late = world.build(RIVAL, &blind(X));
    world.run_for(ms(20));
    world.check(ATTACKER, &draft([(X, read)], [])).unwrap();
    assert_eq!(world.abort_reason(&late), Reason::Overtaken);
    assert_yields(&mut world, HONEST, blind(X));
    world.run(HONEST, draft([(X, read)], [(X, put("updated"))]));
}

#[test]
fn one_that_is_never_ended_lapses() {
    let mut world = world();
    make_busy(&mut world, X);
    ask(&mut world, RIVAL, 0, &[(X, Use::Read)]);
    run_to_next_slot(&mut world);
    assert_yields(&mut world, HONEST, blind(X));
    run_to_next_slot(&mut world);
    world.run(HONEST, blind(X));
}

#[test]
fn a_write_that_is_already_waiting_keeps_its_place() {
    let mut world = world();
    let read = make_busy(&mut world, X);
    let held = hold_finishers(&mut world);
    let reader = world.build(ATTACKER, &draft([(X, read)], []));
    world.prepare(&reader, seats(0));
    let write = world.build(HONEST, &blind(X));
    let ticket = world.start_commit(&write);
    world.run_for(ms(20));
    ask(&mut world, ATTACKER, 0, &[(X, Use::Read)]);
    world.lift(held);
    world.wait(ticket);
    assert_eq!(world.outcome(&write.header), Some(Decision::Commit));
}

#[test]
fn no_one_has_priority_at_a_quiet_key_or_below_level_3() {
    let mut quiet = world();
    run_to_next_slot(&mut quiet);
    let mut earlier = World::new(Setup { level: Level::SECOND, ..Setup::default() });
    make_busy(&mut earlier, X);
    for mut world in [quiet, earlier] {
        ask(&mut world, ATTACKER, 0, &[(X, Use::Read), (GROUP, Use::Scan)]);
        world.run(HONEST, blind(X));
    }
}

#[test]
fn priority_takes_the_right_to_do_what_it_is_for() {
    let (key, group) = ("own/m0/1", "own/m0/");
    for (readers, uses) in [
        ("{member}", &[(key, Use::Read), (key, Use::Update), (group, Use::Scan)][..]),
        ("anyone", &[(key, Use::Update)]),
    ] {
        let owned = TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]);
        let tables = vec![owned.read_by(&[readers]).written_by(&["{member}"])];
        let mut world = World::new(Setup { tables, level: Level::THIRD, ..Setup::default() });
        make_busy(&mut world, key);
        ask(&mut world, ATTACKER, 0, uses);
        world.run(HONEST, blind(key));
        assert_eq!(world.count(seats(0)[0], Event::PriorityAsked), 0);
        ask(&mut world, HONEST, 0, uses);
        assert_yields(&mut world, HONEST, blind(key));
    }
}

#[test]
fn a_member_has_priority_at_no_more_than_2048_keys() {
    let mut world = world();
    make_busy(&mut world, Y);
    make_busy(&mut world, X);
    (0..4).for_each(|call| ask(&mut world, ATTACKER, call, &[(Y, Use::Read); 512]));
    ask(&mut world, ATTACKER, 4, &[(X, Use::Read)]);
    world.run(HONEST, blind(X));
    ask(&mut world, RIVAL, 0, &[(X, Use::Read)]);
    assert_yields(&mut world, HONEST, blind(X));
}

/// Bug 591.
#[test]
fn a_scan_reaches_only_the_busy_records_of_its_range() {
    let mut world = world();
    make_busy(&mut world, "rec/r0/g2/y");
    make_busy(&mut world, X);
    ask(&mut world, ATTACKER, 0, &[GROUP, "rec/r0/", "rec/"].map(|it| (it, Use::Scan)));
    assert_yields(&mut world, HONEST, blind(X));
    world.run(HONEST, blind(Y));
    world.run(HONEST, blind("rec/r0/g2/y"));
}

#[test]
fn a_write_that_is_not_allowed_learns_nothing_of_priority() {
    let (key, owned) =
        ("own/m0/1", TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]));
    let tables = vec![owned.read_by(&["{member}"]).written_by(&["{member}"])];
    let mut world = World::new(Setup { tables, level: Level::THIRD, ..Setup::default() });
    let reason = |world: &mut World| {
        let write = world.build(ATTACKER, &blind(key));
        world.abort_reason(&write)
    };
    let when_quiet = reason(&mut world);
    make_busy(&mut world, key);
    ask(&mut world, HONEST, 0, &[(key, Use::Read)]);
    assert_eq!(reason(&mut world), when_quiet);
    assert_yields(&mut world, HONEST, blind(key));
}

#[test]
fn no_one_has_priority_at_a_counter_or_goes_before_a_debit_that_joins_a_round() {
    let tables = trade_tables();
    let mut world = World::new(Setup { tables, level: Level::THIRD, ..Setup::default() });
    let transfer = [("purse/m0", Write::Add(-1)), ("purse/m7", Write::Add(1))];
    let debit = draft([("purse.round/m0", Version::Absent)], transfer);
    world.run(HONEST, debit.clone());
    run_to_next_slot(&mut world);
    let names = ["purse/m0", "purse/m7", "purse/", "purse.debits/m0", "purse.round/m0"];
    for (call, how) in (0..).zip([Use::Read, Use::Update, Use::Scan, Use::Wait]) {
        ask(&mut world, ATTACKER, call, &names.map(|name| (name, how)));
    }
    world.run(HONEST, debit);
    assert_eq!(world.count(seats(0)[0], Event::PriorityAsked), 0);
}

#[test]
fn priority_holds_up_no_change_to_the_charter() {
    let mut world = world();
    for _ in 0..2 {
        run_to_next_slot(&mut world);
        let terms = world.next_terms(world.now() + ms(50));
        let change = world.propose(terms).submission(HONEST, world.now() + ms(20));
        for (call, (key, _)) in (0..).zip(change.parts[0].1.writes()) {
            ask(&mut world, ATTACKER, call, &[(key.as_str(), Use::Read)]);
        }
        world.save(&change);
        world.run_for(world.charter().begins().since(world.now()));
    }
}

#[test]
fn a_frozen_member_gets_none() {
    let mut world = world();
    let freeze = Request::Freeze(Revocation::of(&world.member_key(ATTACKER)).into());
    make_busy(&mut world, X);
    ask(&mut world, ATTACKER, 0, &[(X, Use::Read)]);
    assert_yields(&mut world, HONEST, blind(X));
    seats(0).into_iter().for_each(|to| world.send(raw(RIVAL), to, freeze.clone()));
    world.run_for(ms(50));
    ask(&mut world, ATTACKER, 0, &[(X, Use::Read)]);
    world.run(HONEST, blind(X));
}

#[test]
fn a_restart_forgets_a_priority_and_not_the_no_that_it_caused() {
    let mut world = world();
    make_busy(&mut world, X);
    ask(&mut world, RIVAL, 0, &[(X, Use::Read)]);
    let (refused, [first, ..]) = (world.build(HONEST, &blind(X)), seats(0));
    hold_finishers(&mut world);
    world.prepare(&refused, [first]);
    assert_eq!(world.vote(first, &refused.header), Some(Decision::Abort));
    world.restart(first);
    world.run_until(|world| world.phase(first) == Some(Phase::Serving));
    world.prepare(&refused, [first]);
    assert_eq!(world.vote(first, &refused.header), Some(Decision::Abort));
    run_to_next_slot(&mut world);
    let later = world.build(HONEST, &blind(X));
    world.prepare(&later, [first]);
    assert_eq!(world.vote(first, &later.header), Some(Decision::Commit));
}

/// Bug 591.
#[test]
fn one_member_closes_32_records_in_a_slot_and_each_other_half_of_the_rest_of_64() {
    let mut world = world();
    for (slot, (members, closed)) in [(1, 32), (1, 32), (2, 48)].into_iter().enumerate() {
        let keys = Vec::from_iter((0..200).map(|it| format!("{GROUP}{slot}-{it}")));
        let writes = keys.iter().map(|key| (key.as_str().into(), put("first"))).collect();
        world.run(HONEST, Draft { writes, ..Draft::default() });
        run_to_next_slot(&mut world);
        [ATTACKER, RIVAL][..members]
            .iter()
            .for_each(|it| world.press((*it, 0), &[(GROUP, Use::Scan)], seats(0)));
        world.run_for(ms(5));
        let writes = Vec::from_iter(keys.iter().map(|key| world.build(HONEST, &blind(key))));
        writes.iter().for_each(|it| world.send(raw(HONEST), seats(0)[0], prepare(it)));
        world.run_for(ms(20));
        let votes = writes.iter().map(|it| world.vote(seats(0)[0], &it.header));
        assert_eq!(votes.filter(|it| *it == Some(Decision::Abort)).count(), closed);
    }
}
