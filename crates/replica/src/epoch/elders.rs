//! **Invariant: a new shard commits nothing until an older one has sealed the epoch before its birth.**
//!
//! A listing of that time scans only the older shards. If it could still pass once the new one had saved a
//! record, it would miss a write that ended before it began.
//!
//! From level 4 it closes no epoch until then either. So its own seals, which it keeps, show that the wait is over.

use ledgerline_protocol::{Epoch, Level, Request, Seal, ShardId, Timestamp};

use super::Epochs;
use crate::context::Context;

impl Epochs {
    fn end_wait_if_shown(&self, cx: &mut Context) {
        let shows_it =
            |it: &Seal| it.report.first_used > Epoch(0) || follows_elders(cx, it.report.epoch);
        cx.awaits_elders = cx.awaits_elders && !self.newest_seal(cx).is_some_and(shows_it);
    }

    /// Whether we must have that seal before we close epochs at this `time`.
    pub(super) fn closes_after_elders(&self, cx: &mut Context, time: Timestamp) -> bool {
        self.end_wait_if_shown(cx);
        cx.awaits_elders && follows_elders(cx, cx.charter.epoch_of(time))
    }

    /// Asks for that seal, unless our own shows that the shard has had it already.
    pub fn await_elders(&self, cx: &mut Context) {
        self.end_wait_if_shown(cx);
        let due = cx.charter.born_at(cx.me.shard) + cx.charter.timing().close_after();
        if cx.awaits_elders && cx.clock >= due {
            let elders = cx.charter.placing_in(cx.ledger.origin()).shards().len() as u64;
            for elder in ShardId((cx.fresh_nonce() % elders) as u16).replicas() {
                cx.effects.send(elder.into(), Request::NewestSeal { tag: 0 }.into());
            }
        }
    }
}

/// Whether no replica closes `epoch` while it waits for the elders.
fn follows_elders(cx: &Context, epoch: Epoch) -> bool {
    epoch > cx.ledger.origin() && cx.charter.level_at(cx.charter.end_of(epoch - 1)) >= Level::FOURTH
}

pub(super) fn on_seal(cx: &mut Context, seal: &Seal) {
    let lifetime = cx.charter.first_epoch(seal.report.shard)..=seal.report.epoch;
    if cx.awaits_elders && lifetime.contains(&cx.ledger.origin()) {
        cx.awaits_elders = seal.clone().verify(&mut cx.verifier).is_err();
    }
}
