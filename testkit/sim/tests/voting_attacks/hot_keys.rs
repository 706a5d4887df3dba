//! Keys that many want at once, and not all of them honestly.

use ledgerline_commit::{Breadth, Done, PARKED_FOR};
use ledgerline_protocol::{Answer, MemberId, Query, Reason, Request, Submission, Target, Version};
use ledgerline_sim::{Rule, Ticket, World, ms, raw};

use super::one_shard;
use crate::script::*;

/// Leaves `key` prepared and undecided until the rule is lifted.
fn block(world: &mut World, key: &str) -> Rule {
    let held = hold_finishers(world);
    let blocker = world.put(ATTACKER, key, "in the way");
    world.prepare(&blocker, seats(0));
    held
}

#[test]
fn an_author_that_is_kept_waiting_gets_an_abort_before_its_deadline() {
    let (mut world, _) = one_shard();
    let held = block(&mut world, X);
    world.set_deadline(HONEST, ms(600));
    let waiter = world.put(HONEST, X, "in a hurry");
    assert_eq!(world.abort_reason(&waiter), Reason::Overtaken);
    world.lift(held);
    world.settle();
}

/// It has no rival, and its author must hear that it is sending too much.
#[test]
fn an_author_whose_quota_is_full_is_told_so_before_its_deadline() {
    let (mut world, all) = one_shard();
    let held = hold_finishers(&mut world);
    for number in 0..2_049 {
        let undecided = world.put(HONEST, &format!("rec/r0/g/{number}"), "takes a permit");
        all.into_iter().for_each(|to| world.send(raw(HONEST), to, prepare(&undecided)));
        if number % 1_000 == 999 {
            world.run_for(ms(2));
        }
    }
    world.run_for(ms(10));
    world.set_deadline(HONEST, ms(400));
    let refused = world.put(HONEST, X, "in a hurry");
    assert_eq!(world.abort_reason(&refused), Reason::Throttled);
    world.lift(held);
    world.settle();
}

#[test]
fn no_one_but_its_author_can_withdraw_a_waiting_transaction() {
    let (mut world, all) = one_shard();
    let held = block(&mut world, X);
    let waiter = world.put(HONEST, X, "patient");
    let ticket = world.start_commit(&waiter);
    world.run_for(ms(20));
    for replica in all {
        world.send(raw(ATTACKER), replica, Request::Withdraw { header: waiter.header.clone() });
    }
    world.run_for(ms(20));
    world.lift(held);
    let done = world.wait(ticket);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

/// Leaves a reader of [`X`] prepared and undecided, and says which version it read.
fn hold_as_a_reader(world: &mut World) -> (Submission, Version) {
    world.run(HONEST, draft([], [(X, put("old"))]));
    let version = world.get(RIVAL, X).version();
    let reader = world.build(RIVAL, &draft([(X, version)], []));
    world.prepare(&reader, seats(0));
    (reader, version)
}

/// Has [`X`] written, and leaves the write prepared or waiting.
fn line_up(world: &mut World, author: MemberId) -> Submission {
    let writer = world.put(author, X, "new");
    world.prepare(&writer, seats(0));
    writer
}

fn start_reading(world: &mut World) -> Ticket {
    let query = Query { target: Target::Key(X.into()), at: None };
    let ticket = world.start_read(MemberId(2), query, Breadth::Narrow);
    world.run_for(ms(5));
    ticket
}

#[track_caller]
fn version_read(world: &mut World, ticket: Ticket) -> Version {
    match world.wait(ticket) {
        Done::Read(Ok(Answer::Entry(entry))) => entry.version(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_read_waits_for_a_write_that_is_itself_waiting_for_a_reader() {
    let (mut world, _) = one_shard();
    let (reader, _) = hold_as_a_reader(&mut world);
    let writer = world.put(HONEST, X, "new");
    world.start_commit(&writer);
    world.run_for(ms(5));

    let ticket = start_reading(&mut world);
    world.commit(&reader);
    assert_eq!(version_read(&mut world, ticket), written_by(&writer));
}

#[test]
fn a_read_outlasts_the_slow_readers_that_a_write_is_waiting_for() {
    let (mut world, _) = one_shard();
    for _ in 0..100 {
        world.run(HONEST, draft([], [(Y, put("quick"))]));
    }
    hold_finishers(&mut world);
    let (reader, _) = hold_as_a_reader(&mut world);
    let writer = line_up(&mut world, HONEST);
    let ticket = start_reading(&mut world);
    world.run_for(world.charter().timing().grace() / 2);
    world.save(&reader);
    world.save(&writer);
    assert_eq!(version_read(&mut world, ticket), written_by(&writer));
}

#[test]
fn no_reader_passes_a_waiting_write_whatever_its_timestamp() {
    let (mut world, _) = one_shard();
    let held = hold_finishers(&mut world);
    let (first, version) = hold_as_a_reader(&mut world);
    let (read_at, reads) = (world.now(), draft([(X, version)], []));
    let writer = line_up(&mut world, HONEST);

    let late = world.build(MemberId(2), &reads);
    let late = world.start_commit(&late);
    let early = world.build_at(MemberId(3), &reads, read_at);
    assert_eq!(world.abort_reason(&early), Reason::Overtaken);
    assert_eq!(world.votes(&writer.header), [None; 6]);

    world.save(&first);
    world.save(&writer);
    assert!(matches!(world.wait(late), Done::Aborted { reason: Some(Reason::StaleRead), .. }));
    world.lift(held);
    world.settle();
}

#[test]
fn a_read_waits_out_a_run_of_updates_but_not_for_ever() {
    for (updates, is_waited_out) in [(3, true), (100, false)] {
        let (mut world, _) = one_shard();
        hold_finishers(&mut world);
        let mut last = line_up(&mut world, HONEST);
        let (asked_at, ticket) = (world.now(), start_reading(&mut world));
        for _ in 0..updates {
            let next = line_up(&mut world, HONEST);
            world.save(&std::mem::replace(&mut last, next));
            assert!(world.done(ticket).is_some() || world.now() < asked_at + PARKED_FOR + ms(50));
        }
        world.save(&last);
        assert_eq!(version_read(&mut world, ticket) == written_by(&last), is_waited_out);
    }
}

#[test]
fn a_row_of_writes_that_abort_holds_a_read_only_until_the_first_has() {
    let (mut world, all) = one_shard();
    hold_finishers(&mut world);
    let (_, version) = hold_as_a_reader(&mut world);
    let first = line_up(&mut world, ATTACKER);
    let ticket = start_reading(&mut world);
    line_up(&mut world, ATTACKER);
    assert!(world.done(ticket).is_none());

    for replica in all {
        world.send(raw(ATTACKER), replica, Request::Withdraw { header: first.header.clone() });
    }
    world.run_for(ms(10));
    assert!(world.done(ticket).is_some());
    assert_eq!(version_read(&mut world, ticket), version);
}
