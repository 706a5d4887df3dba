//! Whether a line of calls is getting anywhere, and so whether those in it are to go on waiting.
//!
//! Time alone does not show an outage. Calls also stand still while their own thread is busy, or while a crowd of large
//! ones is too much for a shard. So a line is **down** only once two rounds of its calls have failed, one after the other.

use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::Timestamp;

/// For how long a line may serve no call, whatever the reason. Those that have its turns may be waiting for one that has none.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct Progress {
    served_at: Timestamp,
    /// The first run that has failed since then.
    first_failure: Option<Range<Timestamp>>,
    /// When the line was last found to be down, if that was since then.
    down_at: Option<Timestamp>,
}

impl Progress {
    pub fn note_served(&mut self, now: Timestamp) {
        *self = Progress { served_at: now, ..Progress::default() };
    }

    /// Notes a `run` of a call that failed for some other reason than a crowd. No line is down within one `timeout`.
    pub fn note_failure(&mut self, run: Range<Timestamp>, timeout: Duration) {
        let first = self.first_failure.get_or_insert(run.start.max(self.served_at)..run.end);
        if run.start >= first.end && run.end.since(first.start) >= timeout {
            self.down_at = Some(run.end);
        }
    }

    pub fn has_served_since(&self, time: Timestamp) -> bool {
        self.served_at > time
    }

    /// What was found before a call was made says nothing to it: the outage may be over.
    pub fn is_down_for(&self, called_at: Timestamp) -> bool {
        self.down_at >= Some(called_at)
    }

    /// When a call gives up, unless another is served first.
    pub fn standstill_ends(&self, called_at: Timestamp) -> Timestamp {
        called_at.max(self.served_at) + LONGEST_STANDSTILL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn at(seconds: u64) -> Timestamp {
        Timestamp(1 << 40) + Duration::from_secs(seconds)
    }

    fn after_failures(runs: &[[u64; 2]]) -> Progress {
        let mut progress = Progress::default();
        runs.iter().for_each(|[start, end]| progress.note_failure(at(*start)..at(*end), TIMEOUT));
        progress
    }

    #[test]
    fn a_line_is_down_once_two_rounds_have_failed_and_a_timeout_has_passed() {
        let is_down = |runs: &[_]| after_failures(runs).is_down_for(at(0));
        assert!(!is_down(&[[0, 30], [0, 31]]), "their thread may have been busy");
        assert!(!is_down(&[[0, 1], [1, 2], [2, 3]]));
        assert!(is_down(&[[0, 4], [4, 8]]));
    }

    #[test]
    fn it_is_not_down_for_a_later_call_nor_once_one_is_served() {
        let mut progress = after_failures(&[[0, 4], [4, 8]]);
        assert!(!progress.is_down_for(at(9)));
        progress.note_served(at(10));
        progress.note_failure(at(8)..at(12), TIMEOUT);
        assert!(!progress.is_down_for(at(0)));
    }

    #[test]
    fn a_standstill_counts_from_the_call_or_from_the_last_that_was_served() {
        let mut progress = Progress::default();
        progress.note_served(at(100));
        assert_eq!([0, 500].map(|it| progress.standstill_ends(at(it))), [at(160), at(560)]);
    }
}
