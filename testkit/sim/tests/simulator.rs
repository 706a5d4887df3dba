//! A slice of the random simulator, and checks on the simulator itself.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;

use ledgerline_replica::Event;
use ledgerline_sim::planted::{self, repository};
use ledgerline_sim::random;

/// Two or three minutes' work. Only so many cores are counted on, since a large machine is often shared.
const SEEDS_PER_CORE: u64 = 1_000;
const CORES_COUNTED: usize = 8;

#[test]
fn a_slice_of_seeds_passes() {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let seeds = SEEDS_PER_CORE * cores.min(CORES_COUNTED) as u64;
    let sweep = random::sweep(0..seeds, cores, 1, |_| {});
    if let Some(failure) = sweep.failures.first() {
        panic!("{failure}");
    }
    assert_eq!(sweep.passed, seeds);
}

/// The second stretch has a liar and an outage together as well.
#[test]
fn a_slice_of_seeds_that_trade_passes() {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    for first in [random::FIRST_TRADING_SEED, 3 * random::FIRST_TRADING_SEED] {
        let sweep = random::sweep(first..first + SEEDS_PER_CORE, cores, 1, |_| {});
        if let Some(failure) = sweep.failures.first() {
            panic!("{failure}");
        }
    }
}

#[test]
fn a_slice_of_seeds_that_add_shards_passes() {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let firsts = [random::FIRST_GROWING_SEED, random::FIRST_SPLITTING_SEED];
    for first in firsts.into_iter().flat_map(|it| [it, it + random::FIRST_TRADING_SEED]) {
        let sweep = random::sweep(first..first + SEEDS_PER_CORE / 8, cores, 1, |_| {});
        if let Some(failure) = sweep.failures.first() {
            panic!("{failure}");
        }
    }
}

#[test]
fn a_slice_of_seeds_with_itemised_parts_passes() {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let firsts = [0, random::FIRST_TRADING_SEED, random::FIRST_SPLITTING_SEED];
    for first in firsts.map(|it| random::FIRST_LEVEL_3_SEED + it) {
        let sweep = random::sweep(first..first + SEEDS_PER_CORE / 8, cores, 1, |_| {});
        if let Some(failure) = sweep.failures.first() {
            panic!("{failure}");
        }
    }
}

#[test]
fn a_slice_of_seeds_at_the_later_levels_passes() {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (second, third) = (random::SEEDS_OF_A_LEVEL, 2 * random::SEEDS_OF_A_LEVEL);
    let others = (1..8).map(|range| (range * random::FIRST_TRADING_SEED + third, 25));
    for (first, seeds) in [(second, 100), (third, 400)].into_iter().chain(others) {
        let sweep = random::sweep(first..first + seeds, cores, 1, |_| {});
        if let Some(failure) = sweep.failures.first() {
            panic!("{failure}");
        }
    }
}

/// Four replicas work, epochs are short, and each spills all that it may.
#[test]
fn four_decide_although_the_one_that_knows_the_outcome_spills_it() {
    let seed = 1_000_007_007_989;
    if let Some(failure) = random::sweep(seed..seed + 1, 1, 1, |_| {}).failures.first() {
        panic!("{failure}");
    }
}

#[test]
fn an_attack_on_a_region_that_has_yet_to_open_is_left_out() {
    random::run(2_000_917_003_662, false);
}

#[test]
fn a_replica_whose_flush_takes_four_epochs_catches_up() {
    random::run(1_500_917_000_464, false);
}

/// A long sweep fails unless these are reached, and only one seed in a thousand tries.
#[test]
fn a_seed_that_crowds_the_locks_reaches_their_limits() {
    let unreached = random::run(7, false).coverage.unreached(7);
    for event in [Event::Swamped, Event::ScanCutShort] {
        assert!(!unreached.contains(&event.name()), "{} is not reached", event.name());
    }
}

#[test]
fn some_seeds_fill_their_disks() {
    let lacks =
        |seed| random::run(seed, false).coverage.unreached(0).contains(&Event::NoRoom.name());
    assert!(!(0..SEEDS_PER_CORE).all(lacks));
}

#[test]
fn a_seed_runs_the_same_every_time_and_on_any_thread() {
    let run_all = || (0..40).map(|seed| random::run(seed, false)).collect::<Vec<_>>();
    let elsewhere = std::thread::spawn(run_all);
    let here = run_all();
    assert_eq!(here, elsewhere.join().expect("no seed fails"));
    let fingerprints: BTreeSet<u64> = here.iter().map(|summary| summary.fingerprint).collect();
    assert_eq!(fingerprints.len(), here.len(), "every seed is a run of its own");
}

#[test]
fn every_planted_bug_still_applies_to_the_source() {
    let bugs = planted::bugs().unwrap();
    let tests = sources_under(&repository().join("testkit/sim/tests"));
    for bug in &bugs {
        bug.planted().unwrap();
        for test in bug.test.iter().filter_map(|path| path.rsplit("::").next()) {
            assert!(
                tests.contains(&format!("fn {test}(")),
                "{}: there is no test {test}",
                bug.name
            );
        }
    }
    let names: BTreeSet<&str> = bugs.iter().map(|bug| bug.name.as_str()).collect();
    assert_eq!(names.len(), bugs.len(), "every bug has a name of its own");
    assert!(bugs.iter().filter(|bug| bug.test.is_none()).count() >= 15);
}

fn sources_under(path: &std::path::Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| sources_under(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap(),
    }
}
