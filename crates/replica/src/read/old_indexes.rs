//! Deriving the indexes of the snapshots from before a restart. `state/old_indexes.rs` says why.

use ledgerline_protocol::Party;

use crate::context::{Context, Finding};
use crate::io::Snapshot;
use crate::state::Derived;

#[derive(Default)]
pub(crate) struct Deriver {
    is_reading: bool,
}

impl Deriver {
    pub fn step(&mut self, cx: &mut Context) {
        let Some(place @ (base, _)) = cx.ledger.next_to_derive().filter(|_| !self.is_reading)
        else {
            return;
        };
        // The disk is the start's first, and until that has ended our chain may lack a table.
        if cx.is_starting() || cx.poll_store_is_behind() {
            return;
        }
        let charter = cx.charter.clone();
        let read = move |snapshot: &dyn Snapshot| {
            let (derived, work_bytes) = Derived::read(snapshot, &charter, place);
            (Finding::Derived(derived), work_bytes)
        };
        self.is_reading = cx.read_in_background(Party::Replica(cx.me), base, read).is_ok();
    }

    pub fn on_derived(&mut self, cx: &mut Context, derived: Derived) {
        cx.ledger.keep_derived(derived);
        self.is_reading = false;
        self.step(cx);
    }
}
