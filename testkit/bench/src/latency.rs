//! Throughput and latency, from how the honest transactions ended.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::facts::{Ending, Outcome};

/// The latency of a transaction that was not saved. JSON has no infinity.
pub const NEVER_MS: f64 = 1e9;

const SECOND_US: u64 = 1_000_000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Service {
    pub offered: u64,
    pub saved: u64,
    pub offered_per_s: f64,
    pub saved_per_s: f64,
    pub saved_share: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The longest that any transaction took to end, whatever its outcome.
    pub longest_to_end_ms: f64,
    /// How late the slowest 1% began. If it is large, the generators are what is slow.
    pub start_delay_p99_ms: f64,
    pub fast_path_share: f64,
    pub batched_share: f64,
    pub cross_shard_share: f64,
    pub attempts_per_tx: f64,
    pub outcomes: BTreeMap<&'static str, u64>,
    /// By the second in which they were saved.
    pub saved_each_second: Vec<u64>,
    /// By the second in which they were due.
    pub p99_ms_each_second: Vec<f64>,
    /// Whether the median latency rose through the run, as it does while a queue builds up.
    pub latency_growing: bool,
}

/// 0 out of nothing is 0.
pub(crate) fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

fn ms_since_due(ending: &Ending, time_us: u64) -> f64 {
    time_us.saturating_sub(ending.due_us) as f64 / 1e3
}

pub(crate) fn latency_ms(ending: &Ending) -> f64 {
    if ending.outcome.is_saved() { ms_since_due(ending, ending.end_us) } else { NEVER_MS }
}

pub(crate) struct Sorted(Vec<f64>);

impl Sorted {
    pub fn of(endings: &[&Ending], measure: impl Fn(&Ending) -> f64) -> Sorted {
        let mut values: Vec<f64> = endings.iter().map(|ending| measure(ending)).collect();
        values.sort_unstable_by(f64::total_cmp);
        Sorted(values)
    }

    /// By nearest rank, in thousandths.
    pub fn quantile(&self, thousandths: usize) -> f64 {
        let rank = (self.0.len() * thousandths).div_ceil(1_000);
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
    }
}

impl Service {
    pub(crate) fn new(mut endings: Vec<&Ending>, duration_us: u64) -> Service {
        endings.sort_unstable_by_key(|ending| ending.due_us);
        let count = |counts: fn(Outcome) -> bool| {
            endings.iter().filter(|ending| counts(ending.outcome)).count() as f64
        };
        let (offered, saved) = (endings.len() as f64, count(Outcome::is_saved));
        let fast = count(|outcome| matches!(outcome, Outcome::Saved { fast_path: true, .. }));
        let batched = count(|outcome| matches!(outcome, Outcome::Saved { batched: true, .. }));
        let crossing = endings.iter().filter(|ending| ending.shards.len() > 1).count() as f64;
        let mut outcomes = BTreeMap::new();
        endings.iter().for_each(|ending| *outcomes.entry(ending.outcome.name()).or_default() += 1);

        let saved_at = endings.iter().filter(|e| e.outcome.is_saved()).map(|ending| ending.end_us);
        let last_us = saved_at.clone().fold(duration_us, u64::max);
        let mut saved_each_second = vec![0; (last_us / SECOND_US) as usize + 1];
        // What is saved after the load has ended does not count, so a backlog lowers the rate by
        // its size, and a straggler by one.
        let saved_in_time = saved_at.clone().filter(|end_us| *end_us <= duration_us).count() as f64;
        saved_at.for_each(|end_us| saved_each_second[(end_us / SECOND_US) as usize] += 1);

        let latencies = Sorted::of(&endings, latency_ms);
        Service {
            offered: offered as u64,
            saved: saved as u64,
            offered_per_s: ratio(offered, duration_us as f64 / 1e6),
            saved_per_s: ratio(saved_in_time, duration_us as f64 / 1e6),
            saved_share: ratio(saved, offered),
            p50_ms: latencies.quantile(500),
            p99_ms: latencies.quantile(990),
            p999_ms: latencies.quantile(999),
            max_ms: latencies.quantile(1_000),
            longest_to_end_ms: Sorted::of(&endings, |e| ms_since_due(e, e.end_us)).quantile(1_000),
            start_delay_p99_ms: Sorted::of(&endings, |e| ms_since_due(e, e.start_us)).quantile(990),
            fast_path_share: ratio(fast, saved),
            batched_share: ratio(batched, saved),
            cross_shard_share: ratio(crossing, saved),
            attempts_per_tx: ratio(endings.iter().map(|e| f64::from(e.attempts)).sum(), offered),
            outcomes,
            saved_each_second,
            p99_ms_each_second: p99_each_second(&endings, duration_us),
            latency_growing: is_growing(&endings),
        }
    }
}

fn p99_each_second(endings: &[&Ending], duration_us: u64) -> Vec<f64> {
    let first_in = |second: u64| endings.partition_point(|e| e.due_us < second * SECOND_US);
    let p99 = |second| {
        Sorted::of(&endings[first_in(second)..first_in(second + 1)], latency_ms).quantile(990)
    };
    (0..duration_us.div_ceil(SECOND_US)).map(p99).collect()
}

/// A queue that builds up raises the median in every third of the run. A system that merely warms
/// up raises it once, and noise raises it little.
fn is_growing(endings: &[&Ending]) -> bool {
    let third = |n: usize| &endings[n * endings.len() / 3..(n + 1) * endings.len() / 3];
    let medians = [0, 1, 2].map(|n| Sorted::of(third(n), latency_ms).quantile(500));
    medians.windows(2).all(|pair| pair[1] > pair[0] * 1.25 + 5.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAVED: Outcome = Outcome::Saved { fast_path: true, batched: false };

    /// A thousand arrivals in two seconds, each with the time that it took and its outcome.
    fn service(ended: impl Fn(u64) -> (u64, Outcome)) -> Service {
        let ending = |id| {
            let (due_us, (took_ms, outcome)) = (id * 2_000, ended(id));
            let (start_us, end_us) = (due_us + 500, due_us + took_ms * 1_000);
            Ending { id, due_us, start_us, end_us, outcome, ..Ending::sample() }
        };
        let endings: Vec<Ending> = (0..1_000).map(ending).collect();
        Service::new(endings.iter().collect(), 2 * SECOND_US)
    }

    #[test]
    fn latency_runs_from_when_a_transaction_was_due() {
        let service = service(|_| (1, SAVED));
        assert_eq!((service.p50_ms, service.max_ms, service.start_delay_p99_ms), (1.0, 1.0, 0.5));
        assert_eq!((service.offered_per_s, service.saved_per_s), (500.0, 500.0));
        assert!(!service.latency_growing);
    }

    #[test]
    fn what_was_not_saved_is_infinitely_slow_however_soon_it_ended() {
        let losing = |lost| service(|id| (1, if id < lost { Outcome::Orphaned } else { SAVED }));
        assert_eq!((losing(10).p99_ms, losing(10).max_ms), (1.0, NEVER_MS));
        assert_eq!((losing(11).p99_ms, losing(11).saved_share), (NEVER_MS, 0.989));
        assert_eq!(losing(11).longest_to_end_ms, 1.0);
        assert_eq!(losing(11).p99_ms_each_second, [NEVER_MS, 1.0]);
    }

    #[test]
    fn a_backlog_lowers_the_rate_and_shows_as_growth() {
        let service = service(|id| (2 * id + 4, SAVED));
        assert_eq!((service.saved_per_s, service.latency_growing), (250.0, true));
    }

    #[test]
    fn a_straggler_costs_the_rate_only_itself() {
        let service = service(|id| (if id == 900 { 5_000 } else { 1 }, SAVED));
        assert_eq!((service.saved_per_s, service.saved_share), (499.5, 1.0));
    }
}
