//! The rows of a spilled transaction. Each document is in just one, since the disk keeps room for a multiple of them all.
//!
//! ```text
//!   by stamp   | entry, and part without documents | document | document | next entry |
//!                                                       ^          ^
//!   by key     | small write | ... | put ---------------+   | put -+
//!
//!   by stamp   | outline | outline | ...
//! ```
//!
//! So a read loads only the document that it wants, an epoch comes back in one pass, and a hand-over lists
//! thousands of transactions from a few spans.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::{Contents, Item, Part, Stamp, Value, Write, encode};

use super::{Entry, Outline};
use crate::io::Store;
use crate::state::Ledger;
use crate::state::schema::{self, SpilledWrite};

/// A shorter value is spilled twice, which costs about as much as a row of its own, and saves a read.
const DOCUMENT_BYTES: usize = 256;

/// A name and a value.
type Row = (Vec<u8>, Vec<u8>);

fn document(item: &Item) -> Option<&Value> {
    match &item.write {
        Some(Write::Put(value)) if value.len() >= DOCUMENT_BYTES => Some(value),
        _ => None,
    }
}

/// The rows that hold a spilled transaction's committed writes, where reads find them.
pub(super) fn write_rows(stamp: Stamp, part: &Part) -> impl Iterator<Item = Row> {
    let rows_of = move |(item, place): (&Item, u16)| {
        let name = || schema::stamped(schema::SPILLED_WRITES, item.key.as_str(), stamp);
        let by_key = item.write.as_ref().map(|write| match (write, document(item)) {
            (Write::Add(_), _) => (schema::spilled_add(&item.key, stamp), encode(&(stamp, write))),
            (_, None) => (name(), encode(&(stamp, SpilledWrite::Whole(write.clone())))),
            (_, Some(_)) => (name(), encode(&(stamp, SpilledWrite::Document { place }))),
        });
        let own = document(item).map(|it| (schema::spilled_document(stamp, place), encode(it)));
        by_key.into_iter().chain(own)
    };
    part.items.iter().zip(0..).flat_map(rows_of)
}

pub(super) fn all_rows(entry: &Entry) -> impl Iterator<Item = Row> {
    let stamp = entry.stamp;
    let row = schema::spilled(entry.is_committed(), stamp);
    let committed = entry.committed_part().into_iter();
    let rows = committed.flat_map(move |it| write_rows(stamp, it));
    let outline = (schema::spilled_outline(stamp), encode(&Outline::of(entry)));
    rows.chain([(row, encode(&(entry, entry.committed_part().map(Hollow::of)))), outline])
}

/// The first so many outlines in a range. A lost row fails the ledger.
pub(super) fn outlines<S: Store + ?Sized>(
    ledger: &Ledger<S>,
    stamps: Range<Stamp>,
    most: usize,
) -> Vec<Outline> {
    let rows = schema::spilled_outline(stamps.start)..schema::spilled_outline(stamps.end);
    let mut outlines = Vec::new();
    ledger.scan_scratch(&rows, &mut |_, row| {
        outlines.extend(ledger.parse::<Outline>(row));
        if outlines.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    outlines
}

/// A part without its documents.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Hollow {
    contents: Contents,
    /// The places of the items that lack theirs, last first.
    lacking: Vec<u16>,
}

impl Hollow {
    fn of(part: &Part) -> Hollow {
        let (mut contents, mut lacking) = (Contents::clone(part), Vec::new());
        for (item, place) in
            contents.items.iter_mut().zip(0..).filter(|it| document(it.0).is_some())
        {
            item.write = None;
            lacking.push(place);
        }
        lacking.reverse();
        Hollow { contents, lacking }
    }

    fn fill_next(&mut self, document: Value) {
        let place = self.lacking.pop().expect("it lacks one");
        self.contents.items[usize::from(place)].write = Some(Write::Put(document));
    }
}

/// Shows `visit` the spilled commits in a range, or the others, each with the bytes of all rows so far. Says what else
/// it had to read. A lost row fails the ledger, and ends the scan.
pub(super) fn scan<S: Store + ?Sized>(
    ledger: &Ledger<S>,
    committed: bool,
    stamps: Range<Stamp>,
    mut visit: impl FnMut(Entry, usize) -> ControlFlow<()>,
) -> usize {
    let rows = schema::spilled(committed, stamps.start)..schema::spilled(committed, stamps.end);
    let (mut unfinished, mut bytes) = (None::<(Entry, Hollow)>, 0);
    let mut read = |row: &[u8]| {
        bytes += row.len();
        let (mut entry, hollow): (Entry, Option<Hollow>) = match unfinished.take() {
            None => ledger.parse(row)?,
            Some((entry, mut hollow)) => {
                hollow.fill_next(ledger.parse(row)?);
                (entry, Some(hollow))
            }
        };
        match hollow {
            Some(hollow) if !hollow.lacking.is_empty() => unfinished = Some((entry, hollow)),
            whole => {
                entry.part = whole.map(|it| Arc::new(Part::new(it.contents)));
                return Some(visit(entry, bytes));
            }
        }
        Some(ControlFlow::Continue(()))
    };
    ledger.scan_scratch(&rows, &mut |_, row| read(row).unwrap_or(ControlFlow::Break(())))
}
