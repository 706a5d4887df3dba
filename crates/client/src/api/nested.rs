//! A piece of a transaction, which takes effect as if it ran alone, and whole or not at all.
//!
//! Pieces that are started together run side by side, and so share their round trips. If one then uses a key that
//! another has written, the attempt is run again on what it has read, with its pieces in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::OwnedRwLockWriteGuard;

use super::layer::Layer;
use super::transaction::Transaction;
use crate::error::Error;

/// A piece of a transaction. Dropping it takes its writes back. Its reads stay among the transaction's, since
/// what happens next may depend on them.
pub struct Nested(Arc<Tenure>);

/// A piece has not ended, for its neighbours, until those that it has started have.
struct Tenure {
    inner: Transaction,
    outer: Transaction,
    joined: usize,
    _turn: Option<OwnedRwLockWriteGuard<()>>,
    _around: Option<Arc<dyn Send + Sync>>,
}

impl Nested {
    pub fn transaction(&self) -> &Transaction {
        &self.0.inner
    }

    /// Makes its writes those of the transaction around it.
    pub fn keep(self) {
        let (layer, outer) = (&self.0.inner.layer, &self.0.outer);
        let mut steps = layer.steps.lock();
        for (key, steps) in std::mem::take(&mut *steps) {
            steps.into_iter().for_each(|step| outer.write_in(&outer.layer, key.clone(), step));
        }
        layer.is_kept.store(true, Ordering::SeqCst);
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        let footprint = std::mem::take(&mut *self.inner.layer.footprint.lock());
        let clashes = self.outer.layer.company.lock().leave(self.joined, &footprint);
        self.outer.view.rw_set().pieces_clashed |= clashes;
        self.outer.layer.note(footprint);
    }
}

impl Transaction {
    /// Opens a piece of this transaction. Those that are started together take effect one after another. Within a
    /// piece, use only [its own](Nested::transaction) handle.
    pub async fn nest(&self) -> Result<Nested, Error> {
        let (mut inner, mut outer) = (self.clone(), self.clone());
        outer.layer = self.layer.live().clone();
        let _around = outer.layer.tenure.get().and_then(std::sync::Weak::upgrade);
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
        if _turn.is_some() {
            *outer.layer.within.lock() = vec![Arc::downgrade(&inner.layer)];
        }
        let tenure = Arc::new(Tenure { inner, outer, joined, _turn, _around });
        tenure.inner.layer.tenure.get_or_init(|| Arc::<Tenure>::downgrade(&tenure));
        Ok(Nested(tenure))
    }
}
