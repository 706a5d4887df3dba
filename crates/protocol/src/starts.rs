//! Start numbers, and quorums in step.
//!
//! A replica may come back on an old disk, or run twice, so what it said in an earlier start may be
//! forgotten. Every start therefore has a number, and takes a hand-over from a quorum of its peers.
//! A statement of an earlier start counts only beside statements that were made before their senders
//! heard of the later one. An honest one of those senders then handed over what the statement rests on.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::quorum::{OVERLAP, REPLICAS};
use crate::{Seat, Tally, Timestamp};

/// Names one start of a replica. Later starts compare greater, and the default is before any.
///
/// It holds the version of the charter that seated the key, a time, and random bits, each big-endian,
/// so that its bytes compare in that order.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct StartNumber([u8; 20]);

impl StartNumber {
    pub fn new(seated: u32, time: Timestamp, random: u64) -> StartNumber {
        let mut bytes = [0; 20];
        bytes[..4].copy_from_slice(&seated.to_be_bytes());
        bytes[4..12].copy_from_slice(&time.0.to_be_bytes());
        bytes[12..].copy_from_slice(&random.to_be_bytes());
        StartNumber(bytes)
    }

    /// The version of the charter that gave the replica's key its seat.
    #[inline]
    pub fn seated(self) -> u32 {
        u32::from_be_bytes(self.0.as_chunks().0[0])
    }

    pub fn time(self) -> Timestamp {
        Timestamp(u64::from_be_bytes(self.0[4..].as_chunks().0[0]))
    }
}

impl fmt::Debug for StartNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seated, time) = (self.seated(), self.time().0);
        write!(formatter, "{seated}/{time}/{}", hex::encode(&self.0[12..14]))
    }
}

/// What a replica knew when it spoke. Every signed root, MAC, clearance and quiet answer has one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Viewpoint {
    /// The newest version in its chain of charters.
    pub chain: u32,
    /// The newest start of each seat of its shard, its own included.
    pub starts: [StartNumber; REPLICAS],
}

impl Viewpoint {
    #[inline]
    pub fn start_of(&self, seat: Seat) -> StartNumber {
        self.starts[seat.index()]
    }
}

/// Four seats of one shard, none of which knew of a later start of another than the one that spoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum(Seats);

/// A bit for each seat.
type Seats = u8;

fn bit(seat: Seat) -> Seats {
    1 << seat.index()
}

impl Quorum {
    /// Tries every set of four among those that `spoke`, lowest seats first.
    fn among(spoke: &Tally<&Viewpoint>) -> Option<Quorum> {
        if spoke.len() < OVERLAP {
            return None;
        }
        // Unless a replica has just started, they all know the same.
        let lowest = spoke.iter().take(OVERLAP);
        if lowest.clone().is_sorted_by(|a, b| a.1 == b.1) {
            return Some(Quorum(lowest.map(|(seat, _)| bit(seat)).sum()));
        }
        // For each seat that spoke, the seats whose words it does not know to be outdated.
        let accepted = Tally::from_iter(spoke.iter().map(|(seat, viewpoint)| {
            let current = spoke
                .iter()
                .filter(|(other, theirs)| viewpoint.start_of(*other) <= theirs.start_of(*other));
            (seat, current.map(|(other, _)| bit(other)).sum::<Seats>())
        }));
        let is_in_step = |quorum: &Quorum| {
            quorum
                .seats()
                .all(|seat| accepted.get(seat).is_some_and(|it| it & quorum.0 == quorum.0))
        };
        let sets = (0..1 << REPLICAS).filter(|seats: &Seats| seats.count_ones() == OVERLAP as u32);
        sets.map(Quorum).find(is_in_step)
    }

    pub fn contains(self, seat: Seat) -> bool {
        self.0 & bit(seat) != 0
    }

    /// In order.
    pub fn seats(self) -> impl Iterator<Item = Seat> + Clone {
        Seat::all().filter(move |seat| self.contains(*seat))
    }
}

impl<T> Tally<T> {
    /// A quorum among the words that match, which are those that `matching` gives a viewpoint for.
    pub fn quorum<'a>(
        &'a self,
        matching: impl Fn(&'a T) -> Option<&'a Viewpoint>,
    ) -> Option<Quorum> {
        Quorum::among(&self.by(matching))
    }

    /// The words of a `quorum` that this tally gave, in the order of their seats.
    pub fn of(&self, quorum: Quorum) -> impl Iterator<Item = &T> + Clone {
        quorum.seats().filter_map(|seat| self.get(seat))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seats of a quorum among speakers, each of which knows of these starts of the six seats.
    fn quorum(spoke: &[(u64, [u64; REPLICAS])]) -> Option<Vec<usize>> {
        let viewpoint = |starts: [u64; REPLICAS]| Viewpoint {
            chain: 0,
            starts: starts.map(|time| StartNumber::new(0, Timestamp(time), 0)),
        };
        let words = spoke.iter().map(|(seat, starts)| (Seat::wrapping(*seat), viewpoint(*starts)));
        let quorum = Tally::from_iter(words).quorum(Some)?;
        Some(quorum.seats().map(Seat::index).collect())
    }

    const FIRST: [u64; REPLICAS] = [1; REPLICAS];
    const RESTARTED: [u64; REPLICAS] = [2, 1, 1, 1, 1, 1];

    #[test]
    fn it_takes_four_seats() {
        assert_eq!(quorum(&[(0, FIRST), (1, FIRST), (5, FIRST), (5, FIRST)]), None);
        let four = [(0, FIRST), (1, FIRST), (3, FIRST), (5, FIRST)];
        assert_eq!(quorum(&four), Some(vec![0, 1, 3, 5]));
    }

    #[test]
    fn an_earlier_start_does_not_count_beside_one_that_knows_of_a_later() {
        assert_eq!(quorum(&[(0, FIRST), (1, FIRST), (2, FIRST), (3, RESTARTED)]), None);
    }

    #[test]
    fn a_later_start_counts_beside_those_that_have_yet_to_hear_of_it() {
        let spoke = [(0, RESTARTED), (1, FIRST), (2, FIRST), (3, FIRST)];
        assert_eq!(quorum(&spoke), Some(vec![0, 1, 2, 3]));
    }

    #[test]
    fn one_that_claims_later_starts_of_all_shuts_out_only_itself() {
        let spoke = [(0, [9; REPLICAS]), (1, FIRST), (2, FIRST), (3, FIRST), (4, FIRST)];
        assert_eq!(quorum(&spoke), Some(vec![1, 2, 3, 4]));
    }

    #[test]
    fn numbers_compare_by_version_then_time_then_chance() {
        let number = |(seated, time, random)| StartNumber::new(seated, Timestamp(time), random);
        let rising = [(0, 255, 256), (0, 256, 1), (0, 256, 256), (1, 0, 0), (256, 0, 0)];
        assert!(rising.map(number).is_sorted_by(|a, b| a < b));
    }
}
