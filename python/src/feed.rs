//! The change feed, and Harbor's inbox.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use ledgerline_client as rust;
use ledgerline_harbor::Inbox;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::call::{Call, Reply};
use crate::client::{Client, bytes};
use crate::error::{Failure, invalid};
use crate::harbor::Arrival;
use crate::runtime::Runtime;

#[derive(FromPyObject)]
pub enum Start {
    Text(String),
    Since(SystemTime),
}

impl Start {
    pub fn parse(self) -> Result<rust::Start, Failure> {
        Ok(match self {
            Start::Text(text) if text == "now" => rust::Start::Now,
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
}

#[pymethods]
impl Change {
    fn __repr__(&self) -> String {
        format!("<Change of {} in epoch {}>", self.key, self.epoch)
    }
}

impl From<rust::Change> for Change {
    fn from(rust::Change { key, epoch, record }: rust::Change) -> Change {
        Change { key: key.to_string(), epoch: epoch.0, value: record.map(|(_, it)| bytes(it)) }
    }
}

enum Source {
    Changes(rust::Feed),
    Claims(Inbox),
}

impl Source {
    async fn next(&mut self) -> Result<Reply, Failure> {
        Ok(match self {
            Source::Changes(feed) => Reply::of(Change::from(feed.next().await?)),
            Source::Claims(inbox) => Reply::of(Arrival::from(inbox.next().await?)),
        })
    }
}

#[pyclass(module = "ledgerline._native", frozen, generic)]
pub struct Feed {
    runtime: Runtime,
    source: Arc<Mutex<Source>>,
}

/// Opening either kind asks no one, unless the client has yet to check its clock. So it holds up an
/// event loop for one round trip at most, or in an outage for a second.
impl Feed {
    pub fn of_changes(client: &Client, prefix: &str, start: rust::Start) -> Result<Feed, Failure> {
        let feed = client.runtime.tokio()?.block_on(client.client.feed(prefix, start))?;
        Ok(Feed { runtime: client.runtime, source: Arc::new(Source::Changes(feed).into()) })
    }

    pub fn of_claims(client: &Client, start: rust::Start) -> Result<Feed, Failure> {
        let inbox = client.runtime.tokio()?.block_on(Inbox::open(&client.client, start))?;
        Ok(Feed { runtime: client.runtime, source: Arc::new(Source::Claims(inbox).into()) })
    }

    fn source(&self) -> PyResult<OwnedMutexGuard<Source>> {
        let busy = |_| PyRuntimeError::new_err("another thread or task is waiting on this feed");
        self.source.clone().try_lock_owned().map_err(busy)
    }
}

#[pymethods]
impl Feed {
    fn cursor(&self) -> PyResult<String> {
        Ok(match &*self.source()? {
            Source::Changes(feed) => feed.cursor().to_string(),
            Source::Claims(inbox) => inbox.cursor().to_string(),
        })
    }

    fn next(&self, timeout: Option<f64>) -> PyResult<Call> {
        let timeout = timeout.map_or(Ok(Duration::MAX), Duration::try_from_secs_f64);
        let (timeout, mut source) = (timeout.map_err(invalid)?, self.source()?);
        let next = async move {
            let nothing = |_| Ok(Reply::of(None::<Change>));
            tokio::time::timeout(timeout, source.next()).await.unwrap_or_else(nothing)
        };
        Ok(Call::many(self.runtime, next.into_stream()))
    }
}
