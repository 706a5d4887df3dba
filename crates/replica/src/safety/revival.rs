//! **Invariant: a replica starts on fewer than 4 hand-overs only under its operator's mark, once, and only when it has
//! all that each of the mark's 3 witnesses had.**
//!
//! Any quorum has one of any 3 seats. So a quorum with an earlier start of this replica has a witness, which spoke
//! before it gave its hand-over, or the quorum would not be in step. If that witness is honest and its disk is sound,
//! the start gets back the quorum's grounds, just as in [`start_rules`](super::start_rules). A witness counts its own
//! log. The fence and all rules for voting stay as they are.
//!
//! Nothing here can make up for a witness that lies, or whose old disk no one detects: it can hide a commit that both
//! others missed. [`laggards`] and the other shards' headers find most such cases, and prove nothing when they do not.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use ledgerline_protocol::quorum::{BLOCKING, VOUCH};
use ledgerline_protocol::{Footing, Position, Seat, StartNumber, Tally, Timestamp, Viewpoint};

use super::lease::{BEATS_PER_LEASE, LEASE};
use super::start_rules::Giver;

/// A witness is *current* if it heard a lost replica until this long before any other did.
const CURRENT_WITHIN: Duration = Duration::from_secs(2);

/// By how much a clock may have been set back since the mark was made.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

/// The seats whose disks the operators vouch for. Every quorum has one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witnesses([Seat; BLOCKING]);

impl Witnesses {
    /// `None` unless they differ.
    pub fn new(mut seats: [Seat; BLOCKING]) -> Option<Witnesses> {
        seats.sort_unstable();
        seats.is_sorted_by(|a, b| a < b).then_some(Witnesses(seats))
    }

    pub fn seats(self) -> impl Iterator<Item = Seat> + Clone {
        self.0.into_iter()
    }

    pub fn contains(self, seat: Seat) -> bool {
        self.0.contains(&seat)
    }
}

impl FromStr for Witnesses {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Witnesses, Self::Err> {
        let seat = |name: &str| Seat::all().find(|it| it.index().to_string() == name.trim());
        let seats = text.split(',').map(seat).collect::<Option<Vec<_>>>();
        seats
            .and_then(|seats| Witnesses::new(seats.try_into().ok()?))
            .ok_or("name three different seats from 0 to 5, such as 0,1,2. Replica s1-4 has seat 4")
    }
}

impl fmt::Display for Witnesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.map(|seat| seat.index().to_string()).join(","))
    }
}

/// An operator's leave for one start on the witnesses' word alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RevivalMark {
    pub witnesses: Witnesses,
    pub made_at: Timestamp,
    /// Whether to go on whatever the checks find. It never lets fewer witnesses suffice, or a stale one count.
    pub is_forced: bool,
}

impl RevivalMark {
    /// Time enough to copy the largest shard, several times over.
    pub const LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

    pub(crate) fn has_expired(self, now: Timestamp) -> bool {
        !(self.made_at - CLOCK_SLACK..self.made_at + RevivalMark::LIFETIME).contains(&now)
    }

    /// Whether a start of ours that was `finished` has used it up. So a mark that is put back counts for nothing.
    /// Numbers never go back, so one that an early clock has dated in the future says nothing.
    pub(crate) fn is_used_by(self, finished: StartNumber, now: Timestamp) -> bool {
        (self.made_at..=now).contains(&finished.time())
    }

    /// Whether the whole hand-overs that we have are all that it takes. They are in step as in `start_rules`.
    pub(crate) fn is_met(
        self,
        whole: &Tally<Giver>,
        viewpoint: &Viewpoint,
        (me, own): (Seat, Footing),
    ) -> bool {
        let footing_of = |seat| match seat == me {
            true => Some(own),
            false => {
                Some(whole.get(seat).filter(|it| it.start == viewpoint.start_of(seat))?.footing)
            }
        };
        self.witnesses.seats().all(|seat| footing_of(seat).is_some_and(|it| self.counts(it, me)))
    }

    /// Witnesses start first. Each has then been held against the positions that both others have of it.
    pub(crate) fn counts(self, witness: Footing, me: Seat) -> bool {
        witness == Footing::Started || witness == Footing::Starting && self.witnesses.contains(me)
    }

    /// Whether a start must still wait for the hand-over of a peer with this `footing`. One with a sound log may have
    /// what a lying witness hides. Of any four peers one is no witness, so a mark changes nothing in a shard that has
    /// only one bad disk.
    pub(crate) fn awaits(self, seat: Seat, footing: Footing) -> bool {
        let is_sound = matches!(footing, Footing::Starting | Footing::Started);
        is_sound && !self.is_forced && !self.witnesses.contains(seat)
    }

    /// Whether a page that `seat` gives needs one source fewer. It may be that only one witness has the last epochs.
    pub(crate) fn trusts(self, seat: Seat) -> bool {
        self.is_forced || self.witnesses.contains(seat)
    }
}

/// The witnesses that are not current, and by how much, if they are too many. `heard` has the positions that each
/// replica logged while it ran.
///
/// Two witnesses can have missed a commit only if the third made a quorum with all three lost replicas. So a witness
/// lags by the least that it is behind on any of those.
pub(crate) fn laggards(
    witnesses: Witnesses,
    heard: &Tally<Tally<Position>>,
) -> Option<Vec<(Seat, Duration)>> {
    let pulses_missed = |witness: Seat, lost: Seat| {
        let newest = heard.words().filter_map(|it| it.get(lost)).max().copied().unwrap_or_default();
        let own = heard.get(witness).and_then(|it| it.get(lost));
        newest.sequence - own.filter(|it| it.start == newest.start).map_or(0, |it| it.sequence)
    };
    let lag = |witness| {
        let lost = Seat::all().filter(|seat| !witnesses.contains(*seat));
        let pulses = lost.map(|lost| pulses_missed(witness, lost)).min().unwrap_or_default();
        (witness, LEASE / BEATS_PER_LEASE * u32::try_from(pulses).unwrap_or(u32::MAX))
    };
    let laggards = Vec::from_iter(witnesses.seats().map(lag).filter(|it| it.1 > CURRENT_WITHIN));
    (BLOCKING - laggards.len() < VOUCH).then_some(laggards)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Footing::{New, Stale, Started, Starting};

    use super::*;

    fn mark() -> RevivalMark {
        let made_at = Timestamp::default() + RevivalMark::LIFETIME;
        RevivalMark { witnesses: "2,0,1".parse().unwrap(), made_at, is_forced: true }
    }

    fn givers(footings: &[Footing]) -> Tally<Giver> {
        let giver = |footing: &Footing| Giver { start: StartNumber::default(), footing: *footing };
        Seat::all().zip(footings.iter().map(giver)).collect()
    }

    #[test]
    fn witnesses_are_three_different_seats() {
        assert_eq!("5, 0,3".parse::<Witnesses>().unwrap().to_string(), "0,3,5");
        for text in ["", "0,1", "0,1,1", "0,1,2,3", "0,1,6", "0,1,-2", "0,1,2,", "012", "s0-0,1,2"]
        {
            assert!(text.parse::<Witnesses>().is_err(), "{text}");
        }
    }

    #[test]
    fn it_takes_every_witness_and_none_that_is_stale_even_by_force() {
        for (footings, me, own, is_met) in [
            (&[Started, Started, Started][..], 5, Stale, true),
            (&[Started, Started], 5, Stale, false),
            (&[Started, Started, Starting], 5, Starting, false),
            (&[Started, Started, Stale, Started], 5, Stale, false),
            (&[Started, Starting], 2, Starting, true),
            (&[Started, Started], 2, Stale, false),
            (&[Started, Started], 2, New, false),
            (&[Started, New], 2, Starting, false),
        ] {
            let own = (Seat::wrapping(me), own);
            let found = mark().is_met(&givers(footings), &Viewpoint::default(), own);
            assert_eq!(found, is_met, "{footings:?} for {own:?}");
        }
    }

    #[test]
    fn a_witness_that_has_started_again_must_give_another_hand_over() {
        let mut viewpoint = Viewpoint::default();
        viewpoint.starts[2] = StartNumber::new(0, Timestamp(1), 0);
        assert!(!mark().is_met(&givers(&[Started; 3]), &viewpoint, (Seat::wrapping(5), Stale)));
    }

    #[test]
    fn a_mark_lasts_a_day_and_one_from_the_future_does_not_count() {
        let (made_at, hour) = (mark().made_at, Duration::from_secs(3_600));
        let times = [made_at - hour, made_at, made_at + 23 * hour, made_at + 24 * hour];
        assert_eq!(times.map(|now| mark().has_expired(now)), [true, false, false, true]);
    }

    #[test]
    fn two_witnesses_lag_only_if_both_are_behind_on_every_lost_replica() {
        let found = |sequences: [[u64; 3]; 3]| {
            let position = |sequence| Position { sequence, ..Position::default() };
            let of_lost = |it: [u64; 3]| Seat::all().skip(3).zip(it.map(position)).collect();
            let heard = Seat::all().zip(sequences.map(of_lost)).collect();
            laggards(mark().witnesses, &heard).map(|it| Vec::from_iter(it.iter().map(|it| it.1)))
        };
        assert_eq!(found([[100; 3], [95; 3], [0; 3]]), None);
        assert_eq!(found([[100; 3], [100, 0, 0], [0; 3]]), None);
        let lags = [3, 8].map(Duration::from_secs).to_vec();
        assert_eq!(found([[100; 3], [85, 0, 0], [60; 3]]), Some(lags));
    }
}
