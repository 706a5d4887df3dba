//! The transactions that are due to be finished, while a replica runs as many finishers as it may.

use std::collections::BTreeSet;

use foldhash::HashMap;
use ledgerline_protocol::{Epoch, Stamp};

/// The least goes first. Each replica begins with those for which it has the first turn, so a shard's replicas
/// share a backlog, and do not all work through it in the same order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    /// No read or part is waiting for it.
    pub is_idle: bool,
    /// Seals wait for the oldest.
    pub epoch: Epoch,
    pub turn: u32,
}

#[derive(Default)]
pub(super) struct WaitingFinishers {
    order: BTreeSet<(Priority, Stamp)>,
    priorities: HashMap<Stamp, Priority>,
}

impl WaitingFinishers {
    pub fn insert(&mut self, stamp: Stamp, priority: Priority) {
        self.remove(stamp);
        self.priorities.insert(stamp, priority);
        self.order.insert((priority, stamp));
    }

    pub fn remove(&mut self, stamp: Stamp) {
        if let Some(priority) = self.priorities.remove(&stamp) {
            self.order.remove(&(priority, stamp));
        }
    }

    pub fn pop(&mut self) -> Option<Stamp> {
        let (_, stamp) = self.order.pop_first()?;
        self.priorities.remove(&stamp);
        Some(stamp)
    }
}
