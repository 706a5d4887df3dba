//! Whether the pieces of a transaction that ran side by side have got in each other's way.

use std::collections::BTreeSet;

use ledgerline_protocol::{Key, KeyRange};

/// What some code has read and written.
#[derive(Clone, Default)]
pub(super) struct Footprint {
    read: BTreeSet<Key>,
    scanned: Vec<KeyRange>,
    /// Put, created or deleted.
    set: BTreeSet<Key>,
    added: BTreeSet<Key>,
}

impl Footprint {
    pub fn of_read(key: &Key) -> Footprint {
        Footprint { read: [key.clone()].into(), ..Footprint::default() }
    }

    pub fn of_scan(range: &KeyRange) -> Footprint {
        Footprint { scanned: vec![range.clone()], ..Footprint::default() }
    }

    pub fn of_write(key: &Key, is_add: bool) -> Footprint {
        let mut footprint = Footprint::default();
        if is_add { &mut footprint.added } else { &mut footprint.set }.insert(key.clone());
        footprint
    }

    pub fn absorb(&mut self, other: Footprint) {
        self.read.extend(other.read);
        self.scanned.extend(other.scanned);
        self.set.extend(other.set);
        self.added.extend(other.added);
    }

    pub fn written(&self) -> impl Iterator<Item = &Key> {
        self.set.iter().chain(&self.added)
    }

    pub fn has_read(&self, key: &Key) -> bool {
        self.read.contains(key) || self.scanned.iter().any(|range| range.contains(key.as_str()))
    }

    /// Whether it matters which of the two came first.
    pub fn clashes(&self, other: &Footprint) -> bool {
        let disturbs = |one: &Footprint, other: &Footprint| {
            one.written().any(|key| other.has_read(key) || other.set.contains(key))
        };
        disturbs(self, other) || disturbs(other, self)
    }
}

/// The pieces that are open directly within one layer, and all that has happened in it meanwhile.
#[derive(Default)]
pub(super) struct Company {
    open: usize,
    /// Each with the layer that did it.
    meanwhile: Vec<(usize, Footprint)>,
}

impl Company {
    pub fn is_empty(&self) -> bool {
        self.open == 0
    }

    /// Returns what to give to [`clashes`](Self::clashes).
    pub fn join(&mut self) -> usize {
        self.open += 1;
        self.meanwhile.len()
    }

    pub fn note(&mut self, by: usize, footprint: &Footprint) {
        if self.open > 0 {
            self.meanwhile.push((by, footprint.clone()));
        }
    }

    /// Whether the order matters between a piece and anything that others have done since it `joined`.
    pub fn clashes(&self, piece: usize, joined: usize, footprint: &Footprint) -> bool {
        self.meanwhile[joined..].iter().any(|(by, it)| *by != piece && it.clashes(footprint))
    }

    pub fn leave(&mut self) {
        self.open -= 1;
        if self.open == 0 {
            self.meanwhile.clear();
        }
    }
}
