//! The store, on RocksDB.
//!
//! RocksDB's own log is off, because the vote log already holds whatever is not yet flushed. With
//! one column family, memtables hold whole batches and reach the disk in order, so a crash leaves a
//! prefix of the batches.

mod flusher;
mod options;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Change, Store, StoreError, Visit};
use rocksdb::{DB, ErrorKind, ReadOptions, Snapshot, WriteBatch, WriteOptions};

use crate::directory;
use flusher::Flusher;

/// What a row takes in a batch beyond its key and value, at most.
const ROW_OVERHEAD_BYTES: usize = 16;

/// RocksDB, and the first thing that went wrong with it.
struct Database {
    rocks: DB,
    failure: OnceLock<StoreError>,
}

impl Database {
    /// Does nothing once anything has failed.
    fn attempt<T>(&self, action: impl FnOnce(&DB) -> Result<T, rocksdb::Error>) -> Option<T> {
        if self.failure.get().is_some() {
            return None;
        }
        action(&self.rocks).map_err(|error| self.failure.get_or_init(|| classify(error))).ok()
    }
}

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

pub struct RocksStore {
    database: Arc<Database>,
    pins: BTreeMap<Epoch, Pinned>,
    /// For reading the newest state, kept so that each read need not allocate its own.
    of_newest: ReadOptions,
    of_writing: WriteOptions,
    flusher: Flusher,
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
        let database = Arc::new(Database { rocks, failure: OnceLock::new() });
        let shared = Arc::clone(&database);
        let flusher =
            Flusher::start(move || shared.attempt(DB::flush).is_some()).map_err(failed)?;
        Ok(RocksStore {
            database,
            pins: BTreeMap::new(),
            of_newest: ReadOptions::default(),
            of_writing: options::write_options(),
            flusher,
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

    fn read_options(&self, at: Option<Epoch>) -> ReadOptions {
        let mut options = ReadOptions::default();
        if let Some(epoch) = at {
            let pinned = self.pins.get(&epoch).expect("the replica reads only what it has pinned");
            options.set_snapshot(pinned.borrow_dependent());
        }
        options
    }
}

impl Store for RocksStore {
    fn get(&self, at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        let of_snapshot = at.map(|_| self.read_options(at));
        let options = of_snapshot.as_ref().unwrap_or(&self.of_newest);
        self.database.attempt(|rocks| rocks.get_opt(key, options))?
    }

    fn scan(&self, at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        self.database.attempt(|rocks| {
            let mut options = self.read_options(at);
            options.set_iterate_upper_bound(before);
            let mut rows = rocks.raw_iterator_opt(options);
            rows.seek(from);
            while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
                rows.next();
            }
            rows.status()
        });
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
        self.pins.insert(epoch, pinned);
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
