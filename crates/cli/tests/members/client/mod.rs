//! The client library against real replicas.

mod batches;
mod clocks;
mod errors;
mod following;
mod idempotency;
mod isolation;
mod links;
mod listing;
mod nesting;
mod older_charter;
mod operations;
mod overload;
mod paying;
mod random_batches;
mod random_calls;
mod reading;
mod rights;
mod sealed;
mod starving;

use std::time::{Duration, Instant};

use ledgerline_client::{Client, Error, Options, Saved, TableTerms, Transaction, Value};
use ledgerline_cluster::Plan;

use crate::common::{PATIENCE, TestCluster};

/// Shard 0 holds region `r0`, and shard 1, if there is one, `r1`.
fn start(shards: u16) -> TestCluster {
    TestCluster::start(&Plan::new(shards, 8))
}

fn with_tables(shards: u16, tables: &str) -> Plan {
    let mut plan = Plan::new(shards, 8);
    plan.tables.extend(TableTerms::from_toml(tables).unwrap());
    plan
}

fn patient() -> Options {
    Options { timeout: PATIENCE, ..Options::default() }
}

async fn run<T, Work: Future<Output = Result<T, Error>>>(
    client: &Client,
    work: impl FnMut(Transaction) -> Work,
) -> Result<Saved<T>, Error> {
    client.transact_with(patient(), work).await
}

/// Runs a transaction that reads nothing.
async fn write(
    client: &Client,
    options: Options,
    writes: impl Fn(&Transaction),
) -> Result<Saved<()>, Error> {
    let work = |transaction| {
        writes(&transaction);
        async { Ok(()) }
    };
    client.transact_with(options, work).await
}

async fn put(client: &Client, key: &str, value: &str) -> Saved<()> {
    write(client, patient(), |transaction| transaction.put(key, value)).await.unwrap()
}

fn text(value: Option<Value>) -> Option<String> {
    value.map(|value| String::from_utf8(value.to_vec()).unwrap())
}

async fn read(client: &Client, key: &str) -> Option<String> {
    text(client.get(key).await.unwrap())
}

/// A record that holds a number, which is 0 while there is none.
async fn number(transaction: &Transaction, key: &str) -> Result<i64, Error> {
    Ok(text(transaction.get(key).await?).map_or(0, |text| text.parse().unwrap()))
}

async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt().await {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
