//! Listing a table's records by one of its indexes.

use futures::future::try_join_all;
use ledgerline_protocol::{Charter, Key, KeyRange, ShardId, Value};

use super::snapshot::Snapshot;
use super::transaction::Transaction;
use crate::error::Error;

/// A range of one index, across all shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Such as `status.by_provider`.
    pub index: String,
    /// What the index's first columns must hold. They must give the right to read all that follows.
    pub leading: Vec<String>,
    /// Bounds on the [`place`](Listed::place). For the next page, give the last place as `after`.
    pub after: Option<String>,
    pub through: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    /// The rest of the index's columns, joined by `/`. A listing is in this order.
    pub place: String,
    /// Of the record.
    pub key: Key,
}

impl Listing {
    pub fn new(index: &str, leading: impl IntoIterator<Item: Into<String>>) -> Listing {
        let leading = leading.into_iter().map(Into::into).collect();
        Listing { index: index.to_owned(), leading, after: None, through: None }
    }

    /// Each shard indexes its own records, so this merges the first `limit` rows of every shard.
    async fn merge<Scan: Future<Output = Result<Vec<(Key, Value)>, Error>>>(
        &self,
        charter: &Charter,
        limit: usize,
        scan: impl Fn(KeyRange) -> Scan,
    ) -> Result<Vec<Listed>, Error> {
        let index = charter.index_named(&self.index)?;
        let leading: Vec<&str> = self.leading.iter().map(String::as_str).collect();
        let from_shard = |shard| {
            let prefix = index.prefix(shard, &leading);
            let bound =
                |place: &Option<String>| place.as_ref().map(|it| format!("{prefix}{it}").into());
            let (after, through) = (bound(&self.after), bound(&self.through));
            let rows = scan(KeyRange { prefix: prefix.as_str().into(), after, through });
            let stored_prefix = index.prefix(charter.ancestor_of(shard), &leading);
            let listed = move |(row, _): (Key, Value)| Listed {
                place: row.as_str()[stored_prefix.len()..].to_owned(),
                key: index.record(&row),
            };
            async move { Ok::<Vec<_>, Error>(rows.await?.into_iter().map(listed).collect()) }
        };
        let mut listed = try_join_all(charter.shards().map(from_shard)).await?.concat();
        listed.sort_unstable();
        listed.truncate(limit);
        Ok(listed)
    }
}

impl Snapshot {
    /// The first `limit` records of a listing. Pages of one snapshot miss and repeat nothing.
    pub async fn list(&self, listing: &Listing, limit: usize) -> Result<Vec<Listed>, Error> {
        let charter = self.client().link().placing_in(self.epoch(), ShardId(0)).await?;
        listing.merge(charter, limit, |range| self.scan(range, limit)).await
    }
}

impl Transaction {
    /// The first `limit` records of a listing, as they were before this transaction's own writes.
    ///
    /// It scans every shard, and conflicts if anyone changes what was scanned. A report should use a
    /// [`Snapshot`], which holds up no one.
    pub async fn list(&self, listing: &Listing, limit: usize) -> Result<Vec<Listed>, Error> {
        let charter = self.client().link().placing();
        self.view.rw_set().listed_across.insert(charter.shards().len());
        listing.merge(charter, limit, |range| self.scan(range, limit)).await
    }
}
