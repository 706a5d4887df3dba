//! Cutting pages for peers, auditors and the scrub.

use std::collections::BTreeMap;

use ledgerline_protocol::{PageQuery, Party, Peer, Refusal, ReplicaId, Selection, Tag, encode};

use super::Syncer;
use super::audit::Tallying;
use crate::context::{Context, Finding};
use crate::state::page_format::{self, Cut};

pub(super) enum Purpose {
    Peer { peer: ReplicaId, tag: Tag, full: bool },
    Audit(Tallying),
    Scrub(PageQuery),
}

/// The pages that the store is cutting, by number.
#[derive(Default)]
pub(super) struct Orders {
    purposes: BTreeMap<u64, Purpose>,
    next: u64,
}

impl Syncer {
    pub fn on_want_page(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        tag: Tag,
        query: PageQuery,
        full: bool,
    ) {
        let purpose = Purpose::Peer { peer, tag, full };
        // A query is held until its page is cut, and a liar's keys can be as long as a frame.
        let is_small = encode(&query).len() <= page_format::PAGE_BYTES;
        if !is_small || self.order_page(cx, Party::Replica(peer), query, purpose).is_err() {
            cx.effects.tell(peer, Peer::NoPage { tag });
        }
    }

    pub(super) fn order_page(
        &mut self,
        cx: &mut Context,
        payer: Party,
        query: PageQuery,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        if query.at > cx.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        let is_pruned = |epoch| epoch < cx.ledger.oldest_at(query.at);
        if !cx.ledger.has_snapshot(query.at)
            || matches!(query.selection, Selection::History { epoch, .. } if is_pruned(epoch))
        {
            return Err(Refusal::NotKept);
        }
        let (order, is_to_send) =
            (self.orders.next, matches!(purpose, Purpose::Peer { full: true, .. }));
        // A peer checks the documents that it is sent. The scrub and an audit get only a digest, so we
        // check for them, and a page that fails gets a digest that no sound replica has.
        let is_to_check = !matches!(purpose, Purpose::Peer { .. });
        let (chain, shard) = (cx.charter.clone(), cx.me.shard);
        cx.read_in_background(payer, query.at, move |snapshot| {
            let page = page_format::cut(snapshot, &query, chain.owned_in(query.at, shard));
            let work_bytes = page_format::work_bytes(&page);
            let is_rotten = is_to_check && !page_format::documents_hold(&page);
            let cut = Cut {
                digest: if is_rotten { page.digest() } else { page_format::digest(&page) },
                rest: page_format::continuation(&page).filter(|_| page.more),
                more: page.more,
                rows: page.rows.len(),
                work_bytes,
                page: is_to_send.then_some(page),
            };
            (Finding::Page(order, cut), work_bytes)
        })?;
        self.orders.purposes.insert(order, purpose);
        self.orders.next += 1;
        Ok(())
    }

    pub fn deliver_page(&mut self, cx: &mut Context, order: u64, cut: Cut) {
        match self.orders.purposes.remove(&order).expect("it was ordered") {
            Purpose::Peer { peer, tag, .. } => {
                cx.effects.tell(peer, Peer::Page { tag, digest: cut.digest, page: cut.page });
            }
            Purpose::Audit(tallying) => self.tally_page(cx, order, tallying, cut),
            Purpose::Scrub(query) => self.compare_page(cx, query, cut),
        }
    }
}
