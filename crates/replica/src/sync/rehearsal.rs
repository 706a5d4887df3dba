//! **Invariant: damaged files give up their room only once peers have given every page that is to replace them.**
//!
//! A peer finds its own damage only when it reads it, so its beacon proves nothing. A copy that has no room beside
//! the damaged files is therefore rehearsed: each page is fetched and vouched for as usual, and then dropped.
//!
//! However many replicas repair at once, the sources of the last one to fetch a page still have it, in their stores
//! or in damaged files that only a later rehearsal could release.

use ledgerline_protocol::{Epoch, Page, PageQuery, Selection};

use super::history_cursor::HistoryCursor;
use super::key_ranges::CopyRanges;
use crate::context::{Context, PAGES_AT_ONCE};
use crate::state::page_format;

pub(super) struct Rehearsal {
    /// The damaged files have nothing that was sealed after this. No page of an earlier snapshot counts.
    pub through: Epoch,
    pub ranges: CopyRanges,
    pub history: HistoryCursor,
}

impl Rehearsal {
    pub fn new(cx: &Context) -> Rehearsal {
        let first = cx.ledger.origin() + 1;
        Rehearsal {
            through: cx.sealed().max(first),
            ranges: CopyRanges::all_after(None),
            history: HistoryCursor::start_of(first),
        }
    }

    pub fn is_over(&self) -> bool {
        self.ranges.cursors().next().is_none() && self.history.epoch > self.through
    }

    /// The next page of history, for peers that have `kept` it from that epoch. None may be on its way.
    pub fn next_history(&mut self, kept: Epoch) -> Option<Selection> {
        if self.history.epoch < kept {
            self.history = HistoryCursor::start_of(kept);
        }
        (self.history.epoch <= self.through).then(|| self.history.selection())
    }

    /// Takes note of a page that has been vouched for.
    pub fn pass(&mut self, cx: &Context, query: &PageQuery, page: &Page) {
        if let Selection::Data { after } = &query.selection {
            self.ranges.advance(after, page_format::ends(page), PAGES_AT_ONCE);
        } else {
            self.history = self.history.after(page, cx, query.at).expect("the page is as sealed");
        }
    }
}
