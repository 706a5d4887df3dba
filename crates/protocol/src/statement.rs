//! Everything that a replica ever signs.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Charter, Digest, Hasher, Report, Signature, Stamp, Timestamp};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Decision {
    Commit,
    Abort,
}

/// A round of deciding one transaction. View 0 has no leader; each later one has.
pub type View = u32;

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
    /// "I have entered this view, holding this decision."
    ViewChange { stamp: Stamp, view: View, decision: Decision },
    /// "I have seen this decision made final."
    Outcome { stamp: Stamp, decision: Decision },
    /// "These are the transactions that I know committed in this epoch."
    Report(Report),
    /// "My log is durable this far."
    Position(Position),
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
            | Statement::Outcome { stamp, .. } => stamp.ts,
            Statement::Report(report) => charter.end_of(report.epoch - 1),
            Statement::Position(position) => position.started,
        }
    }

    /// The transaction that this is about, and what it says of it.
    pub fn about(&self) -> Option<(Stamp, Decision)> {
        match *self {
            Statement::Vote { stamp, decision }
            | Statement::Ack { stamp, decision, .. }
            | Statement::ViewChange { stamp, decision, .. }
            | Statement::Outcome { stamp, decision } => Some((stamp, decision)),
            Statement::Report(_) | Statement::Position(_) => None,
        }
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
            Statement::ViewChange { stamp, view, decision } => {
                format!("A change to view {view}, to {} transaction {}.", word(decision), stamp.id)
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
