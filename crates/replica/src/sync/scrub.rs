//! Looking for silent corruption, a page at a time, by comparing the store with the peers'.

use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{
    Digest, Epoch, PageQuery, Party, Peer, Phase, ReplicaId, Selection, Tag, Tally, Timestamp,
};

use super::Syncer;
use super::page_server::Purpose;
use crate::context::Context;
use crate::io::Event;
use crate::state::page_format::Cut;

/// A page is followed by a rest of so many epochs, or of so long for each row, since it is rows that cost most.
const EPOCHS_PER_PAGE: u32 = 2;
const REST_FOR_A_ROW: Duration = Duration::from_millis(10);

/// But a large store gets less, down to one epoch, so that the scrub comes round in this time.
const ROUND: Duration = Duration::from_hours(21 * 24);

/// The history can grow faster than it is scrubbed. So it has a cursor of its own, and gets one page
/// after so many of the data, or after the data's last.
const DATA_PAGES_IN_A_ROW: u32 = 8;

/// The peers that must agree against a page. A liar, an altered row and a copy of that are too few.
const CONDEMNING: usize = VOUCH + 2;

#[derive(Default)]
pub(super) struct Scrub {
    /// What the store held when we first served. A later seal shows that peers have the same history.
    first: Option<Epoch>,
    /// When the last page was begun, and the next is due. That is never while one is being cut.
    began_at: Timestamp,
    next_at: Timestamp,
    check: Option<Check>,
    /// Where the history goes on. The data's cursor is in the store, since it must outlast restarts.
    history: Option<Selection>,
    /// The pages of data since the last of history.
    data_pages: u32,
}

struct Check {
    tag: Tag,
    query: PageQuery,
    ours: Digest,
    theirs: Tally<Digest>,
    asked_all: bool,
    next: Option<Selection>,
}

/// The time from one page to the next. The page gets no more than its share of a round.
fn rest_after(rows: usize, work_bytes: usize, store_bytes: u64, epoch: Duration) -> Duration {
    let share = work_bytes as f64 / (store_bytes + work_bytes as u64) as f64;
    let unhurried = (REST_FOR_A_ROW * rows as u32).max(epoch * EPOCHS_PER_PAGE);
    unhurried.min(ROUND.mul_f64(share)).max(epoch)
}

impl Scrub {
    fn take_turn(&mut self, cx: &Context, at: Epoch) -> Selection {
        let store = cx.ledger.metadata();
        if self.data_pages < DATA_PAGES_IN_A_ROW {
            self.data_pages += 1;
            let cursor = store.scrubbing.clone().filter(|it| matches!(it, Selection::Data { .. }));
            return cursor.unwrap_or(Selection::Data { after: None });
        }
        self.data_pages = 0;
        let oldest = store.oldest.max(cx.peers.oldest_kept(at));
        match self.history.clone() {
            None => Selection::History { epoch: oldest, row: 0 },
            // Pruning has overtaken it, and the rows that are about to go matter least.
            Some(Selection::History { epoch, .. }) if epoch < oldest => {
                Selection::History { epoch: Epoch(oldest.0.midpoint(at.0)), row: 0 }
            }
            Some(selection) => selection,
        }
    }
}

impl Syncer {
    pub fn scrub(&mut self, cx: &mut Context) {
        if cx.now < self.scrub.next_at || cx.phase() != Phase::Serving {
            return;
        }
        self.scrub.began_at = cx.now;
        self.scrub.next_at = cx.now + cx.charter.timing().epoch() * EPOCHS_PER_PAGE;
        let at = cx.ledger.applied().min(cx.peers.applied_by(VOUCH + 1).unwrap_or_default());
        if at <= *self.scrub.first.get_or_insert(cx.ledger.applied()) {
            return;
        }
        let selection = self.scrub.take_turn(cx, at);
        let (us, query) = (Party::Replica(cx.me), PageQuery { at, selection });
        // If it cannot be had now, it is tried again at the next turn.
        if self.order_page(cx, us, query.clone(), Purpose::Scrub(query)).is_ok() {
            self.scrub.next_at = Timestamp::NEVER;
        }
    }

    /// Asks our peers about a page that we have cut.
    pub(super) fn compare_page(&mut self, cx: &mut Context, query: PageQuery, page: Cut) {
        let (store_bytes, epoch) =
            (cx.ledger.store().space().used_bytes, cx.charter.timing().epoch());
        self.scrub.next_at =
            self.scrub.began_at + rest_after(page.rows, page.work_bytes, store_bytes, epoch);
        // The first to agree with us may be the liar. The rest are asked only if those two do not.
        let tag = self.fresh_tag();
        let asked_all = self.scrub.check.is_some();
        let (turn, count) =
            (tag as usize % (REPLICAS - 1), if asked_all { REPLICAS - 1 } else { VOUCH });
        let peers = Vec::from_iter(cx.me.peers());
        for peer in peers.into_iter().cycle().skip(turn).take(count) {
            cx.effects.tell(peer, Peer::WantPage { tag, query: query.clone(), full: false });
        }
        let (ours, theirs, next) = (page.digest, Tally::default(), page.rest);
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
            match (&check.query.selection, check.next.take()) {
                (Selection::History { .. }, next) => self.scrub.history = next,
                (_, next) => {
                    if next.is_none() {
                        self.scrub.data_pages = DATA_PAGES_IN_A_ROW;
                    }
                    cx.ledger.set_scrubbing(next);
                }
            }
            self.scrub.check = None;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::page_format::{PAGE_BYTES, PAGE_ROWS};

    /// Of a store that holds only rows of one size.
    fn round(store_bytes: u64, row_bytes: usize) -> Duration {
        let rows = PAGE_ROWS.min(PAGE_BYTES / row_bytes);
        let rest = rest_after(rows, rows * row_bytes, store_bytes, Duration::from_secs(1));
        rest.mul_f64(store_bytes as f64 / (rows * row_bytes) as f64)
    }

    #[test]
    fn a_small_store_is_scrubbed_at_leisure_and_a_large_one_in_time() {
        assert_eq!(round(300_000_000, 300).as_secs_f32(), 10_000.0);
        for (store_bytes, row_bytes) in [(300_000_000_000, 200), (1_800_000_000_000, 10_000)] {
            assert!((ROUND / 2..=ROUND).contains(&round(store_bytes, row_bytes)));
        }
    }
}
