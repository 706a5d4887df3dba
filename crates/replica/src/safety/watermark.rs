//! **Invariant: whoever finds a read current has applied all that was sealed a few seconds before.**
//!
//! A store can lose a row, and show no sign of it. So a replica holds what it reads against what the sealed
//! history wrote after the *watermark*. What is older needs no such check, since any 4 voters include 2 that are
//! sound, and those have it.
//!
//! A replica finds a read current only if it has applied all that 3 peers knew to be sealed, at most one [`lag`]
//! before. Now say that we know of a seal. Then 3 honest replicas have applied all before it, and any other has
//! one of them among those 3 peers. So one lag from now, all before that seal is behind the watermark.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::{LEASE_PEERS, REPLICAS, VOUCH};
use ledgerline_protocol::{Epoch, Seat, Tally, Timestamp, Timing, Watermark};

/// So many of a peer's beacons can wait for us to catch up with them.
const AWAITED_BEACONS: usize = 16;

/// Clocks that differ can use up its second term.
fn lag(timing: &Timing) -> Duration {
    Duration::from_secs(4) + timing.skew() * 4
}

/// The watermarks that we know of, in the order of both time and epoch. The first stands for earlier times too,
/// of which nothing is asked any more.
pub(crate) struct Timeline(VecDeque<Watermark>);

impl Timeline {
    pub fn new(first: Watermark, later: &[Watermark]) -> Timeline {
        let mut timeline = Timeline([first].into());
        later.iter().for_each(|it| timeline.insert(*it));
        timeline
    }

    /// We know that an epoch is `sealed`, and no honest clock is past `latest`.
    pub fn note_seal(&mut self, sealed: Epoch, latest: Timestamp, timing: &Timing) {
        self.insert(Watermark { time: latest + lag(timing), epoch: sealed - 1 });
    }

    /// Takes in as much as 2 peers have `told` us.
    pub fn hear(&mut self, told: &Tally<[Watermark; 2]>) {
        for time in told.words().flatten().map(|it| it.time) {
            let passed =
                told.by(|both| both.iter().filter(|it| it.time <= time).map(|it| it.epoch).max());
            self.insert(Watermark { time, epoch: passed.reached_by(VOUCH).unwrap_or_default() });
        }
    }

    fn insert(&mut self, new: Watermark) {
        if new.epoch > self.at(new.time).epoch {
            self.0.retain(|old| old.time < new.time || old.epoch > new.epoch);
            self.0.insert(self.0.partition_point(|old| old.time < new.time), new);
        }
    }

    pub fn at(&self, time: Timestamp) -> Watermark {
        self.0[self.0.partition_point(|it| it.time <= time).saturating_sub(1)]
    }

    pub fn after(&self, watermark: Watermark) -> Watermark {
        self.0.iter().copied().find(|it| it.epoch > watermark.epoch).unwrap_or(watermark)
    }

    pub fn forget_before(&mut self, time: Timestamp) {
        while self.0.get(1).is_some_and(|next| next.time <= time) {
            self.0.pop_front();
        }
    }
}

/// What each peer has lately known to be sealed, and until when it knew of no more.
#[derive(Default)]
pub(crate) struct Standing([VecDeque<(Epoch, Timestamp)>; REPLICAS]);

impl Standing {
    pub fn hear(&mut self, peer: Seat, sealed: Epoch, as_of: Timestamp, applied: Epoch) {
        let said = &mut self.0[peer.index()];
        if said.iter().any(|(epoch, time)| *epoch <= sealed && *time >= as_of) {
            return;
        }
        said.retain(|(epoch, time)| *epoch < sealed || *time > as_of);
        let met = said.iter().filter(|(epoch, _)| *epoch <= applied).map(|(_, time)| *time).max();
        said.retain(|(_, time)| Some(*time) >= met);
        said.truncate(AWAITED_BEACONS - 1);
        said.push_back((sealed, as_of));
    }

    pub fn forget(&mut self, peer: Seat) {
        self.0[peer.index()].clear();
    }

    /// Whether one that has `applied` an epoch may find a read current at some `time`.
    pub fn is_abreast(&self, applied: Epoch, time: Timestamp, timing: &Timing) -> bool {
        let is_met = |(sealed, as_of): &(Epoch, Timestamp)| {
            *sealed <= applied && time <= *as_of + lag(timing)
        };
        self.0.iter().filter(|said| said.iter().any(is_met)).count() >= LEASE_PEERS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(n: u64) -> Timestamp {
        Timestamp(n * 1_000_000)
    }

    fn watermark((at, epoch): (u64, u64)) -> Watermark {
        Watermark { time: second(at), epoch: Epoch(epoch) }
    }

    #[test]
    fn the_watermark_passes_the_epoch_before_a_seal_once_no_one_can_be_abreast_without_it() {
        let mut timeline = Timeline::new(Watermark::default(), &[]);
        for (sealed, at) in [(5, 10), (5, 11), (6, 12)] {
            timeline.note_seal(Epoch(sealed), second(at), &Timing::default());
        }
        assert_eq!([14, 15, 16, 17].map(|at| timeline.at(second(at)).epoch.0), [0, 4, 4, 5]);
        timeline.forget_before(second(16));
        assert_eq!([16, 17].map(|at| timeline.at(second(at)).epoch.0), [4, 5]);
    }

    #[test]
    fn it_takes_two_peers_to_move_a_watermark_and_they_correct_a_clock_that_is_far_ahead() {
        let mut timeline = Timeline::new(Watermark::default(), &[]);
        timeline.note_seal(Epoch(8), second(1_000), &Timing::default());
        let told = [[(1, 99), (2, 99)], [(10, 4), (20, 7)], [(12, 5), (30, 6)]];
        timeline.hear(&Seat::all().zip(told.map(|both| both.map(watermark))).collect());
        assert_eq!(timeline.0, [(0, 0), (10, 4), (12, 5), (20, 7)].map(watermark));
    }

    #[test]
    fn it_takes_three_peers_that_lately_knew_of_no_more_than_is_applied() {
        let mut standing = Standing::default();
        for (peer, sealed, at) in [(1, 0, 99), (2, 3, 10), (3, 3, 11), (2, 4, 12), (3, 4, 12)] {
            standing.hear(Seat::wrapping(peer), Epoch(sealed), second(at), Epoch(2));
        }
        standing.hear(Seat::wrapping(4), Epoch(99), second(99), Epoch(2));
        for (applied, at, expected) in
            [(2, 10, false), (3, 15, true), (3, 16, false), (4, 17, true), (4, 18, false)]
        {
            let is_abreast = standing.is_abreast(Epoch(applied), second(at), &Timing::default());
            assert_eq!(is_abreast, expected, "{applied}, {at}");
        }
    }
}
