//! How strictly an attempt keeps its [pieces](crate::Nested) apart, and when it is void for too little of that.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_protocol::Key;

#[derive(Clone, Default)]
pub(crate) enum Turns {
    /// Pieces run side by side.
    #[default]
    None,
    /// They take turns, and so do the reads around them of these keys, which pieces wrote in the last attempt.
    /// Other reads go ahead, since a piece may be waiting for them.
    WithReadsOf(Arc<BTreeSet<Key>>),
    WithAllReads,
}

/// What an attempt's pieces have done.
#[derive(Clone, Default)]
pub(crate) struct Pieces {
    /// Whether the order may have mattered between one and something that ran beside it.
    pub clashed: bool,
    pub wrote: BTreeSet<Key>,
}

impl Turns {
    /// The turns of the next attempt, if this one is void.
    pub fn after(&self, pieces: &Pieces) -> Option<Turns> {
        match self {
            Turns::None if pieces.clashed => Some(Turns::WithReadsOf(pieces.wrote.clone().into())),
            Turns::WithReadsOf(_) if pieces.clashed => Some(Turns::WithAllReads),
            _ => None,
        }
    }
}
