//! Everything that a replica ever signs.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Charter, Digest, Hasher, Report, Signature, Stamp, Timestamp, VoteKind};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Decision {
    Commit,
    Abort,
}

impl Decision {
    pub const BOTH: [Decision; 2] = [Decision::Commit, Decision::Abort];

    pub fn opposite(self) -> Decision {
        match self {
            Decision::Commit => Decision::Abort,
            Decision::Abort => Decision::Commit,
        }
    }
}

/// A round of deciding one transaction. View 0 has no leader; each later one has.
pub type View = u32;

/// For each decision, the last view in which a replica said it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastViews([Option<View>; 2]);

impl LastViews {
    pub fn of(self, decision: Decision) -> Option<View> {
        self.0[decision as usize]
    }

    pub fn with(mut self, view: View, decision: Decision) -> LastViews {
        self.0[decision as usize] = Some(view);
        self
    }

    /// The last thing that it said.
    pub fn latest(self) -> Option<(View, Decision)> {
        Decision::BOTH.into_iter().filter_map(|it| Some((self.of(it)?, it))).max()
    }
}

/// What a replica has said of one transaction in the views before its present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Past {
    pub acked: LastViews,
    pub confirmed: LastViews,
}

/// How far a replica's log has come. Later positions compare greater; an empty disk is at zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub started: Timestamp,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// "My shard's part of this transaction can (not) commit."
    Vote { stamp: Stamp, decision: Decision },
    /// "I adopted this decision in this view."
    Ack { stamp: Stamp, view: View, decision: Decision },
    /// "I have entered this view, and this is what I said before it."
    ViewChange { stamp: Stamp, view: View, past: Past },
    /// "I have seen this decision made final."
    Outcome { stamp: Stamp, decision: Decision },
    /// "These are the transactions that I know committed in this epoch."
    Report(Report),
    /// "My log is durable this far."
    Position(Position),
    /// "My shard's part can commit after all, though I voted abort." It never counts for a fast commit.
    SlowVote { stamp: Stamp },
    /// "I have seen a quorum ack this decision in this view."
    Confirm { stamp: Stamp, view: View, decision: Decision },
}

impl Statement {
    pub fn digest(&self) -> Digest {
        Hasher::new("said").with(self).finish()
    }

    /// The earliest time that it is about. The charter that governs then says whose word it can be.
    pub fn time(&self, charter: &Charter) -> Timestamp {
        match self {
            Statement::Vote { stamp, .. }
            | Statement::Ack { stamp, .. }
            | Statement::ViewChange { stamp, .. }
            | Statement::SlowVote { stamp }
            | Statement::Confirm { stamp, .. }
            | Statement::Outcome { stamp, .. } => stamp.ts,
            Statement::Report(report) => charter.end_of(report.epoch - 1),
            Statement::Position(position) => position.started,
        }
    }

    /// The transaction that this is about.
    pub fn stamp(&self) -> Option<Stamp> {
        match *self {
            Statement::Vote { stamp, .. }
            | Statement::SlowVote { stamp }
            | Statement::Ack { stamp, .. }
            | Statement::Confirm { stamp, .. }
            | Statement::ViewChange { stamp, .. }
            | Statement::Outcome { stamp, .. } => Some(stamp),
            Statement::Report(_) | Statement::Position(_) => None,
        }
    }

    /// The decision that it speaks for.
    pub fn decision(&self) -> Option<Decision> {
        match *self {
            Statement::Vote { decision, .. }
            | Statement::Ack { decision, .. }
            | Statement::Confirm { decision, .. }
            | Statement::Outcome { decision, .. } => Some(decision),
            Statement::SlowVote { .. } => Some(Decision::Commit),
            Statement::ViewChange { .. } | Statement::Report(_) | Statement::Position(_) => None,
        }
    }

    /// The vote that it is.
    pub fn vote_kind(&self) -> Option<VoteKind> {
        match *self {
            Statement::Vote { decision, .. } => Some(VoteKind::first(decision)),
            Statement::SlowVote { .. } => Some(VoteKind::Slow),
            _ => None,
        }
    }

    /// Whether clients relay it to other replicas, so that it is sent to them with MACs.
    pub fn is_relayed(&self) -> bool {
        self.vote_kind().is_some() || matches!(self, Statement::Confirm { .. })
    }
}

/// A sentence, for whoever has to judge a contradiction.
impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = |decision| if decision == Decision::Commit { "commit" } else { "abort" };
        formatter.write_str(&match *self {
            Statement::Vote { stamp, decision } => {
                format!("A vote to {} transaction {}.", word(decision), stamp.id)
            }
            Statement::Ack { stamp, view, decision } => {
                format!("An ack, in view {view}, to {} transaction {}.", word(decision), stamp.id)
            }
            Statement::SlowVote { stamp } => {
                format!("A slow vote to commit transaction {}.", stamp.id)
            }
            Statement::Confirm { stamp, view, decision } => {
                let (decision, id) = (word(decision), stamp.id);
                format!("A confirmation, in view {view}, to {decision} transaction {id}.")
            }
            Statement::ViewChange { stamp, view, past } => {
                format!("A change to view {view} of transaction {}, after {past:?}.", stamp.id)
            }
            Statement::Outcome { stamp, decision } => {
                format!("The final outcome {} for transaction {}.", word(decision), stamp.id)
            }
            Statement::Report(report) => format!("A report on epoch {}.", report.epoch),
            Statement::Position(position) => format!("Position {} of its log.", position.sequence),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    pub statement: Statement,
    pub signature: Signature,
}
