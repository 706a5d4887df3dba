//! What the replicas of one shard say to each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::{HANDED_ENTRIES, LISTED_HEADERS, PAGE_KEYS, PAGE_ROWS};
use crate::{
    Batch, Certificate, Digest, Entries, Epoch, HandOver, Hasher, Header, Key, Lack, Part, Seal,
    Signatures, Signed, Stamp, StartNumber, Tag, Timestamp, Verdict, Welcome,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Peer {
    /// "I am starting. What do you know of me, and what is the time?"
    Probe {
        nonce: Tag,
    },
    Welcome(Welcome),
    /// A signed start number: the sender's, or a later one than the receiver has spoken under.
    Hello(Signed),
    /// "I have logged the position of the batch that had this nonce."
    Echo(Tag),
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

    /// "I am starting, under this signed number. What do you have that is unsealed, from this stamp on?"
    WantHandOver {
        hello: Signed,
        from: Stamp,
        /// As on the first page, if this asks for a later one.
        until: Option<Timestamp>,
    },
    HandOver(HandOver),
    /// "I lack these, which you have listed."
    WantEntries {
        start: StartNumber,
        #[borsh(deserialize_with = "at_most::<HANDED_ENTRIES, _>")]
        lacks: Vec<Lack>,
    },
    Entries(Entries),
}

/// A quorum that a peer may have missed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Show {
    Certificate(Certificate),
    Verdict(Verdict),
}

impl Show {
    pub fn signatures(&self) -> &Signatures {
        match self {
            Show::Certificate(certificate) => &certificate.votes,
            Show::Verdict(verdict) => &verdict.acks,
        }
    }
}

/// Sent several times a second, in every phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beacon {
    pub start: StartNumber,
    pub clock: Timestamp,
    /// The newest epoch that the sender knows to be sealed.
    pub sealed: Epoch,
    /// The shard's clock, if it has started, and so cannot have forgotten a later seal.
    pub sealed_as_of: Option<Timestamp>,
    /// The newest sealed epoch that is in its store, and would be again after a power cut.
    pub applied: Epoch,
    /// The oldest epoch that it keeps the history of.
    pub oldest: Epoch,
    /// Whether it casts no yes votes for now.
    pub abstains: bool,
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
