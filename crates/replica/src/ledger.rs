//! Committed data: the store, which holds what is sealed, under the writes that committed since.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, ControlFlow};
use std::time::Duration;

use borsh::BorshDeserialize;
use ledgerline_protocol::{
    Entry, Epoch, Key, KeyRange, Row, Stamp, Timestamp, Version, Write, decode_stored, limits,
};

use crate::claims::Claims;
use crate::key_filter::KeyFilter;
use crate::row_cache::RowCache;
use crate::rows::{self, Mark, Stored};
use crate::{Change, Store, StoreError};

/// For how long, and for at most how many epochs, a seal's snapshot can be read. After an outage
/// thousands pass in a second, and a peer that is catching up must still find the one it heard of.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(60);
const SNAPSHOTS: usize = 16_384;

/// Keys that a scan looks ahead at a time.
const SCAN_STRIDE: usize = 128;

/// What it costs to look at one key, and at one claim or unsealed write, in bytes of reading.
const KEY_WORK_BYTES: usize = 512;
const WRITE_WORK_BYTES: usize = 32;

pub(crate) struct Ledger<S> {
    pub store: S,
    pub mark: Mark,
    /// With them are the committed writes that are not in the store's data yet, nor spilled.
    pub claims: Claims,
    /// Exactly what the store's data holds now, for some keys.
    cache: RefCell<RowCache>,
    /// No transaction after this epoch is spilled. `None` if none is.
    pub spilled_through: Option<Epoch>,
    /// The keys that spilled transactions wrote, so that a look at any other needs no seek.
    pub spilled_keys: KeyFilter,
    snapshots: VecDeque<(Epoch, Option<Timestamp>)>,
    damage: OnceCell<String>,
    /// What looking at keys has cost, in bytes of reading.
    work_bytes: Cell<usize>,
}

impl<S: Store> Ledger<S> {
    pub fn open(store: S, seed: u64) -> Ledger<S> {
        let (mark, claims, spilled_through, spilled_keys, snapshots, damage, work_bytes) =
            Default::default();
        let mut ledger = Ledger {
            store,
            mark,
            claims,
            cache: RowCache::new(seed).into(),
            spilled_through,
            spilled_keys,
            snapshots,
            damage,
            work_bytes,
        };
        ledger.mark = ledger.get(None, &rows::start(rows::MARK)).unwrap_or_default();
        // The log has all that was spilled, and replaying it will spill again.
        ledger.clear_spill();
        if ledger.mark.frontier == ledger.applied() && ledger.mark.copying.is_none() {
            ledger.pin();
        }
        ledger
    }

    pub fn applied(&self) -> Epoch {
        self.mark.applied()
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.store.check()?;
        self.damage.get().map_or(Ok(()), |damage| Err(StoreError::Damaged(damage.clone())))
    }

    /// Makes [`check`](Self::check) fail, and so gets the store emptied and refilled.
    pub fn condemn(&self, why: &str) {
        self.damage.get_or_init(|| why.to_owned());
    }

    pub fn parse<T: BorshDeserialize>(&self, row: &[u8]) -> Option<T> {
        decode_stored(row).inspect_err(|_| self.condemn("a row does not decode")).ok()
    }

    pub fn get<T: BorshDeserialize>(&self, at: Option<Epoch>, key: &[u8]) -> Option<T> {
        self.parse(&self.store.get(at, key)?)
    }

    /// Writes the batch together with the mark, and keeps its data at hand.
    pub fn write(&mut self, mut batch: Vec<Change>) {
        let cache = self.cache.get_mut();
        for change in batch.iter().filter(|change| rows::reaches_data(change)) {
            match change {
                Change::Put { key, value } => cache.put(&key[1..], Some(value)),
                Change::Delete { key } => cache.put(&key[1..], None),
                Change::DeleteRange { .. } => cache.clear(),
            }
        }
        if self.damage.get().is_none() {
            batch.push(rows::put(rows::start(rows::MARK), &self.mark));
            self.store.write(batch);
        }
    }

    pub fn clear_spill(&mut self) {
        (self.spilled_through, self.spilled_keys) = Default::default();
        self.store.write(vec![rows::clear(rows::SPILLED), rows::clear(rows::SPILLED_WRITES)]);
    }

    /// Keeps the present state as the snapshot of the applied epoch.
    pub fn pin(&mut self) {
        self.store.pin(self.applied());
        self.snapshots.push_back((self.applied(), None));
        if self.snapshots.len() > SNAPSHOTS {
            self.unpin_oldest();
        }
    }

    pub fn has_snapshot(&self, epoch: Epoch) -> bool {
        self.snapshots.binary_search_by_key(&epoch, |(pinned, _)| *pinned).is_ok()
    }

    /// The oldest epoch whose history a snapshot holds, whatever has been pruned since.
    pub fn oldest_at(&self, snapshot: Epoch) -> Epoch {
        self.get::<Mark>(Some(snapshot), &rows::start(rows::MARK)).unwrap_or_default().oldest
    }

    /// Lets go of old snapshots, but never of the newest.
    pub fn age_snapshots(&mut self, now: Timestamp) {
        for (_, since) in self.snapshots.iter_mut().rev().take_while(|(_, since)| since.is_none()) {
            *since = Some(now);
        }
        while self.snapshots.get(1).is_some_and(|(_, since)| *since < Some(now - SNAPSHOT_LIFE)) {
            self.unpin_oldest();
        }
    }

    fn unpin_oldest(&mut self) {
        if let Some((epoch, _)) = self.snapshots.pop_front() {
            self.store.unpin(epoch);
        }
    }

    /// Drops all data and history, to make way for a copy.
    pub fn empty(&mut self, mark: Mark) {
        while !self.snapshots.is_empty() {
            self.unpin_oldest();
        }
        self.mark = mark;
        self.write(vec![rows::clear(rows::DATA), rows::clear(rows::HISTORY)]);
        // What was durable is being destroyed, and the store must stop claiming it.
        self.store.pin(Epoch(0));
        self.store.unpin(Epoch(0));
    }

    /// What the store's data holds for a key now.
    pub fn stored(&self, key: &Key) -> Option<Stored> {
        self.with_row(key, |row| self.parse(row))
    }

    fn with_row<T>(&self, key: &Key, look: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        if let Some(cached) = self.cache.borrow().get(key.as_str().as_bytes()) {
            return look(cached?);
        }
        // An absent key is not worth keeping: most are about to be created.
        let row = self.store.get(None, &rows::keyed(rows::DATA, key.as_str()))?;
        self.cache.borrow_mut().put(key.as_str().as_bytes(), Some(&row));
        look(&row)
    }

    /// Whether a key can be looked at without asking the store.
    pub fn is_at_hand(&self, key: &Key) -> bool {
        self.claims.writes(key).next().is_some()
            || self.cache.borrow().get(key.as_str().as_bytes()).is_some()
    }

    /// Fetches the keys' rows together into the cache, and returns their sizes.
    pub fn bring_to_hand<'a>(&mut self, keys: impl Iterator<Item = &'a Key> + Clone) -> Vec<usize> {
        let wanted = keys.clone().map(|key| rows::keyed(rows::DATA, key.as_str()));
        let found = self.store.get_together(wanted.collect());
        let keep = |(key, row): (&Key, Option<Vec<u8>>)| {
            self.cache.get_mut().put(key.as_str().as_bytes(), row.as_deref());
            row.map_or(0, |row| row.len())
        };
        keys.zip(found).map(keep).collect()
    }

    /// What a key holds in a snapshot, or now.
    pub fn entry(&self, at: Option<Epoch>, key: &Key) -> Entry {
        self.look_at(at, key).map_or(Entry::Absent, Entry::from)
    }

    /// Nearly always the store has the newest write, and then its value is not even copied.
    pub fn version(&self, key: &Key) -> Version {
        if self.claims.writes(key).next().is_some() || self.spilled_keys.may_hold(key) {
            return self.look_at(None, key).map_or(Version::Absent, |stored| stored.version());
        }
        let outline = self.with_row(key, |row| {
            Stored::outline(row).or_else(|| self.parse(row).map(|it: Stored| (it.version(), 0)))
        });
        let (version, bytes) = outline.unwrap_or((Version::Absent, 0));
        self.work_bytes.update(|work| work + KEY_WORK_BYTES + bytes);
        version
    }

    /// What entries, versions and scans have cost since the last call, so that someone pays for it.
    pub fn take_work_bytes(&self) -> usize {
        self.work_bytes.take()
    }

    fn look_at(&self, at: Option<Epoch>, key: &Key) -> Option<Stored> {
        let (stored, writes) = match at {
            Some(_) => (self.get(at, &rows::keyed(rows::DATA, key.as_str())), 0),
            None => self.newest(key),
        };
        let bytes = stored.as_ref().map_or(0, Stored::value_bytes);
        self.work_bytes.update(|work| work + KEY_WORK_BYTES + bytes + writes * WRITE_WORK_BYTES);
        stored
    }

    /// The store is asked even where a recent write seems to settle the matter, if a catch-up may
    /// have put something newer there.
    fn newest(&self, key: &Key) -> (Option<Stored>, usize) {
        let writes = self.unsealed_writes(key);
        let overwritten = matches!(writes.last(), Some((_, Write::Put(_) | Write::Delete)));
        let exact = self.mark.frontier == self.mark.base;
        let stored = if overwritten && exact { None } else { self.stored(key) };
        let apply = |stored, (stamp, write): &(Stamp, Write)| Stored::after(stored, *stamp, write);
        (writes.iter().fold(stored, apply), writes.len())
    }

    /// In serial order: all of a counter's adds, but only the last of a record's writes.
    fn unsealed_writes(&self, key: &Key) -> Vec<(Stamp, Write)> {
        let mut writes = Vec::new();
        let mut take = |stamp: Stamp, write: Write| {
            let earlier_ones_count = matches!(write, Write::Add(_));
            writes.push((stamp, write));
            if earlier_ones_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let _ = self.claims.writes(key).try_for_each(|(stamp, write)| take(*stamp, write.clone()));
        if self.spilled_keys.may_hold(key) {
            let from = rows::keyed(rows::SPILLED_WRITES, key.as_str());
            let before = rows::after_keyed(rows::SPILLED_WRITES, key.as_str());
            self.store.scan(None, &from, &before, &mut |_, row| match self.parse(row) {
                Some((stamp, write)) => take(stamp, write),
                None => ControlFlow::Break(()),
            });
        }
        writes.sort_unstable_by_key(|(stamp, _)| *stamp);
        writes
    }

    /// The first records in a range, within the scan limits, and whether there are more.
    pub fn scan(&self, at: Option<Epoch>, range: &KeyRange, limit: usize) -> (Vec<Row>, bool) {
        let limit = limit.clamp(1, limits::SCAN_ROWS);
        let (mut found, mut bytes) = (Vec::new(), 0);
        let mut rest = range.clone();
        loop {
            let keys = self.next_keys(at, &rest);
            let Some(last) = keys.last() else { return (found, false) };
            rest.after = Some(last.clone());
            for key in keys {
                let Entry::Record { stamp, value } = self.entry(at, &key) else { continue };
                if found.len() == limit || bytes > limits::SCAN_BYTES {
                    return (found, true);
                }
                bytes += value.len();
                found.push(Row { key, stamp, value });
            }
        }
    }

    /// The first keys in a range that have been written, whether or not they still exist.
    fn next_keys(&self, at: Option<Epoch>, range: &KeyRange) -> Vec<Key> {
        let mut keys = self.stored_keys(at, rows::DATA, range);
        if at.is_none() {
            let last = keys.last().filter(|_| keys.len() == SCAN_STRIDE).cloned();
            let claimed = (self.claims.keys_in(range))
                .take_while(|key| last.as_ref().is_none_or(|last| *key < last))
                .inspect(|_| self.work_bytes.update(|work| work + WRITE_WORK_BYTES));
            let written = claimed.filter(|key| self.claims.writes(key).next().is_some());
            keys.extend(written.take(SCAN_STRIDE).cloned());
            if self.spilled_through.is_some() {
                keys.append(&mut self.stored_keys(None, rows::SPILLED_WRITES, range));
            }
        }
        keys.into_iter().take(SCAN_STRIDE).collect()
    }

    fn stored_keys(&self, at: Option<Epoch>, space: u8, range: &KeyRange) -> BTreeSet<Key> {
        let from = match range.start() {
            Bound::Excluded(after) => rows::after_keyed(space, after),
            _ => rows::keyed(space, range.prefix.as_str()),
        };
        // No text holds this byte, so it is past every key with the prefix.
        let before = [rows::keyed(space, range.prefix.as_str()), vec![0xff]].concat();
        let mut keys = BTreeSet::new();
        if from < before {
            self.store.scan(at, &from, &before, &mut |row, _| {
                keys.extend(rows::key_of(row).filter(|key| range.contains(key.as_str())));
                let within = rows::key_of(row).is_some_and(|key| keys.contains(&key));
                let go_on = within && keys.len() < SCAN_STRIDE;
                if go_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        }
        keys
    }
}
