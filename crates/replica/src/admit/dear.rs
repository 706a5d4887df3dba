//! One quota of time for the dear jobs of all members together.
//!
//! A [`Rota`](super::Rota) cannot know a job until it has done it, so each member of a crowd could have one
//! dear job done before an honest member's turn came. This keeps nearly all of those jobs small.

use std::mem::{replace, take};
use std::time::Duration;

use ledgerline_protocol::Timestamp;

use super::limits::{DEAR_BURST, DEAR_BYTES, READING};

#[derive(Default)]
pub(super) struct DearJobs {
    /// When the job in hand began, by the stopwatch, and what it has read for members.
    began: Duration,
    bytes: usize,
    /// When as much time will have been left to other work as they have taken.
    repaid_at: Timestamp,
}

impl DearJobs {
    pub fn note(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn end_job(&mut self, time: Duration, now: Timestamp) {
        let took = time.saturating_sub(replace(&mut self.began, time));
        let bytes = take(&mut self.bytes);
        if bytes > DEAR_BYTES {
            // The process may have been paused meanwhile, or idle between two ticks.
            let most = Duration::from_micros(bytes as u64 * 1_000_000 / READING.per_s);
            self.repaid_at = self.repaid_at.max(now) + 2 * took.min(most);
        }
    }

    pub fn have_had_their_share(&self, now: Timestamp) -> bool {
        self.repaid_at > now + 2 * DEAR_BURST
    }
}
