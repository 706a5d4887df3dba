//! Deleting what is left of a damaged log or store, once the shard is known to do without it.

use std::path::PathBuf;
use std::{mem, thread};

use ledgerline_protocol::{Epoch, Phase, RowKey};
use ledgerline_replica::{Recovery, Replica};
use ledgerline_storage::{DataFolder, RocksStore};

use crate::ServerError;
use crate::rereading::Rereading;

pub(crate) struct Remains {
    logs: Vec<PathBuf>,
    stores: Vec<PathBuf>,
    /// Of those stores that have only failed to be read.
    rereadings: Vec<Rereading>,
}

impl Remains {
    /// Finds them, and tells the replica that is about to start.
    pub fn of(
        folder: &DataFolder,
        row_key: RowKey,
        recovery: &mut Recovery<RocksStore>,
    ) -> Result<Remains, ServerError> {
        let folders = folder.remains();
        if !folders.is_empty() {
            recovery.keeps_damaged_files();
        }
        let unread = folders.iter().filter(|it| DataFolder::were_only_unread(it));
        let rereadings = unread.map(|it| Rereading::start(it.clone(), row_key.clone()));
        let rereadings = rereadings.collect::<Result<_, _>>().map_err(ServerError::Thread)?;
        let (logs, stores) = folders.into_iter().partition(|it| DataFolder::may_have_votes(it));
        Ok(Remains { logs, stores, rereadings })
    }

    /// A store that has since been read whole, and has more than the one that has `applied` an epoch.
    pub fn better_than(&self, applied: Epoch) -> Option<PathBuf> {
        let better = self.rereadings.iter().filter(|it| it.whole_at() > Some(applied));
        better.max_by_key(|it| it.whole_at()).map(|it| it.store.clone())
    }

    /// They stay until they have been replaced, or peers can replace them and that takes their room.
    pub fn look(&mut self, replica: &Replica<RocksStore>) -> Result<(), ServerError> {
        let are_in_the_way = || replica.can_be_refilled() && replica.disk_use().room_bytes == 0;
        let are_gone = self.logs.is_empty() && self.stores.is_empty();
        if are_gone || !(replica.health().ready || are_in_the_way()) {
            return Ok(());
        }
        self.rereadings.clear();
        let mut folders = mem::take(&mut self.stores);
        // What is unsealed is in no page, but in the hand-overs that end a start.
        if !matches!(replica.phase(), Phase::Starting | Phase::Rejoining) {
            folders.append(&mut self.logs);
        }
        if folders.is_empty() {
            return Ok(());
        }
        let delete = move || {
            for folder in folders {
                match DataFolder::delete_remains(&folder) {
                    Ok(()) => tracing::info!(?folder, "deleted the damaged files"),
                    Err(error) => {
                        tracing::warn!(?folder, %error, "cannot delete the damaged files")
                    }
                }
            }
        };
        thread::Builder::new().spawn(delete).map(drop).map_err(ServerError::Thread)
    }
}
