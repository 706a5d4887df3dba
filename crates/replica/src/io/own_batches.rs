//! The batches that a replica has signed, and has yet to hear from itself.
//!
//! They come back as messages, like those of its peers. This spares it hashing and verifying them again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::{Batch, SignedBatch};

/// More than can be on their way at once. One that is missing here is verified.
const KEPT: usize = 4;

/// Its clones share one list, since a driver may sign on another thread.
#[derive(Clone, Default)]
pub(crate) struct OwnBatches(Arc<Mutex<VecDeque<SignedBatch>>>);

impl OwnBatches {
    fn list(&self) -> MutexGuard<'_, VecDeque<SignedBatch>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn keep(&self, signed: SignedBatch) {
        let mut list = self.list();
        list.truncate(KEPT - 1);
        list.push_front(signed);
    }

    /// Only for the very batch that was signed: a copy may have been changed.
    pub fn take(&self, batch: &Arc<Batch>) -> Option<SignedBatch> {
        let mut list = self.list();
        let place = list.iter().position(|signed| Arc::ptr_eq(signed.batch(), batch))?;
        list.remove(place)
    }
}
