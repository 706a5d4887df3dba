//! What goes over a connection. Any message may be lost, repeated or overtaken.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::{PART_KEYS, SHARDS};
use crate::lists::{ALL_REPLICAS, EVENTS};
use crate::quorum::REPLICAS;
use crate::{
    Amendment, Answer, AuditAnswer, AuditQuery, Check, CommitsPage, CommitsQuery, Contradiction,
    Digest, Entry, Epoch, Evidence, Finding, Freezes, Garbled, Header, Key, Levels, Macs, Part,
    Peer, Priority, Query, Receipt, Receipts, ReceiptsQuery, Relayed, ReplicaId, Revocation, Seal,
    Seat, ShardId, Signed, Stamp, Timestamp, TransactionId, Verdict, Viewpoint, Violation,
};

/// Chosen by whoever asks, to recognize the reply.
pub type Tag = u64;

/// The tag of a request for health that wants only a sign of life. Its reply leaves out the long lists.
pub const PROBE: Tag = Tag::MAX;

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
/// `Prepare` and `Inquire` are each answered with [`Reply::Sealed`] once the epoch is sealed, and before
/// that with the replica's ack, the verdict or the outcome, as soon as it has one.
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
    /// Asks how far a transaction has come. A replica that lacks the part says so at once, and votes
    /// no once the grace is over.
    Inquire {
        header: Header,
    },
    /// Brings the other shards' verdicts, or the outcome. It has no reply.
    Decide {
        header: Header,
        evidence: Evidence,
    },
    /// Asks for the header of the writer of this version of a record, which the asker may read.
    FindHeader {
        tag: Tag,
        key: Key,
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
    /// `Decide`, with MACs in place of signatures. It is answered only if they do not convince.
    DecideRelayed {
        header: Header,
        #[borsh(deserialize_with = "at_most::<SHARDS, _>")]
        verdicts: Vec<Relayed>,
    },
    Audit {
        tag: Tag,
        query: AuditQuery,
    },
    /// Asks for the link that made this version of the charter.
    Amendment {
        version: u32,
    },
    /// Asks a replica that has not voted yet to vote no. Only the author may send it.
    Withdraw {
        header: Header,
    },
    /// Asks for the headers and receipts of transactions that committed in one sealed epoch.
    Receipts {
        tag: Tag,
        query: ReceiptsQuery,
    },
    /// From level 3. Only a courier may bring it, over a connection of its own. It is answered with
    /// [`Reply::Freezes`], which lists it unless its key has been retired.
    Freeze(Box<Revocation>),
    /// From level 3: asks which keys are frozen.
    Freezes {
        tag: Tag,
    },
    /// From a replica that is being revived, to one of another shard whose build speaks level 3.
    Commits {
        tag: Tag,
        query: CommitsQuery,
    },
    /// From level 3. It takes the place of any that this `call` has, so an empty one ends that. It has no reply.
    Priority {
        call: Tag,
        priority: Priority,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Answer {
        tag: Tag,
        digest: Digest,
        answer: Option<Answer>,
        quiet: Option<Quiet>,
    },
    /// No write to the keys that is stamped after `newest` is held by this replica.
    Checked {
        tag: Tag,
        round: u8,
        finding: Finding,
        newest: Timestamp,
        /// With a clearance, what each of the check's counters holds.
        #[borsh(deserialize_with = "at_most::<PART_KEYS, _>")]
        counters: Vec<Entry>,
        viewpoint: Viewpoint,
    },
    Ack(Box<Ack>),
    /// For an asker that this replica's ack may not bring to the verdict.
    Verdict {
        stamp: Stamp,
        verdict: Verdict,
        reasons: Reasons,
    },
    /// A signed outcome.
    Outcome(Box<Signed>),
    /// The answer to `Inquire` from a replica that has not been sent the part.
    Lacks {
        id: TransactionId,
    },
    /// The transaction `id` is waiting for, or was refused because of, an undecided one, which is not
    /// named. Or else it is waiting for the end of a pause, or a finisher has asked and there is no answer yet.
    Blocked {
        id: TransactionId,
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
    /// The answer will follow: its key is about to be written, or its page of a table is being searched for.
    Parked {
        tag: Tag,
    },
    Receipts {
        tag: Tag,
        receipts: Box<Receipts>,
    },
    /// Replicas also send it to each other unasked, while any key is frozen.
    Freezes {
        tag: Tag,
        freezes: Box<Freezes>,
    },
    Commits {
        tag: Tag,
        page: Box<CommitsPage>,
    },
    /// From level 3, unasked: how long this member's requests wait in the replica's queues. It holds until the
    /// next, or for [`Reply::DELAY_HOLDS_FOR`]. A replica that says nothing has no queue.
    QueueDelay {
        ms: u16,
    },
}

/// Says that an answer is the key's newest state, and that the replica holds no undecided write of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quiet {
    /// An epoch that the shard has sealed.
    pub sealed: Epoch,
    pub viewpoint: Viewpoint,
}

/// A replica's ack, for an author or an inquirer to count and to pass on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    pub signed: Signed,
    pub macs: Macs,
    pub reasons: Reasons,
    /// Whether the sender holds the part, as one that is outvoted may. Nothing signs it.
    pub is_held: bool,
}

/// Why replicas of the sender's shard voted no, as far as the sender has heard. Nothing signs them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reasons(#[borsh(deserialize_with = "at_most::<REPLICAS, _>")] pub Vec<(Seat, Reason)>);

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
            | Request::Decide { header, .. }
            | Request::DecideRelayed { header, .. } => Some(header),
            _ => None,
        }
    }
}

impl Reply {
    pub const DELAY_HOLDS_FOR: Duration = Duration::from_secs(1);

    pub fn queue_delay(delay: Duration) -> Reply {
        Reply::QueueDelay { ms: delay.as_millis().try_into().unwrap_or(u16::MAX) }
    }

    pub fn subject(&self) -> Option<Subject> {
        match self {
            Reply::Answer { tag, .. }
            | Reply::Checked { tag, .. }
            | Reply::Parked { tag }
            | Reply::Audit { tag, .. }
            | Reply::Receipts { tag, .. }
            | Reply::Freezes { tag, .. }
            | Reply::Commits { tag, .. }
            | Reply::Header { tag, .. }
            | Reply::NewestSeal { tag, .. }
            | Reply::Health { tag, .. } => Some(Subject::Tag(*tag)),
            Reply::Blocked { id, .. }
            | Reply::Sealed { id, .. }
            | Reply::Garbled { id, .. }
            | Reply::Lacks { id } => Some(Subject::Transaction(*id)),
            Reply::Verdict { stamp, .. } => Some(Subject::Transaction(stamp.id)),
            Reply::Ack(ack) => ack.signed.statement.stamp().map(|it| Subject::Transaction(it.id)),
            Reply::Outcome(signed) => {
                signed.statement.stamp().map(|it| Subject::Transaction(it.id))
            }
            Reply::Refused { subject, .. } => Some(*subject),
            Reply::CharterVersion(_) | Reply::Amendment(_) | Reply::QueueDelay { .. } => None,
        }
    }
}

/// Why a replica voted no.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
pub enum Reason {
    #[error("{0}")]
    Denied(Violation),
    #[error("the replica did not get to it before its epoch closed, or its author withdrew it")]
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
    #[error("the replica's disk has no room for it")]
    NoRoom,
    #[error("it replaces a replica before the last replacement is complete")]
    Succession,
    #[error("it raises the charter to a level that the replica does not speak")]
    Level,
    /// From level 3.
    #[error("a call that has kept losing has priority at a key that it writes")]
    Priority,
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
    /// Gathering its peers' hand-overs.
    Starting,
    /// Rebuilding after it found its disk stale.
    Rejoining,
    CatchingUp,
    /// It has heard too few peers lately.
    Isolated,
    Serving,
}

/// One replica's word on itself, unchecked. Alone it serves only for monitoring, and to choose whom
/// to ask. A client goes by the `charter` only as a quorum gives it, and then checks the links.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    pub phase: Phase,
    /// Whether it counts again, so that the shard can take another fault: it serves, and is near the seals.
    pub ready: bool,
    pub clock: Timestamp,
    /// The newest version of the charter that it has, which may not govern yet.
    pub charter: u32,
    /// Those that its build speaks.
    pub levels: Levels,
    pub closed: Epoch,
    /// The newest sealed epoch that is in its store.
    pub applied: Epoch,
    /// It casts no yes vote on this time or before, since an earlier start may have spoken of it.
    pub fence: Timestamp,
    /// Transactions that it holds in memory.
    pub transactions: u64,
    /// Of those, the ones that are prepared and undecided.
    pub undecided: u64,
    /// The oldest few of those, if their epochs have closed: they hold up the seals.
    #[borsh(deserialize_with = "at_most::<{ Stranded::NAMED }, _>")]
    pub stranded: Vec<Stranded>,
    pub verifications: u64,
    /// How often each seat of its shard has started again since it did. A liar that keeps doing so leaves no evidence.
    pub peer_starts: [u64; REPLICAS],
    /// How often each notable event has happened since it started, and then its [load](Self::load).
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
