//! How many attempts a client should have in flight, judged by how long its commits take.
//!
//! There is no limit until most commits are slow. Then each slow one narrows the window and each
//! quick one widens it, until it no longer holds anything back. Commits that waited for a hot key
//! or for an outage are not shown to it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_protocol::ShardId;

/// How long a commit may spend in queues. It is more than nearly all do at the peak rate, where
/// holding back would only add to the tail, and half of what replicas wait before they finish one.
const QUEUEING: Duration = Duration::from_millis(200);

/// A shard's distance is its quickest commit. It is forgotten by one part in so many of the time
/// that passes, since routes change, but only up to a bound, since an overload may last.
const DISTANCE_DRIFT: u32 = 1_000;
const FARTHEST: Duration = Duration::from_millis(300);

const NARROWEST: f64 = 4.0;

/// What a commit's slack does to the window, and to the running mean of slacks.
const GAIN: f64 = 0.5;
const SMOOTHING: f64 = 0.125;

/// The mean slack above which a window that holds nothing back is dropped.
const AMPLE_SLACK: f64 = 0.5;

/// A commit with this much slack met no queue at all, so whatever closed the window is over, and it
/// grows by a multiple.
const NO_QUEUE_SLACK: f64 = 0.75;
const REOPENING: f64 = 2.0;

pub(crate) struct Window {
    width: Option<f64>,
    /// The share of its allowed time that a commit has lately had to spare, from -1 to 1.
    slack: f64,
    distances: BTreeMap<ShardId, (Duration, Instant)>,
}

impl Default for Window {
    fn default() -> Window {
        Window { width: None, slack: 1.0, distances: BTreeMap::new() }
    }
}

impl Window {
    pub fn has_room(&self, in_flight: usize) -> bool {
        self.width.is_none_or(|width| (in_flight as f64) < width)
    }

    /// Forgets the load, and not the distances.
    pub fn open(&mut self) {
        (self.width, self.slack) = (None, 1.0);
    }

    /// Notes what a commit in `shards` took, with so many attempts `in_flight`.
    pub fn observe(
        &mut self,
        shards: impl Iterator<Item = ShardId>,
        took: Duration,
        in_flight: usize,
        now: Instant,
    ) {
        let distance = shards.map(|shard| self.distance(shard, took, now)).max();
        // The slow path goes the distance twice.
        let allowed = QUEUEING + 2 * distance.unwrap_or_default();
        let slack = (1.0 - took.div_duration_f64(allowed)).max(-1.0);
        self.slack += SMOOTHING * (slack - self.slack);

        let in_flight = in_flight as f64;
        let is_idle = |width: f64| width > 2.0 * in_flight + NARROWEST;
        self.width = match self.width {
            None => (self.slack < 0.0).then_some(in_flight.max(NARROWEST)),
            Some(width) if is_idle(width) && self.slack > AMPLE_SLACK => None,
            Some(width) if is_idle(width) && slack > 0.0 => Some(width),
            Some(width) if slack > NO_QUEUE_SLACK => Some(width * REOPENING),
            Some(width) => Some((width + GAIN * slack).max(NARROWEST)),
        };
    }

    fn distance(&mut self, shard: ShardId, took: Duration, now: Instant) -> Duration {
        let (distance, as_of) = self.distances.entry(shard).or_insert((took, now));
        let drifted = *distance + now.duration_since(*as_of) / DISTANCE_DRIFT;
        (*distance, *as_of) = (drifted.min(took).min(FARTHEST), now);
        *distance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn observe(window: &mut Window, shard: u16, took_ms: u64, in_flight: usize) {
        let took = Duration::from_millis(took_ms);
        window.observe([ShardId(shard)].into_iter(), took, in_flight, Instant::now());
    }

    #[test]
    fn neither_a_far_shard_nor_a_hot_key_closes_it() {
        let mut window = Window::default();
        for _ in 0..1_000 {
            for (shard, took_ms) in [(0, 3), (1, 200), (1, 400), (0, 3_000), (0, 3)] {
                observe(&mut window, shard, took_ms, 10);
                assert!(window.has_room(usize::MAX));
            }
        }
    }

    #[test]
    fn a_few_quick_commits_let_a_backlog_through() {
        let mut window = Window::default();
        observe(&mut window, 0, 1, 1);
        (0..20).for_each(|_| observe(&mut window, 0, 1_000, 1));
        assert!(!window.has_room(4));
        [4, 8, 16, 32].into_iter().for_each(|in_flight| observe(&mut window, 0, 5, in_flight));
        assert!(window.has_room(60));
    }

    #[test]
    fn it_settles_where_the_queue_is_short_and_opens_when_the_overload_ends() {
        // A cluster that commits one a millisecond, and a caller that wants 2,000 in flight.
        let mut window = Window::default();
        observe(&mut window, 0, 1, 1);
        let mut in_flight = 2_000;
        for _ in 0..10_000 {
            observe(&mut window, 0, in_flight as u64, in_flight);
            in_flight -= usize::from(!window.has_room(in_flight - 1));
            in_flight += usize::from(window.has_room(in_flight) && in_flight < 2_000);
        }
        assert!((180..230).contains(&in_flight), "{in_flight}");

        (0..20).for_each(|_| observe(&mut window, 0, 5, 5));
        assert!(window.has_room(usize::MAX));
    }
}
