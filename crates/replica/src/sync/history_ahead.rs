//! Asking for pages of history before the ones that lead to them have come.
//!
//! A page is checked from where the last one ended, and only that one says where the next begins. But a busy shard
//! writes about a page in each round trip, so one at a time would never catch up. We guess where later pages
//! begin, a little early, and keep them until the cursor gets there. A wrong guess costs a page, and nothing else.

use std::collections::BTreeMap;

use ledgerline_protocol::{Epoch, Page};

use crate::state::schema;

/// The most pages that are asked for ahead, or kept.
const PAGES_AHEAD: usize = 8;

/// Pages and epochs may be shorter or longer than the last by one part in so many, and leave no gap.
const MARGIN_ONE_IN: u32 = 8;

/// An epoch, and one of its rows.
pub(super) type Position = (Epoch, u32);

#[derive(Default)]
pub(super) struct HistoryAhead {
    /// By where they were asked from. Peers have vouched for them, and no seal has yet.
    pages: BTreeMap<Position, Page>,
    last_guess: Position,
    /// The rows of the last page, if that was full.
    page_rows: Option<u32>,
    /// The rows of the last epoch that has ended.
    epoch_rows: Option<u32>,
}

fn positions(page: &Page) -> impl DoubleEndedIterator<Item = Position> {
    page.rows.iter().filter_map(|(key, _)| schema::history_place(key))
}

impl HistoryAhead {
    /// Learns from a whole page how long the next are likely to be.
    pub fn measure(&mut self, page: &Page) {
        self.page_rows = page.more.then_some(page.rows.len() as u32);
        let mut neighbours = positions(page).zip(positions(page).skip(1));
        let last_of_epoch = neighbours.find(|(_, (_, row))| *row == 0).map(|((_, row), _)| row + 1);
        self.epoch_rows = last_of_epoch.or(self.epoch_rows);
    }

    /// Where to ask from next in the snapshot `at`, while so many guesses are `unanswered`.
    pub fn guess(&mut self, cursor: Position, at: Epoch, unanswered: usize) -> Option<Position> {
        let rows = self.page_rows.filter(|_| unanswered + self.pages.len() < PAGES_AHEAD)?;
        let (epoch, row) = self.last_guess.max(cursor);
        let row = row + rows - rows.div_ceil(MARGIN_ONE_IN).min(rows - 1);
        let guess = match self.epoch_rows.filter(|length| row >= *length) {
            Some(length) => {
                let rest = (row % length).saturating_sub(length / MARGIN_ONE_IN);
                (epoch + u64::from(row / length), rest)
            }
            None => (epoch, row),
        };
        (guess.0 <= at).then(|| self.last_guess = guess)?;
        Some(guess)
    }

    pub fn keep(&mut self, asked_from: Position, page: Page) {
        self.pages.insert(asked_from, page);
    }

    /// Whether a page that is kept may have the row at the `cursor`.
    pub fn may_have(&self, cursor: Position) -> bool {
        self.pages.first_key_value().is_some_and(|(from, _)| *from <= cursor)
    }

    /// What a page that is kept has from the `cursor` on. Those that end before it are dropped.
    pub fn take(&mut self, cursor: Position) -> Option<Page> {
        while self.may_have(cursor) {
            let (_, mut page) = self.pages.pop_first()?;
            let Some(first) = positions(&page).position(|it| it == cursor) else { continue };
            self.measure(&page);
            page.rows.drain(..first);
            return Some(page);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_ROWS: usize = 10;

    /// Copies epochs with so many rows. Returns the round trips that took, and the pages.
    fn copy(lengths: &[u32]) -> (usize, usize) {
        let rows_of = |(epoch, length)| (0..length).map(move |row| (Epoch(epoch), row));
        let all = Vec::from_iter((1..).zip(lengths.iter().copied()).flat_map(rows_of));
        let cut = |from: Position| {
            let rows = all.iter().filter(|it| **it >= from).take(PAGE_ROWS);
            let rows = Vec::from_iter(rows.map(|it| (schema::history(it.0, it.1), None)));
            Page { more: rows.len() == PAGE_ROWS, rows }
        };
        let (mut ahead, at) = (HistoryAhead::default(), Epoch(lengths.len() as u64));
        let (mut copied, mut round_trips, mut pages) = (0, 0, 0);
        while let Some(&cursor) = all.get(copied) {
            let mut asked = vec![cursor];
            while let Some(guess) = ahead.guess(cursor, at, asked.len() - 1) {
                asked.push(guess);
            }
            (round_trips, pages) = (round_trips + 1, pages + asked.len());
            asked.into_iter().for_each(|from| ahead.keep(from, cut(from)));
            while let Some(page) = all.get(copied).and_then(|cursor| ahead.take(*cursor)) {
                assert!(positions(&page).eq(all[copied..][..page.rows.len()].iter().copied()));
                copied += page.rows.len();
            }
        }
        (round_trips, pages)
    }

    #[test]
    fn a_steady_history_takes_a_third_of_the_round_trips_and_little_more_than_its_pages() {
        for usual in [1, 4, 12, 35, 80] {
            let wobble = |epoch: u32| usual + epoch * 7 % (usual / 10 + 1);
            let lengths = Vec::from_iter((0..2_000 / usual).map(wobble));
            let least = lengths.iter().sum::<u32>() as usize / PAGE_ROWS;
            let (round_trips, pages) = copy(&lengths);
            assert!(round_trips < least / 3, "{usual}: {round_trips} for {least} pages");
            assert!(pages < least * 3 / 2, "{usual}: {pages} in place of {least}");
        }
    }

    #[test]
    fn an_uneven_history_takes_no_more_round_trips_than_pages() {
        let lengths = [1, 300, 1, 1, 2, 90, 5, 200, 1];
        assert!(copy(&lengths).0 <= lengths.iter().sum::<u32>() as usize / PAGE_ROWS);
    }
}
