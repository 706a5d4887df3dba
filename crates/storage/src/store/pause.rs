//! Stopping the writer at a seal for as long as a flush takes.
//!
//! A backup is whatever was last flushed. So that it can be exactly the state at a seal, the regular
//! flushes are made while RocksDB holds nothing of the next epoch.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Writing,
    Wanted,
    Paused,
    Closed,
}

#[derive(Default)]
pub struct Pause {
    state: Mutex<State>,
    changed: Condvar,
}

impl Pause {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self, from: &[State], to: State) {
        let mut state = self.lock();
        if from.contains(&state) {
            *state = to;
            self.changed.notify_all();
        }
    }

    /// Runs `action` with the writer paused at the next seal, or as it is if none comes in time.
    pub fn at_next_seal<T>(&self, patience: Duration, action: impl FnOnce() -> T) -> T {
        self.change(&[State::Writing], State::Wanted);
        drop(self.changed.wait_timeout_while(self.lock(), patience, |it| *it == State::Wanted));
        let result = action();
        self.change(&[State::Wanted, State::Paused], State::Writing);
        result
    }

    /// RocksDB holds all that came before a seal, and nothing that came after.
    pub fn reach_seal(&self) {
        self.change(&[State::Wanted], State::Paused);
    }

    /// Someone is waiting for the flush, so it must not wait for a seal.
    pub fn hurry(&self) {
        self.change(&[State::Wanted], State::Writing);
    }

    /// The writer calls this before each write.
    pub fn sit_out(&self) {
        drop(self.changed.wait_while(self.lock(), |state| *state == State::Paused));
    }

    pub fn close(&self) {
        self.change(&[State::Writing, State::Wanted, State::Paused], State::Closed);
    }
}
