//! Late messages between replicas, which hold the shard's clock back. To each replica they look like a fast clock.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{Decision, Draft, Header, Submission, Write};
use ledgerline_sim::{Fate, Rule, World, ms};

use crate::script::*;

/// Has the replicas' messages to each other fall so far behind, in order and with no lease lapsing.
fn fall_behind(world: &mut World, delay_ms: u64) -> Rule {
    let delay_by = |world: &mut World, delay_ms| {
        let late = Fate::Delay(ms(delay_ms));
        world.rule(move |packet| if packet.is_between_replicas() { late } else { Fate::Pass })
    };
    for delay_ms in (0..delay_ms).step_by(100) {
        let rule = delay_by(world, delay_ms);
        world.run_for(ms(100));
        world.lift(rule);
    }
    let rule = delay_by(world, delay_ms);
    world.run_for(ms(delay_ms + 1_000));
    rule
}

fn backdated(world: &mut World, key: &str, age: Duration) -> Submission {
    let writes = [(key.into(), Write::Put("late".into()))].into();
    world.build_at(AUTHOR, &Draft { writes, ..Draft::default() }, world.now() - age)
}

fn decide(world: &mut World, header: &Header) -> Option<Decision> {
    world.run_within(ms(60_000), |world| world.outcome(header).is_some());
    world.outcome(header)
}

#[test]
fn behind_slow_links_a_write_is_backdated_by_seconds_at_most() {
    for has_outage in [false, true] {
        let (mut world, [liar, down, ..]) = (with_a_sealed_record(), cast());
        world.take_over(liar);
        if has_outage {
            world.crash(down);
        }
        let slow = fall_behind(&mut world, 12_000);
        let honest = &cast()[1 + usize::from(has_outage)..];
        let late = backdated(&mut world, KEY, ms(12_000));
        let epoch = world.charter().epoch_of(late.header.ts());
        assert!(honest.iter().all(|it| world.health(*it).closed < epoch), "it is still open");

        world.prepare(&late, honest.iter().copied());
        world.back(liar, &late.header, 0, honest.iter().copied());
        world.run_for(ms(1_000));
        for replica in honest {
            assert_ne!(world.vote(*replica, &late.header), Some(Decision::Commit));
        }
        world.lift(slow);
        assert_eq!(decide(&mut world, &late.header), Some(Decision::Abort));
        world.run_for(ms(15_000));
        save(&mut world, KEY, "on time");
        world.settle();
    }
}

/// So a part that a call still waits for, after a pause or in a long queue, is judged as ever.
#[test]
fn a_part_that_comes_within_a_calls_timeout_is_not_backdated() {
    let mut world = with_a_sealed_record();
    let slow = fall_behind(&mut world, 4_500);
    let delayed = backdated(&mut world, KEY, ms(4_990));
    world.prepare(&delayed, cast());
    world.run_for(ms(100));
    assert_eq!(cast().map(|it| world.vote(it, &delayed.header)), [Some(Decision::Commit); 6]);
    world.lift(slow);
    world.settle();
}

#[test]
fn a_fast_clock_does_not_stop_a_shard_of_four() {
    for (kind, lead_ms) in [(LiarKind::Silent, 7_000), (LiarKind::Abort, 3_600_000)] {
        let (mut world, [liar, down, fast, ..]) = (with_a_sealed_record(), cast());
        world.lie(liar, kind);
        world.crash(down);
        world.set_clock(fast, lead_ms);
        world.run_for(ms(3_000));
        for _ in 0..20 {
            let saved = save(&mut world, KEY, "beside three faults");
            assert_eq!(world.vote(fast, &saved), Some(Decision::Commit));
            world.run_for(ms(300));
        }
        world.set_clock(fast, 0);
        world.settle();
    }
}
