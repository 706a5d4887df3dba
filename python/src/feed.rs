//! The change feed, and any feed that an application makes of it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_client as rust;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::application::stored_key;
use crate::call::{Call, Reply};
use crate::client::bytes;
use crate::error::{Failure, invalid};
use crate::runtime::Runtime;

#[derive(FromPyObject)]
pub enum Start {
    Text(String),
    Since(SystemTime),
}

impl Start {
    /// A feed may be opened only when it is first read, so "now" is marked at once.
    pub fn parse(self, runtime: Runtime, client: &rust::Client) -> Result<rust::Start, Failure> {
        let _inside = runtime.tokio()?.enter();
        Ok(match self {
            Start::Text(text) if text == "now" => rust::Start::AsAt(client.moment()),
            Start::Text(text) if text == "oldest" => rust::Start::Oldest,
            Start::Text(text) if text == "kept" => rust::Start::Kept,
            Start::Text(cursor) => rust::Start::After(cursor.parse()?),
            Start::Since(time) => rust::Start::Since(time.into()),
        })
    }
}

#[pyclass(module = "ledgerline", frozen, get_all)]
pub struct Change {
    key: String,
    epoch: u64,
    value: Option<Vec<u8>>,
    op: Option<&'static str>,
    transaction: Option<String>,
    author: Option<String>,
}

#[pymethods]
impl Change {
    fn __repr__(&self) -> String {
        format!("<Change of {} in epoch {}>", self.key, self.epoch)
    }
}

impl Change {
    fn new(
        charter: &rust::Charter,
        rust::Change { key, epoch, record, op }: rust::Change,
    ) -> Change {
        let by = op.and_then(rust::Op::authorship);
        Change {
            key: key.to_string(),
            epoch: epoch.0,
            value: record.map(|(_, it)| bytes(it)),
            op: op.map(rust::Op::word),
            transaction: by.map(|it| it.stamp.id.to_string()),
            author: by.map(|it| charter.member(it.author).name.clone()),
        }
    }
}

pub trait Source: Send {
    fn cursor(&self) -> rust::Cursor;

    fn next(&mut self) -> BoxFuture<'_, Result<Reply, Failure>>;
}

impl Source for rust::Feed {
    fn cursor(&self) -> rust::Cursor {
        rust::Feed::cursor(self)
    }

    fn next(&mut self) -> BoxFuture<'_, Result<Reply, Failure>> {
        async {
            let change = rust::Feed::next(self).await?;
            Ok(Reply::of(Change::new(self.client().charter(), change)))
        }
        .boxed()
    }
}

type Opening = BoxFuture<'static, Result<Box<dyn Source>, Failure>>;

struct State {
    opener: Box<dyn Fn() -> Opening + Send>,
    /// Opening it may need the replicas, and then waits for a call that can wait.
    source: Option<Box<dyn Source>>,
    /// An item that Python has yet to take, and the cursor from before it. A signal's handler may
    /// raise an exception between its arrival and its taking.
    arrived: Option<(Reply, rust::Cursor)>,
}

impl State {
    async fn open(&mut self) -> Result<&mut Box<dyn Source>, Failure> {
        let source = match self.source.take() {
            Some(source) => source,
            None => (self.opener)().await?,
        };
        Ok(self.source.insert(source))
    }

    async fn await_item(&mut self) -> Result<(), Failure> {
        if self.arrived.is_none() {
            let source = self.open().await?;
            let before = source.cursor();
            self.arrived = Some((source.next().await?, before));
        }
        Ok(())
    }
}

/// An endless iterator. No exception loses an item: just go on iterating.
// It has no wrapper in Python, where a signal could raise an exception while it held an item.
#[pyclass(module = "ledgerline", frozen, generic)]
pub struct Feed {
    runtime: Runtime,
    state: Arc<Mutex<State>>,
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.runtime.release(self.state.clone());
    }
}

impl Feed {
    /// It waits for no one, and fails only for what is known at once.
    pub fn new<S: Source + 'static, Open>(
        runtime: Runtime,
        open: impl Fn() -> Open + Send + 'static,
    ) -> Result<Feed, Failure>
    where
        Open: Future<Output = Result<S, Failure>> + Send + 'static,
    {
        let opener = Box::new(move || open().map(|opened| Ok(Box::new(opened?) as _)).boxed());
        let mut state = State { opener, source: None, arrived: None };
        let _inside = runtime.tokio()?.enter();
        state.open().now_or_never().transpose()?;
        Ok(Feed { runtime, state: Arc::new(state.into()) })
    }

    pub fn of_changes(
        runtime: Runtime,
        client: rust::Client,
        prefix: String,
        start: rust::Start,
    ) -> Result<Feed, Failure> {
        Feed::new(runtime, move || {
            let (client, prefix, start) = (client.clone(), prefix.clone(), start.clone());
            async move {
                let prefix = stored_key(client.vault(), &prefix).await?;
                Ok(client.feed(prefix.as_str(), start).await?)
            }
        })
    }

    fn state(&self) -> PyResult<OwnedMutexGuard<State>> {
        let busy = |_| PyRuntimeError::new_err("another thread or task is waiting on this feed");
        self.state.clone().try_lock_owned().map_err(busy)
    }
}

#[pymethods]
impl Feed {
    /// Just after the last item that was returned. Pass it as `start` to resume from there.
    ///
    /// It also moves on while nothing changes, so keep it now and then, or it will expire.
    #[getter]
    fn cursor(&self, py: Python<'_>) -> PyResult<String> {
        self._open(py)?;
        let State { source, arrived, .. } = &*self.state()?;
        let source = source.as_ref().expect("it has just been opened");
        Ok(arrived.as_ref().map_or_else(|| source.cursor(), |(_, it)| it.clone()).to_string())
    }

    /// The next item, or `None` if there is none within `timeout` seconds.
    #[pyo3(signature = (timeout = None))]
    fn next(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Py<PyAny>> {
        self._await_item(timeout)?.wait(py)?;
        self._take_item(py)
    }

    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        self.next(py, None)
    }

    /// Blocks until it is open.
    fn _open(&self, py: Python<'_>) -> PyResult<()> {
        let mut state = self.state()?;
        if state.source.is_none() {
            Call::new(self.runtime, async move { state.open().await.map(drop) }).wait(py)?;
        }
        Ok(())
    }

    /// Ends once there is an item to take, or the time is up.
    fn _await_item(&self, timeout: Option<f64>) -> PyResult<Call> {
        let timeout = timeout.map_or(Ok(Duration::MAX), Duration::try_from_secs_f64);
        let (timeout, mut state) = (timeout.map_err(invalid)?, self.state()?);
        Ok(Call::new(self.runtime, async move {
            tokio::time::timeout(timeout, state.await_item()).await.unwrap_or(Ok(()))
        }))
    }

    fn _take_item(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        py.check_signals()?;
        self.state()?.arrived.take().map_or(Ok(py.None()), |(item, _)| item.into_object(py))
    }
}
