//! A piece of a transaction, which takes effect as if it ran alone, and whole or not at all.
//!
//! Pieces that are started together run side by side, and so share their round trips. If one then uses a key that
//! another has written, the attempt is run again on what it has read, with its pieces in turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_protocol::{Key, Value, Write};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, RwLockReadGuard};

use super::footprint::{Company, Footprint};
use super::transaction::Transaction;
use crate::error::Error;

/// One write, as it was asked for.
pub(super) enum Step {
    Write(Write),
    Create(Value),
}

/// How deep in an attempt a [`Transaction`] is.
#[derive(Default)]
pub(super) struct Layer {
    /// The outermost has none, and writes straight to the attempt.
    outer: Option<Arc<Layer>>,
    /// What it has written, and the outer layer does not see yet.
    steps: Mutex<BTreeMap<Key, Vec<Step>>>,
    /// From then on it stands for the outer layer, since work that it has started may go on.
    is_kept: AtomicBool,
    footprint: Mutex<Footprint>,
    company: Mutex<Company>,
    /// While pieces run in turn, it is held by the one that is open directly within this layer, or by its reads.
    turn: Arc<RwLock<()>>,
}

impl Layer {
    fn live(self: &Arc<Layer>) -> &Arc<Layer> {
        match &self.outer {
            Some(outer) if self.is_kept.load(Ordering::SeqCst) => outer.live(),
            _ => self,
        }
    }

    fn note(&self, footprint: Footprint) {
        self.company.lock().note(&footprint);
        if self.outer.is_some() {
            self.footprint.lock().absorb(footprint);
        }
    }

    /// Lays what this layer and those around it have written to `key` over the attempt's own write.
    fn written(&self, key: &Key, attempts: Option<Write>) -> Option<Write> {
        let Some(outer) = &self.outer else { return attempts };
        let before = outer.written(key, attempts);
        self.steps.lock().get(key).into_iter().flatten().fold(before, |before, step| {
            Some(match (before, step) {
                (Some(Write::Add(sum)), Step::Write(Write::Add(amount))) => {
                    Write::Add(sum.saturating_add(*amount))
                }
                (_, Step::Write(write)) => write.clone(),
                (_, Step::Create(value)) => Write::Put(value.clone()),
            })
        })
    }
}

/// A piece of a transaction. Dropping it takes its writes back. Its reads stay among the transaction's, since
/// what happens next may depend on them.
pub struct Nested {
    inner: Transaction,
    outer: Transaction,
    joined: usize,
    _turn: Option<OwnedRwLockWriteGuard<()>>,
}

impl Nested {
    pub fn transaction(&self) -> &Transaction {
        &self.inner
    }

    /// Makes its writes those of the transaction around it.
    pub fn keep(self) {
        let layer = &self.inner.layer;
        let mut steps = layer.steps.lock();
        for (key, steps) in std::mem::take(&mut *steps) {
            steps
                .into_iter()
                .for_each(|step| self.outer.write_in(&self.outer.layer, key.clone(), step));
        }
        layer.is_kept.store(true, Ordering::SeqCst);
    }
}

impl Drop for Nested {
    fn drop(&mut self) {
        let footprint = std::mem::take(&mut *self.inner.layer.footprint.lock());
        let clashes = self.outer.layer.company.lock().leave(self.joined, &footprint);
        self.outer.view.rw_set().pieces_clashed |= clashes;
        self.outer.layer.live().note(footprint);
    }
}

impl Transaction {
    /// Opens a piece of this transaction. Those that are started together take effect one after another. Within a
    /// piece, use only [its own](Nested::transaction) handle.
    pub async fn nest(&self) -> Result<Nested, Error> {
        let (mut inner, mut outer) = (self.clone(), self.clone());
        outer.layer = self.layer.live().clone();
        let _turn = match self.view.pieces_take_turns {
            true => {
                Some(Box::pin(self.view.in_time(outer.layer.turn.clone().write_owned())).await?)
            }
            false => None,
        };
        inner.layer = Arc::new(Layer { outer: Some(outer.layer.clone()), ..Layer::default() });
        let has_company = !outer.layer.company.lock().is_empty();
        self.view.rw_set().pieces_overlapped |= has_company;
        let joined = outer.layer.company.lock().join();
        Ok(Nested { inner, outer, joined, _turn })
    }

    fn note(&self, fill: impl FnOnce(&mut Footprint)) {
        let layer = self.layer.live();
        if layer.outer.is_some() || !layer.company.lock().is_empty() {
            let mut footprint = Footprint::default();
            fill(&mut footprint);
            layer.note(footprint);
        }
    }

    /// Comes before a read that shows the transaction's own writes. Keep the result until that is over.
    pub(super) async fn turn_to_read(
        &self,
        what: impl FnOnce(&mut Footprint),
    ) -> Result<Option<RwLockReadGuard<'_, ()>>, Error> {
        self.note(what);
        match self.view.pieces_take_turns {
            true => Box::pin(self.view.in_time(self.layer.live().turn.read())).await.map(Some),
            false => Ok(None),
        }
    }

    pub(super) fn take(&self, key: Key, step: Step) {
        self.note(|it| {
            let is_add = matches!(step, Step::Write(Write::Add(_)));
            if is_add { &mut it.added } else { &mut it.set }.insert(key.clone());
        });
        self.write_in(&self.layer, key, step);
    }

    fn write_in(&self, layer: &Layer, key: Key, step: Step) {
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

    pub(super) fn written(&self, key: &Key) -> Option<Write> {
        let attempts = self.view.rw_set().writes.get(key).cloned();
        self.layer.written(key, attempts)
    }

    /// What it has written to the keys that are `wanted`, in their order.
    pub(super) fn written_to(&self, wanted: impl Fn(&Key) -> bool) -> Vec<(Key, Write)> {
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
