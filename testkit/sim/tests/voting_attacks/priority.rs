//! What a member's priority can do to others' writes, and what it cannot.

use ledgerline_protocol::{
    Decision, Draft, Kind, Level, MemberId, Phase, Priority, Reason, Request, Revocation,
    TableTerms, Use, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Setup, World, ms, raw, trade_tables};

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

#[test]
fn however_often_it_is_asked_for_it_refuses_only_the_writes_of_400_ms_in_each_second() {
    let mut world = world();
    make_busy(&mut world, X);
    let mut refused = 0;
    for call in 0..60 {
        let next = world.now() + ms(50);
        ask(&mut world, ATTACKER, call, &[(X, Use::Read), (GROUP, Use::Scan)]);
        let write = world.build(HONEST, &blind(X));
        world.commit(&write);
        let is_refused = world.outcome(&write.header) == Some(Decision::Abort);
        assert_eq!(is_refused, write.header.ts().0 % 1_000_000 < 400_000);
        refused += u32::from(is_refused);
        world.run_for(next.since(world.now()));
    }
    assert_eq!(refused, 24);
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

/// The range is what counts as busy, since a scan loses to an insert as it does to an update.
#[test]
fn one_unsealed_write_puts_the_quiet_keys_of_its_range_in_a_scans_reach_and_no_others() {
    let mut world = world();
    make_busy(&mut world, X);
    ask(
        &mut world,
        ATTACKER,
        0,
        &[(GROUP, Use::Scan), ("rec/r0/", Use::Scan), ("rec/", Use::Scan)],
    );
    assert_yields(&mut world, HONEST, blind(Y));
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
fn all_scans_together_refuse_32_writes_of_quiet_keys_in_a_slot_and_any_number_of_busy_ones() {
    let mut world = world();
    make_busy(&mut world, X);
    for slot in 0..2 {
        [ATTACKER, RIVAL].into_iter().for_each(|it| ask(&mut world, it, 0, &[(GROUP, Use::Scan)]));
        let writes = (0..50).map(|it| world.build(HONEST, &blind(&format!("{GROUP}{slot}-{it}"))));
        let writes = Vec::from_iter(writes);
        writes.iter().for_each(|it| world.send(raw(HONEST), seats(0)[0], prepare(it)));
        world.run_for(ms(20));
        let votes = writes.iter().map(|it| world.vote(seats(0)[0], &it.header));
        assert_eq!(votes.filter(|it| *it == Some(Decision::Abort)).count(), 32);
        let busy = world.build(HONEST, &blind(X));
        world.prepare(&busy, [seats(0)[0]]);
        assert_eq!(world.vote(seats(0)[0], &busy.header), Some(Decision::Abort));
        run_to_next_slot(&mut world);
    }
}
