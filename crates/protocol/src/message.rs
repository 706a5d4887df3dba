//! What goes over a connection. Any message may be lost, repeated or overtaken.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::PART_KEYS;
use crate::lists::{ALL_REPLICAS, EVENTS};
use crate::{
    Amendment, Answer, Appeal, AuditAnswer, AuditQuery, Check, Contradiction, Digest, Entry, Epoch,
    Evidence, Finding, Garbled, Header, Justification, Mac, Part, Peer, Query, Receipt, Relayed,
    ReplicaId, Seal, ShardId, Signed, Stamp, Timestamp, TransactionId, Violation,
};

/// Chosen by whoever asks, to recognize the reply.
pub type Tag = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    Peer(Box<Peer>),
}

impl From<Request> for Message {
    fn from(request: Request) -> Self {
        Message::Request(request)
    }
}

impl From<Reply> for Message {
    fn from(reply: Reply) -> Self {
        Message::Reply(reply)
    }
}

impl From<Peer> for Message {
    fn from(peer: Peer) -> Self {
        Message::Peer(Box::new(peer))
    }
}

/// To a replica, from a member or from a replica that is finishing a transaction.
///
/// `Prepare`, `Inquire`, `Appeal` and `Log` are each answered with [`Reply::Sealed`] once the epoch is
/// sealed, and before that with what is asked for, plus a signed outcome if the replica knows it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Asks for the answer itself if `full`, and otherwise only for its digest.
    Read {
        tag: Tag,
        query: Query,
        full: bool,
    },
    /// Asks whether what was read in this shard still holds. The reply repeats the `round`.
    Check {
        tag: Tag,
        round: u8,
        check: Arc<Check>,
    },
    /// Asks for a vote. Only the author may send it.
    Prepare {
        header: Header,
        part: Arc<Part>,
    },
    /// Asks for the votes and the confirmation that a replica has. One that has no part says nothing
    /// until the grace is over, and votes abort if asked after that.
    Inquire {
        header: Header,
    },
    /// Asks the log shard to decide, and for its confirmations.
    Log {
        header: Header,
        justification: Justification,
    },
    /// Announces the outcome. It has no reply.
    Decide {
        header: Header,
        evidence: Evidence,
    },
    /// Asks for the header of a committed transaction, such as a record's writer.
    FindHeader {
        tag: Tag,
        stamp: Stamp,
    },
    /// Asks for the newest seal that the replica can serve a snapshot at.
    NewestSeal {
        tag: Tag,
    },
    Health {
        tag: Tag,
    },
    /// Hands in evidence of lying, to be kept. It has no reply.
    Accuse(Box<Contradiction>),
    /// `Log`, with MACs in place of signatures.
    LogRelayed {
        header: Header,
        votes: Relayed,
    },
    /// `Decide`, with MACs in place of signatures.
    DecideRelayed {
        header: Header,
        evidence: Relayed,
    },
    Audit {
        tag: Tag,
        query: AuditQuery,
    },
    /// Asks for the link that made this version of the charter.
    Amendment {
        version: u32,
    },
    /// Asks a replica at which the transaction is still waiting its turn to vote abort. Only the
    /// author may send it.
    Withdraw {
        header: Header,
    },
    /// Asks the replicas that voted abort for late votes, and the others to clear the way for them.
    Appeal {
        header: Header,
        appeal: Appeal,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Answer {
        tag: Tag,
        digest: Digest,
        answer: Option<Answer>,
        /// If it is a key's newest state, and the replica has voted for no write of it that is still
        /// undecided: an epoch that the shard has sealed.
        quiet: Option<Epoch>,
    },
    /// No write to the keys that is stamped after `newest` has this replica's commit vote.
    Checked {
        tag: Tag,
        round: u8,
        finding: Finding,
        newest: Timestamp,
        /// With a clearance, what each of the check's counters holds.
        #[borsh(deserialize_with = "at_most::<PART_KEYS, _>")]
        counters: Vec<Entry>,
    },
    /// A vote, a confirmation or an outcome. An abort vote comes with its reason, and the first two
    /// with a MAC for each of the header's replicas.
    Signed {
        signed: Signed,
        reason: Option<Reason>,
        #[borsh(deserialize_with = "at_most::<ALL_REPLICAS, _>")]
        macs: Vec<Mac>,
    },
    /// The transaction `id` is waiting for, or was refused because of, one that anyone may finish. Or
    /// else it is waiting for the end of a pause.
    Blocked {
        id: TransactionId,
        by: Option<Header>,
    },
    Sealed {
        id: TransactionId,
        receipt: Box<Receipt>,
    },
    Header {
        tag: Tag,
        header: Header,
    },
    /// `None` before the first seal.
    NewestSeal {
        tag: Tag,
        seal: Option<Box<Seal>>,
    },
    Health {
        tag: Tag,
        health: Box<Health>,
    },
    /// An error. It left no state behind, and it is never a vote.
    Refused {
        subject: Subject,
        refusal: Refusal,
    },
    /// What was relayed did not convince this replica. Signatures would.
    Garbled {
        id: TransactionId,
        signers: Garbled,
    },
    Audit {
        tag: Tag,
        answer: Box<AuditAnswer>,
    },
    /// Unasked: the replica's chain of charters has been amended, and reaches this version.
    CharterVersion(u32),
    Amendment(Box<Amendment>),
    /// The key is about to be written, and the answer will follow when it has been.
    Parked {
        tag: Tag,
    },
}

/// What a reply is about.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Subject {
    Tag(Tag),
    Transaction(TransactionId),
}

impl Request {
    /// The transaction that it is about.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Request::Prepare { header, .. }
            | Request::Inquire { header }
            | Request::Withdraw { header }
            | Request::Appeal { header, .. }
            | Request::Log { header, .. }
            | Request::LogRelayed { header, .. }
            | Request::Decide { header, .. }
            | Request::DecideRelayed { header, .. } => Some(header),
            _ => None,
        }
    }
}

impl Reply {
    pub fn subject(&self) -> Option<Subject> {
        match self {
            Reply::Answer { tag, .. }
            | Reply::Checked { tag, .. }
            | Reply::Parked { tag }
            | Reply::Audit { tag, .. }
            | Reply::Header { tag, .. }
            | Reply::NewestSeal { tag, .. }
            | Reply::Health { tag, .. } => Some(Subject::Tag(*tag)),
            Reply::Blocked { id, .. } | Reply::Sealed { id, .. } | Reply::Garbled { id, .. } => {
                Some(Subject::Transaction(*id))
            }
            Reply::Signed { signed, .. } => {
                signed.statement.stamp().map(|stamp| Subject::Transaction(stamp.id))
            }
            Reply::Refused { subject, .. } => Some(*subject),
            Reply::CharterVersion(_) | Reply::Amendment(_) => None,
        }
    }
}

/// Why a replica voted abort.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
pub enum Reason {
    #[error("{0}")]
    Denied(Violation),
    #[error("it arrived, or was still waiting, when its epoch had closed")]
    Closed,
    #[error("something that it read has changed")]
    StaleRead,
    #[error("a conflicting transaction got there first")]
    Overtaken,
    #[error("its author did not deliver it in time")]
    Abandoned,
    #[error("its author has lately kept others waiting, or given the replica too much to check")]
    Throttled,
    #[error("it might take an account past its credit limit")]
    Uncovered,
    /// The key is that of this `item` in the `shard`'s part. It is said only to an author that may not
    /// look for itself.
    #[error("a record that it creates already exists")]
    Taken { shard: ShardId, item: u32, is_write_once: bool },
    #[error("seals are held up, and the replica's disk has no room for more that is not sealed")]
    NoRoom,
    #[error("it replaces a replica before the last replacement is complete")]
    Succession,
}

/// Why a replica did not take a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
pub enum Refusal {
    #[error("{0}")]
    Denied(Violation),
    #[error("the request is malformed, not its sender's to make, or for another shard")]
    Invalid,
    #[error("the timestamp is too far ahead of the replica's clock")]
    TooFarAhead,
    #[error("only the author may abort or appeal a transaction this early")]
    WithinGrace,
    #[error("the replica is starting, catching up, or cut off from its peers")]
    NotReady,
    #[error("this member has used up its budget at the replica")]
    Throttled,
    #[error("the replica does not have that, or no longer has")]
    NotKept,
    /// Unlike [`NotReady`](Self::NotReady), it does not say that the replica is out of service.
    #[error("the replica has yet to apply that epoch")]
    NotApplied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// Asking its peers whether its disk is current.
    Starting,
    /// Rebuilding after it found its disk stale.
    Rejoining,
    CatchingUp,
    /// Too few peers have witnessed its position lately.
    Isolated,
    Serving,
}

/// One replica's word on itself, unchecked. Alone it serves only for monitoring, and to choose whom
/// to ask. A client goes by the `charter` only as a quorum gives it, and then checks the links.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    pub phase: Phase,
    /// Whether it counts again, so that the shard can take another fault: it serves, is near the
    /// seals, and has applied all the time for which it is fenced.
    pub ready: bool,
    pub clock: Timestamp,
    /// The newest version of the charter that it has, which may not govern yet.
    pub charter: u32,
    pub closed: Epoch,
    /// The newest sealed epoch that is in its store.
    pub applied: Epoch,
    /// It has lost its votes up to this time, or they were another key's.
    pub fence: Timestamp,
    /// Transactions that it holds in memory.
    pub transactions: u64,
    /// Of those, the ones that are prepared and undecided.
    pub undecided: u64,
    /// The oldest few of those, if their epochs have closed: they hold up the seals.
    #[borsh(deserialize_with = "at_most::<{ Stranded::NAMED }, _>")]
    pub stranded: Vec<Stranded>,
    pub verifications: u64,
    /// How often each notable event has happened since it started.
    #[borsh(deserialize_with = "at_most::<EVENTS, _>")]
    pub events: Vec<(String, u64)>,
    #[borsh(deserialize_with = "at_most::<ALL_REPLICAS, _>")]
    pub contradictions: Vec<Contradiction>,
}

/// A transaction that is undecided although its epoch has closed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stranded {
    pub header: Header,
    /// Once finishing it has failed: who has not voted, in the shards whose votes fall short.
    #[borsh(deserialize_with = "at_most::<ALL_REPLICAS, _>")]
    pub awaited: Vec<ReplicaId>,
}

impl Stranded {
    /// The most that a replica names.
    pub const NAMED: usize = 8;
}
