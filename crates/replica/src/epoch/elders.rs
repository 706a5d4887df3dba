//! **Invariant: a new shard commits nothing until an older one has sealed the epoch before its birth.**
//!
//! A listing of that time scans only the older shards. If it could still pass once the new one had saved a
//! record, it would miss a write that ended before it began.

use ledgerline_protocol::{Epoch, Request, Seal, ShardId};

use super::Epochs;
use crate::context::Context;

impl Epochs {
    /// Asks for that seal, unless our own shows that the shard has committed already.
    pub fn await_elders(&self, cx: &mut Context) {
        cx.awaits_elders &= self.newest_seal(cx).is_none_or(|it| it.report.first_used == Epoch(0));
        let due = cx.charter.born_at(cx.me.shard) + cx.charter.timing().close_after();
        if cx.awaits_elders && cx.clock >= due {
            let elders = cx.charter.placing_in(cx.ledger.origin()).shards().len() as u64;
            for elder in ShardId((cx.fresh_nonce() % elders) as u16).replicas() {
                cx.effects.send(elder.into(), Request::NewestSeal { tag: 0 }.into());
            }
        }
    }
}

pub(super) fn on_seal(cx: &mut Context, seal: &Seal) {
    let lifetime = cx.charter.first_epoch(seal.report.shard)..=seal.report.epoch;
    if cx.awaits_elders && lifetime.contains(&cx.ledger.origin()) {
        cx.awaits_elders = seal.clone().verify(&mut cx.verifier).is_err();
    }
}
