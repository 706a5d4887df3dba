//! Cutting pages for peers, auditors and the scrub, away from the tick.
//!
//! A page is thousands of rows, and in a large store each may have to come from the disk.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use ledgerline_protocol::{
    Digest, Page, PageQuery, Party, Peer, Refusal, ReplicaId, Selection, Tag,
};

use crate::auditing::Tallying;
use crate::catching_up::PAGES_AT_ONCE;
use crate::{Replica, Snapshot, Store, pages};

/// The pages that one peer may have waiting: those of a catch-up, each asked for twice, and its
/// scrub's. A member may have one.
const PAGES_FOR_A_PEER: usize = 2 * PAGES_AT_ONCE + 1;

/// How often to look for pages that are ready, if nothing else causes a tick.
const POLL: Duration = Duration::from_millis(2);

pub(crate) enum Purpose {
    Peer { peer: ReplicaId, tag: Tag, full: bool },
    Audit(Tallying),
    Scrub(PageQuery),
}

/// What is worth knowing of a page without its rows.
pub(crate) struct Summary {
    pub digest: Digest,
    /// What selects the next page, if there is one.
    pub rest: Option<Selection>,
    pub more: bool,
    work_bytes: usize,
}

struct Ready {
    payer: Party,
    purpose: Purpose,
    summary: Summary,
    /// Only if it is to be sent.
    page: Option<Page>,
}

pub(crate) struct Paging {
    /// How many pages each party has ordered and not yet paid for. This bounds the channel.
    ordered: BTreeMap<Party, usize>,
    done: Sender<Ready>,
    ready: Receiver<Ready>,
}

impl Default for Paging {
    fn default() -> Paging {
        let (done, ready) = channel();
        Paging { ordered: BTreeMap::new(), done, ready }
    }
}

fn prepare(snapshot: &dyn Snapshot, query: &PageQuery, payer: Party, purpose: Purpose) -> Ready {
    let page = pages::cut(snapshot, query);
    let summary = Summary {
        digest: pages::digest(&page),
        rest: pages::continuation(&page).filter(|_| page.more),
        more: page.more,
        work_bytes: pages::work_bytes(&page),
    };
    let is_sent = matches!(purpose, Purpose::Peer { full: true, .. });
    Ready { payer, purpose, summary, page: is_sent.then_some(page) }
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
        let is_peer = matches!(payer, Party::Replica(peer) if peer != self.me);
        let most = if is_peer { PAGES_FOR_A_PEER } else { 1 };
        let is_full = self.paging.ordered.get(&payer) >= Some(&most);
        if is_full || !self.budgets.may_ask_for_work(payer, self.now) {
            return Err(Refusal::Throttled);
        }
        if query.at > self.ledger.applied() {
            return Err(Refusal::NotReady);
        }
        let is_pruned = |epoch| epoch < self.ledger.oldest_at(query.at);
        if !self.ledger.has_snapshot(query.at)
            || matches!(query.selection, Selection::History { epoch, .. } if is_pruned(epoch))
        {
            return Err(Refusal::NotKept);
        }
        *self.paging.ordered.entry(payer).or_default() += 1;
        let (at, done) = (query.at, self.paging.done.clone());
        // If no one receives it, the replica has stopped.
        let errand = move |it: &dyn Snapshot| drop(done.send(prepare(it, &query, payer, purpose)));
        self.ledger.store.read_aside(at, Box::new(errand));
        Ok(())
    }

    pub(crate) fn deliver_pages(&mut self) {
        while let Ok(Ready { payer, purpose, summary, page }) = self.paging.ready.try_recv() {
            *self.paging.ordered.entry(payer).or_default() -= 1;
            self.budgets.spend_work(payer, self.now, summary.work_bytes);
            match purpose {
                Purpose::Peer { peer, tag, .. } => {
                    self.effects.tell(peer, Peer::Page { tag, digest: summary.digest, page });
                }
                Purpose::Audit(tallying) => self.tally_page(tallying, summary),
                Purpose::Scrub(query) => self.compare_page(query, summary),
            }
        }
        self.paging.ordered.retain(|_, pages| *pages > 0);
        if !self.paging.ordered.is_empty() {
            self.wake_by(self.now + POLL);
        }
    }
}
