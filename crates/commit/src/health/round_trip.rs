//! Estimating how long a shard takes to answer.

use std::time::Duration;

/// No sample counts for more.
const LONGEST: Duration = Duration::from_secs(1);

/// A smoothed round trip and its deviation, as in TCP (RFC 6298).
#[derive(Clone, Copy, Default)]
pub(super) struct RoundTrip(Option<(Duration, Duration)>);

impl RoundTrip {
    /// What is assumed before the first sample, which has to allow for dialling.
    const GUESS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(10));

    pub fn sample(&mut self, took: Duration) {
        let took = took.min(LONGEST);
        self.0 = Some(match self.0 {
            None => (took, took / 2),
            Some((mean, spread)) => ((7 * mean + took) / 8, (3 * spread + mean.abs_diff(took)) / 4),
        });
    }

    pub fn mean(self) -> Duration {
        self.0.unwrap_or(Self::GUESS).0
    }

    /// The mean, if there has been a sample.
    pub fn measured(self) -> Option<Duration> {
        self.0.map(|(mean, _)| mean)
    }

    /// A time that few round trips exceed.
    pub fn overdue(self) -> Duration {
        let (mean, spread) = self.0.unwrap_or(Self::GUESS);
        2 * mean + 4 * spread
    }
}
