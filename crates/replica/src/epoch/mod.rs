//! An epoch's life: it is closed, reported on, sealed, applied to the store, and in the end pruned.

mod apply;
mod archive;
mod batches;
mod beacon;
mod cutting;
mod elders;
mod headers;
mod pruning;
mod receipts;
mod seal;
mod slices;

use std::collections::BTreeMap;

use ledgerline_protocol::{Epoch, Seal, Timestamp};

use crate::context::Context;
pub(crate) use apply::check_chain;
pub(crate) use headers::{on_find_header, send_header};
pub(crate) use seal::{SEALS_AHEAD, on_list};

#[derive(Default)]
pub(crate) struct Epochs {
    /// Seals of epochs that are not applied yet.
    seals: BTreeMap<Epoch, Seal>,
    reports: seal::Reports,
    /// Whether our last beacon said that we have started, and that we abstain.
    announced: [bool; 2],
    cutter: cutting::Cutter,
    applying: Option<apply::Applying>,
    /// Whether the next epoch is sealed, and the sealer is cutting as many commits as the seal has.
    awaits_slices: bool,
    next_slice_at: Timestamp,
    archive: archive::Archive,
    pruning: pruning::Pruning,
    pub receipts: receipts::ReceiptCache,
}

impl Epochs {
    pub fn newest_seal<'a>(&'a self, cx: &'a Context) -> Option<&'a Seal> {
        self.seals.values().next_back().or(cx.ledger.metadata().seal.as_ref())
    }

    /// Of an epoch that is not applied yet.
    pub fn has_seal(&self, epoch: Epoch) -> bool {
        self.seals.contains_key(&epoch)
    }

    /// Or is only waiting for the sealer to begin.
    pub fn is_applying(&self) -> bool {
        self.applying.is_some() || self.awaits_slices
    }

    /// Forgets all that a damaged log said.
    pub fn forget_seals(&mut self) {
        (self.seals, self.reports, self.cutter) = Default::default();
    }
}
