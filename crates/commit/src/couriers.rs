//! Which replica of a shard to hand our messages for all six to, when writes are worth saving.
//!
//! A courier may be the liar. It cannot forge anything, but it can lose or delay everything, so one
//! keeps the job only for as long as transactions go through quickly.

use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Seat, Timestamp};

/// After a loss, messages go directly for this long, so that what is sent again arrives.
const REST: Duration = Duration::from_millis(300);

/// A slow transaction may have cost its author a strike, so it takes this many quick ones to make up
/// for it, which is more than the strike does. A second before then dismisses the courier.
const SLOWNESS: u32 = 16;

/// Slowness is often no fault of the courier's, so a loss counts as this many dismissals for it.
const LOSS: u32 = 64;

#[derive(Clone, Default)]
pub(crate) struct Couriers {
    chosen: Option<Seat>,
    /// How many quick transactions the present courier still owes.
    owed: u32,
    dismissals: [u32; REPLICAS],
    rests_until: Timestamp,
    /// Which replicas were found silent at one moment.
    missed: (Timestamp, [bool; REPLICAS]),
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
    pub fn missed(&mut self, seat: Seat, now: Timestamp) {
        if self.missed.0 != now {
            self.missed = (now, [false; REPLICAS]);
        }
        let is_news = !std::mem::replace(&mut self.missed.1[seat.index()], true);
        if is_news && self.missed.1.iter().filter(|missed| **missed).count() == VOUCH {
            self.rests_until = now + REST;
            self.dismiss(LOSS);
        }
    }

    /// Notes that a transaction of ours is decided, and whether replicas may hold its time against us.
    pub fn decided(&mut self, was_slow: bool) {
        match self.owed {
            _ if !was_slow => self.owed = self.owed.saturating_sub(1),
            0 => self.owed = SLOWNESS,
            _ => self.dismiss(1),
        }
    }

    fn dismiss(&mut self, weight: u32) {
        self.owed = 0;
        if let Some(dismissed) = self.chosen.take() {
            let dismissals = &mut self.dismissals[dismissed.index()];
            *dismissals = dismissals.saturating_add(weight);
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
        // However many requests one replica ignores, it cannot unseat the courier.
        for _ in 0..10 {
            couriers.missed(Seat::wrapping(3), Timestamp(2_000));
        }
        assert_eq!(first(&mut couriers, 2), Some(0));
        couriers.missed(Seat::wrapping(4), Timestamp(2_000));
        assert_eq!([2, 400].map(|now_ms| first(&mut couriers, now_ms)), [None, Some(1)]);
    }

    #[test]
    fn a_courier_cannot_hide_delays_among_quick_transactions() {
        let mut couriers = Couriers::default();
        for (quick, courier) in [(SLOWNESS, 0), (SLOWNESS - 1, 0), (0, 1)] {
            first(&mut couriers, 1);
            couriers.decided(true);
            (0..quick).for_each(|_| couriers.decided(false));
            assert_eq!(first(&mut couriers, 1), Some(courier));
        }
    }

    #[test]
    fn general_slowness_does_not_bring_back_a_courier_that_lost_messages() {
        let mut couriers = Couriers::default();
        first(&mut couriers, 1);
        for seat in [3, 4] {
            couriers.missed(Seat::wrapping(seat), Timestamp(2_000));
        }
        for _ in 0..500 {
            assert_ne!(first(&mut couriers, 400), Some(0));
            couriers.decided(true);
        }
    }
}
