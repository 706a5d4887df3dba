//! Reports that must show what was saved a moment ago, or that outlast a snapshot.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
pub use ledgerline_client::snapshot_after;
use ledgerline_client::{Entry, Error, Expiry, Key, Listed, Listing, Snapshot, in_parallel};
use parking_lot::Mutex;

/// How many newer snapshots one read is tried in.
const RENEWALS: usize = 4;

/// How many records one task reads at once, and how many such tasks there are.
const READS: usize = 128;
const CHUNKS_AT_ONCE: usize = 8;

/// A snapshot that gives way to a newer one when it is no longer kept. It suits records that never change.
pub(crate) struct Renewed(Mutex<Snapshot>);

impl Renewed {
    pub fn new(snapshot: Snapshot) -> Renewed {
        Renewed(Mutex::new(snapshot))
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.lock().clone()
    }

    pub async fn read<T, Read: Future<Output = Result<T, crate::Error>>>(
        &self,
        read: impl Fn(Snapshot) -> Read,
    ) -> Result<T, crate::Error> {
        for _ in 0..RENEWALS {
            let snapshot = self.snapshot();
            match read(snapshot.clone()).await {
                Err(crate::Error::Ledger(Error::Expired(Expiry::Snapshot))) => {}
                result => return result,
            }
            let newer = snapshot.client().snapshot().await?;
            let mut shared = self.0.lock();
            // A replica that lags can offer an older one.
            if newer.epoch() > shared.epoch() {
                *shared = newer;
            }
        }
        read(self.snapshot()).await
    }

    /// The first `limit` rows of a listing, which is moved past them.
    pub async fn take(
        &self,
        listing: &mut Listing,
        limit: usize,
    ) -> Result<Vec<Listed>, crate::Error> {
        let asked = &*listing;
        let rows = self.read(|it| async move { Ok(it.list(asked, limit).await?) }).await?;
        listing.after = rows.last().map(|last| last.place.clone()).or(listing.after.take());
        Ok(rows)
    }

    /// What `keep` makes of each of any number of records, in their order.
    pub async fn each<T: Send + 'static>(
        self: &Arc<Self>,
        keys: Vec<Key>,
        keep: fn(Entry) -> T,
    ) -> Result<Vec<T>, crate::Error> {
        let chunks = Vec::from_iter(keys.chunks(READS).map(|it| (self.clone(), it.to_vec())));
        let read = move |(sealed, keys): (Arc<Renewed>, Vec<Key>)| {
            in_parallel(async move {
                let keys = &keys;
                let all = sealed.read(|it| async move {
                    Ok(try_join_all(keys.iter().map(|key| it.entry(key.clone()))).await?)
                });
                Ok(Vec::from_iter(all.await?.into_iter().map(keep)))
            })
        };
        stream::iter(chunks).map(read).buffered(CHUNKS_AT_ONCE).try_concat().await
    }
}
