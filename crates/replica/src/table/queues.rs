//! The entries that agreeing and resolving have yet to look at.

use super::warming::{WARMED_AT_ONCE, touch_entry, warm_headers};
use super::{Entry, Handle, Table};
use crate::context::Context;
use crate::state::{Warming, warm};

/// A stage that is woken by handle. Voting goes by the order of stamps.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Agree,
    Resolve,
}

impl Table {
    /// Has a `stage` look at an entry, once however often it is woken.
    pub fn wake(&mut self, stage: Stage, handle: Handle) {
        if !std::mem::replace(&mut self[handle].is_queued[stage as usize], true) {
            self.queues[stage as usize].push_back(handle);
        }
    }

    pub fn next_for(&mut self, stage: Stage) -> Option<Handle> {
        loop {
            let handle = self.queues[stage as usize].pop_front()?;
            if self.live(handle).is_some() {
                self[handle].is_queued[stage as usize] = false;
                return Some(handle);
            }
        }
    }

    /// Whether agreeing or resolving has been woken since it last ran.
    pub fn has_woken(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn woken(&self, stage: Stage) -> impl Iterator<Item = &Entry> {
        self.queues[stage as usize].iter().take(8 * WARMED_AT_ONCE).filter_map(|it| self.live(*it))
    }

    /// For acks, and for the verdicts that resolving will then look at.
    pub fn warm_for_agreeing(&self) {
        warm(self.woken(Stage::Agree).map(touch_entry));
        let headers = self.woken(Stage::Agree).flat_map(|entry| &entry.header);
        warm(
            headers.map(|it| it.ts().0 as usize ^ it.shards().len() ^ usize::from(it.id().0.0[0])),
        );
    }

    /// For the transactions that our own shard's verdict has decided.
    pub fn warm_for_resolving(&self, cx: &Context) {
        let is_decided = |entry: &&Entry| {
            entry.state.verdict().is_some()
                && entry.header.as_ref().is_some_and(|it| it.shards().len() == 1)
        };
        let entries = Warming::from_iter(self.woken(Stage::Resolve).filter(is_decided));
        warm_headers(&entries);
        cx.ledger.locks().warm_locks(entries.iter().map(|entry| &entry.locks));
    }
}
