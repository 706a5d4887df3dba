//! Pruning the history that is past the retention period.
//!
//! After an outage, days of epochs are sealed in minutes, and those who waited still need what came before. So the
//! period is measured on a clock of its own. That stands still while any shard's seals do, and then catches up at
//! twice time's pace.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{Epoch, Request, Seal, Seat, ShardId, Timestamp};

use super::Epochs;
use super::seal::may_hurry;
use crate::context::Context;
use crate::io::Event;
use crate::safety::seal_rules::RUN_EPOCHS;

/// History is pruned in steps of this fraction of the retention period.
const PRUNING_STEPS: u64 = 16;

/// How many times as fast as time the clock goes, while it is behind.
pub(super) const PRUNING_PACE: u32 = 2;

/// A longer wait between two heartbeats is itself an outage.
const LONGEST_BEAT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pruning {
    clock: Timestamp,
    advanced_at: Timestamp,
    /// How many empty epochs in a row it has passed, while our seals have been far behind.
    empty_epochs: u64,
    /// A restart needs no history through this epoch.
    needless: Epoch,
    /// The newest seal that we have seen of each other shard.
    sealed_elsewhere: BTreeMap<ShardId, Epoch>,
    /// We ask for a newer one where that is before this epoch.
    awaited: Epoch,
}

impl Pruning {
    fn sealed_by(&self, shard: ShardId) -> Epoch {
        self.sealed_elsewhere.get(&shard).copied().unwrap_or_default()
    }

    /// Moves the clock towards the end of the epoch `limit`, and returns the last that it has passed.
    fn advance(&mut self, cx: &Context, limit: Epoch) -> Epoch {
        let passed = cx.now.since(std::mem::replace(&mut self.advanced_at, cx.now));
        let paced = self.clock + passed.min(LONGEST_BEAT) * PRUNING_PACE;
        self.clock = self.clock.max(cx.charter.end_of(shown_by_history(cx)));
        let before = self.epoch(cx);
        self.clock = paced.min(cx.charter.end_of(limit)).max(self.clock);
        if cx.closed() > cx.ledger.applied() + RUN_EPOCHS {
            self.pass_empty_epochs(cx, before + 1, limit.min(before + RUN_EPOCHS));
        } else {
            self.empty_epochs = 0;
        }
        self.epoch(cx)
    }

    /// Seals that are far behind may be waiting for the room that pruning frees. So once the clock has spent a whole
    /// period among empty epochs, it runs on to the next commit.
    fn pass_empty_epochs(&mut self, cx: &Context, first: Epoch, last: Epoch) {
        for epoch in (first.0..=last.0).map(Epoch) {
            if epoch > self.epoch(cx) && self.empty_epochs < cx.charter.retention_at(epoch) {
                break;
            }
            self.empty_epochs = if is_empty(cx, epoch) { self.empty_epochs + 1 } else { 0 };
            self.clock = self.clock.max(cx.charter.end_of(epoch));
        }
    }

    /// How much of the history that has `expired` a restart can do without. While missed time is being sealed, the
    /// watermark stays before it. But an empty epoch has no write to hold the store against.
    fn prunable(&mut self, cx: &Context, expired: Epoch) -> Epoch {
        if may_hurry(cx) {
            return cx.prunable(expired);
        }
        let watermark = cx.ledger.metadata().watermarks.oldest.epoch;
        let known = self.needless.max(watermark).max(cx.ledger.metadata().oldest - 1);
        let later = (known.0 + 1..=expired.min(known + 4 * RUN_EPOCHS).0).map(Epoch);
        self.needless = later.take_while(|epoch| is_empty(cx, *epoch)).last().unwrap_or(known);
        expired.min(self.needless)
    }

    fn epoch(&self, cx: &Context) -> Epoch {
        (cx.charter.epoch_of(self.clock) - 1).min(cx.ledger.applied())
    }
}

fn is_empty(cx: &Context, epoch: Epoch) -> bool {
    cx.ledger.seal_of(epoch).is_some_and(|seal| seal.report.count == 0)
}

/// Where the clock stood when history was last pruned, here or at the peers that we copied it from.
fn shown_by_history(cx: &Context) -> Epoch {
    let (origin, applied) = (cx.ledger.origin(), cx.ledger.applied());
    match cx.ledger.metadata().oldest - 1 {
        pruned if pruned > origin => applied.min(pruned + cx.charter.retention_at(applied)),
        _ => origin,
    }
}

impl Epochs {
    pub fn prune_history(&mut self, cx: &mut Context) {
        let (pruning, applied) = (&mut self.pruning, cx.ledger.applied());
        let step = cx.charter.retention_at(applied) / PRUNING_STEPS;
        let through = cx.charter.expired_through(pruning.epoch(cx));
        let shards = cx.charter.placing_in(through).shards();
        let others = Vec::from_iter(shards.filter(|shard| *shard != cx.me.shard));
        // Another shard may need our receipts to decide its own transactions, until it has sealed them.
        let everywhere = others.iter().map(|it| pruning.sealed_by(*it)).fold(applied, Epoch::min);
        // A peer that lacks a seal which we have pruned must copy all data. That takes 3 honest sources,
        // and one may be down.
        let shared = cx.peers.applied_by(OVERLAP).unwrap_or_default();
        let through = pruning.prunable(cx, through.min(everywhere).min(shared));
        let through = cx.spared_by_replacement(through);
        if through >= cx.ledger.metadata().oldest + step && through > Epoch(0) {
            cx.events.note(Event::HistoryPruned);
            cx.ledger.drop_history_before(through + 1);
        }

        // Others are asked once in a step, and have another in which to answer.
        let step = step.max(1);
        pruning.awaited = pruning.advance(cx, applied.min(everywhere + 2 * step)) - step;
        let seat = Seat::wrapping(cx.gate.hard_state().position.sequence);
        for shard in others.into_iter().filter(|it| pruning.sealed_by(*it) < pruning.awaited) {
            cx.effects.send(shard.replica(seat).into(), Request::NewestSeal { tag: 0 }.into());
        }
    }

    pub fn sealed_elsewhere(&self, shard: ShardId) -> Epoch {
        self.pruning.sealed_by(shard)
    }

    pub fn on_foreign_seal(&mut self, cx: &mut Context, seal: Seal) {
        super::elders::on_seal(cx, &seal);
        let (shard, epoch) = (seal.report.shard, seal.report.epoch);
        let is_news = self.pruning.sealed_by(shard) < epoch.min(self.pruning.awaited);
        if is_news && seal.verify(&mut cx.verifier).is_ok() {
            self.pruning.sealed_elsewhere.insert(shard, epoch);
        }
    }
}
