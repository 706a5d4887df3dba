//! The heartbeat: what a replica does several times a second, whether or not anything arrives.

use super::Replica;
use crate::io::Store;
use crate::lifecycle;
use crate::safety::lease::{BEATS_PER_LEASE, LEASE};

impl<S: Store> Replica<S> {
    pub(super) fn beat(&mut self) {
        let cx = &mut self.cx;
        if cx.now >= self.next_beat {
            self.next_beat = cx.now + LEASE / BEATS_PER_LEASE;
            self.epochs.await_elders(cx);
            self.epochs.send_beacons(cx);
            lifecycle::tell_charter_version(cx);
            if !cx.is_starting() {
                // The proof of a change to the charter may need our receipt, and all would stop without it.
                if !self.lifecycle.awaits_proof() {
                    self.epochs.prune_history(cx);
                }
                cx.ledger.age_snapshots(cx.now);
            }
            cx.advance_watermarks();
        }
        cx.wake_by(self.next_beat);
    }
}
