//! Reading the whole database as it was at one seal.

use futures::future::try_join_all;
use ledgerline_protocol::{Charter, Entry, Epoch, Key, KeyRange, ShardId, Timestamp, Value};

use super::client::Client;
use crate::error::Error;
use crate::index::listing::{Listed, Listing};
use crate::link::{RangeRead, Reading, record_of, total_of};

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

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn as_of(&self) -> Timestamp {
        self.client.charter().end_of(self.epoch)
    }

    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        self.entry_of_kind(key.into(), false).await.map(record_of)
    }

    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl Into<Key>>,
    ) -> Result<Vec<Option<Value>>, Error> {
        let keys: Vec<Key> = keys.into_iter().map(Into::into).collect();
        try_join_all(keys.into_iter().map(|key| self.get(key))).await
    }

    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        self.entry_of_kind(key.into(), true).await.map(|entry| total_of(&entry))
    }

    pub async fn entry(&self, key: impl Into<Key>) -> Result<Entry, Error> {
        let (key, link) = (&key.into(), self.client.link());
        link.judged(|| async { link.read_entry(key.clone(), &self.reading()).await }).await
    }

    async fn entry_of_kind(&self, key: Key, counter: bool) -> Result<Entry, Error> {
        let (key, link) = (&key, self.client.link());
        let read = || async {
            let reading = self.reading();
            link.learn_charter_by(reading.deadline).await?;
            link.require_kind(key, counter)?;
            link.read_entry(key.clone(), &reading).await
        };
        link.judged(read).await
    }

    /// The first `limit` records in `range`, in the order of their keys.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        let (mut records, mut rest) = (Vec::new(), Some(range));
        while let Some(range) = rest.take().filter(|_| records.len() < limit) {
            let found = self.read_range(range.clone(), limit - records.len()).await?;
            rest = found.rest_of(range);
            records.extend(found.rows.into_iter().map(|row| (row.key, row.value)));
        }
        Ok(records)
    }

    /// See [`Transaction::read_range`](crate::Transaction::read_range).
    pub async fn read_range(&self, range: KeyRange, limit: usize) -> Result<RangeRead, Error> {
        let link = self.client.link();
        let read = || async { link.fetch_range(range.clone(), limit, &self.reading()).await };
        Ok(link.judged(read).await?.0)
    }

    /// The first `limit` records of a listing. Pages of one snapshot miss and repeat nothing.
    pub async fn list(&self, listing: &Listing, limit: usize) -> Result<Vec<Listed>, Error> {
        let charter = self.client().link().placing_in(self.epoch(), ShardId(0)).await?;
        let (kept, scan) = (&self.client.0.leftovers, |range, rows| self.scan(range, rows));
        let (page, leftovers) =
            listing.merge(charter, limit, kept.take(self.epoch, listing), scan).await?;
        leftovers.into_iter().for_each(|it| kept.keep(self.epoch, it));
        Ok(page)
    }

    /// The version of the charter that has all of this snapshot's shards, for a caller that needs those of `prefix`.
    pub(super) async fn placing_of(&self, prefix: &str) -> Result<&Charter, Error> {
        let link = self.client.link();
        link.learn_charter_by(self.reading().deadline).await?;
        let witness =
            || async { Ok(link.charter().placing_in(self.epoch).scope(prefix)?.shards[0]) };
        link.placing_in(self.epoch, link.judged(witness).await?).await
    }

    fn reading(&self) -> Reading {
        Reading::outside_call(Some(self.epoch))
    }
}
