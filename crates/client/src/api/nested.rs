//! A piece of a transaction that runs alone, and whose writes are kept whole or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{Key, Value, Write};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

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
    /// Held by the one layer that is open directly within it.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Layer {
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
    _turn: OwnedMutexGuard<()>,
}

impl Nested {
    pub fn transaction(&self) -> &Transaction {
        &self.inner
    }

    /// Makes its writes those of the transaction around it.
    pub fn keep(self) {
        for (key, steps) in std::mem::take(&mut *self.inner.layer.steps.lock()) {
            steps.into_iter().for_each(|step| self.outer.take(key.clone(), step));
        }
    }
}

impl Transaction {
    /// Opens a piece of this transaction, once the one before it has ended. So pieces that are started
    /// together take effect one after another. Within a piece, use only [its own](Nested::transaction) handle.
    pub async fn nest(&self) -> Result<Nested, Error> {
        let _turn = match self.layer.turn.clone().try_lock_owned() {
            Ok(turn) => turn,
            Err(_) => Box::pin(self.view.in_time(self.layer.turn.clone().lock_owned())).await?,
        };
        let mut inner = self.clone();
        inner.layer = Arc::new(Layer { outer: Some(self.layer.clone()), ..Layer::default() });
        Ok(Nested { inner, outer: self.clone(), _turn })
    }

    pub(super) fn take(&self, key: Key, step: Step) {
        match (&self.layer.outer, step) {
            (Some(_), step) => self.layer.steps.lock().entry(key).or_default().push(step),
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
