//! Whether the pieces of a transaction that ran side by side have got in each other's way.

use std::collections::BTreeSet;

use ledgerline_protocol::{Key, KeyRange};

/// What some code has read and written.
#[derive(Clone, Default)]
pub(super) struct Footprint {
    pub read: BTreeSet<Key>,
    pub scanned: Vec<KeyRange>,
    /// Put, created or deleted.
    pub set: BTreeSet<Key>,
    pub added: BTreeSet<Key>,
}

impl Footprint {
    pub fn absorb(&mut self, other: Footprint) {
        self.read.extend(other.read);
        self.scanned.extend(other.scanned);
        self.set.extend(other.set);
        self.added.extend(other.added);
    }

    fn disturbs(&self, other: &Footprint) -> bool {
        self.set.iter().chain(&self.added).any(|key| {
            other.read.contains(key)
                || other.set.contains(key)
                || other.scanned.iter().any(|range| range.contains(key.as_str()))
        })
    }
}

/// The pieces that are open directly within one layer, and all that has happened in it meanwhile.
#[derive(Default)]
pub(super) struct Company {
    open: usize,
    meanwhile: Vec<Footprint>,
}

impl Company {
    pub fn is_empty(&self) -> bool {
        self.open == 0
    }

    /// Returns what to give to [`leave`](Self::leave).
    pub fn join(&mut self) -> usize {
        self.open += 1;
        self.meanwhile.len()
    }

    pub fn note(&mut self, footprint: &Footprint) {
        if self.open > 0 {
            self.meanwhile.push(footprint.clone());
        }
    }

    /// Whether the order matters between a piece and anything that has happened since it `joined`.
    pub fn leave(&mut self, joined: usize, piece: &Footprint) -> bool {
        let clashes =
            self.meanwhile[joined..].iter().any(|it| it.disturbs(piece) || piece.disturbs(it));
        self.open -= 1;
        if self.open == 0 {
            self.meanwhile.clear();
        }
        clashes
    }
}
