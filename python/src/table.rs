//! Listing a whole table, page by page.

use std::sync::Arc;
use std::time::SystemTime;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_client::{self as rust, Entry, TableProgress, TableRow, limits};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::call::Call;
use crate::error::{Failure, invalid};
use crate::proof::time_of;
use crate::runtime::Runtime;

type Opening = BoxFuture<'static, Result<rust::TableScan, Failure>>;

/// No error or cancellation loses its place.
#[pyclass(module = "ledgerline._native", frozen)]
pub struct TableScan {
    runtime: Runtime,
    state: Arc<Mutex<State>>,
    limit: usize,
}

struct State {
    opener: Box<dyn Fn() -> Opening + Send>,
    /// It outlasts the call that began it, since a new one would wait for a later seal.
    opening: Option<Opening>,
    scan: Option<rust::TableScan>,
    /// The latest page and its number. Python may raise an exception before it has handed that on.
    latest: Option<(u64, Option<Vec<TableRow>>)>,
}

impl State {
    async fn page(&mut self, number: u64, limit: usize) -> Result<Option<Page>, Failure> {
        let scan = match &mut self.scan {
            Some(scan) => scan,
            unopened => {
                let opened = self.opening.get_or_insert_with(&self.opener).await;
                self.opening = None;
                unopened.insert(opened?)
            }
        };
        let (_, rows) = match self.latest.take().filter(|(it, _)| *it == number) {
            Some(latest) => self.latest.insert(latest),
            None => self.latest.insert((number, scan.next_page(limit).await?)),
        };
        Ok(rows.as_deref().map(|rows| page(scan, rows)))
    }
}

/// The fields of a `ledgerline.TablePage`, in their order.
type Page =
    (Vec<(String, Bytes)>, Vec<(String, i128)>, bool, String, SystemTime, u64, usize, usize);

type Bytes = Vec<u8>;

impl Drop for TableScan {
    fn drop(&mut self) {
        self.runtime.release(self.state.clone());
    }
}

impl TableScan {
    /// It is opened when its first page is asked for.
    pub fn new<Open>(
        runtime: Runtime,
        limit: usize,
        open: impl Fn() -> Open + Send + 'static,
    ) -> PyResult<TableScan>
    where
        Open: Future<Output = Result<rust::TableScan, Failure>> + Send + 'static,
    {
        if !(1..=limits::TABLE_ROWS).contains(&limit) {
            return Err(invalid(format!("limit must be from 1 to {}", limits::TABLE_ROWS)));
        }
        let opener = Box::new(move || open().boxed());
        let state = State { opener, opening: None, scan: None, latest: None };
        Ok(TableScan { runtime, state: Arc::new(state.into()), limit })
    }
}

#[pymethods]
impl TableScan {
    /// The latest page again if it has this `number`, or else the next.
    fn page(&self, number: u64) -> Call {
        let (state, limit) = (self.state.clone(), self.limit);
        Call::new(self.runtime, async move { state.lock().await.page(number, limit).await })
    }
}

fn page(scan: &rust::TableScan, rows: &[TableRow]) -> Page {
    let (mut records, mut counters) = (Vec::new(), Vec::new());
    for TableRow { key, entry } in rows {
        match entry {
            Entry::Record { value, .. } => records.push((key.as_str().into(), value.to_vec())),
            Entry::Counter { total, .. } => counters.push((key.as_str().into(), *total)),
            Entry::Absent => {}
        }
    }
    let TableProgress { rows, shards_done, shards } = scan.progress();
    let (more, cursor) = (!scan.is_finished(), scan.cursor().to_string());
    (records, counters, more, cursor, time_of(scan.as_of()), rows, shards_done, shards)
}
