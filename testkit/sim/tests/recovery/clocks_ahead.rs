//! Replicas that boot with their clocks an hour ahead, and are soon set right.

use ledgerline_sim::{World, ms};

use crate::script::*;

fn boot_ahead_and_then_on_time(early: usize) -> World {
    let mut world = with_a_sealed_record();
    for offset_ms in [3_600_000, 0] {
        cast().into_iter().for_each(|replica| world.crash(replica));
        cast()[..early].iter().for_each(|replica| world.set_clock(*replica, offset_ms));
        cast().into_iter().for_each(|replica| world.start(replica));
        world.run_for(ms(8_000));
    }
    world
}

#[test]
fn one_early_clock_does_no_lasting_harm() {
    assert!(saves_within_a_minute(&mut boot_ahead_and_then_on_time(1)));
}

#[test]
#[should_panic(expected = "bug 154:")]
fn nor_do_two() {
    let mut world = boot_ahead_and_then_on_time(2);
    assert!(saves_within_a_minute(&mut world), "bug 154: the other four are fenced for an hour");
}

#[test]
#[should_panic(expected = "bug 155:")]
fn nor_do_four() {
    let mut world = boot_ahead_and_then_on_time(4);
    assert!(saves_within_a_minute(&mut world), "bug 155: the next hour is closed");
}
