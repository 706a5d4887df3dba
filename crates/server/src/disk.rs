//! A replica's data folder.

use std::path::Path;
use std::sync::Arc;

use ledgerline_protocol::Charter;
use ledgerline_replica::{Recovery, StoreError};
use ledgerline_storage::{Condition, DataFolder, Owner, RocksStore, VoteLog};
use ledgerline_transport::read_charter;

use crate::ServerError;

/// The longer of the chain that was `given` and the one that is kept in `data_dir`.
pub(crate) fn longest_chain(
    data_dir: &Path,
    given: Arc<Charter>,
) -> Result<Arc<Charter>, ServerError> {
    let path = DataFolder::charter_in(data_dir);
    if !path.exists() {
        return Ok(given);
    }
    match read_charter(&path).map_err(ServerError::KeptCharter)? {
        kept if kept.extends(&given) => Ok(Arc::new(kept)),
        kept if given.extends(&kept) => Ok(given),
        _ => Err(ServerError::OtherCharter(path)),
    }
}

/// It is locked across restarts within the process, so that a store being emptied is no one else's.
pub(crate) struct Disk(DataFolder);

impl Disk {
    pub fn lock(data_dir: &Path, owner: Owner) -> Result<Disk, ServerError> {
        Ok(Disk(DataFolder::lock(data_dir, owner)?))
    }

    pub fn has_log(&self) -> bool {
        self.0.log().exists()
    }

    /// A replica that has voted under an amendment must never start again without it.
    pub fn keep_charter(&self, charter: &Charter) -> Result<(), ServerError> {
        if charter.earlier().is_some() {
            self.0.keep_charter(&charter.to_toml())?;
        }
        Ok(())
    }

    /// Opens the store, or an empty one in its place if it is damaged.
    pub fn open_store(&self) -> Result<RocksStore, ServerError> {
        match RocksStore::open(self.0.store()) {
            Err(StoreError::Damaged(damage)) => {
                self.discard_store(&damage)?;
                RocksStore::open(self.0.store()).map_err(ServerError::Store)
            }
            opened => opened.map_err(ServerError::Store),
        }
    }

    /// The store holds only sealed state, which peers have too. The log holds this replica's word,
    /// and stays.
    pub fn discard_store(&self, damage: &str) -> Result<(), ServerError> {
        tracing::warn!(damage, "the store is damaged; emptying it, to refill it from peers");
        RocksStore::destroy(self.0.store()).map_err(ServerError::Store)
    }

    pub fn replay_log(&self, recovery: &mut Recovery<RocksStore>) -> Result<VoteLog, ServerError> {
        let mut records = 0_u64;
        let replay = |record: &[u8]| {
            records += 1;
            recovery.replay(record);
        };
        let (log, condition) = VoteLog::open(self.0.log(), replay).map_err(ServerError::Log)?;
        if condition == Condition::Damaged {
            recovery.log_is_damaged();
        }
        tracing::info!(records, ?condition, "replayed the vote log");
        Ok(log)
    }
}
