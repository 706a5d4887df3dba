//! Serving receipts in bulk. Every member's mirror asks about each new epoch, which is read once for all of them.

use std::collections::VecDeque;

use ledgerline_protocol::{
    Address, Epoch, Header, Membership, Receipts, ReceiptsQuery, Refusal, Reply, Seal, SealedIds,
    Sought, Subject, Tag,
};

use super::headers::{may_see, read_headers};
use crate::context::{Context, Finding};
use crate::state::Writers;

/// Epochs whose headers are kept in memory, once someone has asked about them.
const CACHED_EPOCHS: usize = 8;

/// What it costs to build and send one receipt, in bytes of reading.
const RECEIPT_WORK_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(crate) struct ReceiptCache(VecDeque<SealedEpoch>);

struct SealedEpoch {
    seal: Seal,
    ids: SealedIds,
    /// In the order of their ids.
    headers: Vec<Header>,
    writers: Writers,
}

impl ReceiptCache {
    pub fn on_query(
        &self,
        cx: &mut Context,
        from: Address,
        tag: Tag,
        query: ReceiptsQuery,
    ) -> Result<(), Refusal> {
        cx.require_work_budget(from)?;
        cx.spend_work(from.party(), (1 + query.sought.len()) * RECEIPT_WORK_BYTES);
        if self.get(query.epoch).is_some() {
            self.answer(cx, from, tag, &query);
            return Ok(());
        }
        let wants_writers = |_: &[Header]| true;
        read_headers(cx, from, query.epoch, wants_writers, move |mut headers, writers| {
            headers.sort_unstable_by_key(Header::id);
            let ids = SealedIds::new(headers.iter().map(Header::id));
            Finding::Receipts { from, tag, query, read: (ids, headers, writers) }
        })
    }

    /// Takes the epoch that was read for `query`. It does not match its seal if it was pruned meanwhile, or is damaged.
    pub fn on_read(
        &mut self,
        cx: &mut Context,
        from: Address,
        tag: Tag,
        query: &ReceiptsQuery,
        (ids, headers, writers): (SealedIds, Vec<Header>, Writers),
    ) {
        if self.get(query.epoch).is_none()
            && let Some(seal) = cx.ledger.seal_of(query.epoch).filter(|it| ids.matches(&it.report))
        {
            self.0.truncate(CACHED_EPOCHS - 1);
            self.0.push_front(SealedEpoch { seal, ids, headers, writers });
        }
        self.answer(cx, from, tag, query);
    }

    fn get(&self, epoch: Epoch) -> Option<&SealedEpoch> {
        self.0.iter().find(|it| it.seal.report.epoch == epoch)
    }

    fn answer(&self, cx: &mut Context, to: Address, tag: Tag, query: &ReceiptsQuery) {
        let reply = match self.get(query.epoch).and_then(|epoch| epoch.receipts(cx, to, query)) {
            Some(receipts) => Reply::Receipts { tag, receipts: Box::new(receipts) },
            None => Reply::Refused { subject: Subject::Tag(tag), refusal: Refusal::NotKept },
        };
        cx.effects.reply(to, reply);
    }
}

impl SealedEpoch {
    fn receipts(&self, cx: &Context, asker: Address, query: &ReceiptsQuery) -> Option<Receipts> {
        let committed = query.sought.iter().map(|sought| {
            let stamp = sought.stamp();
            let Membership::In(path) = self.ids.membership(stamp.id) else { return None };
            let header = &self.headers[path.index as usize];
            let is_entitled = match sought {
                Sought::Known(_) => true,
                Sought::Writer { key, .. } => {
                    may_see(cx, asker, header, self.writers.has(key, header).then_some(key))
                }
            };
            (is_entitled && header.ts() == stamp.ts).then(|| (header.clone(), path))
        });
        Some(Receipts { seal: self.seal.clone(), committed: committed.collect::<Option<_>>()? })
    }
}
