//! What a closure can do in one attempt at a transaction.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

use futures::future::try_join_all;
use ledgerline_protocol::{Entry, Key, KeyRange, Scan, Target, Value, Write, scan_version};

use crate::concurrency::Slots;
use crate::driver::{in_time, now};
use crate::read_write_set::ReadWriteSet;
use crate::reading::{Reading, Recall, record_of, total_of};
use crate::{Client, Error, Outage, RangeRead};

/// A cheap handle on one attempt at a transaction.
///
/// Reads return committed data, overlaid with the transaction's own writes, and reading a key again
/// gives the same answer. That they all held at one moment is checked only at the end, so an attempt
/// that is going to be run again may see a state that never was, even within one scan. So return
/// what you read, and do not act on it here. Writes stay here until the end.
///
/// In a [batch](crate::Options::batch_on), reads also show the writes of the calls before this one.
/// Those have no version yet, and bear a stamp of 0.
#[derive(Clone)]
pub struct Transaction(Arc<Shared>);

struct Shared {
    client: Client,
    reading: Reading,
    rw_set: Mutex<ReadWriteSet>,
}

impl Transaction {
    pub(crate) fn new(client: Client, reading: Reading, slots: Weak<Slots>) -> Transaction {
        let reading = Reading { slots, ..reading };
        Transaction(Arc::new(Shared { client, reading, rw_set: Mutex::default() }))
    }

    pub(crate) fn rw_set(&self) -> MutexGuard<'_, ReadWriteSet> {
        self.0.rw_set.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes all that the attempt has done.
    pub(crate) fn end(&self) -> ReadWriteSet {
        std::mem::take(&mut *self.rw_set())
    }

    /// The client that is running this transaction.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// Reads a record.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.0.client.expect_counter(&key, false)?;
        match self.rw_set().writes.get(&key) {
            Some(Write::Put(value)) => return Ok(Some(value.clone())),
            Some(Write::Delete) => return Ok(None),
            Some(Write::Add(_)) | None => {}
        }
        self.entry(key).await.map(record_of)
    }

    /// Reads a record that the transaction is going to write. If other clients are updating it too,
    /// they take turns, where after [`get`](Self::get) they would race and all but one run again.
    /// It takes no lock, and changes nothing but speed.
    pub async fn get_for_update(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        // This client's own calls take turns here, and only the first of them at the replicas.
        if !self.0.client.queues().is_busy(&key) {
            self.rw_set().turns.push(key.clone());
        }
        self.get(key).await
    }

    /// Reads several records in one round trip, and returns them in the order of `keys`.
    pub fn get_many<Keys: IntoIterator<Item: Into<Key>>>(
        &self,
        keys: Keys,
    ) -> impl Future<Output = Result<Vec<Option<Value>>, Error>> + Send + use<'_, Keys> {
        let keys: Vec<Key> = keys.into_iter().map(Into::into).collect();
        try_join_all(keys.into_iter().map(|key| self.get(key)))
    }

    /// Reads a counter. In a transaction that writes, this conflicts with others' adds.
    ///
    /// One that only reads a busy counter waits for a short pause in its adds, which is under a
    /// second away, and is then run again on what the counter held.
    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        let key = key.into();
        self.0.client.expect_counter(&key, true)?;
        let committed = total_of(&self.entry(key.clone()).await?);
        Ok(match self.rw_set().writes.get(&key) {
            Some(Write::Add(amount)) => committed.saturating_add((*amount).into()),
            _ => committed,
        })
    }

    /// The first `limit` records in `range`, in the order of their keys.
    ///
    /// If anyone adds, changes or removes a record in the range that was read, the transaction
    /// conflicts. The range must lie within one placement group.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        let mut records = Vec::new();
        let mut rest = Some(range);
        while let Some(range) = rest.take().filter(|_| records.len() < limit) {
            let wanted = (limit - records.len()).saturating_add(self.deletes_in(&range));
            let found = self.read_range(range.clone(), wanted).await?;
            rest = found.rest_of(range);
            records.extend(self.rw_set().overlay(found));
        }
        records.truncate(limit);
        Ok(records)
    }

    /// One round trip's worth of a [`scan`](Self::scan): at most `limit` rows with their stamps, as
    /// they were before this transaction.
    pub async fn read_range(&self, range: KeyRange, limit: usize) -> Result<RangeRead, Error> {
        let target = Target::Range { range: range.clone().into(), limit: 1 };
        let read = |reading| self.0.client.fetch_range(range, limit, reading);
        let found = self.limited(target, read).await?;
        let scan = Scan { range: found.range.clone(), version: scan_version(&found.rows) };
        let mut rw_set = self.rw_set();
        if !rw_set.scans.contains(&scan) {
            rw_set.scans.push(scan);
        }
        Ok(rw_set.inherit(found, limit.max(1)))
    }

    /// Writes a record, whatever the key holds.
    pub fn put(&self, key: impl Into<Key>, value: impl Into<Value>) {
        self.rw_set().write(key.into(), Write::Put(value.into()));
    }

    pub fn delete(&self, key: impl Into<Key>) {
        self.rw_set().write(key.into(), Write::Delete);
    }

    /// Writes a record that must not exist yet, which is the only way to write a write-once table.
    /// It costs no round trip. If the key is taken, the transaction ends in [`Error::AlreadyExists`].
    pub fn create(&self, key: impl Into<Key>, value: impl Into<Value>) {
        let (key, mut rw_set) = (key.into(), self.rw_set());
        if !rw_set.assume_absent(&key) {
            rw_set.failed_write.get_or_insert(Error::AlreadyExists { key: key.clone() });
        }
        rw_set.write(key, Write::Put(value.into()));
    }

    /// Adds to a counter without reading it. Adds never conflict with each other.
    pub fn add(&self, key: impl Into<Key>, amount: i64) {
        self.rw_set().write(key.into(), Write::Add(amount));
    }

    /// The committed state of each key that this attempt has read so far.
    pub fn reads(&self) -> Vec<(Key, Entry)> {
        self.rw_set().seen.clone().into_iter().collect()
    }

    /// The keys that it has read as the calls before it in its batch left them, and what they held.
    pub fn inherited(&self) -> Vec<(Key, Entry)> {
        self.rw_set().inherited.clone().into_iter().collect()
    }

    /// What this attempt has written so far.
    pub fn writes(&self) -> Vec<(Key, Write)> {
        self.rw_set().writes.clone().into_iter().collect()
    }

    /// What `key` held before this transaction, with its version.
    pub async fn entry(&self, key: Key) -> Result<Entry, Error> {
        if let Some(entry) = self.rw_set().find(&key) {
            return Ok(entry);
        }
        let cache = self.0.client.read_cache();
        let recalled = match self.0.reading.recall {
            Recall::Nothing => None,
            Recall::Trusted => cache.recall(&key),
            Recall::Everything => cache.last_seen(&key),
        };
        let entry = match recalled {
            Some(entry) => {
                self.rw_set().recalled.push(key.clone());
                entry
            }
            None => {
                let known = cache.stamp(&key);
                let read = |reading| self.fetch(&key, reading);
                let entry = self.limited(Target::Key(key.clone()), read).await?;
                // An answer that our own write has overtaken does not show the cache to be stale.
                if cache.stamp(&key) == known {
                    cache.confirm(&key, &entry);
                }
                entry
            }
        };
        Ok(self.rw_set().see(key, entry))
    }

    /// Reads a committed version of a record, which does not become part of the transaction.
    pub(crate) async fn peek(&self, key: Key) -> Result<Option<Value>, Error> {
        let reading = Reading { slots: Weak::new(), ..self.0.reading.clone() };
        self.note(self.0.client.read_entry(key, reading).await).map(record_of)
    }

    async fn fetch(&self, key: &Key, reading: Reading) -> Result<Entry, Error> {
        let (client, takes_turn) = (&self.0.client, self.rw_set().turns.contains(key));
        if takes_turn && client.expect_counter(key, false).is_ok() {
            let since = client.clock().offset().to_theirs(reading.since);
            client.read_key(Target::Turn { key: key.clone(), since }, reading).await
        } else {
            client.read_entry(key.clone(), reading).await
        }
    }

    /// Makes a `read` of `target` under the concurrency limit.
    async fn limited<T, Read: Future<Output = Result<T, Error>>>(
        &self,
        target: Target,
        read: impl FnOnce(Reading) -> Read,
    ) -> Result<T, Error> {
        let Shared { client, reading, .. } = &*self.0;
        self.note(in_time(reading.deadline).or(Err(Outage::Late.into())))?;
        // A target that has no shard is denied by the read itself.
        let (Some(slots), Ok(shard)) = (reading.slots.upgrade(), target.shard(client.charter()))
        else {
            return self.note(read(reading.clone()).await);
        };
        let covered = slots.cover(&[shard], reading.deadline.since(now())).await;
        self.note(covered.map_err(Error::from))?;
        let asked_at = Instant::now();
        let answer = self.note(read(reading.clone()).await)?;
        client.concurrency().observe_read(shard, asked_at.elapsed());
        Ok(answer)
    }

    /// Adds to an attempt that has ended whatever else the tables' rules need it to have read.
    pub(crate) async fn consult(&self, rw_set: &mut ReadWriteSet) {
        let (client, mut asked) = (&self.0.client, BTreeSet::new());
        while rw_set.failed_write.is_none() {
            let mut unread =
                rw_set.as_it_ran().unread(client.charter(), client.member(), client.now());
            // An account's round is chosen last, in `credit.rs`.
            let is_listed =
                |key: &Key| client.charter().locate(key).is_ok_and(|it| !it.is_derived());
            unread.retain(|key| is_listed(key) && asked.insert(key.clone()));
            if unread.is_empty() {
                return;
            }
            std::mem::swap(rw_set, &mut self.rw_set());
            let read = try_join_all(unread.into_iter().map(|key| self.entry(key))).await;
            std::mem::swap(rw_set, &mut self.rw_set());
            match read {
                // If it may not read that, it most likely may not write this: the better error.
                Ok(_) | Err(Error::Denied(_)) => {}
                Err(error) => _ = rw_set.failed_write.get_or_insert(error),
            }
        }
    }

    fn note<T>(&self, read: Result<T, Error>) -> Result<T, Error> {
        read.inspect_err(|error| self.rw_set().failed_read = Some(error.clone()))
    }

    fn deletes_in(&self, range: &KeyRange) -> usize {
        let is_deleted = |(key, write): &(&Key, &Write)| {
            **write == Write::Delete && range.contains(key.as_str())
        };
        self.rw_set().writes.iter().filter(is_deleted).count()
    }
}
