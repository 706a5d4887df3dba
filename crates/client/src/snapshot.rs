//! Reading the whole database as it was at one seal.

use ledgerline_commit::Breadth;
use ledgerline_protocol::{Entry, Epoch, Key, KeyRange, Timestamp, Value};

use crate::client::TIMEOUT;
use crate::transaction::Reading;
use crate::{Client, Error, Stretch, Transaction};

/// Exactly the transactions with a timestamp before [`as_of`](Self::as_of), on every shard.
///
/// Its reads never conflict and hold up no one, which suits reports and busy counters. It is a few
/// seconds old, so it guards no write, and it can be read for about a minute.
#[derive(Clone)]
pub struct Snapshot {
    client: Client,
    epoch: Epoch,
}

impl Snapshot {
    pub(crate) fn new(client: Client, epoch: Epoch) -> Snapshot {
        Snapshot { client, epoch }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn as_of(&self) -> Timestamp {
        self.client.charter().end_of(self.epoch)
    }

    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        self.reader().get(key).await
    }

    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl Into<Key>>,
    ) -> Result<Vec<Option<Value>>, Error> {
        self.reader().get_many(keys).await
    }

    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        self.reader().counter(key).await
    }

    pub async fn entry(&self, key: impl Into<Key>) -> Result<Entry, Error> {
        self.reader().entry(key.into()).await
    }

    /// The first `limit` records in `range`, in the order of their keys.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        self.reader().scan(range, limit).await
    }

    /// See [`Transaction::stretch`].
    pub async fn stretch(&self, range: KeyRange, limit: usize) -> Result<Stretch, Error> {
        self.reader().stretch(range, limit).await
    }

    /// A transaction that is never committed, and is dropped with what it has read.
    fn reader(&self) -> Transaction {
        let reading = Reading { at: Some(self.epoch), ..Reading::within(TIMEOUT, Breadth::Narrow) };
        Transaction::new(self.client.clone(), reading)
    }
}
