//! Answering from what is kept of sealed epochs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_protocol::{
    Address, Epoch, Header, Party, Receipt, Refusal, Reply, Seal, SealedIds, TransactionId,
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

#[derive(Default)]
pub(super) struct Archive {
    remembered: VecDeque<(Seal, Arc<SealedIds>)>,
    /// The epochs that are being read back, and who has asked about what in each.
    recalling: BTreeMap<Epoch, Vec<(Address, TransactionId)>>,
    /// How many of those questions are each party's.
    questions: BTreeMap<Party, usize>,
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
}
