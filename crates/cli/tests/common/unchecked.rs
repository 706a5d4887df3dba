//! Transactions that only the replicas check.

use ledgerline_client::{Client, Error, Options, Transaction};

use super::PATIENCE;

/// The client checks nothing, so whatever is denied was denied by the replicas.
pub fn unchecked() -> Options {
    Options { skip_local_checks: true, timeout: PATIENCE, ..Options::default() }
}

pub async fn write(client: &Client, writes: impl Fn(&Transaction)) -> Result<(), Error> {
    let work = |transaction| {
        writes(&transaction);
        std::future::ready(Ok(()))
    };
    client.transact_with(unchecked(), work).await.map(drop)
}
