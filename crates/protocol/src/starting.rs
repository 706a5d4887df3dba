//! What a starting replica and its peers say to each other.
//!
//! It probes, takes a number, gathers a quorum of hand-overs, and probes again for the clocks that its
//! fence is set by. A hand-over lists entries by their stamps, and the asker fetches what it lacks of them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::{CHARTER_ENTRIES, HANDED_ENTRIES, LISTED_ENTRIES};
use crate::quorum::REPLICAS;
use crate::{
    Header, Part, Revocation, Round, Seal, Show, Signed, Stamp, StartNumber, Tag, Timestamp,
};

/// How far a replica is with its start, and what its log is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Footing {
    /// Its log is damaged, empty, or behind a position of its own.
    Stale,
    /// Its log is empty, but no other seat has had a key since its own, and it knows of no earlier start.
    New,
    /// It knows of nothing wrong with its log.
    Starting,
    Started,
}

/// The answer to [`Peer::Probe`](crate::Peer::Probe).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    pub nonce: Tag,
    pub clock: Timestamp,
    pub footing: Footing,
    /// The newest position of the asker's seat that the sender has.
    pub position: Option<Signed>,
    pub seal: Option<Seal>,
}

/// What every answer in a hand-over begins with.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heading {
    /// The newest start of the asker's seat that the sender has synced.
    pub asker: StartNumber,
    pub sender: StartNumber,
    pub footing: Footing,
    /// The newest version in the sender's chain. What it hands over may be valid under no earlier one.
    pub chain: u32,
    /// The sender's newest seal, which stands for all that it leaves out of those epochs.
    pub seal: Option<Seal>,
}

/// One page of the answer to [`Peer::WantHandOver`](crate::Peer::WantHandOver).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandOver {
    pub heading: Heading,
    /// The stamp that was asked for.
    pub from: Stamp,
    /// The list ends before this time, which was past all of the sender's entries when it made the first page.
    /// What it has said since is out of step with the asker's earlier starts, and would only make the list grow.
    pub until: Timestamp,
    #[borsh(deserialize_with = "at_most::<LISTED_ENTRIES, _>")]
    pub listed: Vec<Listed>,
    pub rest: Rest,
}

/// What follows a page of a hand-over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rest {
    From(Stamp),
    /// It was the last. These are the newest that the sender has of each seat.
    End {
        #[borsh(deserialize_with = "at_most::<REPLICAS, _>")]
        hellos: Vec<Signed>,
        #[borsh(deserialize_with = "at_most::<REPLICAS, _>")]
        positions: Vec<Signed>,
    },
    /// From level 3: the same, while any key is frozen.
    EndWithFreezes {
        #[borsh(deserialize_with = "at_most::<REPLICAS, _>")]
        hellos: Vec<Signed>,
        #[borsh(deserialize_with = "at_most::<REPLICAS, _>")]
        positions: Vec<Signed>,
        #[borsh(deserialize_with = "at_most::<CHARTER_ENTRIES, _>")]
        revocations: Vec<Revocation>,
    },
}

/// An entry that an earlier start of the asker may have spoken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    pub stamp: Stamp,
    pub holding: Holding,
    pub reached: Reached,
}

/// Whether a replica's part locks its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Holding {
    Nothing,
    Held,
    Committed,
}

/// The newest quorum that a replica has for a part. Newer ones compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Reached {
    Nothing,
    Certificate(Round),
    Verdict,
}

/// What the asker lacks of a listed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lack {
    pub stamp: Stamp,
    pub part: bool,
    pub quorum: bool,
}

/// The answer to [`Peer::WantEntries`](crate::Peer::WantEntries): as many of the first as fit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entries {
    pub heading: Heading,
    #[borsh(deserialize_with = "at_most::<HANDED_ENTRIES, _>")]
    pub handed: Vec<Handed>,
}

/// What the sender has by now of a [`Lack`]. It has no part if the transaction has aborted since it was
/// listed, and nothing at all if it is sealed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handed {
    pub stamp: Stamp,
    pub part: Option<(Header, Arc<Part>)>,
    pub quorum: Option<Show>,
}
