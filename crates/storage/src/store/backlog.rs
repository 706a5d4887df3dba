//! The queue between the thread that votes and the thread that writes to RocksDB.
//!
//! Inserting into a memtable is the dearest part of a write, and RocksDB makes a writer wait when
//! its flushes or compactions fall behind. Neither may hold up a tick. So a write only joins this
//! queue, and reads look here first. A batch leaves it once RocksDB has all of it.
//!
//! The writer lets batches gather, and inserts them as one sorted run. The closer a row is to the one
//! before it, the less of the memtable has to be searched: a whole epoch costs half of what its slices do.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::batch::{Batch, get_through};
use super::key_filter::KeyFilter;

/// Batches gather until there are this many, or this many bytes.
const RUN_BATCHES: usize = 32;
const RUN_BYTES: usize = 8 << 20;

/// Or else for a time drawn from this range. All replicas seal at the same moment, and those that share
/// a machine must not all write at the same moment too.
const GATHERING: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(1_500);

/// From this many runs' worth on, the replica is told to put off what writing it can.
const BEHIND_RUNS: usize = 3;

/// At this many, a write waits. A replica gets there only while it replays its log, or if RocksDB has
/// stalled for so long that it spills.
const FULL_RUNS: usize = 8;

/// Something to do once RocksDB has all the batches before it, and none after.
pub type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    batches: VecDeque<Arc<Batch>>,
    bytes: usize,
    keys: KeyFilter,
    /// Whether any of them clears a range.
    clears: bool,
    /// How many batches have left.
    written: u64,
    /// Each with the value of `written` at which it is due.
    callbacks: VecDeque<(u64, Callback)>,
    /// Batches do not gather until `written` has reached this.
    due: u64,
    is_closed: bool,
}

impl Queue {
    fn queued(&self) -> u64 {
        self.written + self.batches.len() as u64
    }

    fn holds_runs(&self, runs: usize) -> bool {
        self.batches.len() >= runs * RUN_BATCHES || self.bytes >= runs * RUN_BYTES
    }

    fn is_ripe(&self) -> bool {
        self.is_closed || self.written < self.due || self.holds_runs(1)
    }

    /// The oldest batches, as far as they may be written as one: not past a callback, and not into a
    /// batch that clears a range.
    fn next_run(&self) -> Vec<Arc<Batch>> {
        let end = self.callbacks.front().map_or(self.queued(), |(due, _)| *due);
        let (mut run, mut bytes) = (Vec::new(), 0);
        for batch in self.batches.iter().take((end - self.written) as usize) {
            if !run.is_empty() && (batch.clears() || bytes >= RUN_BYTES) {
                break;
            }
            bytes += batch.bytes();
            run.push(Arc::clone(batch));
        }
        run
    }

    /// Takes out a run that has been written, and returns the callbacks that were waiting for it.
    fn remove(&mut self, run: &[Arc<Batch>]) -> Vec<Callback> {
        self.batches.drain(..run.len());
        self.bytes -= run.iter().map(|batch| batch.bytes()).sum::<usize>();
        self.written += run.len() as u64;
        self.clears = self.batches.iter().any(|batch| batch.clears());
        self.keys.clear();
        self.batches.iter().for_each(|batch| self.keys.add(batch.hashes()));
        let due = self.callbacks.partition_point(|(due, _)| *due <= self.written);
        self.callbacks.drain(..due).map(|(_, callback)| callback).collect()
    }
}

#[derive(Default)]
pub struct Backlog {
    queue: Mutex<Queue>,
    grown: Condvar,
    shrunk: Condvar,
}

impl Backlog {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn once_shrunk(&self, holds: impl Fn(&Queue) -> bool) -> MutexGuard<'_, Queue> {
        let waited = self.shrunk.wait_while(self.lock(), |queue| !holds(queue));
        waited.unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push(&self, batch: Batch) {
        let mut queue = self.once_shrunk(|queue| !queue.holds_runs(FULL_RUNS));
        queue.bytes += batch.bytes();
        queue.clears |= batch.clears();
        queue.keys.add(batch.hashes());
        queue.batches.push_back(Arc::new(batch));
        if queue.is_ripe() {
            drop(queue);
            self.grown.notify_one();
        }
    }

    /// Runs `callback` as soon as the batches that are here now have left.
    pub fn when_written(&self, callback: Callback) {
        let mut queue = self.lock();
        if queue.batches.is_empty() {
            drop(queue);
            return callback();
        }
        let due = queue.queued();
        queue.callbacks.push_back((due, callback));
    }

    pub fn is_behind(&self) -> bool {
        self.lock().holds_runs(BEHIND_RUNS)
    }

    /// Whether the next write would wait.
    pub fn is_full(&self) -> bool {
        self.lock().holds_runs(FULL_RUNS)
    }

    /// Oldest first.
    pub fn batches(&self) -> Vec<Arc<Batch>> {
        self.lock().batches.iter().cloned().collect()
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        self.lock().keys.may_hold(key)
    }

    /// What the batches leave under `key`, or `None` if they do not touch it.
    pub fn get(&self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        let queue = self.lock();
        let may_have_row = queue.keys.may_hold(key);
        if !may_have_row && !queue.clears {
            return None;
        }
        get_through(queue.batches.iter().filter(|batch| may_have_row || batch.clears()), key)
    }

    /// Has the batches that are here now written without more delay, and returns once they have left.
    pub fn wait(&self) {
        let queued = {
            let mut queue = self.lock();
            queue.due = queue.queued();
            queue.due
        };
        self.grown.notify_one();
        drop(self.once_shrunk(|queue| queue.written >= queued));
    }

    /// Hands each run to `write`, until the queue is closed and empty.
    pub fn drain(&self, mut write: impl FnMut(&[Arc<Batch>])) {
        while let Some(run) = self.gather() {
            write(&run);
            let callbacks = self.lock().remove(&run);
            self.shrunk.notify_all();
            callbacks.into_iter().for_each(|callback| callback());
        }
    }

    fn gather(&self) -> Option<Vec<Arc<Batch>>> {
        let mut queue = self.lock();
        while !queue.is_ripe() {
            let patience = rand::random_range(GATHERING);
            let waited = self.grown.wait_timeout_while(queue, patience, |queue| !queue.is_ripe());
            queue = waited.unwrap_or_else(PoisonError::into_inner).0;
            if !queue.is_ripe() {
                // An epoch that is still being applied is left for the next time.
                queue.due = queue.callbacks.back().map_or(queue.queued(), |(due, _)| *due);
            }
        }
        Some(queue.next_run()).filter(|run| !run.is_empty())
    }

    pub fn close(&self) {
        self.lock().is_closed = true;
        self.grown.notify_one();
    }
}
