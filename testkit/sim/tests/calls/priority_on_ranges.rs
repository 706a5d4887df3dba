//! A hostile reader keeps priority at the whole range in which honest members write.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{Level, MemberId, ShardId, Use};
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, ms, replica};
use rand::RngExt;

use crate::calling::Calls;
use crate::{calls_in, errors};

const HONEST: u16 = 24;

/// So many that none is drawn twice.
const NEW_KEYS: u32 = 1 << 30;

fn setup(shards: u16) -> Setup {
    Setup { shards, members: HONEST + 1, level: Level::THIRD, ..Setup::default() }
}

/// A shard whose replicas take time for their work. It holds 400 calls a second.
fn loaded_shard(liar: LiarKind) -> Calls {
    let job = Duration::from_micros(600);
    let hardware = Hardware { job, sync: ms(4), charges_for_work: true, ..Hardware::default() };
    let mut calls = calls_in(Setup { hardware, ..setup(1) }, 3);
    calls.world.lie(replica(0, 5), liar);
    calls
}

/// Each call writes one of so many `keys` in every shard, while the attacker asks so many of each shard's `replicas`.
/// Returns how many failed, and the longest that one took.
fn harm(mut calls: Calls, (per_s, keys): (u32, u32), replicas: usize) -> (usize, Duration) {
    let shards = Vec::from_iter(calls.world.charter().shards());
    for time in 0..8_000 {
        for shard in shards.iter().filter(|_| time % 500 == 0) {
            let (range, asked) =
                (format!("rec/r{}/own/", shard.0), shard.replicas().take(replicas));
            calls.world.press((MemberId(HONEST), 0), &[(&range, Use::Scan)], asked);
        }
        if calls.random.random_ratio(per_s, 1_000) {
            let [member, key] = [HONEST.into(), keys].map(|it| calls.random.random_range(0..it));
            calls.start(member as u16, shards.iter().map(|it| format!("rec/r{}/own/{key}", it.0)));
        }
        calls.tick();
    }
    assert_eq!(
        calls.world.count(replica(0, 0), Event::YieldedToPriority) > 0,
        replicas > 0 && keys < NEW_KEYS
    );
    let ended = calls.finish();
    let (failed, slowest) = (errors(&ended).len(), ended.iter().map(|it| it.took).max().unwrap());
    println!("{replicas} asked: {failed} of {} failed, and one took {slowest:?}", ended.len());
    (failed, slowest)
}

#[track_caller]
fn assert_only_late(calls: Calls, load: (u32, u32), replicas: usize) {
    let (failed, slowest) = harm(calls, load, replicas);
    assert!(failed == 0 && slowest < ms(2_000), "{failed} failed, and one took {slowest:?}");
}

#[test]
fn writes_in_many_shards_are_only_late() {
    for (round_trip_ms, replicas) in [(10, 6), (70, 2)] {
        assert_only_late(calls_in(setup(8), round_trip_ms), (10, 50), replicas);
    }
}

#[test]
fn so_are_those_of_distant_members_whose_clocks_are_wrong() {
    let mut calls = calls_in(setup(1), 70);
    (0..HONEST).for_each(|it| calls.world.set_member_clock(MemberId(it), i64::from(it) * 20 - 240));
    ShardId(0)
        .replicas()
        .zip(0..)
        .for_each(|(it, seat)| calls.world.set_clock(it, seat * 40 - 100));
    assert_only_late(calls, (50, 250), 6);
}

/// Two replicas split the votes. Bug 591.
#[test]
fn so_are_writes_of_new_keys_at_the_full_rate() {
    for replicas in [2, 6] {
        assert_only_late(loaded_shard(LiarKind::Silent), (400, NEW_KEYS), replicas);
    }
}

#[test]
fn and_at_half_of_it_if_the_liar_helps_to_split_their_votes() {
    assert_only_late(loaded_shard(LiarKind::Abort), (200, NEW_KEYS), 3);
}

#[test]
fn and_at_all_of_it() {
    let failed = |replicas| harm(loaded_shard(LiarKind::Abort), (400, NEW_KEYS), replicas).0;
    assert_eq!(failed(0), 0);
    assert_eq!(failed(3), 0, "split votes cost more than the shard has to spare");
}

#[test]
fn and_so_are_writes_of_busy_keys_that_nearly_fill_a_shard() {
    let failed = |replicas| harm(loaded_shard(LiarKind::Silent), (300, 500), replicas).0;
    assert_eq!(failed(0), 0);
    assert_eq!(failed(6), 0, "the shard saves nothing in two fifths of its time");
}

#[test]
fn even_if_the_liar_helps_to_split_their_votes() {
    assert_eq!(harm(loaded_shard(LiarKind::Abort), (300, 500), 3).0, 0);
}
