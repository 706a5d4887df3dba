//! The settings that follow the store's size and age: its cache, and which documents are rewritten.
//!
//! A document is written to a blob file once, and compaction moves only its key. So a document that
//! was replaced or deleted stays in its file until the live ones around it have been copied out. That
//! is done by age, at a pace that bounds how long it stays. In quarters of the time for removal:
//!
//! 1. The change meets the old row, which drops the pointer: all tables are merged at least that often.
//! 2. and 3. The blob file grows old. From then on, any compaction that meets a live document of it
//!    copies that out.
//! 4. All tables have been merged again, so the file is deleted.

use std::fs;
use std::time::{Duration, Instant};

use rocksdb::{Cache, DB, properties};

/// The cache of an empty store, and what it gains for each key: a filter takes 10 bits of it.
pub const LEAST_CACHE_BYTES: usize = 64 << 20;
const CACHE_BYTES_FOR_A_KEY: usize = 2;

/// The most that it grows to, unless the operator says otherwise: enough for 500 million keys. Any member
/// can make keys, so without a bound one could use up the memory of all six replicas together.
pub const DEFAULT_CACHE_BYTES: usize = 1 << 30;

/// The ages of the files are looked at this many times in the time for removal.
const LOOKS: u32 = 1_000;

/// While over half of the blob files' bytes are dead, this oldest share is collected at any age.
const SHARE_WHEN_WASTEFUL: f64 = 0.25;

pub struct Upkeep {
    cache: Cache,
    most_cache_bytes: usize,
    removal: Duration,
    /// When the files were last looked at, and the share of them that was old.
    old: Option<(Instant, f64)>,
    collected_share: f64,
}

impl Upkeep {
    pub fn new(cache: Cache, most_cache_bytes: usize, removal: Duration) -> Upkeep {
        Upkeep { cache, most_cache_bytes, removal, old: None, collected_share: 0.0 }
    }

    pub fn size_cache(&mut self, rocks: &DB) -> Result<(), rocksdb::Error> {
        let keys = rocks.property_int_value(properties::ESTIMATE_NUM_KEYS)?.unwrap_or(0);
        let wanted = LEAST_CACHE_BYTES + keys as usize * CACHE_BYTES_FOR_A_KEY;
        self.cache.set_capacity(wanted.min(self.most_cache_bytes));
        Ok(())
    }

    pub fn tend(&mut self, rocks: &DB) -> Result<(), rocksdb::Error> {
        self.size_cache(rocks)?;
        let bytes = |name: &str| rocks.property_int_value(name).map(Option::unwrap_or_default);
        let is_wasteful = bytes("rocksdb.live-blob-file-garbage-size")?
            > bytes("rocksdb.live-blob-file-size")? / 2;
        self.old.take_if(|(looked, _)| looked.elapsed() > self.removal / LOOKS);
        let look = || (Instant::now(), share_older_than(rocks, self.removal / 2));
        let (_, old) = *self.old.get_or_insert_with(look);
        let share = if is_wasteful { old.max(SHARE_WHEN_WASTEFUL) } else { old };
        if share != std::mem::replace(&mut self.collected_share, share) {
            rocks.set_options(&[("blob_garbage_collection_age_cutoff", &share.to_string())])?;
        }
        Ok(())
    }
}

/// Of the blob files, by their number, which is how RocksDB counts. It rounds down.
fn share_older_than(rocks: &DB, age: Duration) -> f64 {
    let (mut old, mut all) = (0.0, 0.0);
    for file in fs::read_dir(rocks.path()).into_iter().flatten().flatten() {
        if file.path().extension().is_some_and(|extension| extension == "blob") {
            let written = file.metadata().and_then(|metadata| metadata.modified());
            old += f64::from(written.is_ok_and(|it| it.elapsed().is_ok_and(|it| it > age)));
            all += 1.0;
        }
    }
    if old == 0.0 { 0.0 } else { f64::min((old + 0.5) / all, 1.0) }
}
