//! Giving the disk back after most rows have been deleted. No merge would come by itself for days.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rocksdb::{BottommostLevelCompaction, CompactOptions, DB};

use super::RocksStore;

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Merges all tables, once no reader has a snapshot from before the write that is numbered `deleted`.
fn merge_all(rocks: &DB, deleted: u64) -> Result<(), rocksdb::Error> {
    let oldest_snapshot = || rocks.property_int_value("rocksdb.oldest-snapshot-sequence");
    while oldest_snapshot()?.is_some_and(|oldest| (1..deleted).contains(&oldest)) {
        thread::sleep(LOOK_EVERY);
    }
    rocks.flush()?;
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    rocks.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
    Ok(())
}

impl RocksStore {
    pub(super) fn start_reclaiming(&mut self) {
        self.database.pause.hurry();
        self.database.waiting.hurry_during(|| self.database.backlog.wait());
        let (database, token) = (self.database.clone(), self.reclaiming.clone());
        let deleted = database.rocks.latest_sequence_number();
        let work = move || {
            database.attempt(|rocks| merge_all(rocks, deleted));
            database.gauge.measure(&database.rocks);
            drop(token);
        };
        if let Err(error) = self.start("store-reclaim", work) {
            self.database.failure.get_or_init(|| error);
        }
    }

    pub(super) fn is_reclaiming(&self) -> bool {
        Arc::strong_count(&self.reclaiming) > 1
    }
}
