//! The read and write set of one attempt at a transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_protocol::{
    Digest, Draft, Entry, Key, Row, Scan, Stamp, Timestamp, Value, Version, Violation, Write,
};

use super::asked::Asked;
use super::audience::Audience;
use super::turns::Pieces;
use crate::control::Setback;
use crate::error::Error;
use crate::link::{Commit, RangeRead, total_of};

#[derive(Clone, Default)]
pub(crate) struct ReadWriteSet {
    /// What it has begun to read.
    pub asked: Asked,
    /// What it has read of the committed state.
    pub seen: BTreeMap<Key, Entry>,
    /// Which of those were cached, and not read.
    pub recalled: Vec<Key>,
    /// The records that it is known to be going to update, and reads in its turn.
    pub turns: Vec<Key>,
    pub scans: Vec<Scan>,
    /// See [`Draft::listed_across`].
    pub listed_across: BTreeSet<usize>,
    pub writes: BTreeMap<Key, Write>,
    /// Which of those it creates.
    pub created: BTreeSet<Key>,
    /// Keys that were created without a look, on the assumption that they are absent.
    pub assumed_absent: Vec<Key>,
    /// Keys that it has read [expecting none](crate::Transaction::get_expecting_none).
    pub expected_absent: Vec<Key>,
    /// Those of them that it has not asked about.
    pub guessed_absent: Vec<Key>,
    /// Versions that it relies on without having read them. Each value is only the record's line of fields.
    pub presumed: BTreeMap<Key, Entry>,
    /// Keys that an earlier attempt's assumption was wrong about, with what they held.
    pub taken: BTreeMap<Key, Entry>,
    /// What it may take in place of a read, if it comes to read these keys.
    pub known: BTreeMap<Key, Entry>,
    /// The calls before it in its batch, for as long as it runs.
    pub earlier: Option<Arc<ReadWriteSet>>,
    /// What it has read of their writes.
    pub inherited: BTreeMap<Key, Entry>,
    /// Why a write, which has no result of its own, cannot be made.
    pub failed_write: Option<Error>,
    /// The first key whose writes could not be made into one, and why.
    pub unwritable: Option<(Key, Violation)>,
    /// Why a read failed. The closure may have wrapped that error in one of its own.
    pub failed_read: Option<Error>,
    /// Whether any read has met a denial that [an amendment could end](Error::may_be_amended).
    pub was_denied: bool,
    pub pieces: Pieces,
    /// See [`Transaction::get_aside`](crate::Transaction::get_aside).
    pub aside: BTreeMap<Key, Option<Value>>,
    /// The accounts that were looked at for overdrafts, and what they held if that could be read. Nothing checks it.
    pub balances: BTreeMap<Key, Option<Entry>>,
    /// It is there once it has been found to keep the rules.
    pub weight: Option<Weight>,
    pub audience: Audience,
    /// See [`Transaction::respell_request`](crate::Transaction::respell_request).
    pub spellings: Vec<Vec<u8>>,
}

/// What a call would send by itself, and the version of the charter whose rules that keeps.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weight {
    pub bytes: usize,
    pub version: u32,
}

impl ReadWriteSet {
    /// The reads alone: a transaction that commits if they are all still true.
    pub fn reads(&self) -> ReadWriteSet {
        let (seen, scans) = (self.seen.clone(), self.scans.clone());
        let (inherited, listed_across) = (self.inherited.clone(), self.listed_across.clone());
        let (audience, presumed) = (self.audience.clone(), self.presumed.clone());
        let rest = ReadWriteSet::default();
        ReadWriteSet { seen, presumed, scans, listed_across, inherited, audience, ..rest }
    }

    pub fn has_read(&self) -> bool {
        [&self.seen, &self.presumed, &self.inherited].iter().any(|it| !it.is_empty())
            || !self.scans.is_empty()
    }

    /// The versions that it relies on, whether it has read them or assumed them.
    pub fn versions(&self) -> impl Iterator<Item = (&Key, Version)> {
        let assumed = self.assumed_absent.iter().map(|key| (key, Version::Absent));
        let found = self.presumed.iter().chain(&self.seen);
        found.map(|(key, entry)| (key, entry.version())).chain(assumed)
    }

    /// The `outcome` of a transaction for `all`, as this call of it is given it.
    pub fn share_of(
        &self,
        mut outcome: Result<Commit, Setback>,
        all: &Audience,
    ) -> Result<Commit, Setback> {
        match &mut outcome {
            Ok(Commit { submission, sent, .. })
            | Err(Setback {
                error: Error::Unknown { submission: Some(submission), sent: Some(sent), .. },
                ..
            }) if submission.is_excerpt() => submission.show(sent, &self.keys_shown_by(all)),
            _ => {}
        }
        outcome
    }

    fn keys_shown_by(&self, all: &Audience) -> BTreeSet<&Key> {
        let read = self.versions().map(|(key, _)| key).chain(self.inherited.keys());
        read.chain(self.writes.keys()).filter(|key| all.shows(key, &self.audience)).collect()
    }

    pub fn draft(&self) -> Draft {
        let mut draft =
            Draft { writes: self.writes.clone(), scans: self.scans.clone(), ..Draft::default() };
        draft.listed_across.clone_from(&self.listed_across);
        draft.is_itemised = self.audience.needs_excerpts();
        let found = self.presumed.iter().chain(&self.seen);
        found.for_each(|(key, entry)| draft.read(key.clone(), entry));
        draft.reads.extend(self.assumed_absent.iter().map(|key| (key.clone(), Version::Absent)));
        draft
    }

    /// The transaction that it would be if the calls before it in its batch had been saved just `now`.
    /// It is for applying the rules to, and could never commit.
    pub fn as_it_ran(&self, now: Timestamp) -> Draft {
        let mut draft = self.draft();
        for (key, mut entry) in self.inherited.clone() {
            if let Entry::Record { stamp, .. } = &mut entry {
                stamp.ts = now;
            }
            draft.read(key, &entry);
        }
        draft
    }

    /// The keys that it both read and writes, in order.
    pub fn updates(&self) -> impl Iterator<Item = &Key> {
        let is_found =
            |key: &&Key| self.seen.contains_key(*key) || self.presumed.contains_key(*key);
        self.writes.keys().filter(is_found)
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
            Err(violation) => {
                self.failed_write.get_or_insert(violation.into());
                self.unwritable.get_or_insert((key, violation));
            }
        }
    }

    pub fn create(&mut self, key: Key, value: Value) {
        if !self.assume_absent(&key) {
            self.failed_write.get_or_insert(Error::AlreadyExists { key: key.clone() });
        }
        self.created.insert(key.clone());
        self.write(key, Write::Put(value));
    }

    /// What `key` held when this call began, if that is known without the cache or the replicas.
    pub fn find(&mut self, key: &Key) -> Option<Entry> {
        let earlier = self.earlier.as_deref();
        let inherited = match earlier.and_then(|earlier| earlier.writes.get(key)) {
            Some(Write::Put(value)) => {
                Entry::Record { stamp: Stamp::default(), value: value.clone() }
            }
            Some(Write::Delete) => Entry::Absent,
            Some(Write::Add(_)) | None => {
                let seen = self.seen.get(key).or(earlier.and_then(|earlier| earlier.seen.get(key)));
                let entry = seen.or(self.known.get(key))?.clone();
                return Some(self.see(key.clone(), entry));
            }
        };
        self.inherited.insert(key.clone(), inherited.clone());
        Some(inherited)
    }

    /// Takes in a read. If two of one key ran together, both callers get the one that is validated.
    pub fn see(&mut self, key: Key, entry: Entry) -> Entry {
        let entry = self.seen.entry(key.clone()).or_insert(entry).clone();
        // A part names one version of a key, so a commit would check the assumption and not this.
        if entry != Entry::Absent && self.assumed_absent.contains(&key) {
            self.failed_write.get_or_insert(Error::AlreadyExists { key: key.clone() });
        }
        if self.presumed.get(&key).is_some_and(|it| it.version() != entry.version()) {
            (self.failed_read, self.failed_write) = (Some(Error::Conflict), Some(Error::Conflict));
        }
        let Some(Write::Add(amount)) = self.earlier.as_ref().and_then(|it| it.writes.get(&key))
        else {
            return entry;
        };
        let total = total_of(&entry).saturating_add((*amount).into());
        let inherited = Entry::Counter { total, adds: Digest::default() };
        self.inherited.insert(key, inherited.clone());
        inherited
    }

    /// Whether `key` can be created, as far as is known without asking.
    pub fn assume_absent(&mut self, key: &Key) -> bool {
        if let Some(write) = self.writes.get(key) {
            return *write == Write::Delete;
        }
        if self.presumed.contains_key(key) {
            return false;
        }
        if let Some(entry) = self.taken.remove(key) {
            self.seen.entry(key.clone()).or_insert(entry);
        }
        if !self.seen.contains_key(key) {
            self.assumed_absent.push(key.clone());
        }
        self.seen.get(key).is_none_or(|entry| *entry == Entry::Absent)
    }

    /// Lays the writes of the calls before it over at most `limit` rows that were scanned.
    pub fn inherit(&self, mut found: RangeRead, limit: usize) -> RangeRead {
        let Some(earlier) = &self.earlier else { return found };
        let RangeRead { range, rows, more } = &mut found;
        rows.retain(|row| !earlier.writes.contains_key(&row.key));
        rows.extend(earlier.writes.iter().filter_map(|(key, write)| match write {
            Write::Put(value) if range.contains(key.as_str()) => {
                Some(Row { key: key.clone(), stamp: Stamp::default(), value: value.clone() })
            }
            _ => None,
        }));
        rows.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        if rows.len() > limit {
            rows.truncate(limit);
            (range.through, *more) = (rows.last().map(|last| last.key.clone()), true);
        }
        found
    }
}
