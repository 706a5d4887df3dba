//! A replica's data folder.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use ledgerline_replica::{Recovery, StoreError};
use ledgerline_storage::{Condition, RocksStore, VoteLog, create_directory};

use crate::ServerError;

pub(crate) struct Disk {
    log_dir: PathBuf,
    store_dir: PathBuf,
    /// Held across restarts within the process, so that a store being emptied is no one else's.
    _lock: File,
}

impl Disk {
    pub fn lock(data_dir: &Path) -> Result<Disk, ServerError> {
        let unusable = |error| ServerError::Folder(data_dir.to_owned(), error);
        create_directory(data_dir).map_err(unusable)?;
        let lock = File::open(data_dir).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ServerError::Locked(data_dir.to_owned()),
            TryLockError::Error(error) => unusable(error),
        })?;
        Ok(Disk { log_dir: data_dir.join("log"), store_dir: data_dir.join("store"), _lock: lock })
    }

    /// Opens the store, or an empty one in its place if it is damaged.
    pub fn open_store(&self) -> Result<RocksStore, ServerError> {
        match RocksStore::open(&self.store_dir) {
            Err(StoreError::Damaged(damage)) => {
                self.discard_store(&damage)?;
                RocksStore::open(&self.store_dir).map_err(ServerError::Store)
            }
            opened => opened.map_err(ServerError::Store),
        }
    }

    /// The store holds only sealed state, which peers have too. The log holds this replica's word,
    /// and stays.
    pub fn discard_store(&self, damage: &str) -> Result<(), ServerError> {
        tracing::warn!(damage, "the store is damaged; emptying it, to refill it from peers");
        RocksStore::destroy(&self.store_dir).map_err(ServerError::Store)
    }

    pub fn replay_log(&self, recovery: &mut Recovery<RocksStore>) -> Result<VoteLog, ServerError> {
        let mut records = 0_u64;
        let replay = |record: &[u8]| {
            records += 1;
            recovery.replay(record);
        };
        let (log, condition) = VoteLog::open(&self.log_dir, replay).map_err(ServerError::Log)?;
        if condition == Condition::Damaged {
            recovery.log_is_damaged();
        }
        tracing::info!(records, ?condition, "replayed the vote log");
        Ok(log)
    }
}
