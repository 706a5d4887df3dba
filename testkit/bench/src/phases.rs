//! Where the time of a saved call went, and on which hosts and shards the slow calls were.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::facts::Ending;
use crate::latency::{Sorted, latency_ms, ratio};

/// The phases of a call, in order. Together they are its latency.
const PHASES: [&str; 4] = ["starting", "earlier_attempts", "reading", "committing"];

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    /// Its mean in the slowest 1% of the saved calls.
    pub in_slowest_ms: f64,
}

/// How some of the calls fared.
#[derive(Clone, Debug, Serialize)]
pub struct Group {
    pub calls: usize,
    pub not_saved: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// The calls that read old documents of one size.
#[derive(Clone, Debug, Serialize)]
pub struct OldReads {
    #[serde(flatten)]
    pub calls: Group,
    pub phases: Vec<Phase>,
}

fn phases_ms(ending: &Ending) -> [f64; PHASES.len()] {
    let Ending { due_us, start_us, last_attempt_us: [began_us, ran_us], end_us, .. } = *ending;
    let marks = [due_us, start_us, began_us, ran_us, end_us];
    std::array::from_fn(|phase| marks[phase + 1].saturating_sub(marks[phase]) as f64 / 1e3)
}

pub(crate) fn phases<'a>(endings: impl Iterator<Item = &'a Ending>) -> Vec<Phase> {
    let saved = Vec::from_iter(endings.filter(|ending| ending.outcome.is_saved()));
    let slow_from_ms = Sorted::of(&saved, latency_ms).quantile(990);
    let slowest = Vec::from_iter(saved.iter().filter(|it| latency_ms(it) >= slow_from_ms));
    let phase = |(place, name)| {
        let times = Sorted::of(&saved, |ending| phases_ms(ending)[place]);
        let [p50_ms, p90_ms, p99_ms] = [500, 900, 990].map(|rank| times.quantile(rank));
        let in_all_ms = slowest.iter().map(|ending| phases_ms(ending)[place]).sum();
        let in_slowest_ms = ratio(in_all_ms, slowest.len() as f64);
        Phase { name, p50_ms, p90_ms, p99_ms, in_slowest_ms }
    };
    PHASES.into_iter().enumerate().map(phase).collect()
}

impl Group {
    pub(crate) fn new(endings: &[&Ending]) -> Group {
        let latencies = Sorted::of(endings, latency_ms);
        Group {
            calls: endings.len(),
            not_saved: endings.iter().filter(|ending| !ending.outcome.is_saved()).count(),
            p50_ms: latencies.quantile(500),
            p99_ms: latencies.quantile(990),
        }
    }
}

/// The saved calls, under each shard that they touched.
pub(crate) fn by_shard<'a>(endings: impl Iterator<Item = &'a Ending>) -> BTreeMap<u16, Group> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for ending in endings.filter(|it| it.outcome.is_saved()) {
        ending.shards.iter().for_each(|shard| shards.entry(*shard).or_default().push(ending));
    }
    shards.into_iter().map(|(shard, endings)| (shard, Group::new(&endings))).collect()
}

pub(crate) fn old_reads<'a>(endings: impl Iterator<Item = &'a Ending>) -> BTreeMap<u32, OldReads> {
    let mut sizes = BTreeMap::<_, Vec<_>>::new();
    for ending in endings {
        ending.old_bytes.into_iter().for_each(|bytes| sizes.entry(bytes).or_default().push(ending));
    }
    let figures =
        |calls: Vec<_>| OldReads { calls: Group::new(&calls), phases: phases(calls.into_iter()) };
    sizes.into_iter().map(|(bytes, calls)| (bytes, figures(calls))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facts::Outcome;

    /// A call that starts 1 ms late, reads for 2 ms and commits in 4, after `lost_ms` of earlier attempts.
    fn call(lost_ms: u64, shards: &[u16]) -> Ending {
        let began_us = 1_000 + lost_ms * 1_000;
        Ending {
            start_us: 1_000,
            last_attempt_us: [began_us, began_us + 2_000],
            end_us: began_us + 6_000,
            shards: shards.into(),
            ..Ending::sample()
        }
    }

    #[test]
    fn the_slowest_calls_show_the_phase_and_the_shard_that_made_them_slow() {
        let mut calls = vec![call(0, &[0, 1]); 98];
        calls.extend([call(100, &[0, 2]), call(300, &[2])]);
        calls.push(Ending { outcome: Outcome::Conflict, ..call(5_000, &[]) });
        let figures = phases(calls.iter()).into_iter().map(|it| (it.p50_ms, it.in_slowest_ms));
        assert_eq!(Vec::from_iter(figures), [(1.0, 1.0), (0.0, 200.0), (2.0, 2.0), (4.0, 4.0)]);
        let shards = by_shard(calls.iter()).into_values().map(|it| (it.calls, it.p50_ms));
        assert_eq!(Vec::from_iter(shards), [(99, 7.0), (98, 7.0), (2, 107.0)]);
    }
}
