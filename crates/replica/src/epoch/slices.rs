//! An epoch's commits, cut into the slices of its history.
//!
//! Each slice ends with the digest of the next, and the report has that of the first. So a seal vouches
//! for every row of its history, and through those for what the epoch wrote.

use std::ops::Range;

use ledgerline_protocol::{
    Digest, Hasher, Header, Item, Level, Part, Report, Stamp, Write, encode,
};

use crate::context::Context;
use crate::state::schema::{self, Slice, Written};
use crate::table::{Table, warm_headers, warm_parts};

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
    pub fn new(cx: &Context, table: &Table, mut report: Report) -> Sliced {
        let stamps = cx.stamps(report.epoch, report.epoch);
        let mut slices = cut(table, cx.charter.level_at(stamps.start.ts), stamps);
        for slice in slices.iter_mut().rev() {
            report.history = schema::chain_slice(&mut slice.history_row, report.history);
        }
        Sliced { report, slices }
    }
}

fn cut(table: &Table, level: Level, stamps: Range<Stamp>) -> Vec<CutSlice> {
    let most = if level >= Level::TRIAL { 2 } else { SLICE_TRANSACTIONS };
    let entries = Vec::from_iter(table.range(stamps));
    let warmed = entries.chunks(WARMED_AT_ONCE).inspect(|entries| {
        warm_headers(entries);
        warm_parts(entries);
    });
    let commits =
        warmed.flatten().filter_map(|it| it.committed_part().map(|part| (it.header(), part)));
    let (mut slices, mut slice, mut writes, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
    for (header, part) in commits {
        slice.push((header, part));
        writes += part.writes().count();
        bytes += part.bytes();
        let has_many_rows = slice.len() >= most || writes >= SLICE_WRITES;
        if has_many_rows || bytes >= SLICE_BYTES {
            slices.push(describe(&std::mem::take(&mut slice), has_many_rows));
            (writes, bytes) = (0, 0);
        }
    }
    slices.extend((!slice.is_empty()).then(|| describe(&slice, false)));
    slices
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
