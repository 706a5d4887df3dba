//! What is kept of sealed epochs: answering from it, and pruning it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Decision, Epoch, Header, Message, Receipt, Refusal, Reply, Request, Seal, SealedIds,
    Seat, ShardId, Stamp, Subject, Tag, Timestamp, TransactionId, decode_stored,
};

use crate::errands::Finding;
use crate::rows::{self, History};
use crate::{Change, Event, Replica, Store};

/// Epochs whose Merkle trees are kept in memory.
const REMEMBERED_EPOCHS: usize = 8;

/// The most questions that wait for one epoch to be read back.
const RECALL_ASKERS: usize = 256;

/// What it costs to read and hash one header, in bytes of reading.
const HEADER_WORK_BYTES: usize = 512;

/// History is pruned in steps of this fraction of the retention period.
const PRUNING_STEPS: u64 = 16;

#[derive(Default)]
pub(crate) struct Archive {
    remembered: VecDeque<(Seal, Arc<SealedIds>)>,
    /// The epochs that an errand is reading back, and who has asked about what in each.
    recalling: BTreeMap<Epoch, Vec<(Address, TransactionId)>>,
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

    fn receipt(&self, epoch: Epoch, id: TransactionId) -> Option<Reply> {
        let (seal, ids) = self.remembered.iter().find(|(seal, _)| seal.report.epoch == epoch)?;
        let receipt = Receipt { seal: seal.clone(), membership: ids.membership(id) };
        Some(Reply::Sealed { id, receipt: Box::new(receipt) })
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn answer_from_seal(
        &mut self,
        from: Address,
        header: &Header,
    ) -> Result<(), Refusal> {
        let epoch = self.epoch_of(header.stamp());
        if let Some(reply) = self.archive.receipt(epoch, header.id()) {
            self.events.note(Event::AnsweredFromSeal);
            self.effects.reply(from, reply);
            return Ok(());
        }
        if !self.archive.recalling.contains_key(&epoch) {
            self.read_headers(from, epoch, move |headers| {
                Finding::Ids(epoch, SealedIds::new(headers.iter().map(Header::id)))
            })?;
        }
        let askers = self.archive.recalling.entry(epoch).or_default();
        if askers.len() == RECALL_ASKERS {
            return Err(Refusal::Throttled);
        }
        askers.push((from, header.id()));
        Ok(())
    }

    /// Answers those who were waiting for an epoch's ids. If it was pruned meanwhile, they ask again.
    pub(crate) fn on_recalled(&mut self, epoch: Epoch, ids: SealedIds) {
        let askers = self.archive.recalling.remove(&epoch).unwrap_or_default();
        let Some(seal) = self.sealed_with(epoch) else { return };
        if !ids.matches(&seal.report) {
            return self.ledger.condemn("an epoch's headers do not match its seal");
        }
        self.archive.remember(seal, Arc::new(ids));
        for (asker, id) in askers {
            self.events.note(Event::AnsweredFromSeal);
            self.effects.reply(asker, self.archive.receipt(epoch, id).expect("just remembered"));
        }
    }

    /// Tells whoever is still waiting on a transaction what its seal says.
    pub(crate) fn send_receipts(&mut self, stamp: Stamp) {
        let transaction = &self.transactions[&stamp];
        for asker in transaction.pending.vote_askers.iter().chain(&transaction.pending.ack_askers) {
            if let Some(reply) = self.archive.receipt(self.charter.epoch_of(stamp.ts), stamp.id) {
                self.effects.reply(*asker, reply);
            }
        }
    }

    pub(crate) fn on_find_header(
        &mut self,
        from: Address,
        tag: Tag,
        stamp: Stamp,
    ) -> Result<(), Refusal> {
        let committed = self.find(stamp).filter(|known| known.outcome == Some(Decision::Commit));
        if let Some(header) = committed.map(|known| known.header.clone()) {
            self.send_header(from, tag, Some(header));
            return Ok(());
        }
        self.read_headers(from, self.epoch_of(stamp), move |headers| {
            let header = headers.into_iter().find(|header| header.stamp() == stamp);
            Finding::Header { from, tag, header }
        })
    }

    pub(crate) fn send_header(&mut self, to: Address, tag: Tag, header: Option<Header>) {
        let not_kept = Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotKept };
        self.effects.reply(to, header.map_or(not_kept, |header| Reply::Header { tag, header }));
    }

    /// The seal of an epoch that is in the history.
    pub(crate) fn sealed_with(&self, epoch: Epoch) -> Option<Seal> {
        match self.ledger.get(None, &rows::history(epoch, 0))? {
            History::Seal(seal) => Some(seal),
            History::Slice { .. } => None,
        }
    }

    /// A row that does not decode is left out, and then the rest do not match their seal.
    fn read_headers(
        &mut self,
        from: Address,
        epoch: Epoch,
        conclude: impl FnOnce(Vec<Header>) -> Finding + Send + 'static,
    ) -> Result<(), Refusal> {
        if epoch > self.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        if epoch < self.ledger.mark.oldest.max(Epoch(1)) {
            return Err(Refusal::NotKept);
        }
        self.send_on_errand(from.party(), self.ledger.applied(), move |snapshot| {
            let mut all = Vec::new();
            snapshot.scan(&rows::history(epoch, 1), &rows::history(epoch + 1, 0), &mut |_, row| {
                if let Ok(History::Slice { headers, .. }) = decode_stored(row) {
                    all.extend(headers);
                }
                ControlFlow::Continue(())
            });
            let work_bytes = (1 + all.len()) * HEADER_WORK_BYTES;
            (conclude(all), work_bytes)
        })
    }

    /// Prunes what is past the retention period. Another shard may need our receipts to decide its
    /// own transactions, so we first make sure that every shard has sealed those epochs.
    pub(crate) fn prune_history(&mut self) {
        // The proof of a change to the charter may need our receipt too, and all would stop without it.
        if self.amending.awaits_proof() {
            return;
        }
        let retention = u64::from(self.charter.timing().retention_epochs);
        // Peers that lack a seal which we have pruned must copy, and that takes 2 honest sources.
        let shared = self.peers.applied_by(OVERLAP - 1).unwrap_or_default();
        let expired = shared.min(self.ledger.applied() - retention);
        let oldest = self.ledger.mark.oldest;
        if self.archive.awaited < oldest.max(Epoch(1)) {
            let is_due = expired >= oldest + retention / PRUNING_STEPS && expired > Epoch(0);
            if !is_due || self.now < self.archive.next_step_at {
                return;
            }
            // After an outage, days of epochs are sealed in minutes. Clients and peers that were
            // down too still need what came before, so pruning goes at most at twice time's pace.
            let step = (retention / PRUNING_STEPS).max(1);
            self.archive.awaited = expired.min(oldest + 2 * step);
            self.archive.next_step_at = self.now + self.charter.timing().epoch() * step as u32;
        }
        let through = self.archive.awaited;
        let is_behind = |shard: &ShardId| {
            *shard != self.me.shard && self.archive.sealed_elsewhere.get(shard) < Some(&through)
        };
        let behind: Vec<ShardId> = self.charter.shards().filter(is_behind).collect();
        if behind.is_empty() && through <= expired {
            self.events.note(Event::HistoryPruned);
            self.drop_history_before(through + 1);
        }
        let seat = Seat::wrapping(self.standing().position.sequence);
        for shard in behind {
            let request = Message::Request(Request::NewestSeal { tag: 0 });
            self.effects.send(Address::Replica(shard.replica(seat)), request);
        }
    }

    pub(crate) fn drop_history_before(&mut self, oldest: Epoch) {
        self.ledger.mark.oldest = oldest;
        let (from, before) = (rows::start(rows::HISTORY), rows::history(oldest, 0));
        self.ledger.write(vec![Change::DeleteRange { from, before }]);
    }

    pub(crate) fn on_foreign_seal(&mut self, seal: Seal) {
        let (shard, epoch) = (seal.report.shard, seal.report.epoch);
        let known = self.archive.sealed_elsewhere.get(&shard);
        let is_news = known < Some(&epoch.min(self.archive.awaited));
        if is_news && seal.verify(&mut self.verifier).is_ok() {
            self.archive.sealed_elsewhere.insert(shard, epoch);
        }
    }
}
