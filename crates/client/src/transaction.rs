//! What one attempt at a transaction has read, and means to write.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_commit::Breadth;
use ledgerline_protocol::{
    Answer, Draft, Entry, Epoch, Key, KeyRange, Refusal, Row, Scan, Target, Timestamp, Value,
    Version, Violation, Write, limits, scan_version,
};

use crate::driver::now;
use crate::{Client, Error};

/// How to read.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub breadth: Breadth,
    pub at: Option<Epoch>,
    pub deadline: Timestamp,
    pub recall: Recall,
}

/// Which of the records that the client remembers will do in place of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recall {
    Nothing,
    Trusted,
    /// For a transaction that has only waited for this client's own updates. It knows the newest
    /// version before any other client can, and a read would throw that start away.
    Everything,
}

impl Reading {
    pub fn within(timeout: Duration, breadth: Breadth) -> Reading {
        Reading { breadth, at: None, deadline: now() + timeout, recall: Recall::Nothing }
    }
}

/// A cheap handle on one attempt at a transaction.
///
/// Reads return committed data, overlaid with the transaction's own writes, and reading a key again
/// gives the same answer. That they all held at one moment is checked only at the end, so an attempt
/// that is going to be run again may see a state that never was. Writes stay here until the end.
#[derive(Clone)]
pub struct Transaction(Arc<Shared>);

struct Shared {
    client: Client,
    reading: Reading,
    footprint: Mutex<Footprint>,
}

#[derive(Default)]
pub(crate) struct Footprint {
    pub seen: BTreeMap<Key, Entry>,
    /// Which of those were remembered, and not read.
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

impl Footprint {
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

    fn write(&mut self, key: Key, write: Write) {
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
    fn see(&mut self, key: Key, entry: Entry) -> Entry {
        let entry = self.seen.entry(key.clone()).or_insert(entry).clone();
        // A part names one version of a key, so a commit would check the assumption and not this.
        if entry != Entry::Absent && self.assumed_absent.contains(&key) {
            self.failed_write.get_or_insert(Error::AlreadyExists { key });
        }
        entry
    }

    /// Whether `key` can be created, as far as is known without asking.
    fn claim(&mut self, key: &Key) -> bool {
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
    fn overlay(&self, Stretch { range, rows, .. }: Stretch) -> BTreeMap<Key, Value> {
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

/// The start of a scanned range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The range of which `rows` are all the records.
    pub range: KeyRange,
    pub rows: Vec<Row>,
    /// Whether the range that was asked for goes on past this one.
    pub more: bool,
}

pub(crate) fn record_of(entry: Entry) -> Option<Value> {
    match entry {
        Entry::Record { value, .. } => Some(value),
        Entry::Absent | Entry::Counter { .. } => None,
    }
}

pub(crate) fn total_of(entry: &Entry) -> i128 {
    match entry {
        Entry::Counter { total, .. } => *total,
        Entry::Absent | Entry::Record { .. } => 0,
    }
}

impl Transaction {
    pub(crate) fn new(client: Client, reading: Reading) -> Transaction {
        Transaction(Arc::new(Shared { client, reading, footprint: Mutex::default() }))
    }

    pub(crate) fn footprint(&self) -> MutexGuard<'_, Footprint> {
        self.0.footprint.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The client that is running this transaction.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// Reads a record.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.0.client.expect_counter(&key, false)?;
        match self.footprint().writes.get(&key) {
            Some(Write::Put(value)) => return Ok(Some(value.clone())),
            Some(Write::Delete) => return Ok(None),
            Some(Write::Add(_)) | None => {}
        }
        self.entry(key).await.map(record_of)
    }

    /// Reads several records in one round trip, and returns them in the order of `keys`.
    pub fn get_many<Keys: IntoIterator<Item: Into<Key>>>(
        &self,
        keys: Keys,
    ) -> impl Future<Output = Result<Vec<Option<Value>>, Error>> + Send + use<'_, Keys> {
        let keys: Vec<Key> = keys.into_iter().map(Into::into).collect();
        try_join_all(keys.into_iter().map(|key| self.get(key)))
    }

    /// Reads a counter. Unlike an [`add`](Self::add), this conflicts with other transactions' adds.
    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        let key = key.into();
        self.0.client.expect_counter(&key, true)?;
        let committed = total_of(&self.entry(key.clone()).await?);
        Ok(match self.footprint().writes.get(&key) {
            Some(Write::Add(amount)) => committed.saturating_add((*amount).into()),
            _ => committed,
        })
    }

    /// The first `limit` records in `range`, in the order of their keys.
    ///
    /// If anyone adds, changes or removes a record in the stretch that was read, the transaction
    /// conflicts. The range must lie within one placement group.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        let mut records = Vec::new();
        let mut rest = Some(range);
        while let Some(range) = rest.take().filter(|_| records.len() < limit) {
            let wanted = (limit - records.len()).saturating_add(self.deletes_in(&range));
            let stretch = self.stretch(range.clone(), wanted).await?;
            if stretch.more {
                rest = Some(KeyRange { after: stretch.range.through.clone(), ..range });
            }
            records.extend(self.footprint().overlay(stretch));
        }
        records.truncate(limit);
        Ok(records)
    }

    /// One round trip's worth of a [`scan`](Self::scan): at most `limit` rows with their stamps, as
    /// they were before this transaction.
    pub async fn stretch(&self, mut range: KeyRange, limit: usize) -> Result<Stretch, Error> {
        let limit = limit.clamp(1, limits::SCAN_ROWS) as u32;
        let target = Target::Range { range: range.clone(), limit };
        let answer = self.0.client.read(target, self.0.reading).await;
        let Answer::Rows { rows, more } = self.note(answer)? else {
            return Err(Refusal::Invalid.into());
        };
        let stopped_at = rows.last().filter(|_| more).map(|last| last.key.clone());
        let more = stopped_at.is_some();
        range.through = stopped_at.or(range.through);
        let scan = Scan { range: range.clone(), version: scan_version(&rows) };
        let scans = &mut self.footprint().scans;
        if !scans.contains(&scan) {
            scans.push(scan);
        }
        Ok(Stretch { range, rows, more })
    }

    /// Writes a record, whatever the key holds.
    pub fn put(&self, key: impl Into<Key>, value: impl Into<Value>) {
        self.footprint().write(key.into(), Write::Put(value.into()));
    }

    pub fn delete(&self, key: impl Into<Key>) {
        self.footprint().write(key.into(), Write::Delete);
    }

    /// Writes a record that must not exist yet, which is the only way to write a write-once table.
    /// It costs no round trip. If the key is taken, the transaction ends in [`Error::AlreadyExists`].
    pub fn create(&self, key: impl Into<Key>, value: impl Into<Value>) {
        let (key, mut footprint) = (key.into(), self.footprint());
        if !footprint.claim(&key) {
            footprint.failed_write.get_or_insert(Error::AlreadyExists { key: key.clone() });
        }
        footprint.write(key, Write::Put(value.into()));
    }

    /// Adds to a counter without reading it. Adds never conflict with each other.
    pub fn add(&self, key: impl Into<Key>, amount: i64) {
        self.footprint().write(key.into(), Write::Add(amount));
    }

    /// The committed state of each key that this attempt has read so far.
    pub fn reads(&self) -> Vec<(Key, Entry)> {
        self.footprint().seen.clone().into_iter().collect()
    }

    /// What `key` held before this transaction, with its version.
    pub async fn entry(&self, key: Key) -> Result<Entry, Error> {
        if let Some(entry) = self.footprint().seen.get(&key) {
            return Ok(entry.clone());
        }
        let memory = self.0.client.memory();
        let recalled = match self.0.reading.recall {
            Recall::Nothing => None,
            Recall::Trusted => memory.recall(&key),
            Recall::Everything => memory.last_seen(&key),
        };
        let entry = match recalled {
            Some(entry) => {
                self.footprint().recalled.push(key.clone());
                entry
            }
            None => {
                let known = memory.stamp(&key);
                let entry =
                    self.note(self.0.client.read_entry(key.clone(), self.0.reading).await)?;
                // Neither a snapshot nor an answer that our own write has overtaken is the present.
                if self.0.reading.at.is_none() && memory.stamp(&key) == known {
                    memory.confirm(&key, &entry);
                }
                entry
            }
        };
        Ok(self.footprint().see(key, entry))
    }

    fn note<T>(&self, read: Result<T, Error>) -> Result<T, Error> {
        read.inspect_err(|error| self.footprint().failed_read = Some(error.clone()))
    }

    fn deletes_in(&self, range: &KeyRange) -> usize {
        let is_deleted = |(key, write): &(&Key, &Write)| {
            **write == Write::Delete && range.contains(key.as_str())
        };
        self.footprint().writes.iter().filter(is_deleted).count()
    }
}
