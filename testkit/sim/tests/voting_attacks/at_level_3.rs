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

use ledgerline_protocol::{Draft, Level, ReplicaId, Write};
use ledgerline_sim::{Setup, World, ms};

use crate::script::*;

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

/// With the ticks between two reads.
const MANY_SHARDS: [(u16, usize); 4] = [(6, 17), (12, 5), (12, 7), (16, 5)];

#[test]
fn a_slow_write_in_many_shards_still_takes_at_most_7_attempts() {
    let attempts = MANY_SHARDS
        .map(|(shards, ticks_apart)| much_read::write_slowly(shards, ticks_apart, check_and_press));
    assert!(attempts.iter().all(|it| *it <= 7), "{attempts:?} attempts");
}

/// Its keys have just been deleted, which leaves them absent, and in priority's reach.
#[test]
fn and_so_does_one_of_busy_keys_whenever_it_begins() {
    let attempts = [0, 250, 500, 750].map(|begins_ms| {
        MANY_SHARDS.map(|(shards, ticks_apart)| {
            let mut world = World::new(Setup { shards, ..setup() });
            world.run_for(ms(begins_ms));
            let writes = (0..shards).map(|it| (format!("rec/r{it}/g/x").into(), Write::Delete));
            world.run(RIVAL, Draft { writes: writes.collect(), ..Draft::default() });
            much_read::write_slowly_in(world, ticks_apart, check_and_press)
        })
    });
    assert!(attempts.as_flattened().iter().all(|it| *it <= 7), "bug 594: {attempts:?} attempts");
}
