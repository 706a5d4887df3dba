//! What a closure can do in one attempt at a transaction.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use ledgerline_protocol::{Entry, Key, KeyRange, Value, Write};
use tokio::sync::RwLockReadGuard;

use super::client::Client;
use super::footprint::Footprint;
use super::layer::{Layer, Step};
use crate::attempt::View;
use crate::error::Error;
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
    pub(super) layer: Arc<Layer>,
}

impl Transaction {
    pub(super) fn new(view: Arc<View>) -> Transaction {
        Transaction { client: Client(view.member.clone()), view, layer: Arc::default() }
    }

    /// The client that is running this transaction.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Reads a record.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = key.into();
        self.client.link().expect_counter(&key, false)?;
        let _turn = self.turn_to_read(|it| _ = it.read.insert(key.clone())).await?;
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
        self.client.link().expect_counter(&key, true)?;
        let _turn = self.turn_to_read(|it| _ = it.read.insert(key.clone())).await?;
        let committed = total_of(&self.view.entry(key.clone()).await?);
        Ok(match self.written(&key) {
            Some(Write::Add(amount)) => committed.saturating_add(amount.into()),
            _ => committed,
        })
    }

    /// The first `limit` records in `range`, in the order of their keys.
    ///
    /// If anyone adds, changes or removes a record in the range that was read, the transaction
    /// conflicts. The range must lie within one placement group.
    pub async fn scan(&self, range: KeyRange, limit: usize) -> Result<Vec<(Key, Value)>, Error> {
        let _turn = self.turn_to_read(|it| it.scanned.push(range.clone())).await?;
        let mut records = Vec::new();
        let mut rest = Some(range);
        while let Some(range) = rest.take().filter(|_| records.len() < limit) {
            let written = self.written_to(|key| range.contains(key.as_str()));
            let deleted = written.iter().filter(|(_, write)| *write == Write::Delete).count();
            let wanted = (limit - records.len()).saturating_add(deleted);
            let found = self.read_range(range.clone(), wanted).await?;
            rest = found.rest_of(range);
            records.extend(overlay(found, written));
        }
        records.truncate(limit);
        Ok(records)
    }

    /// One round trip's worth of a [`scan`](Self::scan): at most `limit` rows with their stamps, as
    /// they were before this transaction.
    pub async fn read_range(&self, range: KeyRange, limit: usize) -> Result<RangeRead, Error> {
        self.view.read_range(range, limit).await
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

    /// Says that this transaction's parts may have to be shown to `party`. It then shares a
    /// [batch](crate::Options::batch_on) only with calls that have named the same parties.
    pub fn concerns(&self, party: &str) {
        self.view.rw_set().parties.insert(party.into());
    }

    /// Whether it has an idempotency key, which stands for this [request](crate::Options::request).
    pub fn is_request(&self, request: impl FnOnce() -> Vec<u8>) -> bool {
        self.view.idempotency.as_ref().is_some_and(|it| it.stands_for(&request()))
    }

    /// Says that its request could also have been spelt so. If that one is saved, this is its repeat.
    pub fn respell_request(&self, request: Vec<u8>) {
        self.view.rw_set().spellings.push(request);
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

    pub(crate) async fn peek(&self, key: Key) -> Result<Option<Value>, Error> {
        self.view.peek(key).await.map(record_of)
    }
}

/// The way of its reads and writes through its layers.
impl Transaction {
    fn note(&self, fill: impl FnOnce(&mut Footprint)) {
        let layer = self.layer.live();
        if layer.outer.is_some() || !layer.company.lock().is_empty() {
            let mut footprint = Footprint::default();
            fill(&mut footprint);
            layer.note(footprint);
        }
    }

    /// Comes before a read that shows the transaction's own writes. Keep the result until that is over.
    async fn turn_to_read(
        &self,
        what: impl FnOnce(&mut Footprint),
    ) -> Result<Option<RwLockReadGuard<'_, ()>>, Error> {
        self.note(what);
        match self.view.pieces_take_turns {
            true => Box::pin(self.view.in_time(self.layer.live().turn.read())).await.map(Some),
            false => Ok(None),
        }
    }

    fn take(&self, key: Key, step: Step) {
        let is_add = matches!(step, Step::Write(Write::Add(_)));
        // A create that is replaced still needs its key to have been free.
        if !is_add
            && let Some(create @ Step::Create(_)) =
                self.layer.live().supersede(&key).into_iter().next()
        {
            self.write_in(&self.layer, key.clone(), create);
        }
        self.note(|it| {
            if is_add { &mut it.added } else { &mut it.set }.insert(key.clone());
        });
        self.write_in(&self.layer, key, step);
    }

    pub(super) fn write_in(&self, layer: &Layer, key: Key, step: Step) {
        let mut steps = layer.steps.lock();
        match (&layer.outer, step) {
            (Some(outer), step) if layer.is_kept.load(Ordering::SeqCst) => {
                self.write_in(outer, key, step)
            }
            (Some(_), step) => steps.entry(key).or_default().push(step),
            (None, Step::Write(write)) => self.view.rw_set().write(key, write),
            (None, Step::Create(value)) => self.view.rw_set().create(key, value),
        }
    }

    fn written(&self, key: &Key) -> Option<Write> {
        let attempts = self.view.rw_set().writes.get(key).cloned();
        self.layer.written(key, attempts)
    }

    /// What it has written to the keys that are `wanted`, in their order.
    fn written_to(&self, wanted: impl Fn(&Key) -> bool) -> Vec<(Key, Write)> {
        let mut keys =
            Vec::from_iter(self.view.rw_set().writes.keys().filter(|it| wanted(it)).cloned());
        for layer in std::iter::successors(Some(&self.layer), |it| it.outer.as_ref()) {
            keys.extend(layer.steps.lock().keys().filter(|it| wanted(it)).cloned());
        }
        keys.sort();
        keys.dedup();
        keys.into_iter().filter_map(|key| self.written(&key).map(|write| (key, write))).collect()
    }
}

/// Lays what a transaction has `written` over what it has scanned.
fn overlay(
    RangeRead { range, rows, .. }: RangeRead,
    written: Vec<(Key, Write)>,
) -> BTreeMap<Key, Value> {
    let mut records = BTreeMap::from_iter(rows.into_iter().map(|row| (row.key, row.value)));
    for (key, write) in written.into_iter().filter(|(key, _)| range.contains(key.as_str())) {
        match write {
            Write::Put(value) => records.insert(key, value),
            Write::Delete | Write::Add(_) => records.remove(&key),
        };
    }
    records
}
