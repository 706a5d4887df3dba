//! An add that is delayed in every way at once: it waits for a key for as long as it may, the liar then splits
//! its first round, and leads the first round that has a leader.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_commit::Doubt;
use ledgerline_protocol::{
    Address, Decision, Header, MemberId, Request, ShardId, Statement, Submission, Timestamp,
    Version, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms, raw};

use super::busy_counters::{balance, longest_pause, run_to, start_reading, totals};
use super::setup;
use crate::script::*;

const AWAITED: &str = "rec/r1/g/awaited";

/// A part may not wait for long behind one of its own author's.
const ACCOMPLICE: MemberId = MemberId(6);

/// Two shards with liars that send only heartbeats, whose replicas are so far apart. The attacker is next to all of them.
/// The replicas hear only votes on a transaction of the time that is put in the cell.
fn apart_by(round_trips: [Duration; 2], stalled: Rc<Cell<Timestamp>>) -> World {
    let mut world = World::new(Setup { shards: 2, ..setup() });
    let liars = [0, 1].map(|shard| seats(shard)[5]);
    liars.into_iter().for_each(|liar| world.corrupt(liar));
    world.only_heartbeats(move |it| liars.into_iter().any(|liar| it.is_from(liar)));
    world.withhold(move |_, it| {
        !matches!(it, Statement::Vote { .. }) && it.stamp().is_some_and(|of| of.ts == stalled.get())
    });
    world.rule(move |it| match it.from {
        Address::Member { member: ATTACKER | ACCOMPLICE, .. } => Fate::Pass,
        _ if seats(1).into_iter().any(|far| it.involves(far)) => Fate::Delay(round_trips[1] / 2),
        _ => Fate::Delay(round_trips[0] / 2),
    });
    for _ in 0..10 {
        world.run(HONEST, draft([], [(X, put("learns the distance"))]));
    }
    world.run_for(ms(2_000));
    world
}

/// Has an add at `ts` wait in shard 1, behind a row of stalls that ends after `wait` at three replicas.
/// The other two wait in vain.
fn add_behind_stalls(world: &mut World, ts: Timestamp, wait: Duration) -> Header {
    let stall = world.build_at(ACCOMPLICE, &draft([], [(AWAITED, put(""))]), ts - ms(1));
    seats(1).into_iter().for_each(|to| world.send(raw(ACCOMPLICE), to, prepare(&stall)));

    let ([a, b, c, .., liar], payee) = (seats(1), balance(world, 0));
    let payer = world.account(ATTACKER, ShardId(1));
    let (debit, credit) = ((payer.as_str(), Write::Add(-1)), (payee.as_str(), Write::Add(1)));
    let add = draft([(Y, Version::Absent)], [debit, credit, (AWAITED, put(""))]);
    let mut drawn = std::iter::repeat_with(|| world.build_at(ATTACKER, &add, ts));
    let add = drawn.find(|it| it.header.id().leader(3) == liar.seat).expect("they never end");
    for (shard, part) in &add.parts {
        let prepare = Request::Prepare { header: add.header.clone(), part: part.clone() };
        shard.replicas().for_each(|to| world.send(raw(ATTACKER), to, prepare.clone()));
    }

    // The first of them gets a head start, so that it is also the first to give up.
    run_to(world, ts + wait - ms(10));
    world.announce(&stall.header, Decision::Commit, [c]);
    world.announce(&stall.header, Decision::Commit, [a, b]);
    add.header
}

/// The liar completes round 0 for two replicas, but only once the third that voted yes has given it up.
fn split_round_0(world: &mut World, header: &Header) {
    let ([a, b, c, .., liar], stamp) = (seats(1), header.stamp());
    world.run_until(|world| world.votes_of(c, header) == [0, 1]);
    world.speak(liar, [a, b], [Statement::Vote { stamp, round: 0 }]);
}

/// The liar then completes round 1 for the other three, once those two have given it up.
fn split_rounds_0_and_1(world: &mut World, header: &Header) {
    split_round_0(world, header);
    let ([a, b, c, d, e, liar], stamp) = (seats(1), header.stamp());
    world.run_until(|world| [a, b].iter().all(|it| world.votes_of(*it, header).contains(&2)));
    world.speak(liar, [c, d, e], [Statement::Vote { stamp, round: 1 }]);
}

fn beside_the_slowest_add(round_trips_ms: [u64; 2]) -> (Result<Vec<i128>, Doubt>, Duration) {
    let (world, read, kept_out_for) = beside_a_split_add(round_trips_ms, split_round_0);
    // Or its author would not be charged, and nothing would be reserved behind it.
    let is_stuck = seats(0)[..5].iter().any(|it| world.count(*it, Event::Stuck) > 0);
    assert!(!is_stuck || round_trips_ms[0] < round_trips_ms[1], "it passed for stuck");
    (read, kept_out_for)
}

/// Stalls an add from the beginning of a cycle, while its counter is read and an honest member writes a key that it has read.
/// Returns what the reader found, and for how long the write was kept from its key.
fn beside_a_split_add(
    round_trips_ms: [u64; 2],
    split: fn(&mut World, &Header),
) -> (World, Result<Vec<i128>, Doubt>, Duration) {
    let stalled = Rc::default();
    let mut world = apart_by(round_trips_ms.map(ms), Rc::clone(&stalled));
    let (at, counters) = (longest_pause(&world).begins, [balance(&world, 0)]);
    stalled.set(at - ms(1));
    run_to(&mut world, at - ms(70));
    let reader = start_reading(&mut world, at, &counters);
    let mut write = world.build_at(RIVAL, &draft([], [(Y, put(""))]), at + ms(1));
    let mut attempt = world.start_commit(&write);
    // The network adds 2 ms to each round trip.
    let to_spare = 2_000 - 6 * (round_trips_ms[1] + 2);
    let longest_wait = ms((10 * round_trips_ms[1]).min(to_spare).clamp(400, 800));
    let add = add_behind_stalls(&mut world, at, longest_wait - ms(10));
    split(&mut world, &add);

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
    println!("{round_trips_ms:?}: kept out for {kept_out_for:?}");
    (world, read, kept_out_for)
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
fn nor_does_it_keep_a_counter_from_being_read_where_replicas_are_100_ms_apart() {
    let (read, _) = beside_the_slowest_add([100, 100]);
    assert!(read.is_ok(), "bug 49: {read:?}");
}

#[test]
fn nor_where_it_stalls_in_a_shard_that_is_much_wider_than_its_counters() {
    let (read, _) = beside_the_slowest_add([0, 40]);
    assert!(read.is_ok(), "{read:?}");
}

/// The finishers in the counter's shard must outlast the add's wait in the other.
#[test]
fn nor_where_that_is_twice_as_wide_as_one_of_50_ms() {
    let (read, _) = beside_the_slowest_add([50, 100]);
    assert!(read.is_ok(), "{read:?}");
}

#[test]
fn nor_does_it_keep_a_key_from_being_written_where_replicas_are_100_ms_apart() {
    let (_, kept_out_for) = beside_the_slowest_add([100, 100]);
    assert!(kept_out_for < ms(2_000), "the write was kept out for {kept_out_for:?}");
}

#[test]
fn nor_where_they_are_150_ms_apart() {
    let (_, kept_out_for) = beside_the_slowest_add([150, 150]);
    assert!(kept_out_for < ms(2_000), "bug 142: the write was kept out for {kept_out_for:?}");
}

#[test]
#[should_panic(expected = "bug 142:")]
fn nor_does_one_whose_second_round_is_split_too_keep_a_key_from_being_written() {
    let (.., kept_out_for) = beside_a_split_add([150, 150], split_rounds_0_and_1);
    assert!(kept_out_for < ms(2_000), "bug 142: the write was kept out for {kept_out_for:?}");
}

#[test]
#[should_panic(expected = "bug 49:")]
fn nor_does_that_one_keep_a_counter_from_being_read() {
    let (_, read, _) = beside_a_split_add([100, 100], split_rounds_0_and_1);
    assert!(read.is_ok(), "bug 49: {read:?}");
}
