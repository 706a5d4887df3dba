//! What a replica has heard from its peers, and the shard's clock that it derives from that.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Beacon, Epoch, Seat, Timestamp};

use crate::witnessing::LEASE;

/// One value for each replica of the shard.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BySeat<T>(pub [T; REPLICAS]);

impl<T> Index<Seat> for BySeat<T> {
    type Output = T;

    fn index(&self, seat: Seat) -> &T {
        &self.0[seat.index()]
    }
}

impl<T> IndexMut<Seat> for BySeat<T> {
    fn index_mut(&mut self, seat: Seat) -> &mut T {
        &mut self.0[seat.index()]
    }
}

impl<T> BySeat<Option<T>> {
    pub fn present(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flatten()
    }
}

/// The greatest value that `count` of the `values` reach.
pub(crate) fn reached_by<T: Ord + Copy>(
    count: usize,
    values: impl Iterator<Item = T>,
) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.iter().rev().nth(count - 1).copied()
}

#[derive(Clone, Copy)]
struct PeerClock {
    last_reading: Timestamp,
    /// Its clock less ours at the last few readings. Delay only lowers one, so the greatest is best.
    offsets_us: [i128; 4],
}

#[derive(Default)]
pub(crate) struct Peers {
    pub beacons: BySeat<Option<Beacon>>,
    clocks: BySeat<Option<PeerClock>>,
    /// The median of the shard's clocks less ours, and of their last readings.
    median: Option<(i128, Timestamp)>,
}

impl Peers {
    pub fn hear_clock(&mut self, peer: Seat, reading: Timestamp, now: Timestamp) {
        let offset_us = i128::from(reading.0) - i128::from(now.0);
        let [a, b, c, _] = self.clocks[peer].map_or([offset_us; 4], |clock| clock.offsets_us);
        self.clocks[peer] =
            Some(PeerClock { last_reading: reading, offsets_us: [offset_us, a, b, c] });

        let half = (self.clocks.present().count() + 1).div_ceil(2);
        let offsets = self.clocks.present().filter_map(|clock| clock.offsets_us.into_iter().max());
        let readings = self.clocks.present().map(|clock| clock.last_reading);
        self.median =
            reached_by(half, offsets.chain([0])).zip(reached_by(half, readings.chain([now])));
    }

    /// Our own clock, kept within `skew` of the shard's median. It never runs far past what the
    /// peers last said, so that a clock that has just jumped cannot close the future.
    pub fn shard_clock(&self, now: Timestamp, skew: Duration) -> Timestamp {
        let Some((offset_us, reading)) = self.median else { return now };
        let skew_us = skew.as_micros() as i128;
        let corrected_us = i128::from(now.0) + 0.clamp(offset_us - skew_us, offset_us + skew_us);
        let corrected = Timestamp(corrected_us.clamp(0, u64::MAX.into()) as u64);
        corrected.min(reading + LEASE + skew)
    }

    /// The newest epoch that `count` peers say they have applied.
    pub fn applied_by(&self, count: usize) -> Option<Epoch> {
        reached_by(count, self.beacons.present().map(|beacon| beacon.applied))
    }

    /// The oldest epoch whose history is in the snapshot `at` of all but one of the peers that have
    /// reached it. So it is never a liar's word alone that history is gone.
    pub fn oldest_kept(&self, at: Epoch) -> Epoch {
        let holders = self.beacons.present().filter(|beacon| beacon.applied >= at);
        let oldest = reached_by(VOUCH, holders.map(|beacon| beacon.oldest));
        oldest.unwrap_or_default().min(at).max(Epoch(1))
    }
}
