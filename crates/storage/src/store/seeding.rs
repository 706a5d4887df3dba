//! Leaving a copy of the store, made of hard links, for a child shard. `seeds.rs` has the child's side.

use std::sync::{Arc, OnceLock};

use ledgerline_protocol::{Epoch, ShardId};
use rocksdb::checkpoint::Checkpoint;

use super::{Database, RocksStore, failed};
use crate::{directory, seeds};

/// Set once the seed is durable.
pub(super) type Seeding = Arc<OnceLock<()>>;

impl Database {
    /// RocksDB flushes, links under another name, and renames. So a crash leaves all of the seed or none.
    fn make_seed(&self, child: ShardId, applied: Epoch) -> Option<()> {
        let folder = self.rocks.path().with_file_name(seeds::FOLDER);
        let or_fail = |result: std::io::Result<()>| {
            result.map_err(|it| self.failure.get_or_init(|| failed(it))).ok()
        };
        let seed = folder.join(seeds::name(child, applied));
        or_fail(directory::create(&folder))?;
        if !seed.exists() {
            self.backlog.wait();
            self.attempt(|rocks| Checkpoint::new(rocks)?.create_checkpoint(&seed))?;
            tracing::info!(child = child.0, %applied, "left a seed");
        }
        or_fail(directory::sync(&folder))
    }
}

impl RocksStore {
    pub(super) fn poll_seed(&mut self, child: ShardId, applied: Epoch) -> bool {
        if let Some(seeding) = self.seeds.get(&(child, applied)) {
            return seeding.get().is_some();
        }
        let (database, seeding) = (self.database.clone(), Seeding::default());
        self.seeds.insert((child, applied), seeding.clone());
        let work = move || _ = database.make_seed(child, applied).map(|()| seeding.set(()));
        if let Err(error) = self.start("store-seed", work) {
            self.database.failure.get_or_init(|| error);
        }
        false
    }
}
