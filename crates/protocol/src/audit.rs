//! What an auditor asks of a shard's replicas, and what it may conclude.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::REPORTS;
use crate::quorum::{OVERLAP, REPLICAS};
use crate::{Digest, Epoch, Hasher, Mac, MacKeys, Report, Seat, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditQuery {
    /// The sealed reports of this epoch and of some before it, newest first.
    Reports { through: Epoch },
    /// The page of a walk with this number, at a seal. Pages are asked for in order, from 0, and
    /// the replica keeps the place: the key that a page ends with is not the auditor's to know.
    Page { walk: Walk, number: u64, at: Epoch },
}

/// One pass through a store. A replica follows one at a time for each member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Walk {
    pub nonce: u64,
    /// Where in the history to begin, or `None` to go through the data.
    pub history_from: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditAnswer {
    Reports(#[borsh(deserialize_with = "at_most::<REPORTS, _>")] Vec<Report>),
    Page(Tallies),
}

/// A page's digest, under the key that the replica shares with each seat of its shard. Two replicas'
/// tallies for each other match if their pages do. Without the key they show nothing else, whereas
/// a bare digest would confirm a guess at the page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tallies {
    pub macs: [Mac; REPLICAS],
    pub more: bool,
}

impl MacKeys {
    /// A MAC on a `page` for each seat of our shard, which that seat would make alike for us.
    pub fn tallies(&self, about: Timestamp, context: Digest, page: Digest) -> [Mac; REPLICAS] {
        let digest = Hasher::new("tally").with(&(context, page)).finish();
        std::array::from_fn(|seat| {
            self.mutual(self.owner().shard.replica(Seat::wrapping(seat as u64)), about, &digest)
        })
    }
}

/// What the tallies of one page show about one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// With itself, it makes a quorum that agrees.
    Agrees,
    /// It disagrees with more replicas than could frame it, and they each agree with a quorum.
    Differs,
    /// It did not answer, or too few others agree with each other.
    Unsettled,
}

impl Comparison {
    /// Takes what each seat answered, and says how each compares.
    pub fn of(answers: &[Option<Tallies>; REPLICAS]) -> [Comparison; REPLICAS] {
        let agree = |one: Seat, other: Seat| {
            let (ours, theirs) = (answers[one.index()]?, answers[other.index()]?);
            Some(ours.macs[other.index()] == theirs.macs[one.index()] && ours.more == theirs.more)
        };
        let is_confirmed =
            |seat| Seat::all().filter(|other| agree(seat, *other) == Some(true)).count() >= OVERLAP;
        std::array::from_fn(|number| {
            let seat = Seat::wrapping(number as u64);
            let against = |other: &Seat| agree(seat, *other) == Some(false) && is_confirmed(*other);
            if is_confirmed(seat) {
                Comparison::Agrees
            } else if Seat::all().filter(against).count() >= OVERLAP - 1 {
                Comparison::Differs
            } else {
                Comparison::Unsettled
            }
        })
    }
}
