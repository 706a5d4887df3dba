//! How RocksDB is set up. `journal/{storage,store-costs,sorted-runs,merging}.md` have the measurements.

use std::path::Path;
use std::sync::Once;
use std::thread;
use std::time::Duration;

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompactionStyle, DBCompressionType, Env,
    LogLevel, LruCacheOptions, Options, WriteOptions,
};
use rustix::process::{Resource, getrlimit};

use super::space;
use super::upkeep::LEAST_CACHE_BYTES;
use crate::directory;

/// The format of tables. Left alone it would follow the library, and an operator could not go back to
/// the build before. It may rise only with the charter's level.
const TABLE_FORMAT: i32 = 7;

/// Few shards, because a table's filter is one entry of up to a megabyte or two.
const CACHE_SHARD_BITS: i32 = 2;

pub const MEMTABLE_BYTES: usize = 48 << 20;
const MEMTABLES: i32 = 3;

/// Values of this size and more go to blob files, so that compaction does not copy them.
pub const BLOB_BYTES: u64 = 512;

/// Documents are in blob files, so the tables are a small share of the disk, and it costs little to
/// have room for them twice. They are therefore merged in tiers, and not in levels, which rewrites them
/// half as often. Merging begins at this many sorted runs, each of which is a filter to ask for an old key.
pub const SORTED_RUNS: i32 = 12;

/// A merge that copies documents can take hours. Its runs count against these limits all that
/// time, beside as many new ones, and writes must not be slowed for that.
const RUNS_THAT_SLOW_WRITES: i32 = 40;
const RUNS_THAT_STOP_WRITES: i32 = 56;

/// The limits that slow and stop writes, for a store that has so many more runs from a time without merges.
pub fn limits_on_runs(piled_up: i32) -> [i32; 2] {
    [RUNS_THAT_SLOW_WRITES, RUNS_THAT_STOP_WRITES].map(|it| it.saturating_add(piled_up))
}

/// One flush and two merges, so that small runs do not pile up while the largest is rewritten.
pub const BACKGROUND_JOBS: i32 = 3;

/// A merge gets a tenth of a processor that the vote wants too. With the least priority it could fall behind for good,
/// and would hold RocksDB's lock for longer when it is interrupted.
pub const MERGING_NICENESS: i32 = 10;

/// Two options that have no setter.
///
/// Rows come sorted, so with a hint each one's search can begin where the last one's ended. RocksDB
/// ignores the one that `WriteOptions` offers unless several threads write at once. And a large store
/// may have a third more sorted runs before unequal ones are merged, which is wasteful.
const BY_NAME: &str = "memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.1;\
                       compaction_options_universal={max_read_amp=16}";

/// Neighbouring keys have their values in different blob files, and reading from one that is not
/// open costs two more reads. So the store may keep this share of the process's descriptors.
const DESCRIPTORS_ONE_IN: u64 = 4;
const MOST_OPEN_FILES: u64 = 1 << 17;

fn open_files() -> i32 {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptors / DESCRIPTORS_ONE_IN).min(MOST_OPEN_FILES) as i32
}

/// Starts the threads on which all of a process's stores merge. A thread has the priority of the one that starts it.
fn start_merging_threads() {
    let start = || {
        let _ = rustix::process::nice(MERGING_NICENESS);
        Env::new().map(|mut env| env.set_low_priority_background_threads(BACKGROUND_JOBS - 1))
    };
    // If any of this fails, RocksDB starts them itself.
    let _ = thread::Builder::new().spawn(start).map(thread::JoinHandle::join);
}

/// [`upkeep`](super::upkeep) explains `removal`, and resizes the cache.
pub fn options(removal: Duration) -> (Options, Cache) {
    static MERGING: Once = Once::new();
    MERGING.call_once(start_merging_threads);
    let mut of_cache = LruCacheOptions::default();
    of_cache.set_capacity(LEAST_CACHE_BYTES);
    of_cache.set_num_shard_bits(CACHE_SHARD_BITS);
    let cache = Cache::new_lru_cache_opts(&of_cache);

    let named = Options::default().get_options_from_string(BY_NAME);
    let mut options = named.expect("RocksDB has those options");
    options.create_if_missing(true);
    options.set_paranoid_checks(true);
    options.set_compression_type(DBCompressionType::None);
    options.set_block_based_table_factory(&table_options(&cache));

    options.set_write_buffer_size(MEMTABLE_BYTES);
    options.set_max_write_buffer_number(MEMTABLES);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.02);

    options.set_enable_blob_files(true);
    options.set_min_blob_size(BLOB_BYTES);
    options.set_enable_blob_gc(true);
    options.set_blob_gc_age_cutoff(0.0);
    options.set_periodic_compaction_seconds((removal / 4).as_secs());

    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_level_zero_file_num_compaction_trigger(SORTED_RUNS);

    options.set_max_background_jobs(BACKGROUND_JOBS);
    options.set_max_file_opening_threads(1);
    options.set_max_open_files(open_files());
    options.set_table_cache_num_shard_bits(2);
    // Deleting files is left to the background, and a big file goes out a little at a time, so that
    // neither holds up the tick or the vote log's syncs.
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_bytes_per_sync(1 << 20);

    options.set_manifest_preallocation_size(64 << 10);
    options.set_max_manifest_file_size(16 << 20);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(1 << 20);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    (options, cache)
}

/// The same, for writing to the `store` that is there. Until its first upkeep, any of its tables may be a run that has
/// piled up.
pub fn options_for(store: &Path, removal: Duration) -> (Options, Cache) {
    let (mut options, cache) = options(removal);
    let [table_bytes, _] = space::bytes_in(store);
    options.set_disable_auto_compactions(!space::may_merge(store, table_bytes));
    let names = directory::names_in(store).unwrap_or_default();
    let tables = names.iter().filter(|it| it.ends_with(".sst")).count();
    let [slowing, stopping] = limits_on_runs(tables as i32);
    options.set_level_zero_slowdown_writes_trigger(slowing);
    options.set_level_zero_stop_writes_trigger(stopping);
    (options, cache)
}

pub fn write_options() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

/// Most tables lack the key that is read, so each has a filter, in one piece, and the
/// cache grows to hold them all. The indexes are far larger, and are cut into blocks that compete for it.
fn table_options(cache: &Cache) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_format_version(TABLE_FORMAT);
    table.set_block_cache(cache);
    table.set_bloom_filter(10.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_cache_index_and_filter_blocks(true);
    table.set_cache_index_and_filter_blocks_with_high_priority(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table
}
