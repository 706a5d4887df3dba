//! What Python's function can do in one attempt at a transaction, or in a piece of one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures::FutureExt;
use futures::channel::oneshot;
use ledgerline_client::{self as rust, Key, Nested, Value};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::application::stored_key;
use crate::call::Call;
use crate::client::{bytes, rows, values};
use crate::error::{Cause, Failure};
use crate::naming::{stored_keys, stored_range};
use crate::operation::Operation;
use crate::runtime::Runtime;

type Write = Box<dyn FnOnce(&rust::Transaction, Key) + Send>;

#[derive(Clone)]
pub struct Handle {
    transaction: rust::Transaction,
    /// A write never waits. If its key needs a pseudonym that only the replicas can supply, it is put off until
    /// the next call that can wait, and so are those after it.
    put_off: Arc<Mutex<VecDeque<(String, Write)>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Handle {
    pub fn new(transaction: rust::Transaction) -> Handle {
        Handle { transaction, put_off: Arc::default() }
    }

    fn write(&self, key: &str, write: Write) -> Result<(), Cause> {
        let mut put_off = lock(&self.put_off);
        let at_once = || stored_key(self.transaction.vault(), key).now_or_never();
        match put_off.is_empty().then(at_once).flatten() {
            Some(stored) => write(&self.transaction, stored?),
            None => put_off.push_back((key.into(), write)),
        }
        Ok(())
    }

    /// Makes the writes that were put off. One that fails stays, so that nothing is saved without it.
    pub async fn settle(&self) -> Result<(), Cause> {
        let first = || lock(&self.put_off).front().map(|(key, _)| key.clone());
        while let Some(key) = first() {
            let stored = stored_key(self.transaction.vault(), &key).await?;
            let mut put_off = lock(&self.put_off);
            if let Some((_, write)) = put_off.pop_front_if(|(first, _)| *first == key) {
                write(&self.transaction, stored);
            }
        }
        Ok(())
    }
}

pub enum Ending {
    /// Tells the client whether the function of the whole transaction has returned.
    Verdict(oneshot::Sender<bool>),
    Nested(Nested),
}

#[pyclass(module = "ledgerline._native", frozen)]
pub struct Transaction {
    runtime: Runtime,
    /// `None` once it is over, so that a late write is an error and does not just vanish.
    open: Mutex<Option<(Handle, Ending)>>,
}

fn ended() -> PyErr {
    PyRuntimeError::new_err("this transaction's function has ended")
}

impl Transaction {
    pub fn new(runtime: Runtime, handle: Handle, ending: Ending) -> Transaction {
        Transaction { runtime, open: Mutex::new(Some((handle, ending))) }
    }

    fn handle(&self) -> PyResult<Handle> {
        let handle = lock(&self.open).as_ref().map(|(handle, _)| handle.clone());
        // A piece can outlive its transaction's function.
        handle.filter(|it| !it.transaction.has_ended()).ok_or_else(ended)
    }

    /// Gives the transaction once it has all the writes so far.
    fn settled(&self) -> PyResult<impl Future<Output = Result<rust::Transaction, Cause>> + use<>> {
        let handle = self.handle()?;
        Ok(async move { handle.settle().await.map(|()| handle.transaction) })
    }

    fn call<T, Work>(
        &self,
        work: impl FnOnce(rust::Transaction) -> Work + Send + 'static,
    ) -> PyResult<Call>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        Work: Future<Output = Result<T, Failure>> + Send,
    {
        let settled = self.settled()?;
        Ok(Call::new(self.runtime, async move { work(settled.await?).await }))
    }

    fn write(
        &self,
        key: &str,
        write: impl FnOnce(&rust::Transaction, Key) + Send + 'static,
    ) -> Result<(), Failure> {
        let _inside = self.runtime.tokio()?.enter();
        Ok(self.handle()?.write(key, Box::new(write))?)
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.runtime.release(lock(&self.open).take());
    }
}

#[pymethods]
impl Transaction {
    fn get(&self, key: String) -> PyResult<Call> {
        self.call(async move |it| Ok(it.get(stored_key(it.vault(), &key).await?).await?.map(bytes)))
    }

    fn get_for_update(&self, key: String) -> PyResult<Call> {
        self.call(async move |it| {
            Ok(it.get_for_update(stored_key(it.vault(), &key).await?).await?.map(bytes))
        })
    }

    fn get_many(&self, keys: Vec<String>) -> PyResult<Call> {
        self.call(async move |it| {
            Ok(values(it.get_many(stored_keys(it.vault(), &keys).await?).await?))
        })
    }

    fn counter(&self, key: String) -> PyResult<Call> {
        self.call(async move |it| Ok(it.counter(key).await?))
    }

    fn scan(&self, prefix: String, after: Option<String>, limit: usize) -> PyResult<Call> {
        self.call(async move |it| {
            Ok(rows(it.scan(stored_range(it.vault(), &prefix, after).await?, limit).await?))
        })
    }

    fn run(&self, operation: &Operation) -> PyResult<Call> {
        let (settled, running) = (self.settled()?, (operation.run)(self.handle()?.transaction));
        let work = async move {
            settled.await?;
            running.await
        };
        Ok(Call::many(self.runtime, work.into_stream()))
    }

    /// Opens a piece of this transaction, for a function that joins it.
    fn nest(&self) -> PyResult<Call> {
        let runtime = self.runtime;
        self.call(async move |it| {
            let nested = it.nest().await?;
            let handle = Handle::new(nested.transaction().clone());
            Ok(Transaction::new(runtime, handle, Ending::Nested(nested)))
        })
    }

    fn put(&self, key: &str, value: &[u8]) -> Result<(), Failure> {
        let value = Value::from(value);
        self.write(key, |it, key| it.put(key, value))
    }

    fn create(&self, key: &str, value: &[u8]) -> Result<(), Failure> {
        let value = Value::from(value);
        self.write(key, |it, key| it.create(key, value))
    }

    fn delete(&self, key: &str) -> Result<(), Failure> {
        self.write(key, |it, key| it.delete(key))
    }

    fn add(&self, key: &str, amount: i64) -> Result<(), Failure> {
        self.write(key, move |it, key| it.add(key, amount))
    }

    /// Ends a piece whose function has returned, and keeps its writes.
    fn keep(&self) -> PyResult<Call> {
        let Some((handle, Ending::Nested(nested))) = lock(&self.open).take() else {
            return Err(ended());
        };
        Ok(Call::new(self.runtime, async move {
            handle.settle().await?;
            Ok(nested.keep().then_some(()).ok_or_else(ended)?)
        }))
    }

    /// Gives the attempt back, to be committed only if its function returned. A piece loses its writes.
    fn end(&self, returned: bool) {
        if let Some((_, Ending::Verdict(verdict))) = lock(&self.open).take() {
            // No one is listening if the call has been closed, and then nothing is committed.
            let _ = verdict.send(returned);
        }
    }
}
