//! Threads that wait for the disk, or work, so that the tick need not. None is started until it is needed.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    threads: Vec<JoinHandle<()>>,
    idle: usize,
    /// Whether anyone has ever waited for it to drain.
    is_awaited: bool,
    is_closed: bool,
}

impl State {
    fn is_drained(&self) -> bool {
        self.jobs.is_empty() && self.idle == self.threads.len()
    }
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    drained: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn next_job(&self) -> Option<Job> {
        let mut state = self.lock();
        state.idle += 1;
        if state.is_awaited && state.is_drained() {
            self.drained.notify_all();
        }
        let waited = self.changed.wait_while(state, |it| it.jobs.is_empty() && !it.is_closed);
        let mut state = waited.unwrap_or_else(PoisonError::into_inner);
        state.idle -= 1;
        let (job, left) = (state.jobs.pop_front(), state.jobs.len());
        drop(state);
        // Waking a thread takes microseconds, so the tick wakes one, and each that wakes two more.
        (0..left.min(2)).for_each(|_| self.changed.notify_one());
        job
    }
}

/// So many threads at most, which begin jobs in the order that those came.
pub struct Pool {
    name: &'static str,
    most: usize,
    niceness: i32,
    shared: Arc<Shared>,
}

impl Pool {
    pub fn new(name: &'static str, most: usize) -> Pool {
        Pool { name, most, niceness: 0, shared: Arc::default() }
    }

    /// Has its threads give way to the others of the process, where the system allows that.
    pub fn nicer_by(mut self, niceness: i32) -> Pool {
        self.niceness = niceness;
        self
    }

    /// Returns once it has done all of its jobs.
    pub fn wait(&self) {
        let mut state = self.shared.lock();
        state.is_awaited = true;
        drop(self.shared.drained.wait_while(state, |it| !it.is_drained()));
    }

    /// If no thread can be had at all, the caller does the jobs itself.
    pub fn run(&self, jobs: impl IntoIterator<Item = impl FnOnce() + Send + 'static>) {
        let mut state = self.shared.lock();
        for job in jobs {
            if state.idle <= state.jobs.len() && state.threads.len() < self.most {
                let (shared, niceness) = (Arc::clone(&self.shared), self.niceness);
                let work = move || {
                    let _ = rustix::process::nice(niceness);
                    std::iter::from_fn(|| shared.next_job()).for_each(|job| job());
                };
                state.threads.extend(thread::Builder::new().name(self.name.into()).spawn(work));
            }
            if state.threads.is_empty() { job() } else { state.jobs.push_back(Box::new(job)) }
        }
        drop(state);
        self.shared.changed.notify_one();
    }
}

impl Drop for Pool {
    /// Waits for the jobs that have begun, so that the store is closed and can be opened again.
    fn drop(&mut self) {
        let State { threads, .. } = {
            let mut state = self.shared.lock();
            let closed = State { idle: state.idle, is_closed: true, ..State::default() };
            std::mem::replace(&mut *state, closed)
        };
        self.shared.changed.notify_all();
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
