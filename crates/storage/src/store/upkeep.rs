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
//!
//! A merge frees nothing until it ends. So it copies out of only as many files as half of the disk's
//! room would hold. The less room there is, the more often all tables are merged.

use std::fs;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rocksdb::{Cache, DB, properties};

use super::options::{SORTED_RUNS, limits_on_runs};
use super::space::{self, Gauge};

/// The cache of an empty store, and what it gains for each key: a filter takes 10 bits of it.
pub const LEAST_CACHE_BYTES: usize = 64 << 20;
const CACHE_BYTES_FOR_A_KEY: usize = 2;

/// The most that it grows to, unless the operator says otherwise: enough for 500 million keys. Any member
/// can make keys, so without a bound one could use up the memory of all six replicas together.
pub const DEFAULT_CACHE_BYTES: usize = 1 << 30;

/// The ages of the files are looked at this many times in the time for removal.
const LOOKS: u32 = 40_000;

/// While the blob files' dead bytes are more than their live ones, or than the disk's room, one file in so many
/// is collected at any age.
const COLLECTED_ONE_IN: usize = 4;

/// The most merges of all tables in a quarter of the time for removal. The disk keeps enough room for that.
const MOST_MERGES: u64 = 128;

/// A blob file is collected whole, so one merge must have room for it.
const BLOB_FILE_BYTES: RangeInclusive<u64> = 16 << 20..=256 << 20;

/// A flush makes a blob file only if it has this much for each that there is, beyond the first few. Otherwise its
/// documents wait in a table for a merge, and are written again. That leaves a quiet store a tenth as many files.
const FEW_FILES: u64 = 64;
const FLUSHED_BYTES_FOR_A_FILE: u64 = 1 << 10;

pub struct Upkeep {
    cache: Cache,
    pub most_cache_bytes: usize,
    removal: Duration,
    blobs: Option<Blobs>,
    /// How many sorted runs too many the store has from a time without merges. They do not count against its limits,
    /// or all writes would stop as soon as merges resume. `None` until they have.
    piled_up: Option<i32>,
    settings: Vec<(&'static str, String)>,
}

impl Upkeep {
    pub fn new(cache: Cache, most_cache_bytes: usize, removal: Duration) -> Upkeep {
        Upkeep {
            cache,
            most_cache_bytes,
            removal,
            blobs: None,
            piled_up: None,
            settings: Vec::new(),
        }
    }

    pub fn size_cache(&mut self, rocks: &DB) -> Result<(), rocksdb::Error> {
        let keys = rocks.property_int_value(properties::ESTIMATE_NUM_KEYS)?.unwrap_or(0);
        let wanted = LEAST_CACHE_BYTES + keys as usize * CACHE_BYTES_FOR_A_KEY;
        self.cache.set_capacity(wanted.min(self.most_cache_bytes));
        Ok(())
    }

    pub fn tend(&mut self, rocks: &DB, gauge: &Gauge) -> Result<(), rocksdb::Error> {
        self.size_cache(rocks)?;
        let count = |name: &str| rocks.property_int_value(name).map(Option::unwrap_or_default);
        let (bytes, room_bytes) = (count("rocksdb.live-blob-file-size")?, gauge.room_bytes(rocks));
        let is_wasteful = count("rocksdb.live-blob-file-garbage-size")? > room_bytes.min(bytes / 2);
        self.blobs.take_if(|blobs| blobs.seen.elapsed() > self.removal / LOOKS);
        let blobs = self.blobs.get_or_insert_with(|| Blobs::of(rocks, self.removal / 2));
        let at_any_age = if is_wasteful { blobs.sums.len() / COLLECTED_ONE_IN } else { 0 };
        let fitting = blobs.sums.partition_point(|sum| *sum <= room_bytes / 2);
        let files = count("rocksdb.num-blob-files")?;
        let least_bytes = files.saturating_sub(FEW_FILES) * FLUSHED_BYTES_FOR_A_FILE;
        let is_small = gauge.unflushed_bytes() < least_bytes;
        // RocksDB takes a share of the files, and rounds down.
        let share = match blobs.old.max(at_any_age).min(fitting) {
            0 => 0.0,
            collected => (collected as f64 + 0.5) / files as f64,
        };
        let merges = bytes.div_ceil(room_bytes / 2 + 1).next_power_of_two().min(MOST_MERGES);
        let file_bytes = (bytes / MOST_MERGES / 2).next_power_of_two();
        let file_bytes = file_bytes.clamp(*BLOB_FILE_BYTES.start(), *BLOB_FILE_BYTES.end());
        let period_s = ((self.removal / 4).as_secs() / merges).max(1);
        let may_merge =
            space::may_merge(rocks.path(), count(properties::LIVE_SST_FILES_SIZE.as_str())?);
        let runs = rocks.property_value(properties::num_files_at_level(0))?;
        let surplus =
            runs.and_then(|it| it.parse().ok()).map_or(0, |it: i32| (it - SORTED_RUNS).max(0));
        self.piled_up = may_merge.then(|| self.piled_up.map_or(surplus, |it| it.min(surplus)));
        let [slowing, stopping] = limits_on_runs(self.piled_up.unwrap_or(0));
        let settings = vec![
            ("disable_auto_compactions", (!may_merge).to_string()),
            ("level0_slowdown_writes_trigger", slowing.to_string()),
            ("level0_stop_writes_trigger", stopping.to_string()),
            ("blob_garbage_collection_age_cutoff", share.min(1.0).to_string()),
            ("periodic_compaction_seconds", period_s.to_string()),
            ("blob_file_size", file_bytes.to_string()),
            ("blob_file_starting_level", u8::from(is_small).to_string()),
        ];
        if settings != self.settings {
            rocks.set_options(&Vec::from_iter(settings.iter().map(|(name, it)| (*name, &**it))))?;
            self.settings = settings;
        }
        Ok(())
    }
}

/// The blob files, oldest first.
struct Blobs {
    seen: Instant,
    /// The size of each, together with all before it.
    sums: Vec<u64>,
    /// How many are old.
    old: usize,
}

impl Blobs {
    fn of(rocks: &DB, old_from: Duration) -> Blobs {
        let describe = |file: fs::DirEntry| {
            let number: u64 = file.file_name().to_str()?.strip_suffix(".blob")?.parse().ok()?;
            let metadata = file.metadata().ok()?;
            let is_old = metadata.modified().ok()?.elapsed().is_ok_and(|age| age > old_from);
            Some((number, metadata.len(), is_old))
        };
        let files = fs::read_dir(rocks.path()).into_iter().flatten().flatten();
        let mut files = Vec::from_iter(files.filter_map(describe));
        files.sort_unstable();
        let mut blobs = Blobs { seen: Instant::now(), sums: Vec::new(), old: 0 };
        for (_, bytes, is_old) in files {
            blobs.sums.push(blobs.sums.last().unwrap_or(&0) + bytes);
            blobs.old += usize::from(is_old);
        }
        blobs
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, RwLock};

    use rocksdb::CompactionDecision;

    use super::super::{REMOVAL, options};
    use super::*;

    /// A store whose merges wait for as long as `gate` is locked.
    fn open(store: &Path, gate: &Arc<RwLock<()>>, is_short_of_room: bool) -> (DB, Upkeep) {
        let ((mut options, cache), gate) = (options::options_for(store, REMOVAL), gate.clone());
        options.set_disable_auto_compactions(is_short_of_room);
        options.set_compaction_filter("gate", move |_, _: &[u8], _: &[u8]| {
            drop(gate.read());
            CompactionDecision::Keep
        });
        (DB::open(&options, store).unwrap(), Upkeep::new(cache, DEFAULT_CACHE_BYTES, REMOVAL))
    }

    fn is_held_back(rocks: &DB) -> bool {
        [properties::IS_WRITE_STOPPED, properties::ACTUAL_DELAYED_WRITE_RATE]
            .iter()
            .any(|name| rocks.property_int_value(*name).unwrap() != Some(0))
    }

    fn add_run(rocks: &DB) {
        assert!(!is_held_back(rocks));
        rocks.put_opt("key", "value", &options::write_options()).unwrap();
        rocks.flush().unwrap();
    }

    fn slowing_limit(upkeep: &Upkeep) -> &str {
        &upkeep.settings.iter().find(|it| it.0 == "level0_slowdown_writes_trigger").unwrap().1
    }

    #[test]
    fn writes_go_on_while_merges_catch_up_and_the_limits_then_come_back() {
        for restarts in [false, true] {
            let (store, gate) = (tempfile::tempdir().unwrap(), Arc::default());
            let (mut rocks, mut upkeep) = open(store.path(), &gate, true);
            let merges_wait = gate.write().unwrap();
            (0..70).for_each(|_| add_run(&rocks));
            if restarts {
                drop(rocks);
                (rocks, upkeep) = open(store.path(), &gate, false);
                add_run(&rocks);
            }
            let mut tend = || {
                upkeep.tend(&rocks, &Gauge::default()).unwrap();
                slowing_limit(&upkeep).to_owned()
            };
            let raised = tend();
            for _ in 0..20 {
                add_run(&rocks);
                assert_eq!(tend(), raised, "new runs count against it");
            }
            drop(merges_wait);
            rocks.wait_for_compact(&Default::default()).unwrap();
            assert_eq!(tend(), "40");
        }
    }
}
