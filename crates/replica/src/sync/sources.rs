//! Choosing the peers to ask for a page, and how many pages to ask for.

use std::time::Duration;

use ledgerline_protocol::{Seat, Timestamp};

use crate::context::PAGES_AT_ONCE;
use crate::io::BySeat;

/// The delay that counts against a peer for an answer that was missing or wrong.
const PENALTY: Duration = Duration::from_secs(2);

/// Delays fade by one part in this many with each page that is asked for.
const REMEMBERED_PAGES: u32 = 64;

/// A peer that has kept us waiting in vain is asked last for this long. A busy shard's copy asks for so many pages that
/// delays fade within a second, and a liar could hold up every round of it.
const SHUNNED_FOR: Duration = Duration::from_secs(30);

/// The most that is allowed for a page's own way over a narrow link.
pub(super) const LONGEST_TRANSFER: Duration = Duration::from_secs(30);

/// Pages differ in size, so a long time is forgotten only slowly.
pub(super) fn longest_lately(so_far: Duration, took: Duration) -> Duration {
    took.max(so_far * 7 / 8).min(LONGEST_TRANSFER)
}

/// What our link has been seen to carry. No page can be called back, so we begin with one at a time, and ask for
/// one more with each that comes.
#[derive(Default)]
pub(super) struct Flow {
    arrived: usize,
    /// How long a page has lately taken to come from the peer that was asked for it.
    pub delay: Duration,
    last_at: Timestamp,
}

impl Flow {
    pub fn pages_at_once(&self) -> usize {
        PAGES_AT_ONCE.min(1 + self.arrived)
    }

    pub fn note_page(&mut self, asked_at: Timestamp, now: Timestamp) {
        self.arrived += 1;
        (self.delay, self.last_at) = (longest_lately(self.delay, now.since(asked_at)), now);
    }

    /// Pages that were given up may still be filling the link.
    pub fn note_timeout(&mut self) {
        self.arrived = 0;
    }

    pub fn unless_outdated(self, now: Timestamp) -> Flow {
        if now < self.last_at + LONGEST_TRANSFER { self } else { Flow::default() }
    }
}

/// The longest that each peer has lately taken. A quick answer does not make up for a slow one, or a
/// liar would give digests promptly in order to be asked for pages.
#[derive(Default)]
pub(super) struct Delays {
    longest: BySeat<Duration>,
    shunned_until: BySeat<Timestamp>,
}

impl Delays {
    pub fn note(&mut self, seat: Seat, took: Duration) {
        self.longest[seat] = self.longest[seat].max(took);
    }

    pub fn penalize(&mut self, seat: Seat, waited: Duration) {
        self.note(seat, waited + PENALTY);
    }

    pub fn shun(&mut self, seat: Seat, now: Timestamp) {
        self.shunned_until[seat] = now + SHUNNED_FOR;
    }

    pub fn is_shunned(&self, seat: Seat, now: Timestamp) -> bool {
        now < self.shunned_until[seat]
    }

    pub fn fade(&mut self) {
        for seat in Seat::all() {
            self.longest[seat] = self.longest[seat] - self.longest[seat] / REMEMBERED_PAGES;
        }
    }

    /// How long a peer may take over one more answer, after those that it `owes`.
    pub fn expected(&self, seat: Seat, owes: usize) -> Duration {
        self.longest[seat].max(Duration::from_millis(1)) * (1 + owes as u32)
    }
}
