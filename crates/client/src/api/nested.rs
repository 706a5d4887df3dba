//! A piece of a transaction, which takes effect as if it ran alone, and whole or not at all.
//!
//! Pieces that are started together run side by side, and so share their round trips. If two then use a key at the same
//! time, and one writes it, the attempt is run again on what it has read, with its pieces in turn.

use std::sync::Arc;

use tokio::sync::OwnedRwLockWriteGuard;

use super::transaction::Transaction;
use crate::attempt::Turns;
use crate::error::Error;

/// A piece of a transaction. Dropping it takes its writes back. Its reads stay among the transaction's, since
/// what happens next may depend on them.
pub struct Nested(Arc<Tenure>);

/// A piece has not ended, for its neighbours, until those that it has started have.
struct Tenure {
    inner: Transaction,
    _turn: Option<OwnedRwLockWriteGuard<()>>,
    _around: Option<Arc<dyn Send + Sync>>,
}

impl Nested {
    pub fn transaction(&self) -> &Transaction {
        &self.0.inner
    }

    /// Makes its writes those of the transaction around it, and says so, unless that [has ended](Transaction::has_ended).
    pub fn keep(self) -> bool {
        let Transaction { layers, layer, view, .. } = &self.0.inner;
        layers.lock().keep(*layer, &mut view.rw_set())
    }
}

impl Drop for Nested {
    fn drop(&mut self) {
        let Transaction { layers, layer, .. } = &self.0.inner;
        layers.lock().end(*layer);
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        let Transaction { layers, layer, view, .. } = &self.inner;
        layers.lock().close(*layer, &mut view.rw_set());
    }
}

impl Transaction {
    /// Opens a piece of this transaction. Those that are started together take effect one after another. Within a
    /// piece, use only [its own](Nested::transaction) handle.
    ///
    /// Once a piece has written a key that this handle had read, itself or through a piece that only read it, only
    /// another piece may write that key. A write through this handle could rest on the old value, and ends the
    /// transaction in [`Error::Interleaved`].
    pub async fn nest(&self) -> Result<Nested, Error> {
        let (outer, turn, _around) = {
            let mut layers = self.layers.lock();
            let gate = layers.gate(self.layer).clone();
            (layers.live(self.layer), gate.turn, gate.tenure.and_then(|it| it.upgrade()))
        };
        let _turn = match self.view.turns {
            Turns::None => None,
            _ => Some(Box::pin(self.view.in_time(turn.write_owned())).await?),
        };
        let mut inner = self.clone();
        inner.layer = self.layers.lock().open(outer, _turn.is_some());
        let tenure = Arc::new(Tenure { inner, _turn, _around });
        self.layers.lock().gate(tenure.inner.layer).tenure =
            Some(Arc::<Tenure>::downgrade(&tenure));
        Ok(Nested(tenure))
    }
}
