//! An application's operation, as a value that any transaction can run.

use futures::future::BoxFuture;
use ledgerline_client::Transaction;
use pyo3::prelude::*;

use crate::call::Reply;
use crate::error::Failure;

type Running = BoxFuture<'static, Result<Reply, Failure>>;

#[pyclass(module = "ledgerline.harbor", frozen, generic)]
pub struct Operation {
    pub run: Box<dyn Fn(Transaction) -> Running + Send + Sync>,
    pub request: Vec<u8>,
    #[pyo3(get)]
    pub batch_on: Option<String>,
}

#[pymethods]
impl Operation {
    #[getter]
    fn request(&self) -> &[u8] {
        &self.request
    }
}
