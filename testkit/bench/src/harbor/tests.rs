//! That a schedule is the workload that `testkit/bench/README.md` describes.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use foldhash::{HashMap, HashSet};
use ledgerline_adversary::Raid;
use ledgerline_protocol::{Key, MemberId, Use};

use super::*;
use crate::job::{Arrival, Job, Load, Work};
use crate::rig::charter_of;

static CHARTER: LazyLock<Arc<Charter>> = LazyLock::new(|| charter_of(16, 340));

/// Big enough for its shares to be good to a few tenths of a percent.
static PLAIN: LazyLock<Job> = LazyLock::new(|| workload().draw(&CHARTER, 0).unwrap());

static ATTACKED: LazyLock<Job> = LazyLock::new(|| {
    Workload { hostile_members: 34, hostile_percent: 6.0, ..workload() }.draw(&CHARTER, 0).unwrap()
});

fn workload() -> Workload {
    Workload {
        rate: 10_000.0,
        surge: 1.0,
        duration_us: 30_000_000,
        seed: 1,
        patients: 1_000_000,
        document_bytes: 1_000,
        backlog: 0,
        archive: Archive::default(),
        hostile_members: 0,
        hostile_percent: 0.0,
        hostile_burst: 0,
        attacks: Attack::all(),
        probes: false,
        pseudonyms: Vec::new(),
    }
}

fn tasks(job: &Job) -> impl Iterator<Item = (&Arrival, Task)> {
    job.arrivals.iter().filter_map(|arrival| match arrival.work {
        Work::Harbor(task) => Some((arrival, task)),
        _ => None,
    })
}

/// How often each thing comes up, in percent, in the things' order.
fn shares<T: Ord>(things: impl Iterator<Item = T>) -> Vec<f64> {
    let mut counts = BTreeMap::<T, f64>::new();
    things.for_each(|thing| *counts.entry(thing).or_default() += 1.0);
    let total: f64 = counts.values().sum();
    counts.values().map(|count| 100.0 * count / total).collect()
}

#[track_caller]
fn assert_near(found: &[f64], expected: &[f64], within: f64) {
    let near =
        found.iter().zip(expected).all(|(found, expected)| (found - expected).abs() < within);
    assert!(near && found.len() >= expected.len(), "{found:?}");
}

fn stage_number(task: Task) -> u8 {
    match task.stage {
        Stage::Submit { .. } => 0,
        Stage::Adjudicate { .. } => 1,
        Stage::Pay => 2,
        Stage::Coordinate { .. } => 3,
    }
}

#[test]
fn honest_traffic_has_its_rate_mix_and_skew_with_or_without_an_attack() {
    for job in [&*PLAIN, &*ATTACKED] {
        let at_stage = |number| tasks(job).filter(move |(_, task)| stage_number(*task) == number);
        assert_near(&[tasks(job).count() as f64], &[300_000.0], 2_000.0);
        let mix = shares(tasks(job).map(|(_, task)| stage_number(task)));
        assert_near(&mix, &[40.0, 35.0, 20.0, 5.0], 0.5);
        let insurers = shares(at_stage(1).map(|(arrival, _)| arrival.member));
        assert_near(&insurers, &[16.0, 12.0, 12.0, 9.0, 8.0, 1.3], 1.0);
        let hospitals = shares(at_stage(0).map(|(arrival, _)| arrival.member));
        assert_near(&[(hospitals[0] / hospitals[9]).log10()], &[0.8], 0.05);
        let patients = shares(at_stage(0).map(|(_, task)| task.claim.plan.patient >= 10_000));
        assert_near(&patients, &[24.0], 1.0);
    }
}

#[test]
fn arrivals_are_poisson_and_documents_have_their_mean() {
    let gaps = PLAIN.arrivals.windows(2).map(|pair| pair[1].due_us - pair[0].due_us);
    assert_near(&shares(gaps.map(|gap_us| gap_us < 100)), &[100.0 / std::f64::consts::E], 0.5);
    let sizes = tasks(&PLAIN).filter_map(|(_, task)| match task.stage {
        Stage::Submit { bytes } | Stage::Adjudicate { bytes } => Some(f64::from(bytes)),
        _ => None,
    });
    let sizes: Vec<f64> = sizes.collect();
    assert_near(&[sizes.iter().sum::<f64>() / sizes.len() as f64], &[1_000.0], 10.0);
}

#[test]
fn most_transactions_cross_shards() {
    let crosses = |(_, task): (_, Task)| {
        let (names, shard) = (&PLAIN.names, |key: Key| CHARTER.locate(&key).unwrap().shard);
        let claim = names.claim(task.claim);
        let other = match task.stage {
            Stage::Submit { .. } | Stage::Adjudicate { .. } => claim.contract().key(),
            Stage::Pay => ledgerline_harbor::account_key(&claim.payer),
            Stage::Coordinate { secondary } => {
                assert!(secondary.region != task.claim.plan.region);
                names.plan(secondary).coverage_key()
            }
        };
        shard(claim.status_key()) != shard(other)
    };
    assert!(shares(tasks(&PLAIN).map(crosses))[1] > 70.0);
}

#[test]
fn each_stage_comes_once_and_well_after_the_one_that_it_needs() {
    for job in [&*PLAIN, &*ATTACKED] {
        let (mut ready_us, mut plans, mut contracts) =
            (HashMap::default(), HashSet::default(), HashSet::default());
        for (_, load) in &job.loads {
            assert!(match *load {
                Load::Harbor(Record::Plan(plan)) => plans.insert(plan),
                Load::Harbor(Record::Acceptance { payer, provider }) =>
                    contracts.insert((payer, provider)),
                Load::Harbor(Record::Claim { claim, .. }) =>
                    ready_us.insert((claim, 0), 0).is_none(),
                Load::Harbor(Record::Approval { claim, .. }) =>
                    ready_us.insert((claim, 1), 0).is_none(),
                _ => true,
            });
        }
        for (arrival, task @ Task { claim, stage }) in tasks(job) {
            let number = stage_number(task);
            assert!(number == 0 || ready_us[&(claim, (number - 1).min(1))] <= arrival.due_us);
            assert!(ready_us.insert((claim, number), arrival.due_us + 6_000_000).is_none());
            assert!(match stage {
                Stage::Pay => true,
                Stage::Coordinate { secondary } => plans.contains(&secondary),
                _ =>
                    plans.contains(&claim.plan)
                        && contracts.contains(&(claim.plan.payer, claim.provider)),
            });
        }
    }
}

#[test]
fn hostile_members_send_their_share_at_keys_that_they_may_use_and_nothing_else() {
    let hostile = ATTACKED.hostile();
    assert_eq!(hostile.len(), 34);
    let holding = ATTACKED.arrivals.iter().filter(|arrival| hostile.contains(&arrival.member));
    let raids = ATTACKED.raids.iter().filter(|it| it.raid != Raid::Priority);
    let raiding: f64 = raids.clone().map(|raiding| 30.0 * raiding.per_s).sum();
    let all = ATTACKED.arrivals.len() as f64 + raiding;
    assert_near(&[100.0 * (holding.clone().count() as f64 + raiding) / all], &[6.0], 0.2);
    // Part-timers finish two in three, and share the third among the five ways to stall.
    let ways = shares(holding.map(|arrival| arrival.misbehave));
    assert_near(&ways, &[11.1, 17.8, 17.8, 17.8, 17.8, 17.8], 1.0);
    assert_near(&shares(raids.map(|raiding| raiding.raid)), &[20.0; 5], 0.1);
    assert!(tasks(&ATTACKED).all(|(arrival, _)| !hostile.contains(&arrival.member)));
    let mut writes = 0;
    for arrival in &ATTACKED.arrivals {
        let Work::Contend(key) = &arrival.work else { continue };
        let (key, member) = (Key::from(key.as_str()), CHARTER.member(MemberId(arrival.member)));
        let location = CHARTER.locate(&key).unwrap();
        assert!(location.may_read(member));
        assert!(location.kind().is_counter() || location.may_write(member));
        writes += usize::from(!location.kind().is_counter());
    }
    assert!(writes > 1_000);
}

#[test]
fn every_hostile_member_also_asks_for_priority_at_ranges_that_it_may_scan_in_every_shard() {
    let raids = Vec::from_iter(ATTACKED.raids.iter().filter(|it| it.raid == Raid::Priority));
    assert_eq!(raids.len(), 34);
    for raiding in raids {
        let member = CHARTER.member(MemberId(raiding.member));
        let ranges = raiding.targets[1..].iter().map(|it| Use::Scan.target(&it.as_str().into()));
        let located = ranges.map(|range| range.locate(&CHARTER, Some(member)).unwrap());
        let shards = HashSet::from_iter(located.filter_map(|(shard, may)| may.then_some(shard)));
        assert_eq!(shards.len(), 16);
    }
}

#[test]
fn the_seed_decides_the_schedule_and_the_run_decides_the_keys() {
    let small = Workload { rate: 10.0, patients: 100, ..workload() };
    let draw = |seed, run| Workload { seed, ..small.clone() }.draw(&CHARTER, run).unwrap();
    assert_eq!(draw(1, 0).arrivals, draw(1, 7).arrivals);
    assert_ne!(draw(1, 0).arrivals, draw(2, 0).arrivals);
    let first_key = |job: Job| job.names.claim(tasks(&job).next().unwrap().1.claim).claim_key();
    assert_ne!(first_key(draw(1, 0)), first_key(draw(1, 7)));
}

#[test]
fn old_and_light_calls_have_their_shares_and_only_missing_documents_are_loaded() {
    let archive = Archive { documents: 900, loaded: 600, old_percent: 20.0, light_percent: 50.0 };
    let job = Workload { rate: 1_000.0, archive, ..workload() }.draw(&CHARTER, 0).unwrap();
    let percent = |counts: fn(&Work) -> bool| {
        let count = job.arrivals.iter().filter(|it| counts(&it.work)).count();
        (100.0 * count as f64 / job.arrivals.len() as f64).round()
    };
    assert_eq!(percent(|work| matches!(work, Work::Light(Some(OldDocument(..900))))), 20.0);
    assert_eq!(percent(|work| *work == Work::Light(None)), 50.0);
    let loaded = job.loads.iter().filter_map(|(_, load)| match load {
        Load::Old(OldDocument(number)) => Some(*number),
        _ => None,
    });
    assert!(loaded.eq(600..900));
}
