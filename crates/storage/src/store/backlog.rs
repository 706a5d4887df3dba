//! The queue between the thread that votes and the thread that writes to RocksDB.
//!
//! Inserting into a memtable is the dearest part of a write, and RocksDB makes a writer wait when
//! its flushes or compactions fall behind. Neither may hold up a tick. So a write only joins this
//! queue, and reads look here first. A batch leaves it once RocksDB has all of it.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use super::batch::{Batch, get_through};

/// From either of these on, the replica is told to put off what writing it can.
const BEHIND_BATCHES: usize = 16;
const BEHIND_BYTES: usize = 16 << 20;

/// At this many times as much, a write waits. A replica gets there only while it replays its log,
/// or if RocksDB has stalled for so long that it spills.
const FULL_TIMES: usize = 4;

/// Something to do once RocksDB has all the batches before it, and none after.
pub type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    batches: VecDeque<Arc<Batch>>,
    bytes: usize,
    /// How many batches have left.
    written: u64,
    /// Each with the value of `written` at which it is due.
    callbacks: VecDeque<(u64, Callback)>,
    is_closed: bool,
}

impl Queue {
    fn queued(&self) -> u64 {
        self.written + self.batches.len() as u64
    }

    fn is_behind_by(&self, times: usize) -> bool {
        self.batches.len() >= times * BEHIND_BATCHES || self.bytes >= times * BEHIND_BYTES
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

    fn once(&self, news: &Condvar, holds: impl Fn(&Queue) -> bool) -> MutexGuard<'_, Queue> {
        news.wait_while(self.lock(), |queue| !holds(queue)).unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push(&self, batch: Batch) {
        let mut queue = self.once(&self.shrunk, |queue| !queue.is_behind_by(FULL_TIMES));
        queue.bytes += batch.bytes();
        queue.batches.push_back(Arc::new(batch));
        drop(queue);
        self.grown.notify_one();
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
        self.lock().is_behind_by(1)
    }

    /// Oldest first.
    pub fn batches(&self) -> Vec<Arc<Batch>> {
        self.lock().batches.iter().cloned().collect()
    }

    /// What the batches leave under `key`, or `None` if they do not touch it.
    pub fn get(&self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        get_through(self.lock().batches.iter(), key)
    }

    /// Returns once the batches that are here now have left.
    pub fn wait(&self) {
        let queued = self.lock().queued();
        drop(self.once(&self.shrunk, |queue| queue.written >= queued));
    }

    /// Hands each batch to `write`, until the queue is closed and empty.
    pub fn drain(&self, mut write: impl FnMut(&Batch)) {
        let has_work = |queue: &Queue| queue.is_closed || !queue.batches.is_empty();
        let next = || self.once(&self.grown, has_work).batches.front().cloned();
        while let Some(batch) = next() {
            write(&batch);
            let mut queue = self.lock();
            queue.batches.pop_front();
            (queue.bytes, queue.written) = (queue.bytes - batch.bytes(), queue.written + 1);
            let due = queue.callbacks.partition_point(|(due, _)| *due <= queue.written);
            let callbacks: Vec<_> = queue.callbacks.drain(..due).collect();
            drop(queue);
            self.shrunk.notify_all();
            callbacks.into_iter().for_each(|(_, callback)| callback());
        }
    }

    pub fn close(&self) {
        self.lock().is_closed = true;
        self.grown.notify_one();
    }
}
