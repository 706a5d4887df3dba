//! An epoch's commits, cut into the slices of its history.
//!
//! Each slice ends with the digest of the next, and the report has that of the first. So a seal vouches
//! for every row of its history, and through those for what the epoch wrote.

use ledgerline_protocol::{
    Digest, Epoch, Hasher, Header, Item, Level, Part, Report, Stamp, Write, encode,
};

use crate::context::Context;
use crate::state::schema::{self, Slice, Written};
use crate::table::{Entry, Table, warm_headers, warm_parts};

/// A slice ends once it has reached any of these. They shape the history, which every replica must
/// write alike.
pub(super) const SLICE_TRANSACTIONS: usize = 256;
const SLICE_WRITES: usize = 1_024;
const SLICE_BYTES: usize = 2 << 20;

/// So many transactions fit in a processor's cache, with room to spare.
pub(super) const WARMED_AT_ONCE: usize = 64;

/// Names a write by its transaction's place in the slice, and its item's place in that one's part.
#[derive(Clone, Copy)]
pub(super) struct PlacedWrite {
    pub by: u16,
    item: u16,
    /// Whether the write before it has the same key.
    is_further: bool,
}

impl PlacedWrite {
    pub fn item<'a>(self, parts: &[&'a Part]) -> &'a Item {
        &parts[usize::from(self.by)].items[usize::from(self.item)]
    }

    pub fn write<'a>(self, parts: &[&'a Part]) -> &'a Write {
        self.item(parts).write.as_ref().expect("it names a write")
    }
}

pub(super) struct CutSlice {
    pub stamps: Vec<Stamp>,
    /// In the order of their keys, and each key's in serial order.
    pub writes: Vec<PlacedWrite>,
    /// Rows take far longer to apply than the bytes of documents.
    pub has_many_rows: bool,
    pub history_row: Vec<u8>,
}

/// Our report on the epoch after the applied one, and the slices that it stands for.
pub(super) struct Sliced {
    pub report: Report,
    pub slices: Vec<CutSlice>,
}

impl Sliced {
    /// Completes a report on ids. We must have the part of each.
    pub fn new(cx: &Context, table: &Table, mut report: Report, early: &mut Early) -> Sliced {
        let entries = table.range(cx.stamps(report.epoch, report.epoch));
        let commits = Vec::from_iter(entries.filter(|it| it.committed_part().is_some()));
        let (mut rest, mut slices) = (&commits[..], Vec::new());
        let level = level_of(cx, report.epoch);
        let early =
            (early.of == Some((report.epoch, level))).then(|| std::mem::take(&mut early.slices));
        let mut early = early.into_iter().flatten();
        while !rest.is_empty() {
            // Stamps stand for all that is in their parts, and say where a full slice ends.
            let is_next = |it: &CutSlice| {
                rest.iter().map(|it| &it.stamp).take(it.stamps.len()).eq(&it.stamps)
            };
            let slice = early.next().filter(is_next).unwrap_or_else(|| cut(rest, level).0);
            rest = &rest[slice.stamps.len()..];
            slices.push(slice);
        }
        for slice in slices.iter_mut().rev() {
            report.history = schema::chain_slice(&mut slice.history_row, report.history);
        }
        Sliced { report, slices }
    }
}

/// Full slices that were cut before their epoch closed, one in each tick, since to cut all would make a tick long.
/// A commit that comes later voids its own and those after it.
#[derive(Default)]
pub(super) struct Early {
    of: Option<(Epoch, Level)>,
    slices: Vec<CutSlice>,
    /// Where the next begins, unless the last has been cut.
    next: Option<Stamp>,
}

impl Early {
    pub fn cut_one(&mut self, cx: &Context, table: &Table) {
        let epoch = cx.ledger.applied_or_applying() + 1;
        let (stamps, level) = (cx.stamps(epoch, epoch), level_of(cx, epoch));
        if self.of != Some((epoch, level)) {
            *self =
                Early { of: Some((epoch, level)), slices: Vec::new(), next: Some(stamps.start) };
        }
        let has_settled = cx.clock >= stamps.end.ts + cx.charter.timing().close_after() / 2;
        let Some(next) = self.next.take_if(|_| has_settled && epoch > cx.closed()) else { return };
        let commits = table.range(next..stamps.end).filter(|it| it.committed_part().is_some());
        if let (slice, true) = cut(&Vec::from_iter(commits.take(SLICE_TRANSACTIONS)), level) {
            self.next = slice.stamps.last().map(|last| last.next());
            self.slices.push(slice);
        }
    }
}

fn level_of(cx: &Context, epoch: Epoch) -> Level {
    cx.charter.level_at(cx.charter.end_of(epoch - 1))
}

/// The slice that some commits begin with, and whether it is full.
fn cut(commits: &[&Entry], level: Level) -> (CutSlice, bool) {
    let most = if level >= Level::TRIAL { 2 } else { SLICE_TRANSACTIONS };
    let warmed = commits.chunks(WARMED_AT_ONCE).inspect(|entries| {
        warm_headers(entries);
        warm_parts(entries);
    });
    let (mut slice, mut writes, mut bytes) = (Vec::new(), 0, 0);
    for entry in warmed.flatten() {
        let part = entry.committed_part().expect("it has committed");
        slice.push((entry.header(), part));
        writes += part.writes().count();
        bytes += part.bytes();
        let has_many_rows = slice.len() >= most || writes >= SLICE_WRITES;
        if has_many_rows || bytes >= SLICE_BYTES {
            return (describe(&slice, has_many_rows), true);
        }
    }
    (describe(&slice, false), false)
}

fn describe(commits: &[(&Header, &Part)], has_many_rows: bool) -> CutSlice {
    let (headers, parts): (Vec<&Header>, Vec<&Part>) = commits.iter().copied().unzip();
    let writes = sorted_writes(&parts);
    let (keys, written): (Vec<&str>, Vec<Written>) = by_key(&writes)
        .map(|writes| (writes[0].item(&parts).key.as_str(), net_effect(&parts, writes)))
        .unzip();
    let salt =
        parts.iter().fold(&mut Hasher::new("salts"), |all, part| all.with(&part.salt)).finish();
    let slice =
        Slice { keys: &keys, headers: &headers, written: &written, salt, next: Digest::default() };
    let stamps = headers.iter().map(|header| header.stamp()).collect();
    CutSlice { stamps, writes, has_many_rows, history_row: encode(&slice) }
}

fn sorted_writes(parts: &[&Part]) -> Vec<PlacedWrite> {
    let mut writes = Vec::with_capacity(2 * SLICE_WRITES);
    for (by, part) in (0..).zip(parts) {
        let written = part.items.iter().zip(0..).filter(|(item, _)| item.write.is_some());
        writes.extend(written.map(|(Item { key, .. }, item)| (key.as_str(), by, item)));
    }
    writes.sort_by_key(|(key, ..)| *key);
    let mut last = None;
    let place =
        |&(key, by, item)| PlacedWrite { by, item, is_further: last.replace(key) == Some(key) };
    writes.iter().map(place).collect()
}

pub(super) fn by_key(writes: &[PlacedWrite]) -> impl Iterator<Item = &[PlacedWrite]> {
    writes.chunk_by(|_, next| next.is_further)
}

/// Of one key's writes. It owes nothing to the store, so an altered row changes no report.
fn net_effect(parts: &[&Part], writes: &[PlacedWrite]) -> Written {
    let add = |placed: &PlacedWrite| match placed.write(parts) {
        Write::Add(amount) => Some((placed.by, *amount)),
        _ => None,
    };
    let last = writes[writes.len() - 1];
    match last.write(parts) {
        Write::Put(value) => {
            Written::Put { by: last.by, digest: (!value.is_empty()).then(|| value.digest()) }
        }
        Write::Delete => Written::Deleted,
        Write::Add(_) => Written::Added(writes.iter().filter_map(add).collect()),
    }
}
