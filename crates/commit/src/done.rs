//! How a task ends.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Answer, AuditAnswer, Entry, Freezes, Header, Health, Key, Proof, Reason, Receipts, Refusal,
    Seal, Timestamp, Verified,
};

/// The result of one task of a [`Session`](crate::Session).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Done {
    Committed {
        /// Present unless the goal was only the outcome.
        proof: Option<Verified<Proof>>,
        /// Whether every shard's verdict was of round 0.
        fast: bool,
    },
    /// It certainly has no effect, and never will.
    Aborted {
        /// Why replicas voted no, if 2 of one shard gave the same reason.
        reason: Option<Reason>,
        /// Why replicas would not take the part, if 2 of one shard gave the same refusal.
        refusal: Option<Refusal>,
        /// There is no `reason`, but one voter named a rival. Where only four replicas work, one no is enough to abort.
        /// That voter may be lying, so this decides only what is blamed.
        is_contested: bool,
    },
    /// The deadline passed before the goal was reached. The header is enough to ask again.
    Unknown {
        header: Header,
    },
    Read(Result<Answer, ReadError>),
    Checked(Result<Cleared, Doubt>),
    Header(Result<Header, ReadError>),
    Receipts(Result<Box<Verified<Receipts>>, ReadError>),
    /// `None` before the shard's first seal.
    Seal(Result<Option<Verified<Seal>>, ReadError>),
    /// Whether the shard seemed to have its quorum before the deadline, or a quorum said what was asked about.
    Quorum(bool),
    /// One replica's word, unchecked.
    Audit(Result<Box<AuditAnswer>, ReadError>),
    Health(Result<Box<Health>, ReadError>),
    Freezes(Result<Box<Freezes>, ReadError>),
}

/// Why a shard has no work to do for a task that is not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Idle {
    /// An honest replica is keeping it until another transaction is decided.
    WaitsForKey,
    /// It has given its verdict, and another shard's is overdue.
    Answered,
}

/// A check that has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cleared {
    /// The reader's place in the order of stamps.
    pub at: Timestamp,
    /// Those that the check was to read.
    pub counters: BTreeMap<Key, Entry>,
}

/// Why a check did not confirm what was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Some of it has changed, or is about to.
    Stale {
        /// No write to these keys that was saved before the check began is stamped after this.
        newest: Option<Timestamp>,
    },
    /// Some shard had no quorum that would clear it, and too few found it stale.
    TooFew,
}

/// Why a question got no answer that can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("{0}")]
    Refused(Refusal),
    #[error("too few replicas answered in time")]
    Unavailable,
    #[error("the data changes too fast for two replicas to agree on it")]
    Contended,
}
