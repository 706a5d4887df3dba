//! What a member can do outside a transaction.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use ledgerline_client::{self as rust, Admission, Key, Options, Outcome, Value};
use ledgerline_protocol::{Header, decode};
use pyo3::prelude::*;

use crate::application::{queue_key, stored_key};
use crate::call::Call;
use crate::error::{Cause, Failure, invalid};
use crate::feed::{Feed, Start};
use crate::naming::{stored_keys, stored_range};
use crate::proof::{Charter, Proof, time_of};
use crate::runtime::Runtime;
use crate::table::TableScan;
use crate::transaction;

/// No caller means a longer one, and it keeps the arithmetic on deadlines in range.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// So many transactions never wait for a turn.
const CALLS_AT_ONCE: u32 = 256;

/// A call that a transaction's function makes cannot wait behind that function's own turn, so each depth has a line.
const DEPTHS: usize = 4;

#[pyclass(module = "ledgerline._native", frozen)]
pub struct Client {
    pub runtime: Runtime,
    pub client: rust::Client,
    charter_file: Option<PathBuf>,
    admissions: [Admission; DEPTHS],
}

impl Client {
    fn admission(&self, depth: usize) -> Admission {
        self.admissions[depth % DEPTHS].clone()
    }

    fn in_turn<T, Read>(
        &self,
        depth: usize,
        read: impl Fn(rust::Client) -> Read + Send + 'static,
    ) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        Read: Future<Output = Result<T, Cause>> + Send,
    {
        let (admission, client) = (self.admission(depth), self.client.clone());
        Call::new(self.runtime, async move {
            let found = admission.run(
                move || read(client.clone()),
                |found| if let Err(Cause::Ledger(error)) = found { Some(error) } else { None },
            );
            Ok(found.await??)
        })
    }
}

#[derive(FromPyObject)]
enum IdempotencyKey {
    Text(String),
    Bytes(Vec<u8>),
}

impl IdempotencyKey {
    fn into_bytes(self) -> PyResult<Vec<u8>> {
        match self {
            IdempotencyKey::Text(text) => Ok(Options::key_of_text(&text).map_err(invalid)?.into()),
            IdempotencyKey::Bytes(bytes) => Ok(bytes),
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.runtime.release((self.client.clone(), self.admissions.clone()));
    }
}

#[pymethods]
impl Client {
    /// It dials no one yet, so it does not hold up an event loop.
    #[new]
    fn new(charter: &Charter, key: PathBuf, keyring: Option<PathBuf>) -> Result<Client, Failure> {
        let keyring = keyring.unwrap_or_else(|| rust::secrecy::Keyring::beside(&key));
        let (runtime, key) = (Runtime::of_this_process()?, rust::read_key(key)?);
        let client = runtime.tokio()?.block_on(rust::Client::connect(charter.0.clone(), &key))?;
        charter.1.iter().for_each(|path| client.keep_charter_in(path));
        client.vault().use_keyring(keyring).map_err(invalid)?;
        let admissions = std::array::from_fn(|_| Admission::new(CALLS_AT_ONCE));
        Ok(Client { runtime, client, admissions, charter_file: charter.1.clone() })
    }

    fn name(&self) -> &str {
        self.client.name()
    }

    fn charter(&self) -> Charter {
        Charter(self.client.charter().clone(), self.charter_file.clone())
    }

    fn clock_ahead(&self) -> f64 {
        self.client.clock_offset().0 as f64 / 1e6
    }

    fn get(&self, key: String, depth: usize) -> Call {
        self.in_turn(depth, move |client| {
            let key = key.clone();
            async move { Ok(client.get(stored_key(client.vault(), &key).await?).await?.map(bytes)) }
        })
    }

    fn counter(&self, key: String, depth: usize) -> Call {
        self.in_turn(depth, move |client| {
            let key = key.clone();
            async move { Ok(client.counter(key).await?) }
        })
    }

    fn transact(
        &self,
        idempotency_key: Option<IdempotencyKey>,
        request: Option<Vec<u8>>,
        timeout: Option<f64>,
        batch_on: Option<String>,
        prove: bool,
        depth: usize,
    ) -> PyResult<Call> {
        let idempotency_key = idempotency_key.map(IdempotencyKey::into_bytes).transpose()?;
        let batch_on = batch_on.map(|key| queue_key(&self.client, key.into()));
        let mut options =
            Options { idempotency_key, request, batch_on, prove, ..Options::default() };
        if let Some(seconds) = timeout {
            let timeout = Duration::try_from_secs_f64(seconds).map_err(invalid)?;
            options.timeout = timeout.min(LONGEST_TIMEOUT);
        }
        let admission = timeout.is_none().then(|| self.admission(depth));
        Ok(transaction::transact(self.runtime, self.client.clone(), options, admission))
    }

    fn snapshot(&self) -> Call {
        let (runtime, client) = (self.runtime, self.client.clone());
        Call::new(
            runtime,
            async move { Ok(Snapshot { runtime, snapshot: client.snapshot().await? }) },
        )
    }

    fn table(&self, prefix: String, cursor: Option<String>, limit: usize) -> PyResult<TableScan> {
        let client = self.client.clone();
        TableScan::new(self.runtime, limit, move || {
            let (client, prefix, cursor) = (client.clone(), prefix.clone(), cursor.clone());
            async move {
                let prefix = stored_key(client.vault(), &prefix).await?;
                Ok(match cursor {
                    Some(cursor) => client.resume_table(prefix.as_str(), cursor.parse()?).await?,
                    None => client.table(prefix.as_str()).await?,
                })
            }
        })
    }

    fn outcome(&self, header: &[u8], as_receipt: bool) -> PyResult<Call> {
        let header: Header = decode(header).map_err(|_| invalid("it is not a header"))?;
        let client = self.client.clone();
        Ok(Call::new(self.runtime, async move {
            header.check(&*client.charter_for(&header).await?).map_err(invalid)?;
            let outcome = if as_receipt {
                client.receipt(&header).await
            } else {
                client.outcome(&header).await
            };
            Ok(match outcome? {
                Outcome::Committed(proof) => Some(Proof::from(proof)),
                Outcome::Aborted => None,
            })
        }))
    }

    fn feed(&self, prefix: String, start: Start) -> Result<Feed, Failure> {
        Feed::of_changes(
            self.runtime,
            self.client.clone(),
            prefix,
            start.parse(self.runtime, &self.client)?,
        )
    }

    fn flush(&self, py: Python<'_>) {
        // What a parent process had left to send is the parent's to send.
        if let Ok(tokio) = self.runtime.tokio() {
            py.detach(|| tokio.block_on(self.client.flush()));
        }
    }
}

#[pyclass(module = "ledgerline._native", frozen)]
pub struct Snapshot {
    runtime: Runtime,
    snapshot: rust::Snapshot,
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.runtime.release(self.snapshot.clone());
    }
}

#[pymethods]
impl Snapshot {
    fn as_of(&self) -> SystemTime {
        time_of(self.snapshot.as_of())
    }

    fn get(&self, key: String) -> Call {
        let snapshot = self.snapshot.clone();
        Call::new(self.runtime, async move {
            let key = stored_key(snapshot.client().vault(), &key).await?;
            Ok(snapshot.get(key).await?.map(bytes))
        })
    }

    fn get_many(&self, keys: Vec<String>) -> Call {
        let snapshot = self.snapshot.clone();
        Call::new(self.runtime, async move {
            let keys = stored_keys(snapshot.client().vault(), &keys).await?;
            Ok(values(snapshot.get_many(keys).await?))
        })
    }

    fn counter(&self, key: String) -> Call {
        let snapshot = self.snapshot.clone();
        Call::new(self.runtime, async move { Ok(snapshot.counter(key).await?) })
    }

    fn scan(&self, prefix: String, after: Option<String>, limit: usize) -> Call {
        let snapshot = self.snapshot.clone();
        Call::new(self.runtime, async move {
            let range = stored_range(snapshot.client().vault(), &prefix, after).await?;
            Ok(rows(snapshot.scan(range, limit).await?))
        })
    }

    fn table(&self, prefix: String, limit: usize) -> PyResult<TableScan> {
        let snapshot = self.snapshot.clone();
        TableScan::new(self.runtime, limit, move || {
            let (snapshot, prefix) = (snapshot.clone(), prefix.clone());
            async move {
                let prefix = stored_key(snapshot.client().vault(), &prefix).await?;
                Ok(snapshot.table(prefix.as_str()).await?)
            }
        })
    }

    fn by_index(
        &self,
        index: String,
        leading: Vec<String>,
        after: Option<String>,
        through: Option<String>,
        limit: usize,
    ) -> Call {
        let (snapshot, listing) =
            (self.snapshot.clone(), rust::Listing { index, leading, after, through });
        Call::new(self.runtime, async move {
            let listed = snapshot.list(&listing, limit).await?.into_iter();
            Ok(Vec::from_iter(listed.map(|it| (it.key.to_string(), it.place))))
        })
    }
}

pub fn bytes(value: Value) -> Vec<u8> {
    value.to_vec()
}

pub fn values(values: Vec<Option<Value>>) -> Vec<Option<Vec<u8>>> {
    values.into_iter().map(|value| value.map(bytes)).collect()
}

pub fn rows(rows: Vec<(Key, Value)>) -> Vec<(String, Vec<u8>)> {
    rows.into_iter().map(|(key, value)| (key.to_string(), bytes(value))).collect()
}
