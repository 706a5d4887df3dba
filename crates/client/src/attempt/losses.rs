//! What a call carries from one lost race to the next.

use std::collections::BTreeMap;

use ledgerline_protocol::{Key, Scan, Use, Version};

use super::read_write_set::ReadWriteSet;

#[derive(Default)]
pub(super) struct Losses {
    /// What it last asked for priority at, if it has.
    pub uses: Vec<(Key, Use)>,
    /// What the last attempt read and did not write.
    only_read: BTreeMap<Key, Version>,
    scans: Vec<Scan>,
    is_beaten_at_reads: bool,
}

impl Losses {
    pub fn note(&mut self, rw_set: &ReadWriteSet) {
        let only_read = rw_set.seen.iter().filter(|(key, _)| !rw_set.writes.contains_key(*key));
        let only_read = BTreeMap::from_iter(only_read.map(|(key, it)| (key.clone(), it.version())));
        let has_changed = |(key, read)| self.only_read.get(key).is_some_and(|last| last != read);
        self.is_beaten_at_reads |= rw_set.updates().next().is_none()
            || only_read.iter().any(has_changed)
            || self.scans.iter().zip(&rw_set.scans).any(|(last, scan)| last != scan);
        (self.only_read, self.scans) = (only_read, rw_set.scans.clone());
    }

    /// Whether it has priority, and has lost at what it only reads. One that loses only at its updates goes on
    /// taking turns, which serve it sooner than a slot would.
    pub fn needs_slot(&self) -> bool {
        self.is_beaten_at_reads && !self.uses.is_empty()
    }
}
