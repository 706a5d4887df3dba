//! The statements that only format 6 had. Its outcomes and reports are encoded as today's are.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::statement::word;
use crate::{Decision, Stamp, Timestamp};

pub type View = u32;

/// For commit and for abort, the last view in which a replica said it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastViews([Option<View>; 2]);

/// What a replica had said of one transaction in the views before its present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Past {
    pub acked: LastViews,
    pub confirmed: LastViews,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub started: Timestamp,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Statement {
    Vote { stamp: Stamp, decision: Decision } = 0,
    Ack { stamp: Stamp, view: View, decision: Decision } = 1,
    ViewChange { stamp: Stamp, view: View, past: Past } = 2,
    Position(Position) = 5,
    LateVote { stamp: Stamp } = 6,
    Confirm { stamp: Stamp, view: View, decision: Decision } = 7,
}

impl Statement {
    pub(crate) fn time(&self) -> Timestamp {
        match self {
            Statement::Position(position) => position.started,
            Statement::Vote { stamp, .. }
            | Statement::Ack { stamp, .. }
            | Statement::ViewChange { stamp, .. }
            | Statement::LateVote { stamp }
            | Statement::Confirm { stamp, .. } => stamp.ts,
        }
    }

    pub(crate) fn stamp(&self) -> Option<Stamp> {
        match *self {
            Statement::Position(_) => None,
            Statement::Vote { stamp, .. }
            | Statement::Ack { stamp, .. }
            | Statement::ViewChange { stamp, .. }
            | Statement::LateVote { stamp }
            | Statement::Confirm { stamp, .. } => Some(stamp),
        }
    }
}

/// Whether no honest replica would have signed both.
pub(crate) fn contradict(first: Statement, second: Statement) -> bool {
    use Statement::{Ack, Confirm, LateVote, ViewChange, Vote};
    let same_question = match (first, second) {
        (Vote { stamp: a, .. }, Vote { stamp: b, .. }) => a == b,
        (Vote { stamp: a, decision }, LateVote { stamp: b })
        | (LateVote { stamp: b }, Vote { stamp: a, decision }) => {
            a == b && decision == Decision::Commit
        }
        (Ack { stamp: a, view: v, .. }, Ack { stamp: b, view: w, .. })
        | (Confirm { stamp: a, view: v, .. }, Confirm { stamp: b, view: w, .. })
        | (ViewChange { stamp: a, view: v, .. }, ViewChange { stamp: b, view: w, .. }) => {
            (a, v) == (b, w)
        }
        _ => false,
    };
    same_question && first != second
}

impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match *self {
            Statement::Vote { stamp, decision } => {
                format!("A vote to {} transaction {}.", word(decision), stamp.id)
            }
            Statement::Ack { stamp, view, decision } => {
                format!("An ack, in view {view}, to {} transaction {}.", word(decision), stamp.id)
            }
            Statement::LateVote { stamp } => {
                format!("A slow vote to commit transaction {}.", stamp.id)
            }
            Statement::Confirm { stamp, view, decision } => {
                let (decision, id) = (word(decision), stamp.id);
                format!("A confirmation, in view {view}, to {decision} transaction {id}.")
            }
            Statement::ViewChange { stamp, view, past } => {
                format!("A change to view {view} of transaction {}, after {past:?}.", stamp.id)
            }
            Statement::Position(position) => format!("Position {} of its log.", position.sequence),
        })
    }
}
