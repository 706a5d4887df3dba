//! **Invariant: a replica answers reads, leaves marks and closes epochs only while it hears its shard.**
//!
//! It has its *lease* while it has heard 3 peers in the last second. Its clock is held within that second,
//! and the skew, of what they last said. So a fence that is set by their clocks is past all of that.

use std::time::Duration;

use ledgerline_protocol::quorum::LEASE_PEERS;
use ledgerline_protocol::{Seat, Tally, Timestamp};

/// For how long a peer counts as heard.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

pub(crate) const BEATS_PER_LEASE: u32 = 5;

#[derive(Default)]
pub(crate) struct Lease {
    /// When each peer was last heard.
    heard: Tally<Timestamp>,
    expires: Timestamp,
}

impl Lease {
    pub fn holds(&self, now: Timestamp) -> bool {
        now < self.expires
    }

    pub fn hears(&self, peer: Seat, now: Timestamp) -> bool {
        self.heard.get(peer).is_some_and(|last| now < *last + LEASE)
    }

    pub fn hear(&mut self, peer: Seat, now: Timestamp) {
        if self.heard.insert(peer, now) != Some(now) {
            self.expires = self.heard.reached_by(LEASE_PEERS).map_or(self.expires, |it| it + LEASE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_from_when_the_third_peer_was_last_heard() {
        let (mut lease, second) = (Lease::default(), |n: u64| Timestamp(n * 1_000_000));
        for (peer, at, expires) in [(1, 10, 0), (1, 11, 0), (2, 12, 0), (3, 13, 12), (4, 20, 13)] {
            lease.hear(Seat::wrapping(peer), second(at));
            assert_eq!(lease.expires, second(expires), "after peer {peer} was heard at {at}");
        }
        assert!(lease.holds(second(12)) && !lease.holds(second(13)));
        assert!(lease.hears(Seat::wrapping(4), second(20)));
        assert!(!lease.hears(Seat::wrapping(4), second(21)));
    }
}
