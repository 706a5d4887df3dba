//! One shard's concurrency limit, and how it follows the round trips.
//!
//! The limit is on the weight of the requests in flight. It can double in a round trip that spends no time
//! in queues, stands still at [`QUEUEING`], and halves in a round trip that is much slower. It always has room for
//! the [`CalmRates`].

use std::time::Duration;

use ledgerline_protocol::Timestamp;

use super::calm::CalmRates;
use super::distance::Distance;
use super::trip::Trip;

/// A limit starts here, and grows to this much more than twice what is in use.
pub(super) const HEADROOM: u32 = 32;

/// For how long an answer, or the shedding of a request, says something about the present.
pub(super) const RECENT: Duration = Duration::from_secs(1);

/// The latest round trip of one kind.
#[derive(Clone, Copy)]
struct Sample {
    sent_at: Timestamp,
    at: Timestamp,
    took: Duration,
    /// By what share of itself the limit would change, if a whole round of trips were like this one.
    slack: f64,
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
    distances: [Distance; 3],
    calm: CalmRates,
}

impl Default for Gate {
    fn default() -> Gate {
        Gate {
            limit: HEADROOM.into(),
            used: 0,
            peak: Peak::default(),
            silent_since: Timestamp::NEVER,
            latest: [None; 3],
            distances: [Trip::Read, Trip::Check, Trip::Commit]
                .map(|it| Distance::new(it.queueing())),
            calm: CalmRates::default(),
        }
    }
}

impl Gate {
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.used > 0 && now.since(self.silent_since) >= RECENT
    }

    /// It is full from 1 on. A shard that has stalled gets two requests, in case the first alone is stuck.
    pub fn load(&self, now: Timestamp) -> f64 {
        f64::from(self.used) / if self.is_stalled(now) { 2.0 } else { self.room() }
    }

    fn room(&self) -> f64 {
        let takes = self.latest.map(|it| it.map_or(Duration::ZERO, |sample| sample.took));
        self.limit.max(self.calm.room(takes))
    }

    /// Whether the shard's latest answer took longer than this.
    pub fn is_slower_than(&self, time: Duration, now: Timestamp) -> bool {
        self.recent(now).max_by_key(|sample| sample.at).is_some_and(|sample| sample.took > time)
    }

    /// Whether the limit is only slow to grow back: the shard has next to no queue, and little is in flight.
    pub fn has_spare(&self, now: Timestamp) -> bool {
        let slack = self.recent(now).map(|it| it.slack).reduce(f64::min);
        self.used < HEADROOM && slack > Some(0.5)
    }

    fn recent(&self, now: Timestamp) -> impl Iterator<Item = &Sample> {
        self.latest.iter().flatten().filter(move |sample| now.since(sample.at) < RECENT)
    }

    pub fn note_call(&mut self, now: Timestamp) {
        self.calm.note_call(self.load(now) >= 1.0, now);
    }

    /// Returns the weight that is counted. That is never over the limit, so a request that found the gate
    /// open leaves its load under 2.
    pub fn take(&mut self, weight: u32, now: Timestamp) -> u32 {
        if self.used == 0 {
            self.silent_since = now;
        }
        let weight = weight.min(self.room() as u32);
        self.used += weight;
        self.peak.note(self.used, now);
        weight
    }

    pub fn give_back(&mut self, weight: u32, now: Timestamp) {
        (self.used, self.silent_since) = (self.used - weight, now);
    }

    /// Notes a round trip, and returns its slack. Quick reads gain nothing while commits are slow.
    pub fn time(
        &mut self,
        trip: Trip,
        weight: u32,
        took: Duration,
        sent_at: Timestamp,
        now: Timestamp,
    ) -> f64 {
        let (latest, distance) =
            (&mut self.latest[trip as usize], &mut self.distances[trip as usize]);
        distance.note(took, self.limit, sent_at, now);
        let slack = (1.0 - (took - distance.get()).div_duration_f64(trip.queueing())).max(-0.5);
        let own = Sample { sent_at, at: now, took, slack };
        // One that a later request has overtaken was not in a queue, but waiting for a key or a silent replica.
        let sample = *latest.insert(latest.filter(|it| it.sent_at > sent_at).unwrap_or(own));
        let slack = self.recent(now).map(|it| it.slack.max(0.0)).fold(sample.slack, f64::min);
        self.calm.note_time(took, sent_at, now);
        self.calm.note_answer(trip, weight, slack, now);
        slack
    }

    /// Notes a request that the shard did not get to in time, and returns its slack.
    pub fn time_out(&mut self, now: Timestamp) -> f64 {
        if self.is_stalled(now) {
            self.limit = 1.0;
        }
        self.note_loss(now);
        -0.5
    }

    /// Notes a request that was shed or timed out. An outage says nothing of what the shard can serve afterwards.
    pub fn note_loss(&mut self, now: Timestamp) {
        if !self.is_stalled(now) {
            self.calm.note_loss();
            self.distances.iter_mut().for_each(|it| it.note_loss(now));
        }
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
    use crate::control::trip::COMMIT_QUEUEING;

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
                gate.time(*trip, 1, Duration::from_millis(ms(*trip, gate.used).into()), NOW, NOW);
            gate.adjust(slack);
        }
        gate.limit as u32
    }

    #[test]
    fn it_settles_where_the_queue_is_short_however_far_the_shard_is() {
        for distance in [1, 250, 450] {
            let gate = &mut Gate::default();
            gate.time(Trip::Commit, 1, Duration::from_millis(distance.into()), NOW, NOW);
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
        gate.time(Trip::Commit, 1, Duration::ZERO, NOW, NOW);
        for now in (0..150).map(|round| NOW + took * round) {
            gate.fill(NOW);
            for _ in 0..gate.used {
                let slack = gate.time(Trip::Commit, 1, took, now, now);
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
