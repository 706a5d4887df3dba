//! What a part costs a replica, in allocations. Real replicas settle claims in one thread, on virtual time.
//!
//! It also prints each stage's time, which makes it a quiet benchmark and a target for a profiler:
//! `RATE=2400 cargo test --release --workspace --test allocations -- --nocapture`.

mod claims;
mod meter;
mod rig;

use std::env;

use meter::Stage;
use rig::Rig;

/// The most allocations that each stage may make for a part, with its share of reads, ticks and seals.
const BUDGETS: [(Stage, f64); 5] = [
    (Stage::Decode, 16.0),
    (Stage::Step, 12.0),
    (Stage::Jobs, 6.0),
    (Stage::Log, 1.0),
    (Stage::Sign, 8.0),
];

fn setting(name: &str, default: u32) -> u32 {
    env::var(name).map_or(default, |it| it.parse().expect("a setting is a number"))
}

#[test]
fn a_part_takes_few_allocations() {
    let (rate, seconds) = (setting("RATE", 600), setting("RUN_SECONDS", 24));
    let mut rig = Rig::ready();
    rig.run(rate, seconds / 2);
    meter::take();
    let parts = rig.run(rate, seconds / 2) as f64;
    assert!(parts > f64::from(rate * seconds / 2 * 6), "only {parts} parts were saved");

    let costs = meter::take();
    println!("| stage | allocations | bytes | µs | longest, ms |");
    for (stage, _) in BUDGETS {
        let cost = costs[stage as usize];
        let [allocations, bytes, us] =
            [cost.allocations, cost.bytes, cost.time.as_micros() as usize]
                .map(|it| it as f64 / parts);
        let longest = cost.longest.as_secs_f64() * 1e3;
        println!("| {stage:?} | {allocations:.2} | {bytes:.0} | {us:.2} | {longest:.1} |");
    }
    for (stage, most) in BUDGETS {
        let allocations = costs[stage as usize].allocations as f64 / parts;
        assert!(allocations <= most, "{stage:?} makes {allocations:.2} allocations for a part");
    }
}
