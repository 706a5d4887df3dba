//! The scripts on busy keys once more, at the level that has priority.

#![allow(clippy::duplicate_mod, reason = "each copy takes its setup from its parent")]

#[path = "busy_counters.rs"]
mod busy_counters;
#[path = "distant_calls.rs"]
mod distant_calls;
#[path = "hostile_payers.rs"]
mod hostile_payers;
#[path = "hot_keys.rs"]
mod hot_keys;
#[path = "longest_stalls.rs"]
mod longest_stalls;
#[path = "much_read.rs"]
mod much_read;
#[path = "readers.rs"]
mod readers;
#[path = "reserving.rs"]
mod reserving;
#[path = "turns.rs"]
mod turns;

use ledgerline_protocol::{Draft, Level, ReplicaId};
use ledgerline_sim::{Setup, World};

use crate::script::{ATTACKER, seats};

fn setup() -> Setup {
    Setup { level: Level::THIRD, ..Setup::default() }
}

fn one_shard() -> (World, [ReplicaId; 6]) {
    (World::new(setup()), seats(0))
}

fn check_and_press(world: &mut World, reads: Draft) {
    much_read::press(world, ATTACKER);
    much_read::check(world, reads);
}

/// Each attempt takes 300 ms, so a slot can hold two.
#[test]
fn a_hostile_readers_priority_costs_a_slow_write_one_slot() {
    let attempts = much_read::write_slowly(1, 10, check_and_press);
    assert!(attempts <= 2 + 2, "{attempts}");
}

#[test]
fn experiment() {
    for read in [much_read::check, check_and_press] {
        println!("ATTEMPTS {:?}", [(1, 10), (6, 17), (12, 5), (12, 7), (16, 5)].map(|(shards, ticks_apart)| much_read::write_slowly(shards, ticks_apart, read)));
    }
}

#[test]
fn a_slow_write_in_many_shards_still_takes_at_most_7_attempts() {
    let attempts = [(6, 17), (12, 5), (12, 7), (16, 5)]
        .map(|(shards, ticks_apart)| much_read::write_slowly(shards, ticks_apart, check_and_press));
    assert!(attempts.iter().all(|it| *it <= 7), "bug 594: {attempts:?} attempts");
}
