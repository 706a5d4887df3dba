//! Listing a whole table, page by page.

use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_client::{self as rust, Entry, TableProgress, TableRow, limits};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::call::Call;
use crate::error::{Failure, invalid};
use crate::proof::time_of;
use crate::runtime::Runtime;

#[pyclass(module = "ledgerline._native", frozen)]
pub struct TableScan {
    runtime: Runtime,
    scan: Arc<Mutex<rust::TableScan>>,
    limit: usize,
}

/// The fields of a `ledgerline.TablePage`, in their order.
type Page =
    (Vec<(String, Bytes)>, Vec<(String, i128)>, bool, String, SystemTime, u64, usize, usize);

type Bytes = Vec<u8>;

impl Drop for TableScan {
    fn drop(&mut self) {
        self.runtime.release(self.scan.clone());
    }
}

impl TableScan {
    pub fn open(
        runtime: Runtime,
        limit: usize,
        scan: impl Future<Output = Result<rust::TableScan, Failure>> + Send + 'static,
    ) -> PyResult<Call> {
        if !(1..=limits::TABLE_ROWS).contains(&limit) {
            return Err(invalid(format!("limit must be from 1 to {}", limits::TABLE_ROWS)));
        }
        let opened =
            async move { Ok(TableScan { runtime, scan: Arc::new(scan.await?.into()), limit }) };
        Ok(Call::new(runtime, opened))
    }
}

#[pymethods]
impl TableScan {
    fn next_page(&self) -> Call {
        let (scan, limit) = (self.scan.clone(), self.limit);
        Call::new(self.runtime, async move {
            let mut scan = scan.lock().await;
            Ok(scan.next_page(limit).await?.map(|rows| page(&scan, rows)))
        })
    }
}

fn page(scan: &rust::TableScan, rows: Vec<TableRow>) -> Page {
    let (mut records, mut counters) = (Vec::new(), Vec::new());
    for TableRow { key, entry } in rows {
        match entry {
            Entry::Record { value, .. } => records.push((key.as_str().into(), value.to_vec())),
            Entry::Counter { total, .. } => counters.push((key.as_str().into(), total)),
            Entry::Absent => {}
        }
    }
    let TableProgress { rows, shards_done, shards } = scan.progress();
    let (more, cursor) = (!scan.is_finished(), scan.cursor().to_string());
    (records, counters, more, cursor, time_of(scan.as_of()), rows, shards_done, shards)
}
