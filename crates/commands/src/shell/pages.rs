//! Reading any number of records as of one moment.
//!
//! A snapshot lasts about a minute, so a longer read has to move on to a newer one. The feed then says which of the
//! records that it has passed are different there.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use ledgerline_client::{Epoch, Error, Expiry, Key, KeyRange, RangeRead, Snapshot, Value};

use super::member::Member;

/// How many stale records are read at once.
const READS_AT_ONCE: usize = 128;

/// How many prefixes have their first pages read at once. Most groups are small, and each would take a round trip.
const PREFIXES_AT_ONCE: usize = 32;

/// Stale records that outlast this many snapshots are changing faster than they can be read.
const MOST_SNAPSHOTS: usize = 10;

pub struct Pages<'a> {
    member: &'a Member,
    /// Sorted, and none under another, so that one key is the place in all of them.
    prefixes: &'a [String],
    /// How many of them have been read to the end.
    done: usize,
    last: Option<Key>,
    epoch: Epoch,
    /// First pages of the next prefixes, by their places, in the snapshot at `epoch`.
    ahead: BTreeMap<usize, RangeRead>,
    /// The keys that it has passed, and that have changed since.
    stale: BTreeSet<Key>,
}

impl<'a> Pages<'a> {
    /// Begins in the snapshot at `epoch`, after the key `last`.
    pub fn new(
        member: &'a Member,
        prefixes: &'a [String],
        epoch: Epoch,
        last: Option<Key>,
    ) -> Self {
        let (ahead, stale) = Default::default();
        Pages { member, prefixes, done: 0, last, epoch, ahead, stale }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn prefixes_done(&self) -> usize {
        self.done
    }

    /// Unless this is empty, the pages so far are not of one moment.
    pub fn stale(&self) -> &BTreeSet<Key> {
        &self.stale
    }

    /// With several prefixes, `limit` must be the same each time.
    pub async fn next(&mut self, limit: usize) -> anyhow::Result<Option<RangeRead>> {
        let (member, prefixes) = (self.member, self.prefixes);
        let Some(prefix) = prefixes.get(self.done) else { return Ok(None) };
        let page = match self.read(limit).await {
            Err(Error::Expired(Expiry::Snapshot)) => {
                self.move_on().await?;
                self.read(limit).await
            }
            page => page,
        };
        let page = page.map_err(|error| member.explain(error, [prefix.as_str()]))?;
        self.last = page.rows.last().map(|row| row.key.clone()).or(self.last.take());
        self.done += usize::from(!page.more);
        Ok(Some(page))
    }

    /// The next page. A later prefix that fails meanwhile is read again in its turn.
    async fn read(&mut self, limit: usize) -> Result<RangeRead, Error> {
        if let Some(page) = self.ahead.remove(&self.done) {
            return Ok(page);
        }
        let snapshot = self.member.client.snapshot_at(self.epoch);
        let read = |place: usize| {
            let range = KeyRange { after: self.last.clone(), ..range_under(&self.prefixes[place]) };
            snapshot.read_range(range, limit)
        };
        let later = self.done + 1..self.prefixes.len().min(self.done + PREFIXES_AT_ONCE);
        let later = later.filter(|place| !self.ahead.contains_key(place));
        let ahead = join_all(later.map(async |place| Some((place, read(place).await.ok()?))));
        let (page, ahead) =
            join(self.member.patiently(async || read(self.done).await), ahead).await;
        self.ahead.extend(ahead.into_iter().flatten());
        page
    }

    /// Goes on in a snapshot of the present.
    pub async fn move_on(&mut self) -> Result<(), Error> {
        let member = self.member;
        let epoch = member.sealed(&member.shards_under(self.prefixes)?).await?;
        let snapshot = member.client.snapshot_at(epoch);
        for stem in stems(self.prefixes) {
            match self.note_changes(&snapshot, stem).await {
                // What the member may no longer read may be nothing that it has passed.
                Err(Error::Expired(Expiry::Grants)) => {
                    let begun = self.prefixes.iter().take(self.done + 1);
                    for prefix in begun.filter(|it| it.starts_with(stem)) {
                        self.note_changes(&snapshot, prefix).await?;
                    }
                }
                noted => noted?,
            }
        }
        self.ahead.clear();
        self.epoch = epoch;
        Ok(())
    }

    /// Notes which of the keys that it has passed under `prefix` are different in `snapshot`.
    async fn note_changes(&mut self, snapshot: &Snapshot, prefix: &str) -> Result<(), Error> {
        let changes = async || snapshot.changes_after(prefix, self.epoch, usize::MAX).await;
        let changed = self.member.patiently(changes).await?.into_iter().flatten().map(|it| it.key);
        let passed = Vec::from_iter(changed.filter(|key| self.has_passed(key)));
        self.stale.extend(passed);
        Ok(())
    }

    fn has_passed(&self, key: &Key) -> bool {
        let place = self.prefixes.partition_point(|prefix| prefix.as_str() <= key.as_str());
        let is_wanted = place > 0 && key.as_str().starts_with(&self.prefixes[place - 1]);
        is_wanted && (place <= self.done || Some(key) <= self.last.as_ref())
    }

    /// What must be laid over all the pages, for them to be of one moment. `None` is a record that is gone.
    pub async fn corrections(mut self) -> Result<BTreeMap<Key, Option<Value>>, Error> {
        let (member, mut corrections) = (self.member, BTreeMap::new());
        for _ in 0..MOST_SNAPSHOTS {
            let snapshot = &member.client.snapshot_at(self.epoch);
            let read = async |key: Key| {
                let value = member.patiently(async || snapshot.get(&key).await).await;
                value.map(|value| (key, value))
            };
            let mut reads =
                stream::iter(self.stale.clone()).map(read).buffer_unordered(READS_AT_ONCE);
            while let Some(read) = reads.next().await {
                let (key, value) = match read {
                    Err(Error::Expired(Expiry::Snapshot)) => break,
                    read => read?,
                };
                self.stale.remove(&key);
                corrections.insert(key, value);
            }
            drop(reads);
            if self.stale.is_empty() {
                return Ok(corrections);
            }
            self.move_on().await?;
        }
        Err(Error::Expired(Expiry::Snapshot))
    }
}

/// For each table, the whole segments with which all of its `prefixes` begin. One feed then serves thousands of them.
fn stems(prefixes: &[String]) -> impl Iterator<Item = &str> {
    prefixes.chunk_by(|a, b| a.split('/').next() == b.split('/').next()).map(|all| {
        let (first, last) = (&all[0], &all[all.len() - 1]);
        let mut stems = first.rmatch_indices('/').map(|(end, _)| &first[..=end]);
        stems.find(|stem| last.starts_with(stem)).unwrap_or(first)
    })
}

/// The last slash is optional.
pub fn range_under(prefix: &str) -> KeyRange {
    KeyRange::prefix(format!("{}/", prefix.strip_suffix('/').unwrap_or(prefix)))
}
