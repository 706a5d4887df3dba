//! What a closure can do in one attempt at a transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{FutureExt, try_join_all};
use ledgerline_protocol::{Entry, Key, KeyRange, Stamp, Value, Write};
use parking_lot::Mutex;
use tokio::sync::OwnedRwLockReadGuard;

use super::client::Client;
use super::footprint::Footprint;
use super::layer::{LayerId, Layers, OUTERMOST, Step};
use crate::attempt::{Turns, View};
use crate::error::Error;
use crate::index::listing::{Listed, Listing};
use crate::link::{RangeRead, record_of, total_of};

/// A cheap handle on one attempt at a transaction.
///
/// Reads return committed data, overlaid with the transaction's own writes, and reading a key again
/// gives the same answer. That they all held at one moment is checked only at the end, so an attempt
/// that is going to be run again may see a state that never was, even within one scan. So return
/// what you read, and do not act on it here. Writes stay here until the end.
///
/// In a [batch](crate::Options::batch_on), reads also show the writes of the calls before this one.
/// Those have no version yet, and bear a stamp of 0.
#[derive(Clone)]
pub struct Transaction {
    client: Client,
    pub(super) view: Arc<View>,
    pub(super) layers: Arc<Mutex<Layers>>,
    pub(super) layer: LayerId,
}

impl Transaction {
    pub(super) fn new(view: Arc<View>) -> Transaction {
        let (client, layers) = (Client(view.member.clone()), Arc::new(Layers::new().into()));
        Transaction { client, view, layers, layer: OUTERMOST }
    }

    /// Awaits a caller's `work` on this transaction, which may leave pieces open.
    pub(super) fn conclude<Work: Future>(self, work: Work) -> impl Future<Output = Work::Output> {
        work.inspect(move |_| self.layers.lock().finish(&mut self.view.rw_set()))
    }

    /// The client that is running this transaction.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Whether this attempt's function has returned. Writes that work left running makes after that are dropped.
    pub fn has_ended(&self) -> bool {
        self.layers.lock().is_finished
    }

    /// Reads a record.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.view.require_kind(&key, false)?;
        let _turn = self.turn_to_read(Footprint::of_read(&key)).await?;
        match self.written(&key) {
            Some(Write::Put(value)) => return Ok(Some(value)),
            Some(Write::Delete) => return Ok(None),
            Some(Write::Add(_)) | None => {}
        }
        self.view.entry(key).await.map(record_of)
    }

    /// Reads a record that the transaction is going to write. If other clients are updating it too,
    /// they take turns, where after [`get`](Self::get) they would race and all but one run again.
    /// It takes no lock, and changes nothing but speed.
    pub async fn get_for_update(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.view.expect_update(&key);
        self.get(key).await
    }

    /// Reads a record that nearly never exists. The first attempt takes it to be absent, which costs no round trip and
    /// is checked as any read is. If it is there after all, the closure runs again.
    pub async fn get_expecting_none(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.view.expect_absent(&key);
        self.get(key).await
    }

    /// Relies on a record's being still as the transaction with this `stamp` wrote it, as it nearly always is. The caller
    /// knows that version to have these `fields`, and needs nothing else of it.
    ///
    /// In a first attempt that costs no round trip, and is checked as any read is. If the record has changed after all,
    /// the closure runs again. Whenever this returns `false`, the caller must read the record instead.
    pub async fn presume_unchanged(
        &self,
        key: impl Into<Key>,
        stamp: Stamp,
        fields: &str,
    ) -> Result<bool, Error> {
        let key = key.into();
        self.view.require_kind(&key, false)?;
        let _turn = self.turn_to_read(Footprint::of_read(&key)).await?;
        let entry = Entry::Record { stamp, value: fields.into() };
        Ok(!self.has_written(&key) && self.view.presume(key, entry))
    }

    /// Reads several records in one round trip, and returns them in the order of `keys`.
    pub fn get_many<Keys: IntoIterator<Item: Into<Key>>>(
        &self,
        keys: Keys,
    ) -> impl Future<Output = Result<Vec<Option<Value>>, Error>> + Send + use<'_, Keys> {
        let keys: Vec<Key> = keys.into_iter().map(Into::into).collect();
        try_join_all(keys.into_iter().map(|key| self.get(key)))
    }

    /// Reads a counter. In a transaction that writes, this conflicts with others' adds.
    ///
    /// One that only reads a busy counter waits for a short pause in its adds, which is under a
    /// second away, and is then run again on what the counter held.
    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        let key = key.into();
        self.view.require_kind(&key, true)?;
        let _turn = self.turn_to_read(Footprint::of_read(&key)).await?;
        let (written, committed) = (self.written(&key), total_of(&self.view.entry(key).await?));
        Ok(match written {
            Some(Write::Add(amount)) => committed.saturating_add(amount.into()),
            _ => committed,
        })
    }

    /// The first `limit` records in `range`, in the order of their keys.
    ///
    /// If anyone adds, changes or removes a record in the range that was read, the transaction
    /// conflicts. The range must lie within one placement group.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        let _turn = self.turn_to_read(Footprint::of_scan(&range)).await?;
        let (mut records, mut written) =
            (Vec::new(), self.written_to(|it| range.contains(it.as_str())));
        let mut rest = Some(range);
        while let Some(range) = rest.take().filter(|_| records.len() < limit) {
            written.retain(|(key, _)| range.contains(key.as_str()));
            let deleted = written.iter().filter(|(_, write)| *write == Write::Delete).count();
            let wanted = (limit - records.len()).saturating_add(deleted);
            let found = self.read_range(range.clone(), wanted).await?;
            rest = found.rest_of(range);
            records.extend(overlay(found, &written));
        }
        records.truncate(limit);
        Ok(records)
    }

    /// One round trip's worth of a [`scan`](Self::scan): at most `limit` rows with their stamps, as
    /// they were before this transaction.
    pub async fn read_range(&self, range: KeyRange, limit: usize) -> Result<RangeRead, Error> {
        self.view.read_range(range, limit).await
    }

    /// The first `limit` records of a listing, as they were before this transaction's own writes.
    ///
    /// It scans every shard, and conflicts if anyone changes what was scanned. A report should use a
    /// [`Snapshot`](crate::Snapshot), which holds up no one.
    pub async fn list(&self, listing: &Listing, limit: usize) -> Result<Vec<Listed>, Error> {
        let charter = self.client().link().placing();
        self.view.rw_set().listed_across.insert(charter.shards().len());
        let merged =
            listing.merge(charter, limit, None, |range, rows| self.scan(range, rows)).await;
        Ok(merged.inspect_err(|error| self.view.note_denial(error))?.0)
    }

    /// Writes a record, whatever the key holds.
    pub fn put(&self, key: impl Into<Key>, value: impl Into<Value>) {
        self.take(key.into(), Step::Write(Write::Put(value.into())));
    }

    pub fn delete(&self, key: impl Into<Key>) {
        self.take(key.into(), Step::Write(Write::Delete));
    }

    /// Writes a record that must not exist yet, which is the only way to write a write-once table.
    /// It costs no round trip. If the key is taken, the transaction ends in [`Error::AlreadyExists`].
    pub fn create(&self, key: impl Into<Key>, value: impl Into<Value>) {
        self.take(key.into(), Step::Create(value.into()));
    }

    /// Adds to a counter without reading it. Adds never conflict with each other.
    pub fn add(&self, key: impl Into<Key>, amount: i64) {
        self.take(key.into(), Step::Write(Write::Add(amount)));
    }

    /// Says that this transaction's parts may have to be shown to `party`. If it shares a
    /// [batch](crate::Options::batch_on) with calls that have named other parties, it is given only excerpts, with its
    /// own keys. Below level 3 it shares none with them.
    pub fn concerns(&self, party: &str) {
        self.view.rw_set().audience.add(party);
    }

    /// Says that `key`, or what it writes there, tells of `party`. If it has said that it [concerns](Self::concerns) only
    /// others, it is given excerpts without that key. Returns whether it will be, which takes level 3.
    pub fn mentions(&self, key: &Key, party: &str) -> bool {
        let (link, audience) = (self.client.link(), &mut self.view.rw_set().audience);
        let withholds = audience.excludes(party) && link.has_excerpts(link.now());
        if withholds {
            audience.withhold(key.clone());
        }
        withholds
    }

    /// Whether it has an idempotency key, which stands for this [request](crate::Options::request).
    pub fn is_request(&self, request: impl FnOnce() -> Vec<u8>) -> bool {
        self.view.idempotency.as_ref().is_some_and(|it| it.stands_for(&request()))
    }

    /// Says how else its request could have been spelt. If any of those is saved, this is its repeat.
    pub fn respell_request(&self, spellings: impl Iterator<Item = Vec<u8>>) {
        self.view.rw_set().spellings = spellings.collect();
    }

    /// The committed state of each key that this attempt has read so far.
    pub fn reads(&self) -> Vec<(Key, Entry)> {
        self.view.rw_set().seen.clone().into_iter().collect()
    }

    /// The keys that it has read as the calls before it in its batch left them, and what they held.
    pub fn inherited(&self) -> Vec<(Key, Entry)> {
        self.view.rw_set().inherited.clone().into_iter().collect()
    }

    /// What this attempt has written so far.
    pub fn writes(&self) -> Vec<(Key, Write)> {
        self.written_to(|_| true)
    }

    /// Whether this attempt or its batch has written `key`, even if only with what it held.
    pub fn has_written(&self, key: &Key) -> bool {
        self.written(key).is_some()
            || self.view.rw_set().earlier.as_ref().is_some_and(|it| it.writes.contains_key(key))
    }

    /// What `key` held before this transaction, with its version.
    pub async fn entry(&self, key: Key) -> Result<Entry, Error> {
        self.view.entry(key).await
    }

    /// Reads a record once for the call and its batch, and keeps its key out of the transaction's parts. So
    /// nothing checks that it is still the newest.
    pub async fn get_aside(&self, key: Key) -> Result<Option<Value>, Error> {
        let in_batch = self.view.rw_set().earlier.as_ref().and_then(|batch| {
            batch.aside.get(&key).cloned().or_else(|| batch.seen.get(&key).cloned().map(record_of))
        });
        let known = in_batch.or_else(|| self.view.aside.lock().get(&key).cloned());
        let found = match known {
            Some(known) => known,
            None => record_of(self.view.peek_widely(key.clone()).await?),
        };
        self.view.rw_set().aside.insert(key.clone(), found.clone());
        self.view.aside.lock().insert(key, found.clone());
        Ok(found)
    }

    /// Every committed record under a `prefix`, read [aside](Self::get_aside). If there is none, the call and its batch
    /// ask only once.
    pub async fn scan_aside(&self, prefix: Key) -> Result<Vec<ledgerline_protocol::Row>, Error> {
        let in_batch =
            self.view.rw_set().earlier.as_ref().is_some_and(|it| it.aside.contains_key(&prefix));
        let is_empty = in_batch || self.view.aside.lock().contains_key(&prefix);
        let (mut rows, mut rest) =
            (Vec::new(), (!is_empty).then(|| KeyRange::prefix(prefix.clone())));
        while let Some(range) = rest {
            let found = self.view.peek_range(range.clone()).await?;
            rest = found.rest_of(range);
            rows.extend(found.rows);
        }
        if rows.is_empty() {
            self.view.rw_set().aside.insert(prefix.clone(), None);
            self.view.aside.lock().insert(prefix, None);
        }
        Ok(rows)
    }

    pub(crate) async fn peek(&self, key: Key) -> Result<Option<Value>, Error> {
        self.view.peek(key).await.map(record_of)
    }
}

/// The way of its reads and writes through its layers.
impl Transaction {
    /// Comes before a read that shows the transaction's own writes. Keep the result until that is over.
    async fn turn_to_read(
        &self,
        read: Footprint,
    ) -> Result<Option<OwnedRwLockReadGuard<()>>, Error> {
        let turn = || self.layers.lock().gate(self.layer).turn.clone();
        let guard = match &self.view.turns {
            Turns::None => None,
            Turns::WithReadsOf(keys) if !read.has_read_any(keys) => turn().try_read_owned().ok(),
            _ => Some(Box::pin(self.view.in_time(turn().read_owned())).await?),
        };
        self.layers.lock().note_read(self.layer, read, &mut self.view.rw_set());
        Ok(guard)
    }

    fn take(&self, key: Key, step: Step) {
        self.layers.lock().write(self.layer, key, step, &mut self.view.rw_set());
    }

    fn written(&self, key: &Key) -> Option<Write> {
        self.layers.lock().written(self.layer, key, &self.view.rw_set())
    }

    fn written_to(&self, wanted: impl Fn(&Key) -> bool) -> Vec<(Key, Write)> {
        self.layers.lock().written_to(self.layer, wanted, &self.view.rw_set())
    }
}

/// Lays what a transaction has `written` over what it has scanned.
fn overlay(
    RangeRead { range, rows, .. }: RangeRead,
    written: &[(Key, Write)],
) -> BTreeMap<Key, Value> {
    let mut records = BTreeMap::from_iter(rows.into_iter().map(|row| (row.key, row.value)));
    for (key, write) in written.iter().filter(|(key, _)| range.contains(key.as_str())).cloned() {
        match write {
            Write::Put(value) => records.insert(key, value),
            Write::Delete | Write::Add(_) => records.remove(&key),
        };
    }
    records
}
