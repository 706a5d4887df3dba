//! Which replica of a shard to hand our messages for all six to, when writes are worth saving.
//!
//! A courier may be the liar. It cannot forge anything, but it can lose or delay everything, so one
//! keeps the job only for as long as transactions go through quickly.

use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Seat, Timestamp};

/// After a loss, messages go directly for this long, so that what is sent again arrives.
const REST: Duration = Duration::from_millis(300);

/// Votes that take this much longer than the network does count against the courier.
const SLOW_VOTES: Duration = Duration::from_millis(90);

/// What a loss, and a slow round of votes, add to a courier's faults. It is replaced at a loss's worth.
const LOSS: u32 = 8;
const SLOWNESS: u32 = 1;

#[derive(Clone, Default)]
pub(crate) struct Couriers {
    chosen: Option<Seat>,
    /// The present courier's, less one for each quick round.
    recent_faults: u32,
    dismissals: [u32; REPLICAS],
    rests_until: Timestamp,
    /// How many replicas were found silent at one moment.
    missed: (Timestamp, usize),
}

impl Couriers {
    /// The courier, and another who gets a copy of each outcome: no reply would show that one was
    /// lost. `candidates` are the replicas in good standing, in an order of our own.
    pub fn choose(
        &mut self,
        candidates: impl Iterator<Item = Seat> + Clone,
        now: Timestamp,
    ) -> Option<[Seat; 2]> {
        if now < self.rests_until {
            return None;
        }
        let dismissals = |seat: &Seat| self.dismissals[seat.index()];
        let kept = self.chosen.filter(|chosen| candidates.clone().any(|seat| seat == *chosen));
        let first = kept.or_else(|| candidates.clone().min_by_key(dismissals))?;
        let follows = |seat: &Seat| (seat.index() + REPLICAS - first.index()) % REPLICAS;
        let second = candidates.filter(|seat| *seat != first).min_by_key(follows)?;
        self.chosen = Some(first);
        Some([first, second])
    }

    /// One silent replica may be the liar, and more are the courier's doing.
    pub fn missed(&mut self, now: Timestamp) {
        self.missed = (now, if self.missed.0 == now { self.missed.1 + 1 } else { 1 });
        if self.missed.1 == VOUCH {
            self.rests_until = now + REST;
            self.fault(LOSS);
        }
    }

    /// Notes by how much a quorum's votes took longer than the network does.
    pub fn votes_queued(&mut self, queued: Duration) {
        if queued > SLOW_VOTES {
            self.fault(SLOWNESS);
        } else {
            self.recent_faults = self.recent_faults.saturating_sub(1);
        }
    }

    fn fault(&mut self, weight: u32) {
        self.recent_faults += weight;
        if self.recent_faults >= LOSS {
            self.recent_faults = 0;
            if let Some(dismissed) = self.chosen.take() {
                self.dismissals[dismissed.index()] += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(couriers: &mut Couriers, now_ms: u64) -> Option<usize> {
        couriers.choose(Seat::all(), Timestamp(now_ms * 1_000)).map(|[first, _]| first.index())
    }

    #[test]
    fn a_courier_that_loses_messages_is_replaced_after_a_spell_of_sending_directly() {
        let mut couriers = Couriers::default();
        assert_eq!(first(&mut couriers, 1), Some(0));
        couriers.missed(Timestamp(2_000));
        assert_eq!(first(&mut couriers, 2), Some(0));
        couriers.missed(Timestamp(2_000));
        assert_eq!([2, 400].map(|now_ms| first(&mut couriers, now_ms)), [None, Some(1)]);
    }

    #[test]
    fn a_courier_that_keeps_delaying_them_is_replaced_too() {
        let mut couriers = Couriers::default();
        for _ in 0..LOSS {
            assert_eq!(first(&mut couriers, 1), Some(0));
            couriers.votes_queued(2 * SLOW_VOTES);
        }
        assert_eq!(first(&mut couriers, 1), Some(1));
    }
}
