//! Reading a change feed to its end, beside liars.

use std::time::Instant;

use ledgerline_client::{Change, Client, Cursor, Error, Feed, Start};

use super::{PATIENCE, TestCluster};

/// Waits out the outages that a busy machine causes.
pub async fn try_next(feed: &mut Feed) -> Result<Option<Change>, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match feed.try_next().await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => {}
            result => return result,
        }
    }
}

pub async fn drain(feed: &mut Feed) -> Vec<Change> {
    let mut changes = Vec::new();
    while let Some(change) = try_next(feed).await.unwrap() {
        changes.push(change);
    }
    changes
}

pub async fn resume(client: &Client, prefix: &str, cursor: &Cursor) -> Result<Feed, Error> {
    client.feed(prefix, Start::After(cursor.to_string().parse()?)).await
}

pub fn wait_until_sealed(cluster: &TestCluster) {
    let mut honest = cluster.replicas();
    honest.retain(|replica| cluster.liar(*replica).is_none() && cluster.pid(*replica).is_some());
    cluster.wait_until_sealed_by(&honest);
}
