//! **Invariant: a row of history is copied only if a seal vouches for it, and none is passed over.**
//!
//! A seal has the digest of its epoch's first slice, and each slice that of the next. So a page is
//! checked from where the last one ended, whoever has sent it and however many agree.

use ledgerline_protocol::{Digest, Epoch, Page, Selection};

use super::history_ahead::Position;
use crate::context::Context;
use crate::state::{page_format, schema};

/// The next row of history. Row 0 is a seal.
#[derive(Clone, Copy)]
pub(super) struct HistoryCursor {
    pub epoch: Epoch,
    row: u32,
    /// What the row must hash to, if it is a slice.
    digest: Digest,
}

impl HistoryCursor {
    pub fn start_of(epoch: Epoch) -> HistoryCursor {
        HistoryCursor { epoch, row: 0, digest: Digest::default() }
    }

    pub fn position(self) -> Position {
        (self.epoch, self.row)
    }

    pub fn selection(self) -> Selection {
        Selection::History { epoch: self.epoch, row: self.row }
    }

    /// Where a page of the snapshot `at` an epoch leads, if it is our history from here on.
    /// The caller must still verify the signatures on its seals.
    pub fn after(self, page: &Page, cx: &Context, at: Epoch) -> Option<HistoryCursor> {
        let step = |cursor: HistoryCursor, (key, value): &(Vec<u8>, Option<Vec<u8>>)| {
            cursor.after_row(key, value.as_deref()?, cx).filter(|_| cursor.epoch <= at)
        };
        page.rows.iter().try_fold(self, step).filter(|_| !page.rows.is_empty())
    }

    fn after_row(self, key: &[u8], value: &[u8], cx: &Context) -> Option<HistoryCursor> {
        if schema::history_place(key) != Some((self.epoch, self.row)) {
            return None;
        }
        let digest = if self.row == 0 {
            let report =
                page_format::seal_in(key, value).filter(|it| cx.is_of_our_line(it))?.report;
            (report.epoch == self.epoch).then_some(report.history)?
        } else {
            schema::follow_slice(value, self.digest)?
        };
        Some(match digest == Digest::default() {
            true => HistoryCursor::start_of(self.epoch + 1),
            false => HistoryCursor { row: self.row + 1, digest, ..self },
        })
    }
}
