//! A fleet of shared machines: links that are mostly full, and hosts that stand still now and then.
//!
//! Calls may be late or refused meanwhile. But what replicas and clients send because of that must not keep them so.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_client::Error;
use ledgerline_protocol::{MemberId, Party, ShardId};
use ledgerline_sim::{Hardware, Setup, Weather, World, ms, replica};
use rand::{RngExt, SeedableRng};

use crate::calling::{Calls, Ended};
use crate::links::Links;

const SHARDS: u16 = 4;
const MEMBERS: u16 = 24;
const CALLS_PER_S: u32 = 300;

/// The calls take two thirds of this at each replica.
const BYTES_PER_MS: usize = 1_000;

/// The worst host stands still for this share of the time, and the median one for a quarter as much.
const WORST_STALLED: f64 = 0.55;
const LONGEST_STALL: Duration = Duration::from_millis(500);

fn fleet(liar: LiarKind, seed: u64) -> Calls {
    let hardware = Hardware { sync: ms(3), ..Hardware::default() };
    let mut world =
        World::new(Setup { shards: SHARDS, members: MEMBERS, hardware, ..Setup::default() });
    world.set_weather(Weather { latency: ms(2), ..Weather::default() });
    (0..SHARDS).for_each(|shard| world.lie(replica(shard, 5), liar));
    let mut calls = Calls::new(world);
    calls.random = SeedableRng::seed_from_u64(seed);
    calls
}

/// Hosts stall from 1 s to 8 s, and the calls go on until 14 s.
fn ride_out_stalls(liar: LiarKind, seed: u64) {
    let mut calls = fleet(liar, seed);
    let (began, mut links) = (calls.world.now(), Links::new(&mut calls.world, BYTES_PER_MS));
    let replicas = (0..SHARDS).map(ShardId).flat_map(ShardId::replicas).map(Party::Replica);
    let hosts = replicas.chain((0..MEMBERS).map(MemberId).map(Party::Member));
    let hosts =
        Vec::from_iter(hosts.map(|it| (it, WORST_STALLED * calls.random.random::<f64>().powi(2))));
    let mean_stall_ms = LONGEST_STALL.as_millis() as f64 / 3.0;
    for time in 0..19_000 {
        let now = calls.world.now();
        for (host, share) in hosts.iter().filter(|_| (1_000..8_000).contains(&time)) {
            let until = links.stalled_until.entry(*host).or_default();
            if *until <= now && calls.random.random_bool(share / (1.0 - share) / mean_stall_ms) {
                *until = now + LONGEST_STALL.mul_f64(calls.random.random::<f64>().powi(2));
            }
        }
        if time < 14_000 && calls.random.random_ratio(CALLS_PER_S, 1_000) {
            let member = calls.random.random_range(0..MEMBERS);
            let key = |it| format!("rec/r{}/{time}/{it}", calls.random.random_range(0..SHARDS));
            let keys = [0, 1, 2].map(key);
            calls.start(member, keys);
        }
        links.tick(&mut calls.world);
        calls.tick();
    }
    let ended = calls.finish();
    let saved_share = |from, to| {
        let is_due = |it: &&Ended| (ms(from)..ms(to)).contains(&it.called_at.since(began));
        let due = ended.iter().filter(is_due);
        due.clone().filter(|it| it.result.is_ok()).count() as f64 / due.count() as f64
    };
    let (during, after) = (saved_share(1_000, 8_000), saved_share(12_000, 14_000));
    let unknown = ended.iter().filter(|it| matches!(it.result, Err(Error::Unknown { .. }))).count();
    println!("{during:.2} saved in the stalls and {after:.2} after them, with {unknown} unknown");
    assert!(during > 0.6 && after > 0.99 && unknown == 0, "bug 550: seed {seed}");
}

#[test]
fn a_fleet_saves_most_calls_while_its_hosts_stall_and_all_once_that_is_over() {
    (1..3).for_each(|seed| ride_out_stalls(LiarKind::Silent, seed));
}

#[test]
fn so_it_does_beside_liars_of_every_kind() {
    ride_out_stalls(LiarKind::Restless, 3);
}
