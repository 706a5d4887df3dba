//! One shard's concurrency limit, and how it follows the round trips.
//!
//! The limit is on the weight of the requests in flight. It can double in a round trip that spends no time
//! in queues, stands still at [`QUEUEING`], and halves in a round trip that is much slower.

use std::time::Duration;

use ledgerline_protocol::Timestamp;

/// How long a round trip may spend in queues. A client cannot tell its own queue from a busy host or a store's
/// merge, which holding back does not shorten. So this is as long as an overload's queue can be, and still
/// drain in a few seconds.
pub(super) const QUEUEING: Duration = Duration::from_millis(300);

/// The same for a commit. Replicas fetch and finish a part that is much later, which feeds the overload: with as
/// long as a read gets, they fell behind their seals and saved half as much. See `journal/two-shards.md`.
const COMMIT_QUEUEING: Duration = Duration::from_millis(150);

/// A limit starts here, and grows to this much more than twice what is in use.
pub(super) const HEADROOM: u32 = 32;

/// A shard's distance is its quickest round trip. Routes change, so it grows by one part in so many of the time
/// that passes, divided by the square of the limit: the more we send, the likelier that a delay is our own
/// queue. It is bounded, since an overload may last.
const DISTANCE_DRIFT: f64 = 175.0;
const FARTHEST: Duration = Duration::from_millis(500);

/// For how long an answer, or the shedding of a request, says something about the present.
pub(super) const RECENT: Duration = Duration::from_secs(1);

/// A kind of request. Each takes its own number of hops among the replicas, and so has its own distance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trip {
    Read,
    Check,
    Commit,
}

/// The latest round trip of one kind.
#[derive(Clone, Copy)]
struct Sample {
    sent_at: Timestamp,
    at: Timestamp,
    took: Duration,
    distance: Duration,
    queueing: Duration,
}

impl Sample {
    /// By what share of itself the limit would change, if a whole round of trips were like this one.
    fn slack(&self) -> f64 {
        (1.0 - (self.took - self.distance).div_duration_f64(self.queueing)).max(-0.5)
    }
}

/// The most that has lately been in flight.
#[derive(Clone, Default)]
struct Peak {
    /// When the present period began. Each lasts for [`RECENT`], and then until the next request.
    since: Timestamp,
    present: u32,
    previous: u32,
}

impl Peak {
    fn note(&mut self, used: u32, now: Timestamp) {
        if now.since(self.since) >= RECENT {
            *self = Peak { since: now, present: 0, previous: self.present };
        }
        self.present = self.present.max(used);
    }

    fn get(&self) -> f64 {
        self.present.max(self.previous).into()
    }
}

#[derive(Clone)]
pub(super) struct Gate {
    limit: f64,
    used: u32,
    peak: Peak,
    /// Since when it has had requests in flight, and no answer.
    silent_since: Timestamp,
    /// By [`Trip`].
    latest: [Option<Sample>; 3],
}

impl Default for Gate {
    fn default() -> Gate {
        Gate {
            limit: HEADROOM.into(),
            used: 0,
            peak: Peak::default(),
            silent_since: Timestamp::NEVER,
            latest: [None; 3],
        }
    }
}

impl Gate {
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.used > 0 && now.since(self.silent_since) >= RECENT
    }

    /// It is full from 1 on. A shard that has stalled gets two requests, in case the first alone is stuck.
    pub fn load(&self, now: Timestamp) -> f64 {
        f64::from(self.used) / if self.is_stalled(now) { 2.0 } else { self.limit }
    }

    /// Whether the shard's latest answer took longer than this.
    pub fn is_slower_than(&self, time: Duration, now: Timestamp) -> bool {
        self.recent(now).max_by_key(|sample| sample.at).is_some_and(|sample| sample.took > time)
    }

    /// Whether the limit is only slow to grow back: the shard has next to no queue, and little is in flight.
    pub fn has_spare(&self, now: Timestamp) -> bool {
        let slack = self.recent(now).map(Sample::slack).reduce(f64::min);
        self.used < HEADROOM && slack > Some(0.5)
    }

    fn recent(&self, now: Timestamp) -> impl Iterator<Item = &Sample> {
        self.latest.iter().flatten().filter(move |sample| now.since(sample.at) < RECENT)
    }

    /// Returns the weight that is counted. That is never over the limit, so a request that found the gate
    /// open leaves its load under 2.
    pub fn take(&mut self, weight: u32, now: Timestamp) -> u32 {
        if self.used == 0 {
            self.silent_since = now;
        }
        let weight = weight.min(self.limit as u32);
        self.used += weight;
        self.peak.note(self.used, now);
        weight
    }

    pub fn give_back(&mut self, weight: u32, now: Timestamp) {
        (self.used, self.silent_since) = (self.used - weight, now);
    }

    /// Notes a round trip, and returns its slack. Quick reads gain nothing while commits are slow.
    pub fn time(&mut self, trip: Trip, took: Duration, sent_at: Timestamp, now: Timestamp) -> f64 {
        let latest = &mut self.latest[trip as usize];
        let drift = |it: Sample| now.since(it.at).div_f64(DISTANCE_DRIFT * self.limit.powi(2));
        let known = latest.map_or(FARTHEST, |it| it.distance + drift(it));
        let distance = known.min(FARTHEST).min(took);
        let queueing = if trip == Trip::Commit { COMMIT_QUEUEING } else { QUEUEING };
        let own = Sample { sent_at, at: now, took, distance, queueing };
        // One that a later request has overtaken was not in a queue, but waiting for a key or a silent replica.
        let sample = *latest.insert(latest.filter(|it| it.sent_at > sent_at).unwrap_or(own));
        self.recent(now).map(|it| it.slack().max(0.0)).fold(sample.slack(), f64::min)
    }

    /// Notes a request that the shard did not get to in time, and returns its slack.
    pub fn time_out(&mut self, now: Timestamp) -> f64 {
        if self.is_stalled(now) {
            self.limit = 1.0;
        }
        -0.5
    }

    /// Changes the limit `by` so much. It stays near what has been in flight, since only that much has been
    /// put to the test.
    pub fn adjust(&mut self, by: f64) {
        let tested = self.peak.get();
        self.limit = match by < 0.0 {
            true => (self.limit.min(tested) + by).max(1.0),
            false => (self.limit + by).min(self.limit.max(2.0 * tested + f64::from(HEADROOM))),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1 << 40);

    impl Gate {
        fn fill(&mut self, now: Timestamp) {
            self.used = 0;
            self.take(2_000, now);
        }
    }

    /// The limit after many round trips of each kind in turn, with a caller that would use all of it.
    fn settles_at(gate: &mut Gate, trips: &[Trip], ms: impl Fn(Trip, u32) -> u32) -> u32 {
        for trip in trips.iter().cycle().take(20_000) {
            gate.fill(NOW);
            let slack =
                gate.time(*trip, Duration::from_millis(ms(*trip, gate.used).into()), NOW, NOW);
            gate.adjust(slack);
        }
        gate.limit as u32
    }

    #[test]
    fn it_settles_where_the_queue_is_short_however_far_the_shard_is() {
        for distance in [1, 250, 450] {
            let gate = &mut Gate::default();
            gate.time(Trip::Commit, Duration::from_millis(distance.into()), NOW, NOW);
            // The shard serves one a millisecond, and then as many as are sent.
            let limit = settles_at(gate, &[Trip::Commit], |_, used| distance + used);
            assert!(limit.abs_diff(COMMIT_QUEUEING.subsec_millis()) < 10, "{limit}");
            assert!(settles_at(gate, &[Trip::Commit], |_, _| distance) > 2_000);
        }
    }

    #[test]
    fn the_hops_of_a_commit_are_no_queue_and_quick_reads_do_not_hide_one() {
        let (gate, trips) = (&mut Gate::default(), [Trip::Read, Trip::Read, Trip::Commit]);
        let commits_take = |trip, ms| if trip == Trip::Commit { ms } else { 1 };
        assert!(settles_at(gate, &trips, |trip, _| commits_take(trip, 400)) > 2_000);
        assert!(
            settles_at(gate, &trips, |trip, used| commits_take(trip, 400 + used))
                < COMMIT_QUEUEING.subsec_millis() + 50
        );
    }

    #[test]
    fn a_route_that_has_grown_much_longer_is_not_taken_for_a_queue_for_ever() {
        let (mut gate, took) = (Gate::default(), COMMIT_QUEUEING + Duration::from_millis(50));
        gate.time(Trip::Commit, Duration::ZERO, NOW, NOW);
        for now in (0..150).map(|round| NOW + took * round) {
            gate.fill(NOW);
            for _ in 0..gate.used {
                let slack = gate.time(Trip::Commit, took, now, now);
                gate.adjust(slack);
            }
        }
        assert!(gate.limit > 2_000.0, "{} after 150 round trips", gate.limit);
    }

    #[test]
    fn a_limit_that_is_not_used_does_not_grow() {
        let gate = &mut Gate::default();
        (0..1_000).for_each(|_| gate.adjust(1.0));
        assert_eq!(gate.limit, f64::from(HEADROOM));
    }
}
