//! Why one attempt at a transaction was not saved.

use ledgerline_protocol::{Key, Reason, Refusal, ShardId, Submission, Violation};

use crate::error::{Error, Outage};

#[derive(Clone)]
pub struct Setback {
    pub error: Error,
    /// What the replicas said, if they agreed.
    pub reason: Option<Reason>,
    /// They did not agree, but one of them named a rival.
    pub is_contested: bool,
    pub source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// The replicas aborted it.
    Votes,
    /// It wrote nothing, and the replicas found what it read stale.
    Check,
    /// It lost to another of this client's transactions, and was never sent.
    Sibling,
    /// Its batch was aborted, and the next that it joins is to have at most `room` calls.
    Batch {
        room: usize,
    },
    /// It wrote nothing, and the replicas gave no outcome in all the time that is kept for one.
    Silence,
    Other,
}

impl Setback {
    pub fn sibling() -> Setback {
        Setback { source: Source::Sibling, ..Error::Conflict.into() }
    }

    pub fn unanswered() -> Setback {
        Setback { source: Source::Silence, ..Error::from(Outage::TimedOut).into() }
    }

    /// Whether it befell a whole batch, and so may be the fault of another call.
    pub fn is_shared(&self) -> bool {
        matches!(self.source, Source::Batch { .. })
    }

    /// Whether it is a denial that no voter gave, and so rests on this client's charter.
    pub fn is_own_denial(&self) -> bool {
        self.source == Source::Other && self.error.may_be_amended()
    }

    /// Whether the replicas have said that another transaction got there first.
    pub fn is_race(&self) -> bool {
        matches!(self.reason, Some(Reason::StaleRead | Reason::Overtaken))
    }

    /// Whether it was aborted for want of time or budget, with no two replicas agreeing on a fault of its own.
    pub fn was_not_judged(&self) -> bool {
        use Reason::{Abandoned, Closed, Throttled};
        self.source == Source::Votes
            && matches!(self.reason, None | Some(Abandoned | Closed | Throttled))
    }

    pub fn aborted(sent: &Submission, reason: Option<Reason>, refusal: Option<Refusal>) -> Setback {
        let error = match (reason, refusal) {
            // The replicas that said so are also telling us of the new charter.
            (Some(Reason::Denied(Violation::Outdated)), _) => Error::Conflict,
            (Some(Reason::Denied(violation)), _) => violation.into(),
            (Some(Reason::Taken { shard, item, .. }), _) => key_of(sent, shard, item)
                .map_or(Error::Conflict, |key| Error::AlreadyExists { key }),
            (
                Some(Reason::StaleRead | Reason::Overtaken | Reason::Uncovered | Reason::Priority),
                _,
            )
            | (None, None) => Error::Conflict,
            (Some(Reason::NoRoom), _) => Outage::NoRoom.into(),
            (Some(Reason::Level), _) => Outage::Level.into(),
            (Some(Reason::Succession), _) => Outage::Succession.into(),
            (_, Some(refusal)) => refusal.into(),
            (Some(Reason::Throttled), None) => Refusal::Throttled.into(),
            (Some(Reason::Closed | Reason::Abandoned), None) => Outage::TimedOut.into(),
        };
        Setback { reason, source: Source::Votes, ..error.into() }
    }
}

fn key_of(sent: &Submission, shard: ShardId, item: u32) -> Option<Key> {
    let (_, part) = sent.parts.iter().find(|(its_shard, _)| *its_shard == shard)?;
    part.items.get(item as usize).map(|item| item.key.clone())
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        Setback { error, reason: None, is_contested: false, source: Source::Other }
    }
}
