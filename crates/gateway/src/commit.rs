//! Committing writes, on condition that what the caller read is still so.

use axum::http::HeaderMap;
use axum::{Extension, Json};
use futures::future::try_join_all;
use ledgerline_client::{
    Charter, Disclosure, Error, Key, Options, Proof, Transaction, Verified, limits,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::discretion::parts_for_caller;
use crate::extract::{at_most, single};
use crate::forms::{self, Base64, Contents, Scanned, Whole};
use crate::paging::key_in;
use crate::proofs::Committed;
use crate::reads::scanned;
use crate::shared::State;
use crate::{Body, Problem, ProblemType, Scope, note_transaction};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({
    "writes": [
        {"op": "put", "key": "rec/r0/ward-3/bed-1", "value": {"text": "occupied"}},
        {"op": "add", "key": "acct/m0/main", "amount": -120},
        {"op": "add", "key": "acct/m7/main", "amount": 120}
    ]
})))]
pub struct Commit {
    /// The keys that the writes rest on, with the versions that were read. They need the scope
    /// `ledgerline.read` too.
    #[serde(default)]
    #[schema(max_items = 1000)]
    reads: Vec<Read>,
    /// The ranges that they rest on: each is the `scanned` of a page. They need the scope
    /// `ledgerline.read` too.
    #[serde(default)]
    #[schema(max_items = 16)]
    scans: Vec<Scanned>,
    /// Applied in order.
    #[serde(default)]
    #[schema(max_items = 1000)]
    writes: Vec<Write>,
    /// Asks for a proof even if there are no writes. It then takes locks, as a writer does.
    #[serde(default)]
    prove: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Read {
    key: String,
    version: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum Write {
    /// Write a record, whatever the key holds.
    Put { key: String, value: Contents },
    /// Write a record that must not exist yet. It is the only way to write a write-once table.
    Create { key: String, value: Contents },
    /// Remove a record, if there is one.
    Delete { key: String },
    /// Add to a counter without reading it. Adds never conflict with each other.
    Add {
        key: String,
        #[schema(value_type = i64, minimum = -1e15, maximum = 1e15)]
        amount: Whole<i64>,
    },
}

impl Write {
    pub fn key(&self) -> &str {
        let (Write::Put { key, .. }
        | Write::Create { key, .. }
        | Write::Delete { key }
        | Write::Add { key, .. }) = self;
        key
    }

    pub fn apply(&self, transaction: &Transaction) {
        match self {
            Write::Put { key, value } => transaction.put(key.as_str(), value),
            Write::Create { key, value } => transaction.create(key.as_str(), value),
            Write::Delete { key } => transaction.delete(key.as_str()),
            Write::Add { key, amount } => transaction.add(key.as_str(), amount.0),
        }
    }
}

/// The transaction is committed for good.
#[derive(Serialize, ToSchema)]
pub struct Saved {
    /// Whether it was an earlier request with this `Idempotency-Key` and these writes that
    /// saved it.
    repeated: bool,
    /// Missing from a commit that wrote nothing and asked for no proof, and from a repeat whose
    /// proof the replicas no longer keep, or were slow to supply.
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<Committed>,
    /// Shows, beside the proof, what was written. No one else has it, and a repeat does not either.
    /// If the token may not read, it is encrypted, and `/v1/verify` decrypts it.
    #[serde(skip_serializing_if = "Option::is_none")]
    parts: Option<Base64>,
}

impl Saved {
    /// Without `parts`, it is a repeat.
    pub fn new(
        charter: &Charter,
        proof: Option<&Verified<Proof>>,
        parts: Option<&Disclosure>,
    ) -> Saved {
        let transaction = proof.map(|proof| Committed::new(charter, proof));
        Saved { repeated: parts.is_none(), transaction, parts: parts.map(parts_for_caller) }
    }
}

enum Failure {
    Ledger(Error),
    /// The key, or the prefix of the scan.
    Changed(Key),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Ledger(error)
    }
}

/// Commit a transaction
///
/// It is saved only if every key in `reads` and every range in `scans` still has the version named.
#[utoipa::path(post, path = "/v1/commit", tag = "Writing", request_body = Commit,
    params(("Idempotency-Key" = Option<String>, Header, nullable = false, description =
        "Of all of this member's commits with the same key, at most one is ever saved. \
         One with other writes is refused")),
    responses((status = OK, description = "It is saved", body = Saved)))]
pub async fn commit(
    shared: State,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    Body(mut commit): Body<Commit>,
) -> Result<Json<Saved>, Problem> {
    at_most(limits::PART_KEYS, "reads", &commit.reads)?;
    at_most(limits::PART_SCANS, "scans", &commit.scans)?;
    at_most(limits::PART_KEYS, "writes", &commit.writes)?;
    // Whether a condition holds says what is stored.
    if !(commit.reads.is_empty() && commit.scans.is_empty()) {
        caller.may(Scope::Read)?;
    }
    let ends = commit.scans.iter_mut().flat_map(|scan| &mut scan.through);
    ends.for_each(|through| through.truncate(key_in(through).len()));
    let sent = Vec::from_iter(commit.writes.iter().map(|write| Key::from(write.key())));
    let written = commit.writes.iter_mut().map(|write| {
        let (Write::Put { key, .. }
        | Write::Create { key, .. }
        | Write::Delete { key }
        | Write::Add { key, .. }) = write;
        key
    });
    let keys = written.chain(commit.reads.iter_mut().map(|read| &mut read.key)).collect();
    shared.as_stored(keys).await?;
    let options = idempotency_key(&headers)?.map_or_else(Options::default, |key| {
        Options::idempotent(key).with_request(shared.client.request_to(|it| commit.write(it)))
    });
    let options = Options { prove: commit.prove, ..options };
    let saving = shared.client.transact_with(options, |transaction| commit.run(transaction));
    let (result, charter) = (shared.meter.time(saving).await, shared.client.charter());
    match result {
        Ok(saved) => {
            let (proof, parts) =
                saved.commit.as_ref().map(|it| (&it.proof, &it.submission)).unzip();
            proof.inspect(|proof| note_transaction(&proof.header));
            Ok(Json(Saved { repeated: false, ..Saved::new(charter, proof, parts) }))
        }
        Err(Failure::Ledger(Error::AlreadySaved { proof })) => {
            proof.iter().for_each(|proof| note_transaction(&proof.header));
            Ok(Json(Saved::new(charter, proof.as_deref(), None)))
        }
        Err(Failure::Ledger(error)) => {
            let place = |key: &Key| commit.writes.iter().position(|it| it.key() == key.as_str());
            Err(Problem::of(error, |key| place(key).map(|at| sent[at].clone())))
        }
        Err(Failure::Changed(key)) => {
            Err(Problem::new(ProblemType::Conflict, "it has changed since it was read").about(&key))
        }
    }
}

/// An empty key is what a script sends when its variable is unset. Taking it as a key would drop
/// every commit but the first, and ignoring it would allow repeats.
pub fn idempotency_key(headers: &HeaderMap) -> Result<Option<Vec<u8>>, Problem> {
    // The IETF's draft quotes the key, and most callers do not.
    let unquoted = |key: &[u8]| match key {
        [b'"', inside @ .., b'"'] => inside.to_vec(),
        _ => key.to_vec(),
    };
    match single(headers, "Idempotency-Key")?.map(unquoted) {
        Some(key) if key.is_empty() => {
            Err(Problem::new(ProblemType::Denied, "the Idempotency-Key is empty"))
        }
        // Some libraries send a header in Latin-1, which would be another key than the same text is elsewhere.
        Some(key) if str::from_utf8(&key).is_err() => {
            Err(Problem::new(ProblemType::Denied, "the Idempotency-Key is not UTF-8"))
        }
        key => Ok(key),
    }
}

impl Commit {
    /// Reading again makes this an ordinary transaction. So the client retries a lost race, tells a
    /// repeat from a conflict, and has the replicas confirm a change before it is reported.
    async fn run(&self, transaction: Transaction) -> Result<(), Failure> {
        let reads = try_join_all(self.reads.iter().map(|read| check_read(&transaction, read)));
        let scans = try_join_all(self.scans.iter().map(|scan| check_scan(&transaction, scan)));
        tokio::try_join!(reads, scans)?;
        self.write(&transaction);
        Ok(())
    }

    fn write(&self, transaction: &Transaction) {
        self.writes.iter().for_each(|write| write.apply(transaction));
    }
}

async fn check_read(transaction: &Transaction, read: &Read) -> Result<(), Failure> {
    let key = Key::from(read.key.as_str());
    let version = forms::version(transaction.entry(key.clone()).await?.version());
    (version == read.version).then_some(()).ok_or(Failure::Changed(key))
}

async fn check_scan(transaction: &Transaction, scan: &Scanned) -> Result<(), Failure> {
    let range = forms::range(&scan.prefix, &scan.after, &scan.through);
    let found = transaction.read_range(range, limits::SCAN_ROWS).await?;
    (scanned(&found) == *scan).then_some(()).ok_or(Failure::Changed(found.range.prefix))
}
