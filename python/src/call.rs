//! Waiting for Rust from Python, with a thread or with an event loop.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::stream::{self, BoxStream, Stream, StreamExt};
use ledgerline_client::Explanation;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::error::Failure;
use crate::runtime::Runtime;

/// How long Ctrl-C can go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// A result that becomes a Python object once the interpreter's lock is held.
pub struct Reply(Box<Conversion>);

type Conversion = dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send;

impl Reply {
    pub fn of(value: impl for<'py> IntoPyObject<'py> + Send + 'static) -> Reply {
        Reply(Box::new(|py| value.into_py_any(py)))
    }

    pub fn into_object(self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        (self.0)(py)
    }

    pub fn json(text: String) -> Reply {
        Reply(Box::new(|py| Ok(py.import("json")?.call_method1("loads", (text,))?.unbind())))
    }
}

/// Work that advances only while it is polled, so that giving up on it can lose no result.
/// Most calls have one result. A transaction has one for each attempt, and then its proof.
#[pyclass(module = "ledgerline._native", generic)]
pub struct Call {
    runtime: Runtime,
    /// The lock is never taken. It is there because Python objects must be `Sync`.
    results: Mutex<BoxStream<'static, Result<Reply, Failure>>>,
}

impl Call {
    pub fn new<T>(
        runtime: Runtime,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        Call::many(runtime, stream::once(async { work.await.map(Reply::of) }))
    }

    pub fn many(
        runtime: Runtime,
        results: impl Stream<Item = Result<Reply, Failure>> + Send + 'static,
    ) -> Call {
        let (explanation, mut results) = (Explanation::default(), results.boxed());
        let watched = stream::poll_fn(move |cx| explanation.within(|| results.poll_next_unpin(cx)));
        Call { runtime, results: Mutex::new(watched.boxed()) }
    }

    fn results(&mut self) -> &mut BoxStream<'static, Result<Reply, Failure>> {
        self.results.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

#[pymethods]
impl Call {
    /// Blocks until the next result, while other threads and signal handlers run.
    pub fn wait(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (tokio, results) = (self.runtime.tokio()?, self.results());
        loop {
            let next = async { tokio::time::timeout(SIGNALS_EVERY, results.next()).await };
            match py.detach(|| tokio.block_on(next)) {
                Ok(result) => return deliver(py, result),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// The next result in a tuple, or `None`, and then `bell` will ring for `ticket`.
    fn poll(&mut self, py: Python<'_>, bell: &Bell, ticket: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let _inside = self.runtime.tokio()?.enter();
        let waker = Waker::from(Arc::new(Ringer { clapper: bell.clapper.clone(), ticket }));
        match self.results().poll_next_unpin(&mut Context::from_waker(&waker)) {
            Poll::Ready(result) => Ok(Some((deliver(py, result)?,))),
            Poll::Pending => Ok(None),
        }
    }

    /// Drops the work now. A traceback can keep the object alive for long after.
    fn close(&mut self) {
        let results = std::mem::replace(self.results(), stream::empty().boxed());
        self.runtime.release(results);
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.close();
    }
}

fn deliver(py: Python<'_>, result: Option<Result<Reply, Failure>>) -> PyResult<Py<PyAny>> {
    result.ok_or_else(|| PyRuntimeError::new_err("the call is over"))??.into_object(py)
}

/// A descriptor that is readable when some of an event loop's calls should be polled again.
#[pyclass(module = "ledgerline._native", frozen)]
pub struct Bell {
    clapper: Arc<Clapper>,
}

/// Both ends live as long as any waker, so that a late ring never meets a closed socket.
struct Clapper {
    reader: UnixStream,
    writer: UnixStream,
    tickets: Mutex<Vec<u64>>,
}

impl Clapper {
    /// The socket holds one byte exactly while there are tickets, so it neither fills nor blocks.
    fn tickets(&self) -> MutexGuard<'_, Vec<u64>> {
        self.tickets.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Bell> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Bell { clapper: Arc::new(Clapper { reader, writer, tickets: Mutex::default() }) })
    }

    fn fileno(&self) -> RawFd {
        self.clapper.reader.as_raw_fd()
    }

    /// The tickets that it has rung for since it was last asked.
    fn take(&self) -> PyResult<Vec<u64>> {
        let mut tickets = self.clapper.tickets();
        if !tickets.is_empty() {
            (&self.clapper.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut *tickets))
    }
}

struct Ringer {
    clapper: Arc<Clapper>,
    ticket: u64,
}

impl Wake for Ringer {
    fn wake(self: Arc<Self>) {
        let mut tickets = self.clapper.tickets();
        if tickets.is_empty() {
            (&self.clapper.writer).write_all(&[0]).expect("an empty socket has room for a byte");
        }
        tickets.push(self.ticket);
    }
}
