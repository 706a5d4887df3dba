//! Choosing the peers to ask for a page.

use std::time::Duration;

use ledgerline_protocol::Seat;

use crate::io::BySeat;

/// The delay that counts against a peer for an answer that was missing or wrong.
const PENALTY: Duration = Duration::from_secs(2);

/// Delays fade by one part in this many with each page that is asked for.
const REMEMBERED_PAGES: u32 = 64;

/// The longest that each peer has lately taken. A quick answer does not make up for a slow one, or a
/// liar would give digests promptly in order to be asked for pages.
#[derive(Default)]
pub(super) struct Delays(BySeat<Duration>);

impl Delays {
    pub fn note(&mut self, seat: Seat, took: Duration) {
        self.0[seat] = self.0[seat].max(took);
    }

    pub fn penalize(&mut self, seat: Seat) {
        self.note(seat, PENALTY);
    }

    pub fn fade(&mut self) {
        for seat in Seat::all() {
            self.0[seat] = self.0[seat] - self.0[seat] / REMEMBERED_PAGES;
        }
    }

    /// How long a peer may take over one more answer, after those that it `owes`.
    pub fn expected(&self, seat: Seat, owes: usize) -> Duration {
        self.0[seat].max(Duration::from_millis(1)) * (1 + owes as u32)
    }
}
