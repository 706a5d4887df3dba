//! The read and write set of one attempt at a transaction.

use std::collections::BTreeMap;

use ledgerline_protocol::{Draft, Entry, Key, Scan, Value, Version, Violation, Write};

use crate::{Error, Stretch};

#[derive(Default)]
pub(crate) struct ReadWriteSet {
    pub seen: BTreeMap<Key, Entry>,
    /// Which of those were cached, and not read.
    pub recalled: Vec<Key>,
    pub scans: Vec<Scan>,
    pub writes: BTreeMap<Key, Write>,
    /// Keys that were created without a look, on the assumption that they are absent.
    pub assumed_absent: Vec<Key>,
    /// Keys that an earlier attempt's assumption was wrong about, with what they held.
    pub taken: BTreeMap<Key, Entry>,
    /// Why a write, which has no result of its own, cannot be made.
    pub failed_write: Option<Error>,
    /// Why a read failed. The closure may have wrapped that error in one of its own.
    pub failed_read: Option<Error>,
}

impl ReadWriteSet {
    /// The reads alone: a transaction that commits if they are all still true.
    pub fn reads(&self) -> Draft {
        let reads = self.seen.iter().map(|(key, entry)| (key.clone(), entry.version())).collect();
        Draft { reads, writes: BTreeMap::new(), scans: self.scans.clone() }
    }

    pub fn draft(&self) -> Draft {
        let mut draft = Draft { writes: self.writes.clone(), ..self.reads() };
        draft.reads.extend(self.assumed_absent.iter().map(|key| (key.clone(), Version::Absent)));
        draft
    }

    /// The keys that it both read and writes, in order.
    pub fn updates(&self) -> impl Iterator<Item = &Key> {
        self.writes.keys().filter(|key| self.seen.contains_key(*key))
    }

    pub fn write(&mut self, key: Key, write: Write) {
        let write = match (self.writes.get(&key), write) {
            (Some(Write::Add(sum)), Write::Add(amount)) => {
                sum.checked_add(amount).map(Write::Add).ok_or(Violation::Amount)
            }
            (Some(Write::Add(_)), _) | (Some(_), Write::Add(_)) => Err(Violation::WrongKind),
            (_, write) => Ok(write),
        };
        match write {
            Ok(write) => drop(self.writes.insert(key, write)),
            Err(violation) => _ = self.failed_write.get_or_insert(violation.into()),
        }
    }

    /// Takes in a read. If two of one key ran together, both callers get the one that is validated.
    pub fn see(&mut self, key: Key, entry: Entry) -> Entry {
        let entry = self.seen.entry(key.clone()).or_insert(entry).clone();
        // A part names one version of a key, so a commit would check the assumption and not this.
        if entry != Entry::Absent && self.assumed_absent.contains(&key) {
            self.failed_write.get_or_insert(Error::AlreadyExists { key });
        }
        entry
    }

    /// Whether `key` can be created, as far as is known without asking.
    pub fn assume_absent(&mut self, key: &Key) -> bool {
        if let Some(write) = self.writes.get(key) {
            return *write == Write::Delete;
        }
        if let Some(entry) = self.taken.remove(key) {
            self.seen.entry(key.clone()).or_insert(entry);
        }
        if !self.seen.contains_key(key) {
            self.assumed_absent.push(key.clone());
        }
        self.seen.get(key).is_none_or(|entry| *entry == Entry::Absent)
    }

    /// Lays this transaction's writes over what was scanned.
    pub fn overlay(&self, Stretch { range, rows, .. }: Stretch) -> BTreeMap<Key, Value> {
        let mut records: BTreeMap<_, _> =
            rows.into_iter().map(|row| (row.key, row.value)).collect();
        for (key, write) in self.writes.iter().filter(|(key, _)| range.contains(key.as_str())) {
            match write {
                Write::Put(value) => records.insert(key.clone(), value.clone()),
                Write::Delete | Write::Add(_) => records.remove(key),
            };
        }
        records
    }
}
