//! Whether the replicas kept up, by what they held in memory and by the age of their seals.

use serde::Serialize;

use crate::monitor::Gauges;

/// A replica starts a run empty, and keeps each transaction for about this long.
const FILLING_S: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Backlog {
    /// The oldest that any shard's newest seal was, at any time.
    pub seal_age_max_s: f64,
    pub seal_age_s_each_second: Vec<f64>,
    /// These two are of the replica that had the most.
    pub replica_rss_mb_each_second: Vec<f64>,
    pub replica_transactions_each_second: Vec<f64>,
    pub memory_growing: bool,
}

impl Backlog {
    pub(crate) fn new(gauges: &[Gauges], duration_us: u64) -> Backlog {
        let series = |read: fn(&Gauges) -> u64, unit: f64| {
            Vec::from_iter(gauges.iter().map(|gauges| read(gauges) as f64 / unit))
        };
        let seal_ages = series(|it| it.newest_seal_age_ms, 1e3);
        let rss_mb = series(|it| it.rss_bytes / 1_000_000, 1.0);
        let transactions = series(|it| it.transactions, 1.0);
        let end = gauges.len().min((duration_us / 1_000_000) as usize);
        let steady = FILLING_S.min(end)..end;
        Backlog {
            seal_age_max_s: seal_ages.iter().copied().fold(0.0, f64::max),
            memory_growing: is_growing(&transactions[steady.clone()], 100.0)
                || is_growing(&rss_mb[steady], 32.0),
            seal_age_s_each_second: seal_ages,
            replica_rss_mb_each_second: rss_mb,
            replica_transactions_each_second: transactions,
        }
    }
}

/// Whether the peak rose, by a tenth and by `noise`, from each third of the run to the next. What
/// fills up to its bound, as a cache does, rises once.
fn is_growing(series: &[f64], noise: f64) -> bool {
    let third = |n: usize| &series[n * series.len() / 3..(n + 1) * series.len() / 3];
    let peaks = [0, 1, 2].map(|n| third(n).iter().copied().fold(0.0, f64::max));
    peaks.windows(2).all(|pair| pair[1] > pair[0] * 1.1 + noise)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grows(reading: impl Fn(u64) -> (u64, u64)) -> bool {
        let gauges = |(rss_mb, transactions)| Gauges {
            rss_bytes: rss_mb * 1_000_000,
            transactions,
            newest_seal_age_ms: 3_000,
        };
        Backlog::new(&Vec::from_iter((0..30).map(reading).map(gauges)), 30_000_000).memory_growing
    }

    #[test]
    fn a_leak_or_a_queue_is_growth_and_warming_up_is_not() {
        assert!(grows(|second| (200 + 10 * second, 9_000)));
        assert!(grows(|second| (200, 9_000 + 200 * second)));
        assert!(!grows(|second| (200 + 10 * second.min(15), 3_000 * second.min(3))));
        assert!(!grows(|second| (200, if second == 25 { 30_000 } else { 9_000 })));
    }
}
