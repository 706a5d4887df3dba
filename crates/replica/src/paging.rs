//! Cutting pages for peers, auditors and the scrub.

use ledgerline_protocol::{
    Digest, Page, PageQuery, Party, Peer, Refusal, ReplicaId, Selection, Tag,
};

use crate::auditing::Tallying;
use crate::errands::Finding;
use crate::{Replica, Store, pages};

pub(crate) enum Purpose {
    Peer { peer: ReplicaId, tag: Tag, full: bool },
    Audit(Tallying),
    Scrub(PageQuery),
}

/// A page that has been cut.
pub(crate) struct Cut {
    pub digest: Digest,
    /// What selects the next page, if there is one.
    pub rest: Option<Selection>,
    pub more: bool,
    /// Only if it is to be sent.
    page: Option<Page>,
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_want_page(&mut self, peer: ReplicaId, tag: Tag, query: PageQuery, full: bool) {
        let purpose = Purpose::Peer { peer, tag, full };
        if self.order_page(Party::Replica(peer), query, purpose).is_err() {
            self.effects.tell(peer, Peer::NoPage { tag });
        }
    }

    pub(crate) fn order_page(
        &mut self,
        payer: Party,
        query: PageQuery,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        if query.at > self.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        let is_pruned = |epoch| epoch < self.ledger.oldest_at(query.at);
        if !self.ledger.has_snapshot(query.at)
            || matches!(query.selection, Selection::History { epoch, .. } if is_pruned(epoch))
        {
            return Err(Refusal::NotKept);
        }
        self.send_on_errand(payer, query.at, move |snapshot| {
            let page = pages::cut(snapshot, &query);
            let work_bytes = pages::work_bytes(&page);
            let cut = Cut {
                digest: pages::digest(&page),
                rest: pages::continuation(&page).filter(|_| page.more),
                more: page.more,
                page: matches!(purpose, Purpose::Peer { full: true, .. }).then_some(page),
            };
            (Finding::Page(purpose, cut), work_bytes)
        })
    }

    pub(crate) fn deliver_page(&mut self, purpose: Purpose, cut: Cut) {
        match purpose {
            Purpose::Peer { peer, tag, .. } => {
                self.effects.tell(peer, Peer::Page { tag, digest: cut.digest, page: cut.page });
            }
            Purpose::Audit(tallying) => self.tally_page(tallying, cut),
            Purpose::Scrub(query) => self.compare_page(query, cut),
        }
    }
}
