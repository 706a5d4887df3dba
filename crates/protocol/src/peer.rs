//! What the replicas of one shard say to each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::{LISTED_HEADERS, PAGE_KEYS, PAGE_ROWS};
use crate::quorum::REPLICAS;
use crate::{
    Batch, Certificate, Digest, Epoch, Hasher, Header, Key, Part, Seal, Signed, Stamp, Tag,
    Timestamp, Verdict,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Peer {
    /// "I am starting. What do you know of me?"
    Hello {
        nonce: Tag,
    },
    Welcome(Welcome),
    Beacon(Beacon),

    /// "Tell me this transaction's outcome, and its part too if `with_part`."
    Fetch {
        stamp: Stamp,
        with_part: bool,
    },
    /// The answer to `Fetch`: a signed outcome.
    Outcome {
        header: Header,
        outcome: Signed,
    },
    /// The answer to `Fetch`: a part, which the header vouches for.
    Part {
        header: Header,
        part: Arc<Part>,
    },

    Batch(Arc<Batch>),
    Show {
        stamp: Stamp,
        quorum: Show,
    },

    /// A signed report.
    Report(Signed),
    Seal(Seal),
    /// "Your report differs from mine. What has committed in this epoch, after this one?"
    List {
        epoch: Epoch,
        after: Option<Stamp>,
    },
    Listing {
        epoch: Epoch,
        #[borsh(deserialize_with = "at_most::<LISTED_HEADERS, _>")]
        committed: Vec<Header>,
        more: bool,
    },

    /// Asks for the page itself if `full`, and otherwise only for its digest.
    WantPage {
        tag: Tag,
        query: PageQuery,
        full: bool,
    },
    Page {
        tag: Tag,
        digest: Digest,
        page: Option<Page>,
    },
    /// The sender has no snapshot, or no history, for the page that was asked for.
    NoPage {
        tag: Tag,
    },

    /// "What do you hold, unsealed, up to my fence, after this transaction?"
    WantHandOver {
        fence: Timestamp,
        after: Option<Stamp>,
    },
    HandOver(HandOver),
}

/// A quorum that a peer may have missed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Show {
    Certificate(Certificate),
    Verdict(Verdict),
}

/// The answer to [`Peer::Hello`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    pub nonce: Tag,
    pub clock: Timestamp,
    /// The newest position of the asker's that the sender has witnessed.
    pub position: Option<Signed>,
    pub memory: Memory,
    /// How long the sender's chain of charters is.
    pub charter: u32,
    pub seal: Option<Seal>,
}

/// Which of the positions that its seat has witnessed a replica still has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Memory {
    Whole,
    /// Its disk is stale, so its silence about a position shows nothing.
    Lost,
    /// Its key took the seat at this time, and has yet to rejoin. It has witnessed nothing, and does
    /// not know what its predecessor did.
    Since(Timestamp),
}

/// Sent several times a second, in every phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beacon {
    pub clock: Timestamp,
    /// The newest epoch that the sender knows to be sealed.
    pub sealed: Epoch,
    /// The shard's clock, if it cannot have forgotten a later seal, nor a predecessor have known of one.
    pub sealed_as_of: Option<Timestamp>,
    /// The newest sealed epoch that is in its store, and would be again after a power cut.
    pub applied: Epoch,
    /// The oldest epoch that it keeps the history of.
    pub oldest: Epoch,
    /// It has closed this epoch, and holds nothing undecided in it or before it.
    pub settled: Epoch,
    /// The two that it goes by. A replica that has been away knows of none so late.
    pub watermarks: [Watermark; 2],
}

/// From `time` on, no honest replica finds a read current unless it has all that committed through `epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    pub time: Timestamp,
    pub epoch: Epoch,
}

/// A question about the store as it was at a seal, which all honest replicas answer alike.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageQuery {
    pub at: Epoch,
    pub selection: Selection,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Selection {
    /// Records and counters, in the order of their keys.
    Data { after: Option<Key> },
    /// The records and counters with these keys.
    Keys(#[borsh(deserialize_with = "at_most::<PAGE_KEYS, _>")] Vec<Key>),
    /// Seals, headers and what they wrote, from this epoch's row with this number on.
    History { epoch: Epoch, row: u32 },
}

/// As many of the selected rows as fit.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// The store's own keys and values. A key that was asked for and is absent has no value.
    #[borsh(deserialize_with = "at_most::<PAGE_ROWS, _>")]
    pub rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    pub more: bool,
}

impl Page {
    /// What a second replica sends to vouch for the page.
    pub fn digest(&self) -> Digest {
        Hasher::new("page").with(self).finish()
    }
}

/// One page of the answer to [`Peer::WantHandOver`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandOver {
    pub fence: Timestamp,
    pub after: Option<Stamp>,
    /// The sender's newest version of the charter. What it lists may be valid under no earlier one.
    pub charter: u32,
    /// The sender's newest seal. It lists nothing that this covers.
    pub seal: Option<Seal>,
    #[borsh(deserialize_with = "at_most::<PAGE_ROWS, _>")]
    pub listed: Vec<Listed>,
    pub more: bool,
    /// The positions that the sender has witnessed.
    #[borsh(deserialize_with = "at_most::<REPLICAS, _>")]
    pub positions: Vec<Signed>,
}

/// A transaction that the sender holds as prepared or committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    pub header: Header,
    pub part: Arc<Part>,
    pub committed: bool,
}
