//! Every way in which a call can fail.

use std::time::Duration;

use ledgerline_commit::ReadError;
use ledgerline_protocol::{
    Charter, Disclosure, Header, Key, Proof, Refusal, ShardId, Submission, UnknownLevel, Verified,
    Violation,
};
use ledgerline_transport::Rejection;

/// Why a call failed. Unless it is [`Unknown`](Error::Unknown), the call has had no effect.
///
/// An [`Explanation`](crate::Explanation) gives the key and the field behind a conflict or a denial.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Other transactions got in the way until the time was up. It is safe to try again.
    #[error("not saved: it kept conflicting with other transactions")]
    Conflict,

    /// It breaks a limit or a table's rules. Trying again will not help.
    #[error("denied: {0}")]
    Denied(Violation),

    /// It breaks one of the rules that a table declares. Trying again will not help.
    #[error("denied by a rule of the table {table}: {rule}")]
    BrokenRule { table: String, rule: String },

    /// A key given to [`create`](crate::Transaction::create) is taken.
    #[error("not saved: a record that it creates already exists")]
    AlreadyExists { key: Key },

    /// An earlier transaction with the same idempotency key and request is saved. Its proof is
    /// missing only if the replicas do not keep it, or did not supply it in time.
    #[error("an earlier transaction with this idempotency key is already saved")]
    AlreadySaved { proof: Option<Box<Verified<Proof>>> },

    /// The proof is of the earlier transaction, and can be missing for the same reasons.
    #[error("not saved: its idempotency key has been used for a different request")]
    KeyReused { proof: Option<Box<Verified<Proof>>> },

    /// The member must first say that it will repeat nothing from that time, by creating the record `release`.
    #[error(
        "not saved: a lost shard may have taken the record of this request, so it cannot be told from a repeat. \
         Once no program will repeat a request from between that shard's backup and its loss, run \
         `ledgerline txn create {release} yes`"
    )]
    MayBeRepeat { release: Key },

    /// See [`Options::request`](crate::Options::request).
    #[error("a transaction that reads needs a `request` beside its idempotency key")]
    RequestUnstated,

    /// It is what a blank field or an unset variable gives, so it would stand for unrelated requests.
    #[error("the idempotency key is empty")]
    EmptyIdempotencyKey,

    /// A [piece](crate::Nested) and the code around it wrote one record, one of them in the middle of the other's use
    /// of it. Nothing shows whether that was meant to replace the other's write.
    #[error(
        "not saved: a joined function and the code around it overlap in their use of a record that both write. \
         Make each update in a joined function of its own"
    )]
    Interleaved,

    /// It is safe to try again later.
    #[error("unavailable: {0}")]
    Unavailable(Outage),

    /// It may have been saved, or may yet be. Keep the header and ask
    /// [`Client::outcome`](crate::Client::outcome), or try again under the same idempotency key.
    #[error("the outcome of transaction {} is not known yet", header.id())]
    Unknown {
        header: Header,
        /// What may be shown of it, if it was this call that sent it. See [`Commit::submission`](crate::Commit::submission).
        submission: Option<Disclosure>,
        /// The whole of that, which is for its author's eyes only.
        sent: Option<Submission>,
    },

    /// Changes have been missed for good. Take a snapshot, read what is there, and start a new feed
    /// [since](crate::Start::Since) the snapshot's [time](crate::Snapshot::as_of).
    #[error("the feed's place is past the retention period, so its changes are no longer kept")]
    CursorExpired,

    /// Asking again will not help.
    #[error("{0}")]
    Expired(Expiry),

    #[error("the cursor is damaged, or is from another member, prefix or consortium")]
    BadCursor,

    /// A value in a [`Listing`](crate::Listing) is not of its column's type.
    #[error("cannot use {0}")]
    BadBound(String),

    #[error("this key is not the key of any member in the charter")]
    Stranger,

    #[error("cannot start the client: {0}")]
    Setup(String),
}

/// What can no longer be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Expiry {
    /// This does not say that it was aborted. What it wrote, if it was saved, is still there.
    #[error("the transaction is past the retention period, so its outcome is no longer kept")]
    Transaction,
    #[error("the snapshot is no longer kept: each lasts for about a minute")]
    Snapshot,
    /// Go on as after [`Error::CursorExpired`].
    #[error(
        "the feed may have missed changes, since it ran while this member could read less of it"
    )]
    Rights,
    #[error(
        "the listing's seal is no longer held: replicas keep it for 15 minutes after a page, for 4 hours at most, \
         and not through a restart"
    )]
    Listing,
    #[error(
        "an amendment has narrowed what this member may read of the table since its listing began"
    )]
    Grants,
}

/// What made the service unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outage {
    #[error("too few replicas answered in time")]
    TimedOut,
    #[error("shard {} has too few replicas in service", .0.0)]
    NoQuorum(ShardId),
    /// Snapshots, receipts and feeds wait for seals. Transactions do not.
    #[error("shard {} has sealed nothing for {} s", shard.0, age.as_secs())]
    SealsStopped { shard: ShardId, age: Duration },
    /// Its replicas were started with clocks that were ahead. Only [`Client::status`](crate::Client::status) says this.
    #[error("shard {} has closed the next {} s, since its clocks were ahead", shard.0, by.as_secs())]
    ClosedAhead { shard: ShardId, by: Duration },
    #[error("a shard's disks are full, and it takes no new data until its operators make room")]
    NoRoom,
    /// Only [`Client::amend`](crate::Client::amend) says this.
    #[error("a replica that was replaced before is still handing over, or its successor is not up")]
    Succession,
    /// Only [`Client::amend`](crate::Client::amend) says this.
    #[error("too many replicas run a build that does not speak the new level")]
    Level,
    #[error("{0}")]
    Refused(Refusal),
    /// Most likely, the replicas have another charter than this client.
    #[error("the replicas turn this client away: {0}")]
    Rejected(Rejection),
    /// Trying again will not help.
    #[error("the charter's level has been raised: {0}")]
    TooOld(UnknownLevel),
    /// Programs that would misread what this build writes may still be running. Trying again will not help.
    #[error(
        "nothing can be written at level 1, so first raise that with `ledgerline charter raise 2`"
    )]
    FirstLevel,
    /// Trying again will not help.
    #[error(
        "a whole table can be read only from level 3, so first raise the charter with `ledgerline charter raise 3`"
    )]
    NoListings,
    /// It was shed without being sent. Try again later, and more slowly.
    #[error("more is being asked than can be served")]
    Overloaded,
    /// Its own work, reads included, took all of the time in which it could have been sent.
    #[error("its function left too little of the timeout, of which 40% is kept for saving")]
    Late,
    #[error("this client has stopped, with its runtime or its network")]
    Stopped,
}

impl Error {
    pub(crate) fn unknown(sent: Submission) -> Error {
        let submission = Some(Disclosure::least_of(&sent));
        Error::Unknown { header: sent.header.clone(), submission, sent: Some(sent) }
    }

    /// Whether it is a denial that another version of the charter might not give.
    pub(crate) fn may_be_amended(&self) -> bool {
        use Violation::{Amount, Frozen, Malformed, TooLarge, Unbalanced, WriteOnce, WrongKind};
        match self {
            // No amendment changes a limit or a table's kind, or ends a key's freeze.
            Error::Denied(
                TooLarge | Amount | Malformed | WrongKind | WriteOnce | Unbalanced | Frozen,
            ) => false,
            _ => matches!(self, Error::Denied(_) | Error::BrokenRule { .. }),
        }
    }

    /// Gives a broken rule the name that it has in the charter.
    pub(crate) fn named(self, charter: &Charter) -> Error {
        let Error::Denied(Violation::Rule(id)) = self else { return self };
        let named = |(table, rule): (&str, &str)| Error::BrokenRule {
            table: table.into(),
            rule: rule.into(),
        };
        charter.rule(id).map_or(self, named)
    }
}

impl From<Violation> for Error {
    fn from(violation: Violation) -> Error {
        Error::Denied(violation)
    }
}

impl From<Outage> for Error {
    fn from(outage: Outage) -> Error {
        Error::Unavailable(outage)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        match refusal {
            Refusal::Denied(violation) => violation.into(),
            refusal => Outage::Refused(refusal).into(),
        }
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Error {
        match error {
            ReadError::Refused(refusal) => refusal.into(),
            ReadError::Unavailable => Outage::TimedOut.into(),
            ReadError::Contended => Error::Conflict,
        }
    }
}
