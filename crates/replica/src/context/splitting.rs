//! What a replica does differently around a split of its shard.
//!
//! **Invariant: before its store takes anything of a child's time, and before it reports on that time, a parent
//! leaves the child a durable copy of its store: the seed.**
//!
//! Whoever reports on the child's first epoch has applied exactly the one before. So that epoch's seal shows that 3
//! honest replicas have left exact seeds, from which the child's other seats can catch up. From then on a seed
//! only saves a copy, so a parent that has no room for one goes on without.

use ledgerline_protocol::{Epoch, Owned, Seal, Terms, Timestamp};

use super::{Context, STORE_POLL};
use crate::io::Store;

impl<S: Store + ?Sized> Context<S> {
    /// Whether our disk could hold the children that `terms` would give us. A split cannot be called off.
    pub fn has_room_for_splits(&self, terms: &Terms) -> bool {
        let new = terms.splits.iter().skip(self.charter.terms().splits.len());
        let children = new.filter(|it| it.parent == self.me.shard.0).count();
        self.ledger.room.takes_children(children as u64)
    }

    /// Whether we may go on to `epoch`. If a seed is due first, we begin it, and look again soon.
    pub fn poll_seeds_before(&mut self, epoch: Epoch) -> bool {
        let due = self.ledger.metadata().frontier + 1..=epoch;
        let is_due = |child: &_| due.contains(&self.charter.first_epoch(*child));
        let sealed = self.sealed();
        let are_left = self
            .charter
            .children_of(self.me.shard)
            .filter(is_due)
            .all(|it| self.ledger.leave_seed(it, sealed >= self.charter.first_epoch(it)));
        if !are_left {
            self.wake_by(self.now + STORE_POLL);
        }
        are_left
    }

    /// The time by which we tell which keys are ours to answer for. Once we have closed an epoch, a child that
    /// begins after it may be committing, whatever our clock says.
    pub fn present(&self) -> Timestamp {
        self.now.max(self.clock).max(self.charter.end_of(self.closed()))
    }

    /// Which rows are ours in the snapshot `at` an epoch, or at present.
    pub fn owned(&self, at: Option<Epoch>) -> Owned<'_> {
        let epoch = at.unwrap_or_else(|| self.charter.epoch_of(self.present()));
        self.charter.owned_in(epoch, self.me.shard)
    }

    /// Whether a seal belongs in our history, which may begin with a parent's.
    pub fn is_of_our_line(&self, seal: &Seal) -> bool {
        seal.report.shard == self.charter.sealer(self.me.shard, seal.report.epoch)
    }
}
