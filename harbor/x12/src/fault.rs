//! What can be wrong with a file, in the terms of a 999.

use std::fmt;

use crate::Segment;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not an X12 file: at byte {offset}, {problem}")]
pub struct NotX12 {
    pub offset: usize,
    pub problem: &'static str,
}

/// Why a claim is rejected, and where. It quotes nothing from the file but a segment's id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// Counted through the file, from 1.
    pub position: usize,
    pub segment: String,
    pub reason: String,
    pub(crate) code: Code,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Code {
    /// A segment with this id should have come with the one at fault.
    MissingSegment(&'static str),
    UnexpectedSegment,
    Element(usize, Wrong),
    /// The envelope is wrong, or the claim is well-formed but makes no sense.
    Other,
}

/// X12's codes for what is wrong with an element.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wrong {
    Missing = 1,
    TooLong = 5,
    Character = 6,
    Value = 7,
    Date = 8,
}

impl Segment {
    pub(crate) fn fault(&self, code: Code, reason: impl Into<String>) -> Fault {
        let (position, segment) = (self.position, self.id().chars().take(3).collect());
        Fault { position, segment, reason: reason.into(), code }
    }

    pub(crate) fn wrong(&self, element: usize, wrong: Wrong, reason: &str) -> Fault {
        self.fault(Code::Element(element, wrong), reason)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "segment {}, {}", self.position, self.segment)?;
        if let Code::Element(element, _) = self.code {
            write!(formatter, "{element:02}")?;
        }
        write!(formatter, ": {}", self.reason)
    }
}

impl std::error::Error for Fault {}
