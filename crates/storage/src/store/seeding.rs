//! Leaving a copy of the store, made of hard links, for a child shard. `seeds.rs` has the child's side.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ledgerline_protocol::{Epoch, ShardId};
use rocksdb::checkpoint::Checkpoint;

use super::{Database, RocksStore, failed, space};
use crate::{directory, seeds};

/// How long a seed that lacks room waits for the next look.
const PUT_OFF_FOR: Duration = Duration::from_secs(5);

/// Set once the seed is durable.
pub(super) type Seeding = Arc<OnceLock<()>>;

impl Database {
    fn seed_folder(&self) -> PathBuf {
        self.rocks.path().with_file_name(seeds::FOLDER)
    }

    /// An empty file, which says that a seed has been copied from another mount.
    fn note_of_copy(&self, child: ShardId) -> PathBuf {
        self.seed_folder().join(format!("copied-for-{}", child.0))
    }

    /// Whether the child has deleted a seed that we copied for it. It does so only once it has its own data for good.
    fn has_spent_a_copy(&self, child: ShardId) -> bool {
        self.note_of_copy(child).exists() && seeds::in_folder(&self.seed_folder(), child).is_empty()
    }

    /// A copy that ran out of room would stop the replica, and so would each next one.
    fn lacks_for_seed(&self, child: ShardId, applied: Epoch) -> u64 {
        let (folder, store) = (self.seed_folder(), self.rocks.path());
        let seed = folder.join(seeds::name(child, applied));
        if seed.exists() {
            return 0;
        }
        // RocksDB's draft, if the last process was killed.
        let _ = fs::remove_dir_all(seed.with_added_extension("tmp"));
        let disk = if folder.exists() { &folder } else { folder.parent().unwrap_or(store) };
        space::seed_bytes(store).saturating_sub(directory::unused_bytes(disk))
    }

    /// RocksDB flushes, links under another name, and renames. So a crash leaves all of the seed or none.
    fn make_seed(&self, child: ShardId, applied: Epoch) -> Option<()> {
        let folder = self.seed_folder();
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
        if space::seed_bytes(self.rocks.path()) > 0 {
            or_fail(directory::sync(&folder))?;
            or_fail(fs::write(self.note_of_copy(child), ""))?;
        }
        or_fail(directory::sync(&folder))
    }
}

impl RocksStore {
    pub(super) fn poll_seed(&mut self, child: ShardId, applied: Epoch, is_optional: bool) -> bool {
        if let Some(seeding) = self.seeds.get(&(child, applied)) {
            return seeding.get().is_some();
        }
        if self.seed_put_off_at.is_some_and(|it| it.elapsed() < PUT_OFF_FOR) {
            return false;
        }
        if let lacking_bytes @ 1.. = self.database.lacks_for_seed(child, applied) {
            // After a restart or a restore we come by the split again, and the child has the first copy's room.
            if is_optional || self.database.has_spent_a_copy(child) {
                return true;
            }
            tracing::error!(
                lacking_bytes,
                "the split waits for room in the data folder, to copy the store there from its own volume"
            );
            self.seed_put_off_at = Some(Instant::now());
            return false;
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
