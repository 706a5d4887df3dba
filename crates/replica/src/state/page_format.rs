//! Pages of the store as it was at a seal, which every honest replica cuts alike.

use std::ops::ControlFlow;

use ledgerline_protocol::{
    Digest, Key, Owned, Page, PageQuery, Seal, Selection, decode, encode, lists,
};

use super::schema::{self, History};
use crate::io::{Onward, Snapshot};

/// A page ends with the row that takes it to either limit.
pub(crate) const PAGE_BYTES: usize = 1 << 20;
pub(crate) const PAGE_ROWS: usize = lists::PAGE_ROWS;

/// Fewer, because each seal among them takes verifying.
const HISTORY_PAGE_ROWS: usize = 128;

/// What it costs to find one row, in bytes of reading.
const ROW_WORK_BYTES: usize = 128;

/// The rows that a split has given to another shard cannot end a page, since each replica deletes them at its own pace.
/// So after this many in a row, it skips the rest of their group.
const STRAYS_PASSED: usize = 16;

/// A page that has been cut.
pub(crate) struct Cut {
    pub digest: Digest,
    /// What selects the next page, if there is one.
    pub rest: Option<Selection>,
    pub more: bool,
    pub rows: usize,
    pub work_bytes: usize,
    /// Only if it is to be sent.
    pub page: Option<Page>,
}

fn is_seal_row(key: &[u8]) -> bool {
    schema::history_place(key).is_some_and(|(_, row)| row == 0)
}

/// The seal in a row, if it is a seal's row.
pub(crate) fn seal_in(key: &[u8], value: &[u8]) -> Option<Seal> {
    match is_seal_row(key).then(|| decode(value)) {
        Some(Ok(History::Seal(seal))) => Some(seal),
        _ => None,
    }
}

/// It covers a seal's report but not its signatures, which differ between honest replicas, and a
/// document's digest but not its bytes. Whoever takes a page must check both for itself.
pub(crate) fn digest(page: &Page) -> Digest {
    let covered = |key: &[u8], value: &[u8]| match seal_in(key, value) {
        Some(seal) => encode(&History::Seal(Seal { signatures: Default::default(), ..seal })),
        None if schema::is_data(key) => schema::without_document(value).to_vec(),
        None => value.to_vec(),
    };
    let rows = page.rows.iter();
    let rows = rows.map(|(key, value)| (key.clone(), value.as_ref().map(|it| covered(key, it))));
    Page { rows: rows.collect(), more: page.more }.digest()
}

/// Whether every document is the one that its digest names.
pub(crate) fn documents_hold(page: &Page) -> bool {
    let data = page.rows.iter().filter(|(key, _)| schema::is_data(key));
    data.filter_map(|(_, row)| row.as_deref()).all(schema::document_holds)
}

/// What a page costs whoever asked for it, in bytes of reading.
pub(crate) fn work_bytes(page: &Page) -> usize {
    let values = page.rows.iter().filter_map(|(_, value)| value.as_ref());
    (1 + page.rows.len()) * ROW_WORK_BYTES + values.map(Vec::len).sum::<usize>()
}

/// What comes after a page of data or of history.
pub(crate) fn continuation(page: &Page) -> Option<Selection> {
    let (last, _) = page.rows.last()?;
    match schema::history_place(last) {
        Some((epoch, row)) => Some(Selection::History { epoch, row: row.checked_add(1)? }),
        None => Some(Selection::Data { after: Some(schema::key_of(last)?) }),
    }
}

/// The first and last keys of a page of data, if more come after it.
pub(crate) fn ends(page: &Page) -> Option<(Key, Key)> {
    let ((first, _), (last, _)) = page.rows.first().zip(page.rows.last()).filter(|_| page.more)?;
    schema::key_of(first).zip(schema::key_of(last))
}

/// The page that a query selects from its snapshot.
pub(crate) fn cut(snapshot: &dyn Snapshot, query: &PageQuery, owned: Owned) -> Page {
    let is_history = matches!(query.selection, Selection::History { .. });
    let most_rows = if is_history { HISTORY_PAGE_ROWS } else { PAGE_ROWS };
    let (mut page, mut bytes) = (Page::default(), 0);
    let mut add = |key: &[u8], value: Option<Vec<u8>>| {
        // Honest replicas hold a seal with different signatures, so its size must not count.
        let counted = value.as_ref().filter(|_| !is_seal_row(key));
        bytes += key.len() + counted.map_or(0, Vec::len);
        page.rows.push((key.to_vec(), value));
        page.more = page.rows.len() >= most_rows || bytes >= PAGE_BYTES;
        if page.more { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    let (from, before) = match &query.selection {
        Selection::Keys(keys) => {
            let mut rows = keys.iter().map(|key| schema::keyed(schema::DATA, key.as_str()));
            let _ = rows.try_for_each(|row| add(&row, snapshot.get(&row)));
            return page;
        }
        Selection::Data { after: None } => (schema::start(schema::DATA), schema::end(schema::DATA)),
        Selection::Data { after: Some(key) } => {
            (schema::after_keyed(schema::DATA, key.as_str()), schema::end(schema::DATA))
        }
        Selection::History { epoch, row } => {
            (schema::history(*epoch, *row), schema::history(query.at + 1, 0))
        }
    };
    let mut strays = 0;
    snapshot.scan_skipping(from..before, |key, value| {
        if !schema::is_stray(key, owned) {
            strays = 0;
            return if add(key, Some(value.to_vec())).is_break() {
                Onward::Stop
            } else {
                Onward::Next
            };
        }
        strays += 1;
        let key = schema::key_of(key).filter(|_| strays % STRAYS_PASSED == 0);
        let group = key.as_ref().and_then(|key| owned.placing_prefix(key.as_str()));
        group.map_or(Onward::Next, |it| Onward::Past(schema::keyed(schema::DATA, it)))
    });
    page
}
