//! How long a transaction usually takes from our vote to its outcome.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::{MemberId, Timestamp};

const SHORTEST: Duration = Duration::from_millis(5);
const LONGEST: Duration = Duration::from_millis(250);

/// The most members that have a say, and for how long each keeps it.
const VOICES: usize = 64;
const VOICE_LIFE: Duration = Duration::from_secs(1);

/// A running estimate of the median. It is over members rather than transactions, or one member
/// could make its stalls seem usual by stalling a great many.
pub(crate) struct MedianLatency {
    median: Duration,
    /// Each member's latest transaction: when it ended and what it took. Oldest first.
    latest: VecDeque<(MemberId, Timestamp, Duration)>,
}

impl Default for MedianLatency {
    fn default() -> MedianLatency {
        MedianLatency { median: 4 * SHORTEST, latest: VecDeque::new() }
    }
}

impl MedianLatency {
    pub fn median(&self) -> Duration {
        self.median
    }

    pub fn observe(&mut self, author: MemberId, took: Duration, now: Timestamp) {
        let heard_after = now - VOICE_LIFE;
        if let Some(place) = self.latest.iter().rposition(|(member, ..)| *member == author) {
            self.latest.remove(place);
        }
        while self.latest.pop_front_if(|(_, at, _)| *at <= heard_after).is_some() {}
        if self.latest.len() == VOICES {
            self.latest.pop_front();
        }
        self.latest.push_back((author, now, took));
        let slower = self.latest.iter().filter(|(.., took)| *took > self.median).count();
        let step = self.median / 32;
        let median =
            if 2 * slower > self.latest.len() { self.median + step } else { self.median - step };
        self.median = median.clamp(SHORTEST, LONGEST);
    }
}
