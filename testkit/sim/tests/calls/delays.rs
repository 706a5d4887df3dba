//! Answers that come later than they used to, from a shard that is all but idle.

use std::ops::Range;

use ledgerline_client::Error;
use ledgerline_protocol::{Level, Phase, ShardId};
use ledgerline_sim::{Fate, Setup, Weather, World, ms, replica};

use crate::calling::Calls;
use crate::errors;

/// One at the level that has replicas' reports, and one at the level where a client has only its round trips.
fn worlds() -> [World; 2] {
    [Level::THIRD, Level::SECOND].map(|level| World::new(Setup { level, ..Setup::default() }))
}

/// One member makes 50 calls a second, on keys of their own.
fn offer(calls: &mut Calls, milliseconds: Range<u32>) {
    for time in milliseconds {
        if time % 20 == 0 {
            calls.start(0, [format!("rec/r0/own/{time}")]);
        }
        calls.tick();
    }
}

fn failures(world: World, change: impl FnOnce(&mut World)) -> usize {
    let mut calls = Calls::new(world);
    offer(&mut calls, 0..2_000);
    change(&mut calls.world);
    offer(&mut calls, 2_000..20_000);
    errors(&calls.finish()).len()
}

#[test]
fn no_call_is_shed_once_a_quorum_needs_clocks_that_are_behind_by_less_than_the_skew() {
    let [agreeing, apart] = [0, -240].map(|offset_ms| {
        worlds().map(|mut world| {
            (0..2).for_each(|seat| world.set_clock(replica(0, seat), offset_ms));
            world.run_for(ms(2_000));
            failures(world, |world| world.kill(replica(0, 2)))
        })
    });
    assert_eq!(agreeing, [0, 0]);
    assert_eq!(apart, [0, 0], "bugs 171 and 520: the skew is taken for a queue");
}

#[test]
fn nor_once_the_route_has_become_longer() {
    for latency in [ms(80), ms(100), ms(120)] {
        let longer = Weather { latency, ..Weather::default() };
        let failed = worlds().map(|it| failures(it, |world| world.set_weather(longer)));
        assert_eq!(failed, [0, 0], "bugs 171 and 520: {latency:?} are taken for a queue");
    }
}

#[test]
fn nor_just_after_every_replica_has_restarted() {
    let [reporting, _] = worlds();
    assert_eq!(failures_after_a_restart(reporting), 0, "bug 173: calls failed beside all six");
}

#[test]
#[should_panic(expected = "bug 520:")]
fn nor_then_at_a_level_that_has_no_reports() {
    let [_, unreporting] = worlds();
    let failed = failures_after_a_restart(unreporting);
    assert!(failed <= 30, "{failed} of 150 failed, as if the delay were never learned");
    assert_eq!(failed, 0, "bug 520: calls are shed until the delay has stood still");
}

/// Each then takes 300 ms to answer for a while, as one does whose caches are cold and whose machine is busy.
fn failures_after_a_restart(world: World) -> usize {
    let mut calls = Calls::new(world);
    offer(&mut calls, 0..2_000);
    ShardId(0).replicas().for_each(|it| calls.world.restart(it));
    let slowness =
        calls.world.rule(|it| if it.reply().is_some() { Fate::Delay(ms(300)) } else { Fate::Pass });
    offer(&mut calls, 2_000..4_000);
    assert!(ShardId(0).replicas().all(|it| calls.world.phase(it) == Some(Phase::Serving)));
    let served_at = calls.world.now();
    offer(&mut calls, 4_000..7_000);
    calls.world.lift(slowness);
    let mut ended = calls.finish();
    ended.retain(|call| call.called_at >= served_at);
    errors(&ended).len()
}

#[test]
fn calls_on_keys_of_their_own_do_not_blame_rivals_for_a_shard_that_stood_still() {
    let mut calls = Calls::new(World::new(Setup { shards: 2, ..Setup::default() }));
    calls.world.set_weather(Weather { latency: ms(30), jitter: ms(30), ..Weather::default() });
    for time in 0..3_800 {
        if time == 1_100 {
            ShardId(1).replicas().for_each(|it| calls.world.pause(it));
        }
        if time % 5 == 0 && (900..1_200).contains(&time) {
            calls.start(0, [0, 1].map(|region| format!("rec/r{region}/own/{time}")));
        }
        calls.tick();
    }
    ShardId(1).replicas().for_each(|it| calls.world.resume(it));
    let errors = errors(&calls.finish());
    assert!(!errors.contains(&Error::Conflict), "bug 394: a withdrawal passes for a lost race");
}
