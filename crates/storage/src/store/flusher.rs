//! The thread that makes the store durable, and keeps count of how far it has got.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ledgerline_protocol::Epoch;

const INTERVAL: Duration = Duration::from_secs(10);

/// Replicas are often brought into step: all ask for a flush when they start, or catch the same liar. So each
/// wait varies by a whole interval, which spreads their next flushes evenly.
fn wait() -> Duration {
    INTERVAL.mul_f64(rand::random_range(0.25..1.25))
}

pub enum Occasion {
    Regular,
    Requested,
}

#[derive(Default)]
struct Progress {
    pinned: Option<Epoch>,
    /// What will be durable when the flush under way ends.
    flushing: Option<Epoch>,
    durable: Option<Epoch>,
}

impl Progress {
    fn pin(&mut self, epoch: Epoch) {
        self.pinned = Some(epoch);
        self.flushing.take_if(|claimed| *claimed >= epoch);
        self.durable.take_if(|claimed| *claimed >= epoch);
    }

    fn begin_flush(&mut self) {
        self.flushing = self.pinned;
    }

    fn end_flush(&mut self) {
        self.durable = self.flushing.take().or(self.durable);
    }
}

pub struct Flusher {
    progress: Arc<Mutex<Progress>>,
    /// Both are `None` only while it is dropped.
    requests: Option<SyncSender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Flusher {
    /// `flush` blocks until all that was written before it is durable, and says whether it worked.
    pub fn start(flush: impl FnMut(Occasion) -> bool + Send + 'static) -> io::Result<Flusher> {
        let progress = Arc::new(Mutex::default());
        let (requests, requested) = sync_channel(1);
        let shared = Arc::clone(&progress);
        let thread = thread::Builder::new()
            .name("store-flusher".into())
            .spawn(move || run(&shared, &requested, flush))?;
        Ok(Flusher { progress, requests: Some(requests), thread: Some(thread) })
    }

    pub fn pin(&self, epoch: Epoch) {
        lock(&self.progress).pin(epoch);
    }

    pub fn request(&self) {
        // If the queue is full, a flush that has not begun yet will do for this request too.
        let _ = self.requests.as_ref().map(|requests| requests.try_send(()));
    }

    pub fn durable(&self) -> Option<Epoch> {
        lock(&self.progress).durable
    }
}

impl Drop for Flusher {
    /// Waits for the thread, so that the store is closed and can be opened again at once.
    fn drop(&mut self) {
        self.requests = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn run(
    progress: &Mutex<Progress>,
    requested: &Receiver<()>,
    mut flush: impl FnMut(Occasion) -> bool,
) {
    let is_behind = || {
        let progress = lock(progress);
        progress.pinned != progress.durable
    };
    loop {
        let occasion = match requested.recv_timeout(wait()) {
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) if !is_behind() => continue,
            Err(RecvTimeoutError::Timeout) => Occasion::Regular,
            Ok(()) => Occasion::Requested,
        };
        lock(progress).begin_flush();
        if !flush(occasion) {
            return;
        }
        lock(progress).end_flush();
    }
}

fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Epoch 3 is durable and a flush of 5 is under way when `epoch` is pinned.
    fn check(epoch: u64, during: Option<u64>, after: Option<u64>) {
        let mut progress = Progress::default();
        progress.pin(Epoch(3));
        progress.begin_flush();
        progress.end_flush();
        progress.pin(Epoch(5));
        progress.begin_flush();
        progress.pin(Epoch(epoch));
        assert_eq!(progress.durable, during.map(Epoch));
        progress.end_flush();
        assert_eq!(progress.durable, after.map(Epoch));
    }

    #[test]
    fn a_flush_vouches_only_for_what_was_pinned_before_it_began() {
        check(6, Some(3), Some(5));
    }

    #[test]
    fn pinning_an_earlier_epoch_withdraws_even_a_flush_under_way() {
        check(5, Some(3), Some(3));
        check(4, Some(3), Some(3));
        check(3, None, None);
        check(0, None, None);
    }
}
