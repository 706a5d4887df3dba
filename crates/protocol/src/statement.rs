//! Everything that a replica ever signs.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::with_tag;
use crate::{Charter, Digest, Hasher, Report, Signature, Stamp, StartNumber, Timestamp, format6};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Decision {
    Commit,
    Abort,
}

/// One of a shard's attempts at a verdict on one part. They count from 0.
pub type Round = u32;

impl Decision {
    pub const BOTH: [Decision; 2] = [Decision::Commit, Decision::Abort];

    /// An even round can only decide yes, and an odd round only no.
    pub fn of_round(round: Round) -> Decision {
        if round.is_multiple_of(2) { Decision::Commit } else { Decision::Abort }
    }

    pub fn opposite(self) -> Decision {
        match self {
            Decision::Commit => Decision::Abort,
            Decision::Abort => Decision::Commit,
        }
    }
}

/// How far a replica's log is synced. Later positions compare greater; an empty disk is at zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    /// A start that the replica has finished.
    pub start: StartNumber,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    /// In round 0: "My shard's part can commit, and I hold it." In a later round: "I have given up
    /// the round before."
    Vote { stamp: Stamp, round: Round },
    /// "I have this round's certificate, and will never give the round up."
    Ack { stamp: Stamp, round: Round },
    /// "I have seen this decision made final."
    Outcome { stamp: Stamp, decision: Decision },
    /// "These are the transactions that I know committed in this epoch."
    Report(Report),
    /// "My log is durable this far."
    Position(Position),
    /// "I am starting, under this number."
    Hello(StartNumber),
    /// One that is found only in stored evidence of lying.
    Format6(format6::Statement),
}

/// The first byte of each encoding. The other bytes below 8 are those of [`format6::Statement`].
mod tag {
    pub const OUTCOME: u8 = 3;
    pub const REPORT: u8 = 4;
    pub const VOTE: u8 = 8;
    pub const ACK: u8 = 9;
    pub const POSITION: u8 = 10;
    pub const HELLO: u8 = 11;
}

impl BorshSerialize for Statement {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Statement::Vote { stamp, round } => (tag::VOTE, stamp, round).serialize(writer),
            Statement::Ack { stamp, round } => (tag::ACK, stamp, round).serialize(writer),
            Statement::Outcome { stamp, decision } => {
                (tag::OUTCOME, stamp, decision).serialize(writer)
            }
            Statement::Report(report) => (tag::REPORT, report).serialize(writer),
            Statement::Position(position) => (tag::POSITION, position).serialize(writer),
            Statement::Hello(start) => (tag::HELLO, start).serialize(writer),
            Statement::Format6(statement) => statement.serialize(writer),
        }
    }
}

impl BorshDeserialize for Statement {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        fn field<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        Ok(match field(reader)? {
            tag::VOTE => Statement::Vote { stamp: field(reader)?, round: field(reader)? },
            tag::ACK => Statement::Ack { stamp: field(reader)?, round: field(reader)? },
            tag::OUTCOME => Statement::Outcome { stamp: field(reader)?, decision: field(reader)? },
            tag::REPORT => Statement::Report(field(reader)?),
            tag::POSITION => Statement::Position(field(reader)?),
            tag::HELLO => Statement::Hello(field(reader)?),
            other => Statement::Format6(with_tag(other, reader)?),
        })
    }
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
            | Statement::Outcome { stamp, .. } => stamp.ts,
            Statement::Report(report) => charter.end_of(report.epoch - 1),
            // An old key may start again after its time, so its number says whose word this is.
            Statement::Position(Position { start, .. }) | Statement::Hello(start) => {
                charter.beginning_of(start.seated())
            }
            Statement::Format6(statement) => statement.time(),
        }
    }

    /// The transaction that this is about.
    pub fn stamp(&self) -> Option<Stamp> {
        match *self {
            Statement::Vote { stamp, .. }
            | Statement::Ack { stamp, .. }
            | Statement::Outcome { stamp, .. } => Some(stamp),
            Statement::Report(_) | Statement::Position(_) | Statement::Hello(_) => None,
            Statement::Format6(statement) => statement.stamp(),
        }
    }

    /// The decision that it speaks for.
    pub fn decision(&self) -> Option<Decision> {
        match *self {
            Statement::Vote { round, .. } | Statement::Ack { round, .. } => {
                Some(Decision::of_round(round))
            }
            Statement::Outcome { decision, .. } => Some(decision),
            _ => None,
        }
    }
}

/// A sentence, for whoever has to judge a contradiction.
impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match *self {
            Statement::Vote { stamp, round: 0 } => {
                format!("A vote to commit transaction {}.", stamp.id)
            }
            Statement::Vote { stamp, round } => {
                format!("A vote that gives up round {} of transaction {}.", round - 1, stamp.id)
            }
            Statement::Ack { stamp, round } => {
                format!("An ack of round {round} of transaction {}.", stamp.id)
            }
            Statement::Outcome { stamp, decision } => {
                format!("The final outcome {} for transaction {}.", word(decision), stamp.id)
            }
            Statement::Report(report) => format!("A report on epoch {}.", report.epoch),
            Statement::Position(position) => format!("Position {} of its log.", position.sequence),
            Statement::Hello(start) => format!("The number {start:?} for its start."),
            Statement::Format6(statement) => statement.to_string(),
        })
    }
}

pub(crate) fn word(decision: Decision) -> &'static str {
    match decision {
        Decision::Commit => "commit",
        Decision::Abort => "abort",
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    pub statement: Statement,
    pub signature: Signature,
}
