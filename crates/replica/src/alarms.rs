//! Timers for single transactions.

use std::collections::BTreeSet;

use foldhash::HashMap;
use ledgerline_protocol::{Stamp, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Alarm {
    /// Stop waiting for a version that it read, and vote.
    Vote,
    /// Answer the reads that are waiting for its outcome.
    Reads,
    Finish,
    Fetch,
    /// Repeat our fallback message.
    Fallback,
    NextView,
}

#[derive(Default)]
pub(crate) struct Alarms {
    times: HashMap<(Stamp, Alarm), Timestamp>,
    queue: BTreeSet<(Timestamp, Stamp, Alarm)>,
}

impl Alarms {
    /// Sets an alarm, unless it is already set to ring sooner.
    pub fn set(&mut self, stamp: Stamp, alarm: Alarm, at: Timestamp) {
        if self.times.get(&(stamp, alarm)).is_none_or(|set| at < *set) {
            self.cancel(stamp, alarm);
            self.times.insert((stamp, alarm), at);
            self.queue.insert((at, stamp, alarm));
        }
    }

    pub fn cancel(&mut self, stamp: Stamp, alarm: Alarm) {
        if let Some(at) = self.times.remove(&(stamp, alarm)) {
            self.queue.remove(&(at, stamp, alarm));
        }
    }

    pub fn next(&self) -> Timestamp {
        self.queue.first().map_or(Timestamp::NEVER, |(at, ..)| *at)
    }

    pub fn pop_due(&mut self, now: Timestamp) -> Option<(Stamp, Alarm)> {
        let (_, stamp, alarm) = *self.queue.first().filter(|(at, ..)| *at <= now)?;
        self.cancel(stamp, alarm);
        Some((stamp, alarm))
    }
}
