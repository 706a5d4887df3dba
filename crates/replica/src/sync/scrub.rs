//! Looking for silent corruption, a page at a time, by comparing the store with the peers'.

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{
    Digest, Epoch, PageQuery, Party, Peer, Phase, ReplicaId, Selection, Tag, Tally, Timestamp,
};

use super::Syncer;
use super::page_server::Purpose;
use crate::context::Context;
use crate::io::Event;
use crate::state::page_format::Cut;

/// Epochs between pages. At a megabyte a page, a terabyte takes about three weeks.
const EPOCHS_PER_PAGE: u32 = 2;

/// The peers that must agree against a page. A liar, an altered row and a copy of that are too few.
const CONDEMNING: usize = VOUCH + 2;

#[derive(Default)]
pub(super) struct Scrub {
    /// What the store held when we first served. A later seal shows that peers have the same history.
    first: Option<Epoch>,
    next_at: Timestamp,
    check: Option<Check>,
}

struct Check {
    tag: Tag,
    query: PageQuery,
    ours: Digest,
    theirs: Tally<Digest>,
    asked_all: bool,
    next: Option<Selection>,
}

fn oldest_kept_by_all(cx: &Context, at: Epoch) -> Epoch {
    cx.ledger.metadata().oldest.max(cx.peers.oldest_kept(at))
}

impl Syncer {
    pub fn scrub(&mut self, cx: &mut Context) {
        if cx.now < self.scrub.next_at || cx.phase() != Phase::Serving {
            return;
        }
        self.scrub.next_at = cx.now + cx.charter.timing().epoch() * EPOCHS_PER_PAGE;
        let at = cx.ledger.applied().min(cx.peers.applied_by(VOUCH + 1).unwrap_or_default());
        if at <= *self.scrub.first.get_or_insert(cx.ledger.applied()) {
            return;
        }
        let oldest = oldest_kept_by_all(cx, at);
        let selection = match cx.ledger.metadata().scrubbing.clone() {
            None => Selection::Data { after: None },
            Some(Selection::History { epoch, .. }) if epoch < oldest => {
                Selection::History { epoch: oldest, row: 0 }
            }
            Some(selection) => selection,
        };
        let (us, query) = (Party::Replica(cx.me), PageQuery { at, selection });
        // If it cannot be had now, it is tried again at the next turn.
        let _ = self.order_page(cx, us, query.clone(), Purpose::Scrub(query));
    }

    /// Asks our peers about a page that we have cut.
    pub(super) fn compare_page(&mut self, cx: &mut Context, query: PageQuery, page: Cut) {
        let next = match query.selection {
            _ if page.more => page.rest,
            Selection::Data { .. } => {
                Some(Selection::History { epoch: oldest_kept_by_all(cx, query.at), row: 0 })
            }
            _ => None,
        };

        // The first to agree with us may be the liar. The rest are asked only if those two do not.
        let tag = self.fresh_tag();
        let asked_all = self.scrub.check.is_some();
        let (turn, count) =
            (tag as usize % (REPLICAS - 1), if asked_all { REPLICAS - 1 } else { VOUCH });
        let peers = Vec::from_iter(cx.me.peers());
        for peer in peers.into_iter().cycle().skip(turn).take(count) {
            cx.effects.tell(peer, Peer::WantPage { tag, query: query.clone(), full: false });
        }
        let (ours, theirs) = (page.digest, Tally::default());
        self.scrub.check = Some(Check { tag, query, ours, theirs, asked_all, next });
    }

    pub(super) fn on_scrub_answer(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        tag: Tag,
        digest: Option<Digest>,
    ) {
        let Some(check) = self.scrub.check.as_mut().filter(|check| check.tag == tag) else {
            return;
        };
        match digest {
            Some(digest) => check.theirs.insert(peer.seat, digest),
            None => check.theirs.remove(peer.seat),
        };
        if check.theirs.count(|theirs| *theirs == check.ours) >= VOUCH {
            cx.events.note(Event::PageScrubbed);
            cx.ledger.set_scrubbing(self.scrub.check.take().and_then(|check| check.next));
        } else if check.theirs.agreed_by(CONDEMNING).is_some() {
            cx.ledger.condemn("four peers agree on a page that differs from ours");
        } else if digest != Some(check.ours) && !std::mem::replace(&mut check.asked_all, true) {
            for other in cx.me.peers().filter(|other| *other != peer) {
                cx.effects
                    .tell(other, Peer::WantPage { tag, query: check.query.clone(), full: false });
            }
        }
    }
}
