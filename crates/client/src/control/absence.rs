//! The time for which a client has stood still, as it does when it is paused or its processor is taken away.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Absence {
    total: Duration,
    in_last_trip: Duration,
    expected: Duration,
}

impl Absence {
    pub fn add(&mut self, length: Duration) {
        self.total += length;
    }

    /// Ends a round trip, and says how much of it the client missed. This was its absence `when_sent`.
    pub fn end_trip(&mut self, when_sent: Absence) -> Duration {
        self.in_last_trip = self.total - when_sent.total;
        self.expected = self.in_last_trip.min(when_sent.in_last_trip);
        self.in_last_trip
    }

    /// How much the client is likely to miss of its next round trip: as much as of the last two, one after the other.
    pub fn expected(&self) -> Duration {
        self.expected
    }
}
