//! How much of the disk is the store's own, and how much it can offer.
//!
//! ```text
//! | its files | yet to be flushed | to merge the tables | slack | reserve | for new data |
//!                                                       |<------------- room ------------>|
//!                                                               |<-------- free --------->|
//! ```
//!
//! Some of the slack is held as [ballast](super::ballast), and its last bytes are never the store's.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_replica::Space;
use rocksdb::{DB, properties};

use super::ballast::{self, BALLAST_BYTES};
use crate::directory::unused_bytes;
use crate::log::LARGEST_SEGMENT_BYTES;

/// The slack is for collecting blob files, and for what even an idle replica writes until that has been done.
/// It and the reserve each grow by this share of the store.
const KEPT_ONE_IN: u64 = 64;
const LEAST_SLACK_BYTES: u64 = 48 << 20;
const LEAST_RESERVE_BYTES: u64 = 16 << 20;

/// The end of the slack is for one more segment of the log, a run of seals, and the files that a start writes. As
/// much again stays in the ballast until the next start.
const LAST_BYTES: u64 = LARGEST_SEGMENT_BYTES + (4 << 20);
const _: () = assert!(2 * LAST_BYTES < BALLAST_BYTES && BALLAST_BYTES < LEAST_SLACK_BYTES);

/// A store this small holds no ballast on a disk with this much free, so that a trial of many replicas is cheap.
const SMALL_STORE_BYTES: u64 = 256 << 20;
const ROOMY_BYTES: u64 = 4 << 30;

/// The backlog and the memtables hold no more.
const MOST_UNFLUSHED_BYTES: u64 = 256 << 20;

/// What must stay unused on the disk of an idle store, for it to take new data.
pub fn needed_bytes(table_bytes: u64, blob_bytes: u64) -> u64 {
    table_bytes
        + LEAST_SLACK_BYTES
        + LEAST_RESERVE_BYTES
        + 2 * (table_bytes + blob_bytes) / KEPT_ONE_IN
}

/// Any merge may be of all the tables, and one that runs out of room stops the store. That room is kept from new data, but
/// a replica whose peers outvote it goes on storing.
pub fn may_merge(store: &Path, table_bytes: u64) -> bool {
    unused_bytes(store) >= table_bytes.saturating_add(LAST_BYTES)
}

/// The size of a store's tables and of its blob files, by its folder alone.
pub fn bytes_in(store: &Path) -> [u64; 2] {
    ["sst", "blob"].map(|kind| {
        let files = fs::read_dir(store).into_iter().flatten().flatten();
        let files = files.filter(|it| it.path().extension().is_some_and(|it| it == kind));
        files.filter_map(|it| Some(it.metadata().ok()?.len())).sum()
    })
}

/// What a seed of `store` takes of its data folder's disk, with what it must leave to the log there. It is nothing if
/// the files can be linked, but RocksDB copies them from another mount.
pub fn seed_bytes(store: &Path) -> u64 {
    let trial = store.with_file_name("link-trial");
    let linked = fs::hard_link(store.join("CURRENT"), &trial);
    let _ = fs::remove_file(trial);
    match linked {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            bytes_in(store).iter().sum::<u64>() + LEAST_SLACK_BYTES
        }
        _ => 0,
    }
}

/// What must be unused on the disk of a data folder, for both halves of its `store` to take new data after a split. They
/// share its tables only until their first merges, and each keeps its own slack.
pub fn split_bytes(store: &Path) -> u64 {
    let [table_bytes, blob_bytes] = bytes_in(store);
    seed_bytes(store) + table_bytes + needed_bytes(table_bytes, blob_bytes) + LEAST_SLACK_BYTES
}

#[derive(Default)]
pub struct Gauge {
    ballast_bytes: AtomicU64,
    table_bytes: AtomicU64,
    blob_bytes: AtomicU64,
    /// Written since the last flush began, after which the two above were measured.
    newer_bytes: AtomicU64,
}

impl Gauge {
    pub fn note_write(&self, bytes: usize) {
        self.newer_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Measures the files after a `flush` of all that has been written, and says whether that has worked.
    pub fn measure_after(&self, rocks: &DB, flush: impl FnOnce() -> bool) -> bool {
        let (flushed_bytes, has_worked) = (self.newer_bytes.load(Relaxed), flush());
        self.measure(rocks);
        self.newer_bytes.fetch_sub(flushed_bytes, Relaxed);
        has_worked
    }

    pub fn measure(&self, rocks: &DB) {
        let bytes = |name: &str| rocks.property_int_value(name).ok().flatten().unwrap_or(0);
        self.table_bytes.store(bytes(properties::LIVE_SST_FILES_SIZE.as_str()), Relaxed);
        self.blob_bytes.store(bytes("rocksdb.live-blob-file-size"), Relaxed);
    }

    fn unused_bytes(&self, rocks: &DB) -> u64 {
        unused_bytes(rocks.path()).saturating_add(self.ballast_bytes.load(Relaxed))
    }

    /// What is unflushed may all go to tables, which need room twice.
    pub fn room_bytes(&self, rocks: &DB) -> u64 {
        self.unused_bytes(rocks)
            .saturating_sub(self.table_bytes.load(Relaxed) + 2 * self.unflushed_bytes())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.newer_bytes.load(Relaxed).min(MOST_UNFLUSHED_BYTES)
    }

    pub fn space(&self, rocks: &DB) -> Space {
        let used_bytes = self.table_bytes.load(Relaxed) + self.blob_bytes.load(Relaxed);
        let share = used_bytes / KEPT_ONE_IN;
        let free_bytes = self.room_bytes(rocks).saturating_sub(LEAST_SLACK_BYTES + share);
        let kept_bytes = LAST_BYTES + self.ballast_bytes.load(Relaxed).min(LAST_BYTES);
        let left_bytes =
            self.unused_bytes(rocks).saturating_sub(self.unflushed_bytes() + kept_bytes);
        let reserve_bytes = LEAST_RESERVE_BYTES + share;
        let split_bytes = self.table_bytes.load(Relaxed) + LEAST_SLACK_BYTES;
        Space { used_bytes, free_bytes, reserve_bytes, left_bytes, split_bytes }
    }

    pub fn trim_ballast(&self, rocks: &DB, space: Space) {
        let is_wanted = space.used_bytes > SMALL_STORE_BYTES || space.free_bytes < ROOMY_BYTES;
        let held_bytes = self.ballast_bytes.load(Relaxed);
        let due_bytes = match space.free_bytes {
            0 if held_bytes > 0 || space.left_bytes > 2 * LAST_BYTES => LAST_BYTES,
            1.. if is_wanted => BALLAST_BYTES,
            _ => held_bytes,
        };
        if due_bytes != held_bytes {
            self.ballast_bytes.store(ballast::hold(rocks.path(), due_bytes), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_merge_begins_on_a_disk_that_could_not_hold_all_tables_again() {
        let store = tempfile::tempdir().unwrap();
        assert!(may_merge(store.path(), 1));
        assert!(!may_merge(store.path(), 8 * unused_bytes(store.path())));
    }
}
