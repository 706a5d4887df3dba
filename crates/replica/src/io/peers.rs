//! What a replica has heard from its peers, and the shard's clock that it derives from that.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Beacon, Epoch, Seat, StartNumber, Tally, Timestamp, Watermark};

use crate::safety::clock_rules::median;
use crate::safety::lease::LEASE;

/// One value for each replica of the shard. What they have said goes in a [`Tally`] instead.
#[derive(Clone, Debug, Default)]
pub(crate) struct BySeat<T>([T; REPLICAS]);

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

#[derive(Clone, Copy)]
struct PeerClock {
    last_reading: Timestamp,
    /// Its clock less ours at the last few readings. Delay only lowers one, so the greatest is best.
    offsets_us: [i128; 4],
}

pub(crate) struct Peers {
    me: Seat,
    /// The shard's first epoch.
    first: Epoch,
    beacons: Tally<Beacon>,
    /// Whether each abstains, by the beacon that it sent last, with the start and time of that, and when it came.
    abstaining: BySeat<((StartNumber, Timestamp), Timestamp, bool)>,
    clocks: Tally<PeerClock>,
    /// The median of the shard's clocks less ours, and of their last readings.
    median: Option<(i128, Timestamp)>,
}

impl Peers {
    pub fn new(me: Seat, first: Epoch) -> Peers {
        let (beacons, abstaining, clocks, median) = Default::default();
        Peers { me, first, beacons, abstaining, clocks, median }
    }

    pub fn hear_beacon(&mut self, peer: Seat, beacon: Beacon, now: Timestamp) {
        self.beacons.insert(peer, beacon);
        // One from its start that has been overtaken would have us give up parts that it votes for.
        // But nothing signs that order, and a lying old key must not speak for its successor for long.
        let (sent, (last_sent, heard_at, _)) =
            ((beacon.start, beacon.clock), self.abstaining[peer]);
        if sent >= last_sent || now >= heard_at + LEASE {
            self.abstaining[peer] = (sent, now, beacon.abstains);
        }
    }

    /// Whether a peer's last beacon said that it casts no yes votes.
    pub fn abstains(&self, peer: Seat) -> bool {
        self.abstaining[peer].2
    }

    /// Whether it said that it has started.
    pub fn has_started(&self, peer: Seat) -> bool {
        self.beacons.get(peer).is_some_and(|beacon| beacon.sealed_as_of.is_some())
    }

    /// The number that a peer's last beacon bore.
    pub fn start(&self, peer: Seat) -> Option<StartNumber> {
        self.beacons.get(peer).map(|beacon| beacon.start)
    }

    pub fn watermarks(&self) -> Tally<[Watermark; 2]> {
        self.beacons.by(|beacon| Some(beacon.watermarks))
    }

    /// The clock of each peer that last said that it had not seen `epoch` sealed, when it said so.
    pub fn clocks_short_of(&self, epoch: Epoch) -> Tally<Timestamp> {
        self.beacons.by(|beacon| (beacon.sealed < epoch).then_some(beacon.clock))
    }

    /// The newest epoch that a peer says it has applied.
    pub fn applied(&self, peer: Seat) -> Option<Epoch> {
        self.beacons.get(peer).map(|beacon| beacon.applied)
    }

    pub fn hear_clock(&mut self, peer: Seat, reading: Timestamp, now: Timestamp) {
        let offset_us = i128::from(reading.0) - i128::from(now.0);
        let [a, b, c, _] = self.clocks.get(peer).map_or([offset_us; 4], |clock| clock.offsets_us);
        self.clocks
            .insert(peer, PeerClock { last_reading: reading, offsets_us: [offset_us, a, b, c] });

        let mut offsets = self.clocks.by(|clock| clock.offsets_us.into_iter().max());
        let mut readings = self.clocks.by(|clock| Some(clock.last_reading));
        offsets.insert(self.me, 0);
        readings.insert(self.me, now);
        self.median = median(&offsets).zip(median(&readings));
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

    /// The latest time that a majority of our peers have shown.
    pub fn time(&self) -> Option<Timestamp> {
        self.beacons.by(|beacon| Some(beacon.clock)).reached_by(REPLICAS / 2)
    }

    /// The newest epoch that `count` peers say they have applied.
    pub fn applied_by(&self, count: usize) -> Option<Epoch> {
        self.beacons.by(|beacon| Some(beacon.applied)).reached_by(count)
    }

    /// The oldest epoch whose history is in the snapshot `at` of all but one of the peers that have
    /// reached it. So it is never a liar's word alone that history is gone.
    pub fn oldest_kept(&self, at: Epoch) -> Epoch {
        self.pruned_by(VOUCH, at).min(at).max(self.first)
    }

    /// The same for all of them, which a liar can make as late as it likes.
    pub fn oldest_kept_by_all(&self, at: Epoch) -> Epoch {
        self.pruned_by(1, at).min(at).max(self.first)
    }

    /// Whether two peers with data say that they have pruned, whichever snapshots they have reached.
    pub fn have_pruned(&self) -> bool {
        self.pruned_by(VOUCH, self.first) > self.first
    }

    fn pruned_by(&self, count: usize, at: Epoch) -> Epoch {
        let oldest = self.beacons.by(|beacon| (beacon.applied >= at).then_some(beacon.oldest));
        oldest.reached_by(count).unwrap_or_default()
    }
}
