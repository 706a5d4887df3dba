//! The store, on RocksDB.
//!
//! RocksDB's own log is off, because the vote log already holds whatever is not yet flushed. With
//! one column family, memtables hold whole batches and reach the disk in order, so a crash leaves a
//! prefix of the batches.

mod flusher;
mod options;
mod readers;
mod warmth;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::{fs, io};

use ledgerline_protocol::Epoch;
use ledgerline_replica::{BackgroundRead, Change, Snapshot, Store, StoreError, Visit};
use rocksdb::{DB, ErrorKind, ReadOptions, WriteBatch, WriteOptions};

use crate::directory;
use flusher::Flusher;
use readers::Readers;
use warmth::Warmth;

/// Threads that fetch a tick's rows. They mostly wait, so this is the depth of the disk's queue.
const ROW_READERS: usize = 16;

/// Many of them will be found in memory, which is quicker than waking a reader.
const KEYS_FOR_A_READER: usize = 3;

/// Threads for background reads. A rebuilding peer keeps about three pages waiting at each replica.
const BACKGROUND_READERS: usize = 3;

/// What a row takes in a batch beyond its key and value, at most.
const ROW_OVERHEAD_BYTES: usize = 16;

/// RocksDB, and the first thing that went wrong with it.
struct Database {
    rocks: DB,
    failure: OnceLock<StoreError>,
    /// For reading the newest state, kept so that each read need not allocate its own.
    of_newest: ReadOptions,
    warmth: Warmth,
}

impl Database {
    /// Does nothing once anything has failed.
    fn attempt<T>(&self, action: impl FnOnce(&DB) -> Result<T, rocksdb::Error>) -> Option<T> {
        if self.failure.get().is_some() {
            return None;
        }
        action(&self.rocks).map_err(|error| self.failure.get_or_init(|| classify(error))).ok()
    }

    fn get_newest(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.warmth.observe(|| self.attempt(|rocks| rocks.get_opt(key, &self.of_newest)))?
    }

    fn scan(&self, mut options: ReadOptions, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        self.attempt(|rocks| {
            options.set_iterate_upper_bound(before);
            let mut rows = rocks.raw_iterator_opt(options);
            rows.seek(from);
            while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
                rows.next();
            }
            rows.status()
        });
    }
}

type RocksSnapshot<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<Database>,
        #[covariant]
        dependent: RocksSnapshot,
    }
);

impl Pinned {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl Snapshot for Pinned {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.borrow_owner().attempt(|rocks| rocks.get_opt(key, &self.options()))?
    }

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        // A background read goes through much that no one will ask for again.
        let mut options = self.options();
        options.fill_cache(false);
        self.borrow_owner().scan(options, from, before, visit);
    }
}

pub struct RocksStore {
    database: Arc<Database>,
    pins: BTreeMap<Epoch, Arc<Pinned>>,
    of_writing: WriteOptions,
    flusher: Flusher,
    row_readers: Readers,
    background_readers: Readers,
}

impl RocksStore {
    /// Opens the store in `directory`, or creates an empty one.
    pub fn open(directory: impl AsRef<Path>) -> Result<RocksStore, StoreError> {
        directory::create(directory.as_ref()).map_err(failed)?;
        RocksStore::new(DB::open(&options::options(), directory).map_err(classify)?)
    }

    /// Opens a store that nothing is writing to, and leaves its files as they are.
    pub(crate) fn open_read_only(directory: &Path) -> Result<RocksStore, StoreError> {
        let mut options = options::options();
        options.create_if_missing(false);
        RocksStore::new(DB::open_for_read_only(&options, directory, false).map_err(classify)?)
    }

    fn new(rocks: DB) -> Result<RocksStore, StoreError> {
        let (failure, of_newest, warmth) = Default::default();
        let database = Arc::new(Database { rocks, failure, of_newest, warmth });
        let shared = Arc::clone(&database);
        let flusher =
            Flusher::start(move || shared.attempt(DB::flush).is_some()).map_err(failed)?;
        Ok(RocksStore {
            database,
            pins: BTreeMap::new(),
            of_writing: options::write_options(),
            flusher,
            row_readers: Readers::new("store-rows", ROW_READERS),
            background_readers: Readers::new("store-reads", BACKGROUND_READERS),
        })
    }

    /// Removes a store that is not open, however damaged. A crash leaves all of it or none.
    pub fn destroy(directory: impl AsRef<Path>) -> Result<(), StoreError> {
        let directory = std::path::absolute(directory).map_err(failed)?;
        let discarded = directory.with_added_extension("discarded");
        unless_absent(fs::remove_dir_all(&discarded))?;
        unless_absent(fs::rename(&directory, &discarded))?;
        unless_absent(directory.parent().map_or(Ok(()), directory::sync))?;
        unless_absent(fs::remove_dir_all(&discarded))
    }

    fn pinned(&self, at: Epoch) -> &Arc<Pinned> {
        self.pins.get(&at).expect("the replica reads only what it has pinned")
    }
}

impl Store for RocksStore {
    fn get(&self, at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        match at {
            Some(epoch) => self.database.warmth.observe(|| self.pinned(epoch).get(key)),
            None => self.database.get_newest(key),
        }
    }

    fn scan(&self, at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let options = at.map(|epoch| self.pinned(epoch).options()).unwrap_or_default();
        self.database.scan(options, from, before, visit);
    }

    fn is_cold(&self) -> bool {
        self.database.warmth.is_cold()
    }

    /// This thread takes keys too, so it never waits for a reader that has not begun.
    fn get_together(&self, keys: Vec<Vec<u8>>) -> Vec<Option<Vec<u8>>> {
        let count = keys.len();
        let (found, results) = mpsc::channel();
        let (database, queue) = (Arc::clone(&self.database), Arc::new((keys, AtomicUsize::new(0))));
        let read = move || {
            let (keys, next) = &*queue;
            let places = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for place in places.take_while(|place| *place < count) {
                let _ = found.send((place, database.get_newest(&keys[place])));
            }
        };
        for _ in 0..(count / KEYS_FOR_A_READER).min(ROW_READERS) {
            self.row_readers.run(read.clone());
        }
        read();
        let mut rows = vec![None; count];
        results.iter().take(count).for_each(|(place, row)| rows[place] = row);
        rows
    }

    fn read_in_background(&self, at: Epoch, read: BackgroundRead) {
        let pinned = Arc::clone(self.pinned(at));
        self.background_readers.run(move || read(&*pinned));
    }

    /// This is also where a failure of background compaction comes to light.
    fn write(&mut self, changes: Vec<Change>) {
        let bytes = |change: &Change| match change {
            Change::Put { key, value } => ROW_OVERHEAD_BYTES + key.len() + value.len(),
            _ => ROW_OVERHEAD_BYTES,
        };
        let mut batch = WriteBatch::with_capacity_bytes(changes.iter().map(bytes).sum());
        for change in changes {
            match change {
                Change::Put { key, value } => batch.put(key, value),
                Change::Delete { key } => batch.delete(key),
                Change::DeleteRange { from, before } if from < before => {
                    batch.delete_range(from, before);
                }
                Change::DeleteRange { .. } => {}
            }
        }
        self.database.attempt(|rocks| rocks.write_opt(batch, &self.of_writing));
    }

    fn pin(&mut self, epoch: Epoch) {
        let pinned = Pinned::new(Arc::clone(&self.database), |database| database.rocks.snapshot());
        self.pins.insert(epoch, Arc::new(pinned));
        self.flusher.pin(epoch);
    }

    fn unpin(&mut self, epoch: Epoch) {
        self.pins.remove(&epoch);
    }

    fn flush(&mut self) {
        self.flusher.request();
    }

    fn durable(&self) -> Option<Epoch> {
        self.flusher.durable()
    }

    fn check(&self) -> Result<(), StoreError> {
        self.database.failure.get().cloned().map_or(Ok(()), Err)
    }
}

fn classify(error: rocksdb::Error) -> StoreError {
    // RocksDB calls a file that it has lost an I/O error, but the disk is working.
    let is_lost = error.as_ref().contains("No such file or directory");
    if is_lost || error.kind() == ErrorKind::Corruption {
        StoreError::Damaged(error.into_string())
    } else {
        StoreError::Failed(error.into_string())
    }
}

fn failed(error: io::Error) -> StoreError {
    StoreError::Failed(error.to_string())
}

fn unless_absent(result: io::Result<()>) -> Result<(), StoreError> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failed(error)),
        _ => Ok(()),
    }
}
