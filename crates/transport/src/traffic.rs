//! How often a connection is written to, which says whether a message that waits there will find another to ride with.

use std::time::{Duration, Instant};

use crate::cadence::smoothed;

/// No message waits nearly this long, so a longer gap says nothing more, and would only take longer to forget.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// It counts only the writes that could not wait, since messages that go alone must not pass for each other's rides.
pub(crate) struct Traffic {
    last_write: Option<Instant>,
    usual_gap: Duration,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic { last_write: None, usual_gap: LONGEST_GAP }
    }
}

impl Traffic {
    pub fn note_write(&mut self, now: Instant) {
        if let Some(last) = self.last_write.replace(now) {
            self.usual_gap = smoothed(self.usual_gap, LONGEST_GAP.min(now - last));
        }
    }

    /// Whether writes usually come no further apart than this.
    pub fn comes_within(&self, patience: Duration) -> bool {
        self.usual_gap <= patience
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(100);

    fn after(gaps_ms: impl IntoIterator<Item = u64>) -> Traffic {
        let (mut traffic, mut now) = (Traffic::default(), Instant::now());
        for gap_ms in gaps_ms {
            now += Duration::from_millis(gap_ms);
            traffic.note_write(now);
        }
        traffic
    }

    #[test]
    fn a_read_and_the_part_that_follows_it_do_not_make_a_connection_busy() {
        assert!(!after([500, 20].repeat(50)).comes_within(PATIENCE));
        assert!(!after([]).comes_within(PATIENCE));
    }

    #[test]
    fn a_connection_is_busy_after_a_dozen_close_writes_however_long_it_was_idle() {
        assert!(after([3_600_000; 5].into_iter().chain([20; 12])).comes_within(PATIENCE));
        assert!(!after([20; 50].into_iter().chain([3_600_000])).comes_within(PATIENCE));
    }
}
