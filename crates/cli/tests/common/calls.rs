//! Calls of the client that wait as long as they have to.

use std::time::{Duration, Instant};

use ledgerline_client::{Client, Error, Options, Saved, Transaction, Value};

use super::PATIENCE;

pub fn patient() -> Options {
    Options { timeout: PATIENCE, ..Options::default() }
}

pub async fn run<T, Work: Future<Output = Result<T, Error>>>(
    client: &Client,
    work: impl FnMut(Transaction) -> Work,
) -> Result<Saved<T>, Error> {
    client.transact_with(patient(), work).await
}

/// Runs a transaction that reads nothing.
pub async fn write(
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

pub async fn put(client: &Client, key: &str, value: &str) -> Saved<()> {
    write(client, patient(), |transaction| transaction.put(key, value)).await.unwrap()
}

pub fn text(value: Option<Value>) -> Option<String> {
    value.map(|value| String::from_utf8(value.to_vec()).unwrap())
}

pub async fn read(client: &Client, key: &str) -> Option<String> {
    text(client.get(key).await.unwrap())
}

/// A record that holds a number, which is 0 while there is none.
pub async fn number(transaction: &Transaction, key: &str) -> Result<i64, Error> {
    Ok(text(transaction.get(key).await?).map_or(0, |text| text.parse().unwrap()))
}

pub async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt().await {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
