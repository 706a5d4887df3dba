//! The threads that keep the connections and timers of all a process's clients.

use std::sync::{Mutex, PoisonError};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

/// It is never shut down, so that neither collecting a client nor exiting has to wait for it.
#[derive(Clone, Copy)]
pub struct Runtime {
    tokio: &'static tokio::runtime::Runtime,
    process: u32,
}

impl Runtime {
    /// Threads do not survive a fork, so a child process gets its own.
    pub fn of_this_process() -> PyResult<Runtime> {
        static LATEST: Mutex<Option<Runtime>> = Mutex::new(None);
        let mut latest = LATEST.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(runtime) = latest.filter(|runtime| runtime.tokio().is_ok()) {
            return Ok(runtime);
        }
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(ledgerline_client::worker_threads());
        let tokio = builder.thread_name("ledgerline").enable_all().build()?;
        let tokio = Box::leak(Box::new(tokio));
        Ok(*latest.insert(Runtime { tokio, process: std::process::id() }))
    }

    /// Drops something that uses this runtime, unless that is a parent process's. Its locks may then be held by
    /// threads that this process lacks.
    pub fn release<T>(self, user: T) {
        if self.process != std::process::id() {
            std::mem::forget(user);
        }
    }

    pub fn tokio(self) -> PyResult<&'static tokio::runtime::Runtime> {
        let forked = || PyRuntimeError::new_err("a client does not survive a fork: make a new one");
        (self.process == std::process::id()).then_some(self.tokio).ok_or_else(forked)
    }
}
