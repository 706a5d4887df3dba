//! Waiting for room, once another program has filled the disk.
//!
//! When a flush finds no room, RocksDB keeps its memtables, refuses writes, and resumes by itself once there is room for
//! a memtable. Meanwhile our writes stay in the backlog, where reads find them, and the replica is told that its disk is
//! exhausted. So it goes on answering reads.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use rocksdb::{DB, WriteBatch, properties};

use super::Database;
use super::errors::resumes_after;
use super::options::{MEMTABLE_BYTES, write_options};
use crate::directory::unused_bytes;

const TRY_EVERY: Duration = Duration::from_millis(200);

/// RocksDB looks for room every 5 s. If it has had room for this long and has not resumed, the store fails, and is reopened.
const RESUMES_WITHIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Waiting {
    /// How many threads wait for room.
    threads: AtomicUsize,
    /// How many others wait for those, and cannot wait long.
    hurried: AtomicUsize,
    /// How many errors RocksDB had counted when it last resumed.
    past_errors: AtomicU64,
}

impl Waiting {
    pub fn for_room(&self) -> bool {
        self.threads.load(SeqCst) > 0
    }

    /// From now on, want of room fails the store.
    pub fn hurry(&self) {
        self.hurried.fetch_add(1, SeqCst);
    }

    /// The same for as long as `wait` takes.
    pub fn hurry_during(&self, wait: impl FnOnce()) {
        self.hurry();
        wait();
        self.hurried.fetch_sub(1, SeqCst);
    }
}

impl Database {
    /// Like [`attempt`](Self::attempt), but it repeats `write` for as long as the disk is full, unless that would hold
    /// up the replica's own thread.
    pub(super) fn with_room(
        &self,
        mut write: impl FnMut(&DB) -> Result<(), rocksdb::Error>,
    ) -> Option<()> {
        let Waiting { threads, hurried, past_errors } = &self.waiting;
        let must_wait = |result: &Result<(), rocksdb::Error>| {
            result.as_ref().is_err_and(resumes_after)
                && hurried.load(SeqCst) == 0
                && !self.backlog.is_full()
                && self.failure.get().is_none()
        };
        self.attempt(|rocks| {
            let mut result = write(rocks);
            if must_wait(&result) {
                threads.fetch_add(1, SeqCst);
                let mut full_at = Instant::now();
                while must_wait(&result) && full_at.elapsed() < RESUMES_WITHIN {
                    thread::sleep(TRY_EVERY);
                    if unused_bytes(rocks.path()) < MEMTABLE_BYTES as u64 {
                        full_at = Instant::now();
                    }
                    // RocksDB resumes only when its threads are idle, and each flush that it refuses keeps one busy.
                    result = takes_writes(rocks).and_then(|()| write(rocks));
                }
                past_errors.fetch_max(count_errors(rocks)?, SeqCst);
                threads.fetch_sub(1, SeqCst);
            }
            result
        })
    }

    /// Whether RocksDB's own threads have met an error that it has not resumed from.
    pub(super) fn has_new_errors(&self) -> Option<bool> {
        let errors = self.attempt(count_errors)?;
        Some(!self.waiting.for_room() && errors > self.waiting.past_errors.load(SeqCst))
    }
}

/// Fails with whatever error has stopped RocksDB.
pub fn takes_writes(rocks: &DB) -> Result<(), rocksdb::Error> {
    rocks.write_opt(WriteBatch::default(), &write_options())
}

fn count_errors(rocks: &DB) -> Result<u64, rocksdb::Error> {
    rocks.property_int_value(properties::BACKGROUND_ERRORS).map(Option::unwrap_or_default)
}
