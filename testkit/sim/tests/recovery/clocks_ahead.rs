//! Replicas whose clocks are far off, and are soon set right.

use ledgerline_protocol::ReplicaId;
use ledgerline_sim::{World, ms};

use crate::script::*;

const HOUR_MS: i64 = 3_600_000;

/// Restarts `replicas` together, with their clocks so far ahead.
fn boot(world: &mut World, replicas: &[ReplicaId], offset_ms: i64) {
    for replica in replicas {
        world.crash(*replica);
        world.set_clock(*replica, offset_ms);
    }
    replicas.iter().for_each(|replica| world.start(*replica));
}

/// All six restart, and the first few of them are `early`.
fn after_a_power_cut(early: usize) -> World {
    let mut world = with_a_sealed_record();
    boot(&mut world, &cast()[..early], HOUR_MS);
    boot(&mut world, &cast()[early..], 0);
    world.run_for(ms(8_000));
    world
}

fn pause_for_13_s(world: &mut World, replicas: &[ReplicaId]) {
    replicas.iter().for_each(|replica| world.pause(*replica));
    world.run_for(ms(13_000));
    replicas.iter().for_each(|replica| world.resume(*replica));
    world.run_for(ms(2_000));
}

#[track_caller]
fn assert_well_once_set(mut world: World) {
    boot(&mut world, &cast(), 0);
    world.run_for(ms(8_000));
    for health in cast().map(|it| world.health(it)) {
        let barred = health.fence.max(world.charter().end_of(health.closed));
        assert!(barred < world.now(), "{health:?}");
    }
    save(&mut world, KEY, "on time");
    world.settle();
}

#[test]
fn up_to_four_early_clocks_do_no_lasting_harm() {
    (1..=4).map(after_a_power_cut).for_each(assert_well_once_set);
}

#[test]
fn beside_two_the_shard_goes_on_even_without_a_third_replica() {
    let (mut world, [.., down]) = (with_a_sealed_record(), cast());
    world.crash(down);
    boot(&mut world, &cast()[..2], HOUR_MS);
    boot(&mut world, &cast()[2..5], 0);
    world.run_for(ms(8_000));
    save(&mut world, KEY, "meanwhile");
    assert_well_once_set(world);
}

#[test]
fn nor_does_it_matter_in_which_order_they_boot() {
    for early in (0..64_u32).filter(|seats| (2..=4).contains(&seats.count_ones())) {
        let mut world = with_a_sealed_record();
        cast().into_iter().for_each(|replica| world.crash(replica));
        for (seat, replica) in cast().into_iter().enumerate() {
            boot(&mut world, &[replica], HOUR_MS * i64::from(early >> seat & 1));
            world.run_for(ms(3_000));
        }
        assert_well_once_set(world);
    }
}

#[test]
fn a_shard_keeps_its_time_while_four_restart_in_turn_with_early_clocks() {
    let mut world = with_a_sealed_record();
    for replica in &cast()[..4] {
        boot(&mut world, &[*replica], HOUR_MS);
        world.run_for(ms(20_000));
        save(&mut world, KEY, "meanwhile");
    }
    pause_for_13_s(&mut world, &cast()[4..5]);
    assert_well_once_set(world);
}

#[test]
#[should_panic(expected = "bug 155:")]
fn and_while_three_clocks_leap_under_running_replicas() {
    let mut world = with_a_sealed_record();
    cast()[..3].iter().for_each(|replica| world.set_clock(*replica, HOUR_MS));
    world.run_for(ms(20_000));
    let closed = world.charter().end_of(world.health(cast()[5]).closed);
    assert!(closed < world.now(), "bug 155: the leap is followed");
    save(&mut world, KEY, "meanwhile");
    assert_well_once_set(world);
}

#[test]
fn a_third_early_replica_does_not_start_before_it_hears_a_slow_one() {
    let (mut world, [slow, _, third, ..]) = (after_a_power_cut(2), cast());
    let delay = world.hold_if(move |packet| packet.is_from(slow) && packet.is_to(third));
    world.run_for(world.hop());
    boot(&mut world, &[third], HOUR_MS);
    world.run_for(ms(800));
    world.lift(delay);
    world.run_for(ms(8_000));
    assert_well_once_set(world);
}

#[test]
fn a_start_waits_for_late_clocks_no_longer_than_they_are_late() {
    let (mut world, [late, _down, r, ..]) = (with_a_sealed_record(), cast());
    cast().into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(30_000));
    boot(&mut world, &[late], -20_000);
    boot(&mut world, &cast()[2..], 0);
    assert!(world.run_within(ms(20_000), |world| has_started(world, r)));
}

/// Slow links look the same.
#[test]
fn late_clocks_hold_no_running_shard_back_after_a_pause() {
    for (late, dead) in [(2, 0), (1, 2)] {
        let mut world = with_a_sealed_record();
        world.run_for(ms(20_000));
        boot(&mut world, &cast()[..late], -12_000);
        world.run_for(ms(3_000));
        cast()[6 - dead..].iter().for_each(|replica| world.crash(*replica));
        pause_for_13_s(&mut world, &cast()[3..6 - dead]);
        save(&mut world, KEY, "after the pause");
        assert_well_once_set(world);
    }
}

#[test]
fn two_clocks_that_are_behind_what_is_closed_hold_no_one_back() {
    let mut world = with_a_sealed_record();
    world.run_for(ms(60_000));
    boot(&mut world, &cast()[..2], -50_000);
    boot(&mut world, &cast()[2..], 0);
    let booted = world.now();
    world.run_for(ms(3_000));
    assert!(cast().iter().all(|replica| world.health(*replica).fence > booted));
    save(&mut world, KEY, "meanwhile");
    assert_well_once_set(world);
}

/// To each replica this is the very run in which four are early.
#[test]
fn two_clocks_that_stood_still_in_an_outage_hold_the_shard_until_one_is_set() {
    let mut world = with_a_sealed_record();
    cast().into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(60_000));
    boot(&mut world, &cast()[..2], -60_000);
    boot(&mut world, &cast()[2..], 0);
    world.run_for(ms(8_000));
    assert!(!cast().iter().any(|replica| has_started(&world, *replica)));

    world.set_clock(cast()[0], 0);
    world.run_for(ms(3_000));
    save(&mut world, KEY, "beside one late clock");
    assert_well_once_set(world);
}

/// To the five, this is an outage of an hour, after which the liar shows an old time. They must go on then.
#[test]
fn after_five_early_clocks_a_shard_waits_for_their_time_and_has_lost_nothing() {
    let mut world = after_a_power_cut(5);
    boot(&mut world, &cast(), 0);
    world.run_for(ms(8_000));
    assert!(!saves_within_a_minute(&mut world), "the next hour is closed");

    cast().into_iter().for_each(|replica| world.crash(replica));
    world.run_for(ms(HOUR_MS as u64));
    boot(&mut world, &cast(), 0);
    world.run_for(ms(8_000));
    assert_eq!(value_at(&mut world, cast()[5], KEY).as_deref(), Some("saved"));
    save(&mut world, KEY, "on time");
    world.settle();
}
