//! Looking for silent corruption, a page at a time, by comparing the store with the peers'.

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Digest, Epoch, PageQuery, Party, Peer, Phase, ReplicaId, Selection, Tag, Timestamp,
};

use crate::paging::{Cut, Purpose};
use crate::peers::BySeat;
use crate::{Event, Replica, Store};

/// Epochs between pages. At a megabyte a page, a terabyte takes about three weeks.
const EPOCHS_PER_PAGE: u32 = 2;

#[derive(Default)]
pub(crate) struct Scrubbing {
    next_at: Timestamp,
    check: Option<Check>,
}

struct Check {
    tag: Tag,
    query: PageQuery,
    ours: Digest,
    theirs: BySeat<Option<Digest>>,
    asked_all: bool,
    next: Option<Selection>,
}

impl<S: Store> Replica<S> {
    pub(crate) fn scrub(&mut self) {
        if self.now < self.scrubbing.next_at || self.phase() != Phase::Serving {
            return;
        }
        self.scrubbing.next_at = self.now + self.charter.timing().epoch() * EPOCHS_PER_PAGE;
        let at = self.ledger.applied().min(self.peers.applied_by(VOUCH + 1).unwrap_or_default());
        let oldest = self.oldest_kept_by_all(at);
        let selection = match self.ledger.mark.scrubbing.clone() {
            None => Selection::Data { after: None },
            Some(Selection::History { epoch, .. }) if epoch < oldest => {
                Selection::History { epoch: oldest, row: 0 }
            }
            Some(selection) => selection,
        };
        let query = PageQuery { at, selection };
        // If it cannot be had now, it is tried again at the next turn.
        let _ = self.order_page(Party::Replica(self.me), query.clone(), Purpose::Scrub(query));
    }

    fn oldest_kept_by_all(&self, at: Epoch) -> Epoch {
        self.ledger.mark.oldest.max(self.peers.oldest_kept(at))
    }

    /// Asks our peers about a page that we have cut.
    pub(crate) fn compare_page(&mut self, query: PageQuery, page: Cut) {
        let next = match query.selection {
            _ if page.more => page.rest,
            Selection::Data { .. } => {
                Some(Selection::History { epoch: self.oldest_kept_by_all(query.at), row: 0 })
            }
            _ => None,
        };

        // One peer that agrees with us makes two. The rest are asked only if it does not.
        let tag = self.catching_up.fresh_tag();
        let asked_all = self.scrubbing.check.is_some();
        let turn = tag as usize % self.me.peers().count();
        for (_, peer) in
            self.me.peers().enumerate().filter(|(number, _)| asked_all || *number == turn)
        {
            self.effects.tell(peer, Peer::WantPage { tag, query: query.clone(), full: false });
        }
        let (ours, theirs) = (page.digest, BySeat::default());
        self.scrubbing.check = Some(Check { tag, query, ours, theirs, asked_all, next });
    }

    pub(crate) fn on_scrub_answer(&mut self, peer: ReplicaId, tag: Tag, digest: Option<Digest>) {
        let Some(check) = self.scrubbing.check.as_mut().filter(|check| check.tag == tag) else {
            return;
        };
        check.theirs[peer.seat] = digest;
        if digest == Some(check.ours) {
            self.events.note(Event::PageScrubbed);
            self.ledger.mark.scrubbing = self.scrubbing.check.take().and_then(|check| check.next);
        } else if check.theirs.present().filter(|theirs| Some(**theirs) == digest).count() >= VOUCH
        {
            self.ledger.condemn("two peers agree on a page that differs from ours");
        } else if !std::mem::replace(&mut check.asked_all, true) {
            for other in self.me.peers().filter(|other| *other != peer) {
                self.effects
                    .tell(other, Peer::WantPage { tag, query: check.query.clone(), full: false });
            }
        }
    }
}
