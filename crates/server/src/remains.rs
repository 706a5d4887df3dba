//! Deleting what is left of a damaged log or store, once the shard is known to do without it.

use std::path::PathBuf;
use std::{mem, thread};

use ledgerline_replica::Replica;
use ledgerline_storage::{DataFolder, RocksStore};

use crate::ServerError;

pub(crate) struct Remains(Vec<PathBuf>);

impl Remains {
    pub fn of(folder: &DataFolder) -> Remains {
        Remains(folder.remains())
    }

    /// They stay until they have been replaced, or peers can replace them and that takes their room.
    pub fn look(&mut self, replica: &Replica<RocksStore>) -> Result<(), ServerError> {
        let are_in_the_way = || replica.can_be_refilled() && replica.disk_use().room_bytes == 0;
        if self.0.is_empty() || !(replica.health().ready || are_in_the_way()) {
            return Ok(());
        }
        let folders = mem::take(&mut self.0);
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
