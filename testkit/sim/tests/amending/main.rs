//! Seeded models of what an amendment can change, among splits, freezes and restarts, with a liar in each shard.
//!
//! `LEDGERLINE_DRAWS` runs more seeds, and `LEDGERLINE_SEED` names the first.

mod rules;
#[path = "../freezing/steps.rs"]
#[allow(dead_code, unused_imports, reason = "the tests of freezing use the rest")]
mod steps;
mod voters;

use std::ops::Range;

use ledgerline_sim::Dice;
use steps::*;

const LIARS: [&str; 6] = ["stale", "forge", "equivocate", "abort", "silent", "restless"];

fn seeds() -> Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("LEDGERLINE_SEED", 0);
    first..first + number("LEDGERLINE_DRAWS", 4)
}

fn world_with_liars(setup: Setup) -> (World, Dice) {
    println!("seed {}", setup.seed);
    let (mut dice, mut world) = (Dice::new(!setup.seed), World::new(setup));
    for shard in shards(&world) {
        let seat = ledgerline_sim::replica(shard.0, dice.within(0..=5));
        world.lie(seat, dice.pick(&LIARS).parse().unwrap());
    }
    (world, dice)
}

fn shards(world: &World) -> Vec<ShardId> {
    world.charter().placing_at(world.now()).shards().collect()
}

fn honest(world: &World, shard: ShardId) -> Vec<ReplicaId> {
    shard.replicas().filter(|it| !world.is_faulty(*it)).collect()
}

/// Cuts a whole shard's power, or takes one replica's disk.
fn restart(world: &mut World, dice: &mut Dice) {
    let shard = dice.pick(&shards(world));
    match dice.chance(0.5) {
        true => shard.replicas().for_each(|it| world.crash_untidily(it)),
        false => world.wipe(dice.pick(&honest(world, shard))),
    }
    shard.replicas().for_each(|it| world.start(it));
    until_serving(world, shard);
}

/// Returns once every honest replica has had time to hear of it.
fn freeze_everywhere(world: &mut World, member: MemberId) {
    let (revocation, holders) = (revocation_of(world, member), honest(world, ShardId(0)));
    courier(world, member, revocation, holders);
    world.run_for(ms(1_000));
}

fn until_all_follow(world: &mut World) {
    until_in_force(world);
    shards(world).into_iter().for_each(|shard| until_serving(world, shard));
}

/// A liar may cost an attempt, and so may a replica that has only just begun to vote.
#[track_caller]
fn eventually(world: &mut World, mut succeeds: impl FnMut(&mut World) -> bool) {
    for _ in 0..20 {
        if succeeds(world) {
            return;
        }
        world.run_for(ms(500));
    }
    panic!("it keeps failing");
}
