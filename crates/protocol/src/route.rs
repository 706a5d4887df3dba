//! Who may send which kind of message to whom.
//!
//! The matches here have no default, so a new kind of message does not compile until it is placed.

use crate::{Message, Party, Reply, Request, Tag};

impl Message {
    /// Whether it is of a kind that `from` ever has cause to send `to`.
    pub fn may_pass(&self, from: Party, to: Party) -> bool {
        match (self, from, to) {
            // No budget refuses it, so it is not for a connection that could send it again and again.
            (Message::Request(Request::Freeze(_)), ..) => false,
            // A header shows who wrote when, which is not for every member.
            (Message::Request(Request::Commits { .. }), Party::Member(_), _) => false,
            (Message::Reply(Reply::Commits { .. }), _, Party::Member(_)) => false,
            (Message::Request(_), Party::Member(_), Party::Replica(_)) => true,
            (Message::Reply(_), Party::Replica(_), Party::Member(_)) => true,
            (_, Party::Member(_), _) | (_, _, Party::Member(_)) => false,
            (Message::Request(request), ..) => request.is_between_replicas(),
            (Message::Reply(reply), ..) => reply.is_between_replicas(),
            (Message::Peer(_), Party::Replica(from), Party::Replica(to)) => from.shard == to.shard,
        }
    }
}

impl Request {
    /// A replica finishes transactions, follows the charter and checks a revival. It neither reads nor writes.
    fn is_between_replicas(&self) -> bool {
        match self {
            Request::Inquire { .. }
            | Request::Decide { .. }
            | Request::DecideRelayed { .. }
            | Request::Accuse(_)
            | Request::NewestSeal { .. }
            | Request::Health { .. }
            | Request::Freezes { .. }
            | Request::Commits { .. }
            | Request::Amendment { .. } => true,
            Request::Read { .. }
            | Request::Check { .. }
            | Request::Prepare { .. }
            | Request::Withdraw { .. }
            | Request::FindHeader { .. }
            | Request::Receipts { .. }
            | Request::Freeze(_)
            | Request::Priority { .. }
            | Request::Audit { .. } => false,
        }
    }

    /// Its tag, if it asks about data, which a frozen key may not. Such a key may still follow the charter, and
    /// take its transactions to their outcomes.
    pub fn reading(&self) -> Option<Tag> {
        match self {
            Request::Read { tag, .. }
            | Request::Check { tag, .. }
            | Request::FindHeader { tag, .. }
            | Request::Receipts { tag, .. }
            | Request::Audit { tag, .. } => Some(*tag),
            Request::Prepare { .. }
            | Request::Inquire { .. }
            | Request::Withdraw { .. }
            | Request::Decide { .. }
            | Request::DecideRelayed { .. }
            | Request::Accuse(_)
            | Request::NewestSeal { .. }
            | Request::Health { .. }
            | Request::Amendment { .. }
            | Request::Freeze(_)
            | Request::Commits { .. }
            | Request::Priority { .. }
            | Request::Freezes { .. } => None,
        }
    }
}

impl Reply {
    fn is_between_replicas(&self) -> bool {
        match self {
            Reply::Ack(_)
            | Reply::Verdict { .. }
            | Reply::Outcome(_)
            | Reply::Lacks { .. }
            | Reply::Blocked { .. }
            | Reply::Sealed { .. }
            | Reply::Garbled { .. }
            | Reply::Refused { .. }
            | Reply::NewestSeal { .. }
            | Reply::Health { .. }
            | Reply::Freezes { .. }
            | Reply::Commits { .. }
            | Reply::CharterVersion(_)
            | Reply::Amendment(_) => true,
            Reply::Answer { .. }
            | Reply::Parked { .. }
            | Reply::QueueDelay { .. }
            | Reply::Checked { .. }
            | Reply::Header { .. }
            | Reply::Receipts { .. }
            | Reply::Audit { .. } => false,
        }
    }
}
