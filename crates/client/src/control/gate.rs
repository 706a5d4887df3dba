//! One shard's window: the weight of the requests that may be in flight there.
//!
//! It follows the **queue**, which is the longest of what the shard's replicas report, the lag of our own callers, and
//! the time by which the last two round trips were both too long. The window doubles in a round trip with no queue,
//! stands still at [`TARGET`], and halves in one with half as much again. After a cut it grows more slowly.

use std::time::Duration;

use ledgerline_commit::QueueDelay;
use ledgerline_protocol::Timestamp;

use super::distance::SteadyDelay;

/// The queue at which a window stands still.
const TARGET: Duration = Duration::from_millis(60);

/// A commit waits in a replica's queue at least so often: with its part, with peers' votes, and for the ack's sync.
const QUEUES_PER_COMMIT: u32 = 3;

/// The most that one answer takes from a window, for each unit of its weight.
const CUT: f64 = -0.5;

/// For a second after a cut, a window grows at this share of its pace. A read from quick replicas takes far less time than
/// a slow one's report, so at the full pace the window would overshoot each time that its queue had drained.
const PACE_AFTER_CUT: f64 = 0.25;

/// No replica sees a queue on the way to it. So a round trip counts as one beyond this, which distance and a noisy
/// machine do not explain.
const LONGEST_TRIP: Duration = Duration::from_millis(700);

/// Below level 3 there are no reports, and just after a loss they have missed something. A round trip then counts as a
/// queue once it is this much longer than the quickest in one or two such periods. Except after a loss, it must
/// also be that much longer than any [`SteadyDelay`].
const UNREPORTED_SLACK: Duration = Duration::from_millis(90);
const DISTANCE_PERIOD: Duration = Duration::from_secs(30);

/// From here a window halves in each round trip, so a queue would not stand still.
const STEADY_SLACK: Duration = Duration::from_millis(180);

/// A window starts here, and grows to this much more than twice what is in use.
pub(super) const HEADROOM: u32 = 32;

/// For how long a request says something about the present.
pub(super) const RECENT: Duration = Duration::from_secs(1);

/// A kind of request. Quick ones of one kind must not hide a queue of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trip {
    Read,
    Check,
    Commit,
}

/// The least and the most of what was noted in the present period and the last. A period ends with the first note
/// after its time.
#[derive(Clone, Copy, Default)]
struct Lately<T> {
    since: Timestamp,
    present: Option<(T, T)>,
    last: Option<(T, T)>,
}

impl<T: Copy + Ord + Default> Lately<T> {
    fn note(&mut self, value: T, period: Duration, now: Timestamp) {
        if now.since(self.since) >= period {
            (self.since, self.last) = (now, self.present.take());
        }
        let (least, most) = self.present.unwrap_or((value, value));
        self.present = Some((least.min(value), most.max(value)));
    }

    fn least(&self) -> T {
        self.present.iter().chain(&self.last).map(|it| it.0).min().unwrap_or_default()
    }

    fn most(&self) -> T {
        self.present.iter().chain(&self.last).map(|it| it.1).max().unwrap_or_default()
    }
}

/// The round trips of one kind.
#[derive(Clone, Copy, Default)]
struct Times {
    last_two: [Duration; 2],
    at: Timestamp,
    /// Over about a second. Each counts for the time since the one before, since few end while a shard is slow.
    mean: Duration,
    distance: Lately<Duration>,
    steady: SteadyDelay,
}

impl Times {
    fn note(&mut self, took: Duration, now: Timestamp) {
        let before = if self.distance.present.is_some() { self.last_two[1] } else { took };
        let weight = now.since(self.at).div_duration_f64(RECENT).min(1.0);
        self.mean = self.mean.mul_f64(1.0 - weight) + took.mul_f64(weight);
        (self.last_two, self.at) = ([before, took], now);
        self.distance.note(took, DISTANCE_PERIOD, now);
        self.steady.note(took, self.distance.least(), STEADY_SLACK, now);
    }

    fn recent(&self, now: Timestamp) -> [Duration; 2] {
        if now.since(self.at) < RECENT { self.last_two } else { Default::default() }
    }

    /// A queue that is growing will go on doing so. But one slow trip may have been a stall.
    fn expected(&self, now: Timestamp) -> Duration {
        let [before, last] = self.recent(now);
        last + last.saturating_sub(before).min(before / 4)
    }

    /// The queue that they show, if `distance` explains so much. One that is slow by itself waited for a silent replica.
    fn queue(&self, distance: Duration, now: Timestamp) -> Duration {
        let allowed = LONGEST_TRIP.min(distance.max(self.distance.least()) + UNREPORTED_SLACK);
        let [before, last] = self.recent(now);
        before.min(last).saturating_sub(allowed)
    }
}

#[derive(Clone)]
pub(super) struct Gate {
    window: f64,
    used: u32,
    in_flight: Lately<u32>,
    /// By [`Trip`].
    times: [Times; 3],
    /// Since when it has had requests in flight, and no answer.
    silent_since: Timestamp,
    lost_at: Timestamp,
    cut_at: Timestamp,
}

impl Default for Gate {
    fn default() -> Gate {
        let (used, in_flight, times, lost_at, cut_at) = Default::default();
        Gate {
            window: HEADROOM.into(),
            used,
            in_flight,
            times,
            silent_since: Timestamp::NEVER,
            lost_at,
            cut_at,
        }
    }
}

impl Gate {
    pub fn is_in_use(&self) -> bool {
        self.used > 0
    }

    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.is_in_use() && now.since(self.silent_since) >= RECENT
    }

    /// No answer could have been heard for this `length` of time.
    pub fn excuse_silence(&mut self, length: Duration, now: Timestamp) {
        self.silent_since = self.silent_since.min(now - length) + length;
    }

    /// It is full from 1 on. A shard that has stalled gets two requests, in case the first alone is stuck.
    pub fn load(&self, now: Timestamp) -> f64 {
        f64::from(self.used) / if self.is_stalled(now) { 2.0 } else { self.window }
    }

    /// Returns the weight that is counted. That is never over the window, so a request that found the gate
    /// open leaves its load under 2.
    pub fn take(&mut self, weight: u32, now: Timestamp) -> u32 {
        if self.used == 0 {
            self.silent_since = now;
        }
        let weight = weight.min(self.window as u32);
        self.used += weight;
        self.in_flight.note(self.used, RECENT, now);
        weight
    }

    pub fn give_back(&mut self, weight: u32, now: Timestamp) {
        (self.used, self.silent_since) = (self.used - weight, now);
    }

    pub fn time(&mut self, trip: Trip, took: Duration, is_reported: bool, now: Timestamp) {
        let before = self.steady_delay();
        self.times[trip as usize].note(took, now);
        if !is_reported && self.steady_delay() > before {
            // The window has been shrinking for no queue. To give it more than it had would swamp a crowded shard.
            self.window = self.window.max(self.in_flight.most().into());
            self.cut_at = Timestamp::default();
        }
    }

    /// What one kind of request has found holds for all, since a small window gives each few round trips.
    fn steady_delay(&self) -> Duration {
        self.times.iter().map(|it| it.steady.get()).max().unwrap_or_default()
    }

    /// Whether the next round trip of some kind is likely to take longer than this.
    pub fn is_slower_than(&self, time: Duration, now: Timestamp) -> bool {
        self.times.iter().any(|it| it.expected(now) > time)
    }

    /// Reports cannot show whether a quick replica votes, and so whether commits wait for a slower one. Their time does.
    /// The mean counts too, or a liar that votes by spells would have us run away from the slower one between them.
    fn queue_met(&self, QueueDelay { least, most }: QueueDelay, now: Timestamp) -> Duration {
        let commits = &self.times[Trip::Commit as usize];
        let waited =
            commits.recent(now)[1].max(commits.mean).saturating_sub(commits.distance.least());
        (waited / QUEUES_PER_COMMIT).clamp(least, most)
    }

    /// By what share of itself the window would change, if the queue stayed as it is for a round trip.
    pub fn growth(&self, reported: Option<QueueDelay>, lag: Duration, now: Timestamp) -> f64 {
        let reported = reported.map(|it| self.queue_met(it, now));
        let distance = match reported {
            _ if now.since(self.lost_at) < RECENT => Duration::ZERO,
            Some(_) => LONGEST_TRIP,
            None => self.steady_delay(),
        };
        // A few results cannot be what keeps callers waiting, and fewer at a time would cost them more for each.
        let lag = if self.tested() > HEADROOM.into() { lag } else { Duration::ZERO };
        let timed = self.times.iter().map(|it| it.queue(distance, now));
        let queue = timed.chain(reported).fold(lag, Duration::max);
        (1.0 - queue.div_duration_f64(TARGET)).max(CUT)
    }

    /// Notes a transaction that the shard did not get to in time, and returns the growth for that.
    pub fn lose(&mut self, now: Timestamp) -> f64 {
        self.lost_at = now;
        CUT
    }

    /// How much of the window has lately been in use.
    fn tested(&self) -> f64 {
        self.window.min(self.in_flight.most().into())
    }

    /// Changes the window `by` so much. It stays near what has been in flight, since only that much has been
    /// put to the test.
    pub fn adjust(&mut self, by: f64, now: Timestamp) {
        if by < 0.0 {
            (self.window, self.cut_at) = ((self.tested() + by).max(1.0), now);
        } else {
            let pace = if now.since(self.cut_at) < RECENT { PACE_AFTER_CUT } else { 1.0 };
            let most = self.window.max(f64::from(2 * self.in_flight.most() + HEADROOM));
            self.window = (self.window + pace * by).min(most);
        }
    }
}
