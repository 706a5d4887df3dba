//! What is kept of sealed epochs: answering from it, and pruning it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Epoch, Header, Message, Party, Receipt, Refusal, Reply, Request, Seal, SealedIds,
    Seat, ShardId, Timestamp, TransactionId,
};

use super::Epochs;
use super::headers::read_headers;
use crate::context::{Context, Finding};
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::table::Entry;

/// Epochs whose Merkle trees are kept in memory.
const REMEMBERED_EPOCHS: usize = 8;

/// The most questions of one party's that wait for epochs to be read back.
const RECALL_QUESTIONS: usize = 256;

/// History is pruned in steps of this fraction of the retention period.
const PRUNING_STEPS: u64 = 16;

#[derive(Default)]
pub(super) struct Archive {
    remembered: VecDeque<(Seal, Arc<SealedIds>)>,
    /// The epochs that are being read back, and who has asked about what in each.
    recalling: BTreeMap<Epoch, Vec<(Address, TransactionId)>>,
    /// How many of those questions are each party's.
    questions: BTreeMap<Party, usize>,
    /// The newest seal that we have seen of each other shard.
    sealed_elsewhere: BTreeMap<ShardId, Epoch>,
    /// The epoch that we are waiting for other shards to seal, in order to prune.
    awaited: Epoch,
    next_step_at: Timestamp,
}

impl Archive {
    pub fn remember(&mut self, seal: Seal, ids: Arc<SealedIds>) {
        self.remembered.truncate(REMEMBERED_EPOCHS - 1);
        self.remembered.push_front((seal, ids));
    }

    /// Tells whoever is still waiting on a transaction what its seal says.
    pub fn send_receipts(&self, cx: &mut Context, transaction: &Entry) {
        let stamp = transaction.stamp;
        for asker in transaction.askers.iter().filter(|_| transaction.lock != Lock::Committed) {
            if let Some(reply) = self.receipt(cx.epoch_of(stamp), stamp.id) {
                cx.effects.reply(asker, reply);
            }
        }
    }

    fn receipt(&self, epoch: Epoch, id: TransactionId) -> Option<Reply> {
        let (seal, ids) = self.remembered.iter().find(|(seal, _)| seal.report.epoch == epoch)?;
        let receipt = Receipt { seal: seal.clone(), membership: ids.membership(id) };
        Some(Reply::Sealed { id, receipt: Box::new(receipt) })
    }
}

impl Epochs {
    pub fn answer_from_seal(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
    ) -> Result<(), Refusal> {
        let epoch = cx.epoch_of(header.stamp());
        if let Some(reply) = self.archive.receipt(epoch, header.id()) {
            cx.events.note(Event::AnsweredFromSeal);
            cx.effects.reply(from, reply);
            return Ok(());
        }
        let questions = self.archive.questions.entry(from.party()).or_default();
        if *questions == RECALL_QUESTIONS {
            return Err(Refusal::Throttled);
        }
        if !self.archive.recalling.contains_key(&epoch) {
            let wants_writers = |_: &[Header]| false;
            read_headers(cx, from, epoch, wants_writers, move |headers, _| {
                Finding::Ids(epoch, SealedIds::new(headers.iter().map(Header::id)))
            })?;
        }
        *questions += 1;
        self.archive.recalling.entry(epoch).or_default().push((from, header.id()));
        Ok(())
    }

    /// Answers those who were waiting for an epoch's ids. If it was pruned meanwhile, they ask again.
    pub fn on_recalled(&mut self, cx: &mut Context, epoch: Epoch, ids: SealedIds) {
        let askers = self.archive.recalling.remove(&epoch).unwrap_or_default();
        for (asker, _) in &askers {
            *self.archive.questions.entry(asker.party()).or_default() -= 1;
        }
        let Some(seal) = cx.ledger.seal_of(epoch) else { return };
        if !ids.matches(&seal.report) {
            return cx.ledger.condemn("an epoch's headers do not match its seal");
        }
        self.archive.remember(seal, Arc::new(ids));
        for (asker, id) in askers {
            cx.events.note(Event::AnsweredFromSeal);
            cx.effects.reply(asker, self.archive.receipt(epoch, id).expect("just remembered"));
        }
    }

    /// Prunes what is past the retention period. Another shard may need our receipts to decide its
    /// own transactions, so we first make sure that every shard has sealed those epochs.
    pub fn prune_history(&mut self, cx: &mut Context) {
        let retention = cx.charter.retention_at(cx.ledger.applied());
        // A peer that lacks a seal which we have pruned must copy all data. That takes 3 honest sources,
        // and one may be down.
        let shared = cx.peers.applied_by(OVERLAP).unwrap_or_default();
        let expired = cx.prunable(shared.min(cx.charter.expired_through(cx.ledger.applied())));
        let oldest = cx.ledger.metadata().oldest;
        if self.archive.awaited < oldest.max(Epoch(1)) {
            let is_due = expired >= oldest + retention / PRUNING_STEPS && expired > Epoch(0);
            if !is_due || cx.now < self.archive.next_step_at {
                return;
            }
            // After an outage, days of epochs are sealed in minutes. Clients and peers that were
            // down too still need what came before, so pruning goes at most at twice time's pace.
            let step = (retention / PRUNING_STEPS).max(1);
            self.archive.awaited = expired.min(oldest + 2 * step);
            self.archive.next_step_at = cx.now + cx.charter.timing().epoch() * step as u32;
        }
        let through = self.archive.awaited;
        let is_behind = |shard: &ShardId| {
            *shard != cx.me.shard && self.archive.sealed_elsewhere.get(shard) < Some(&through)
        };
        let behind: Vec<ShardId> =
            cx.charter.placing_in(through).shards().filter(is_behind).collect();
        if behind.is_empty() && through <= expired {
            cx.events.note(Event::HistoryPruned);
            cx.ledger.drop_history_before(through + 1);
        }
        let seat = Seat::wrapping(cx.gate.hard_state().position.sequence);
        for shard in behind {
            let request = Message::Request(Request::NewestSeal { tag: 0 });
            cx.effects.send(Address::Replica(shard.replica(seat)), request);
        }
    }

    pub fn on_foreign_seal(&mut self, cx: &mut Context, seal: Seal) {
        super::elders::on_seal(cx, &seal);
        let (shard, epoch) = (seal.report.shard, seal.report.epoch);
        let known = self.archive.sealed_elsewhere.get(&shard);
        let is_news = known < Some(&epoch.min(self.archive.awaited));
        if is_news && seal.verify(&mut cx.verifier).is_ok() {
            self.archive.sealed_elsewhere.insert(shard, epoch);
        }
    }
}
