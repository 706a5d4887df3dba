//! Readers of records that were sealed before they began, which four replicas confirm.

use std::time::Duration;

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::{Breadth, Done, Doubt};
use ledgerline_protocol::{Answer, Check, Draft, Key, Query, Target, Version};
use ledgerline_replica::Event;
use ledgerline_sim::{Beginning, Setup, Ticket, World, client, ms};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::readers::hold_outcomes;
use crate::script::*;

const FAR: &str = "rec/r1/g/y";

/// A check counts the answers to a reader's own reads only if the first was asked for this recently.
const ANSWERS_COUNT_FOR: Duration = Check::SEALED_SPAN.checked_div(3).unwrap();

fn read(world: &mut World, key: &str) -> (Key, Version) {
    let ticket = start_read(world, key);
    end_read(world, key, ticket)
}

fn start_read(world: &mut World, key: &str) -> Ticket {
    let query = Query { target: Target::Key(key.into()), at: None };
    world.start_read(HONEST, query, Breadth::Narrow)
}

fn end_read(world: &mut World, key: &str, ticket: Ticket) -> (Key, Version) {
    let Done::Read(Ok(Answer::Entry(entry))) = world.wait(ticket) else { panic!("no answer") };
    (key.into(), entry.version())
}

fn confirm(world: &mut World, reads: &[(Key, Version)], from: Beginning) -> Result<(), Doubt> {
    let check = Check::new(world.now(), reads.iter().cloned().collect(), Vec::new());
    let ticket = world.start_check_from(HONEST, check, from);
    let Done::Checked(result) = world.wait(ticket) else { panic!("it is a check") };
    result.map(drop)
}

/// Two shards, each with a record that the honest member knows to be sealed.
fn sealed_records() -> (World, [(Key, Version); 2]) {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    world.run(RIVAL, draft([], [(X, put("old")), (FAR, put("old"))]));
    world.run_for(ms(5_000));
    let reads = [X, FAR].map(|key| read(&mut world, key));
    (world, reads)
}

fn clearances(world: &World) -> u64 {
    seats(0).into_iter().chain(seats(1)).map(|it| world.count(it, Event::ReaderCleared)).sum()
}

#[test]
fn sealed_records_are_confirmed_by_the_two_that_answered_and_two_more() {
    let (mut world, cached) = sealed_records();
    let beginning = world.beginning(HONEST);
    let reads = [X, FAR].map(|key| read(&mut world, key));
    assert_eq!((confirm(&mut world, &reads, beginning), clearances(&world)), (Ok(()), 4));

    let beginning = world.beginning(HONEST);
    assert_eq!((confirm(&mut world, &cached, beginning), clearances(&world)), (Ok(()), 4 + 8));
    world.settle();
}

#[test]
fn attack_20_three_replicas_confirm_a_sealed_record_that_has_been_overwritten() {
    let (mut world, [old, _]) = sealed_records();
    let [a, b, c, _, _, liar] = seats(0);
    world.lie(liar, LiarKind::Forge);
    hold_finishers(&mut world);
    let write = world.put(ATTACKER, X, "has four votes, if the liar likes");
    world.prepare(&write, [a, b, c]);
    world.drop_if(move |it| it.from == client(HONEST) && [a, b, c].iter().any(|to| it.is_to(*to)));

    let beginning = world.beginning(HONEST);
    assert_eq!(confirm(&mut world, &[old], beginning), Err(Doubt::TooFew));
    world.settle();
}

#[test]
fn attack_20_answers_from_before_a_reader_began_confirm_it() {
    let (mut world, [old, _]) = sealed_records();
    (0..20).for_each(|_| drop(read(&mut world, X)));
    world.run(RIVAL, draft([], [(X, put("saved"))]));
    let beginning = world.beginning(HONEST);
    let result = confirm(&mut world, &[old], beginning);
    world.settle();
    assert!(result.is_err());
}

#[test]
fn attack_20_answers_given_beside_a_prepared_write_confirm_a_reader() {
    let (mut world, [old, _]) = sealed_records();
    hold_outcomes(&mut world);
    world.run(RIVAL, draft([], [(X, put("saved"))]));
    let beginning = world.beginning(HONEST);
    (0..8).for_each(|_| assert_eq!(read(&mut world, X), old));
    let result = confirm(&mut world, &[old], beginning);
    world.settle();
    assert!(result.is_err());
}

/// Each read waits for the write, so one after another they are too old to count in any case.
#[test]
fn attack_20_fresh_answers_given_beside_a_prepared_write_confirm_a_reader() {
    let (mut world, [old, _]) = sealed_records();
    hold_outcomes(&mut world);
    world.run(RIVAL, draft([], [(X, put("saved"))]));
    let (beginning, began) = (world.beginning(HONEST), world.now());
    let tickets = [(); 8].map(|()| {
        world.run_for(ms(1));
        start_read(&mut world, X)
    });
    tickets.into_iter().for_each(|ticket| assert_eq!(end_read(&mut world, X, ticket), old));
    assert!(world.now().since(began) < ANSWERS_COUNT_FOR);
    let result = confirm(&mut world, &[old], beginning);
    world.settle();
    assert!(result.is_err());
}

#[test]
fn attack_20_a_record_is_sealed_only_after_its_reader_began() {
    let (mut world, _) = sealed_records();
    let beginning = world.beginning(HONEST);
    let old = (0..20).map(|_| read(&mut world, X)).last().unwrap();
    world.run(RIVAL, draft([], [(X, put("new")), (FAR, put("new"))]));
    world.run_for(ms(5_000));
    // It learns of that seal from both shards.
    let [_, new] = [X, FAR].map(|key| read(&mut world, key));
    let result = confirm(&mut world, &[old, new], beginning);
    world.settle();
    assert!(result.is_err());
}

/// The write is dated in an epoch that is about to close, so the answers from before it still count.
#[test]
fn attack_20_a_record_is_sealed_just_after_its_reader_began() {
    let (mut world, _) = sealed_records();
    let charter = Setup::default().charter();
    let end = charter.end_of(charter.epoch_of(world.now()));
    world.run_for((end + charter.timing().close_after() - ms(400)).since(world.now()));
    let (beginning, began) = (world.beginning(HONEST), world.now());
    let old = (0..20).map(|_| read(&mut world, X)).last().unwrap();
    let both = draft([], [(X, put("new")), (FAR, put("new"))]);
    let write = world.build_at(RIVAL, &both, end - ms(1));
    world.start_commit(&write);
    world.run_for((began + ms(900)).since(world.now()));
    let has_applied = |it| world.health(it).applied >= charter.epoch_of(write.header.ts());
    assert!(seats(0).into_iter().chain(seats(1)).all(has_applied));
    // It learns of that seal from both shards.
    let [_, new] = [X, FAR].map(|key| read(&mut world, key));
    assert_eq!(new.1, Version::Written(write.header.stamp()));
    assert!(world.now().since(began) < ANSWERS_COUNT_FOR);
    let result = confirm(&mut world, &[old, new], beginning);
    world.settle();
    assert!(result.is_err());
}

/// The random simulator's records are seldom left alone for long enough. Here they are, and now and then
/// one is written just before or during a read, with a slow clock and perhaps in part.
#[test]
fn readers_of_sealed_records_are_strict_beside_liars_slow_clocks_and_a_lost_disk() {
    let mut confirmed = 0;
    for (seed, kind) in (0..30).zip(LiarKind::ALL.into_iter().cycle()) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut world = World::new(Setup { seed, shards: 2, ..Setup::default() });
        let keys = Vec::from_iter((0..40).map(|it| Key::from(format!("rec/r{}/g/{it}", it % 2))));
        let writes = |keys: &[Key]| Draft {
            writes: keys.iter().map(|key| (key.clone(), put("new"))).collect(),
            ..Draft::default()
        };
        world.run(RIVAL, writes(&keys));
        world.run_for(ms(5_000));
        (0..2).for_each(|shard| world.lie(seats(shard)[5], kind));
        world.set_member_clock(HONEST, random.random_range(-300..100));
        for turn in 0..100 {
            let read_keys = Vec::from_iter(keys.sample(&mut random, 2).cloned());
            let mut meddle = |world: &mut World| {
                if random.random_bool(0.1) {
                    let ts = world.now() - ms(random.random_range(0..200));
                    let written = &read_keys[random.random_range(0..2)..];
                    let write = world.build_at(ATTACKER, &writes(written), ts);
                    match Misbehaviour::ALL.choose(&mut random).filter(|_| random.random_bool(0.5))
                    {
                        Some(how) => world.misbehave(&write, *how),
                        None => drop(world.start_commit(&write)),
                    }
                }
                world.run_for(ms(random.random_range(0..10)));
            };
            meddle(&mut world);
            if turn == 60 {
                world.wipe(seats(0)[0]);
                world.start(seats(0)[0]);
            }
            let beginning = world.beginning(HONEST);
            let mut reads = Vec::new();
            for key in &read_keys {
                reads.push(read(&mut world, key.as_str()));
                meddle(&mut world);
            }
            confirmed += usize::from(confirm(&mut world, &reads, beginning).is_ok());
        }
        world.settle();
    }
    assert!(confirmed > 1_500, "only {confirmed} of 3,000 were confirmed");
}
