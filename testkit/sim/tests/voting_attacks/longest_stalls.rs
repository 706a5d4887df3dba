//! An add that is delayed in every way at once: it waits for a key for as long as it may, its acks are then split,
//! and the liar leads its next view.

use std::time::Duration;

use ledgerline_commit::Doubt;
use ledgerline_protocol::{
    Address, Decision, Evidence, Header, Request, ShardId, Submission, Timestamp, Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Packet, Setup, World, ms, raw};

use crate::busy_counters::{balance, longest_pause, run_to, start_reading, totals};
use crate::script::*;

const AWAITED: &str = "rec/r1/g/awaited";

fn is_about_the_stall(packet: &Packet) -> bool {
    matches!(packet.request(), Some(Request::Inquire { header }) if header.shards().eq([ShardId(1)]))
}

/// Two shards with silent liars, whose replicas are so far apart. The attacker is next to all of them.
fn apart_by(round_trips: [Duration; 2]) -> World {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    [0, 1].into_iter().for_each(|shard| world.take_over(seats(shard)[5]));
    world.rule(move |it| match it.from {
        Address::Member { member: ATTACKER, .. } => Fate::Pass,
        _ if is_about_the_stall(it) => Fate::Pass,
        _ if seats(1).into_iter().any(|far| it.involves(far)) => Fate::Delay(round_trips[1] / 2),
        _ => Fate::Delay(round_trips[0] / 2),
    });
    for _ in 0..10 {
        world.run(HONEST, draft([], [(X, put("learns the distance"))]));
    }
    world.run_for(ms(2_000));
    world
}

/// Has an add at `ts` wait in shard 1, behind a row of stalls that ends after `wait`. One replica lacks it.
fn add_behind_stalls(world: &mut World, ts: Timestamp, wait: Duration) -> Header {
    let stall = world.build_at(ATTACKER, &draft([], [(AWAITED, put(""))]), ts - ms(1));
    let held = world.hold_if(is_about_the_stall);
    seats(1).into_iter().for_each(|to| world.send(raw(ATTACKER), to, prepare(&stall)));

    let ([.., lacker, liar], payee) = (seats(0), balance(world, 0));
    let payer = world.account(ATTACKER, ShardId(1));
    let (debit, credit) = ((payer.as_str(), Write::Add(-1)), (payee.as_str(), Write::Add(1)));
    let add = draft([(Y, Version::Absent)], [debit, credit, (AWAITED, put(""))]);
    let mut drawn = std::iter::repeat_with(|| world.build_at(ATTACKER, &add, ts));
    let is_apt = |it: &Header| it.id().leader(1) == liar.seat && it.log_shard() == ShardId(1);
    let add = drawn.find(|it| is_apt(&it.header)).expect("they never end");
    for (shard, part) in &add.parts {
        let prepare = Request::Prepare { header: add.header.clone(), part: part.clone() };
        let shown = shard.replicas().filter(|it| *it != lacker);
        shown.for_each(|to| world.send(raw(ATTACKER), to, prepare.clone()));
    }
    run_to(world, ts + ms(205));
    world.send(raw(ATTACKER), lacker, inquire(&add.header));

    run_to(world, ts + wait);
    let evidence = world.justification(&stall.header, ShardId(1), Decision::Commit);
    let decide = Request::Decide { header: stall.header, evidence: Evidence::Fast(evidence) };
    seats(1).into_iter().for_each(|to| world.send(raw(ATTACKER), to, decide.clone()));
    world.lift(held);
    add.header
}

/// Shows each decision to some of the log shard, as soon as both are justified.
fn split_acks(world: &mut World, header: &Header) {
    world.run_until(|world| seats(1)[..3].iter().all(|it| world.vote(*it, header).is_some()));
    let [commit, abort] = Decision::BOTH.map(|it| world.justification(header, ShardId(0), it));
    for (to, votes) in seats(1).into_iter().zip([&commit, &commit, &commit, &abort, &abort]) {
        let log = Request::Log { header: header.clone(), justification: votes.clone() };
        world.send(raw(ATTACKER), to, log);
    }
    assert!([commit, abort].iter().all(|it| it.verify(header, &mut world.verifier()).is_ok()));
}

/// Stalls an add from the beginning of a cycle, while its counter is read and an honest member writes a key that it has read.
/// Returns what the reader found, and for how long the write was kept from its key.
fn beside_the_slowest_add(round_trips_ms: [u64; 2]) -> (Result<Vec<i128>, Doubt>, Duration) {
    let mut world = apart_by(round_trips_ms.map(ms));
    let (at, counters) = (longest_pause(&world).begins, [balance(&world, 0)]);
    run_to(&mut world, at - ms(70));
    let reader = start_reading(&mut world, at, &counters);
    let mut write = world.build_at(RIVAL, &draft([], [(Y, put(""))]), at + ms(1));
    let mut attempt = world.start_commit(&write);
    // The network adds 2 ms to each round trip.
    let to_spare = 2_000 - 14 * (round_trips_ms[1] + 2);
    let longest_wait = ms((16 * round_trips_ms[1]).min(to_spare).clamp(400, 700));
    let add = add_behind_stalls(&mut world, at, longest_wait - ms(10));
    split_acks(&mut world, &add);

    let is_in = |world: &World, write: &Submission| {
        world.vote(seats(0)[0], &write.header) == Some(Decision::Commit)
    };
    while !is_in(&world, &write) {
        assert!(world.now() < at + ms(10_000), "the write is starved");
        if world.done(attempt).is_some() {
            let ts = world.aim(RIVAL, 1);
            write = world.build_at(RIVAL, &draft([], [(Y, put(""))]), ts);
            attempt = world.start_commit(&write);
        }
        world.run_for(ms(5));
    }
    let kept_out_for = world.now().since(at);
    let read = totals(world.wait(reader));
    // Or its author would not be charged, and nothing would be reserved behind it.
    let is_stuck = seats(0)[..5].iter().any(|it| world.count(*it, Event::Stuck) > 0);
    assert!(!is_stuck || round_trips_ms[0] < round_trips_ms[1], "it passed for stuck");
    (read, kept_out_for)
}

#[test]
fn the_slowest_add_keeps_no_counter_from_being_read_and_no_key_from_being_written() {
    for round_trips_ms in [[0, 0], [10, 10], [0, 25], [30, 30], [40, 40], [50, 50], [70, 70]] {
        let (read, kept_out_for) = beside_the_slowest_add(round_trips_ms);
        assert!(
            read.is_ok() && kept_out_for < ms(2_000),
            "{round_trips_ms:?}: {read:?}, {kept_out_for:?}"
        );
    }
}

#[test]
#[should_panic(expected = "bug 49:")]
fn nor_does_it_keep_a_counter_from_being_read_where_replicas_are_100_ms_apart() {
    let (read, _) = beside_the_slowest_add([100, 100]);
    assert!(read.is_ok(), "bug 49: {read:?}");
}

#[test]
#[should_panic(expected = "bug 49:")]
fn nor_where_it_stalls_in_a_shard_that_is_much_wider_than_its_counters() {
    let (read, _) = beside_the_slowest_add([0, 40]);
    assert!(read.is_ok(), "bug 49: {read:?}");
}
