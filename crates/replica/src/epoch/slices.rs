//! An epoch's commits, cut into the slices of its history.
//!
//! Each slice ends with the digest of the next, and the report has that of the first. So a seal vouches
//! for every row of its history, and through those for what the epoch wrote.

use std::ops::Range;

use ledgerline_protocol::{Digest, Hasher, Header, Key, Part, Report, Stamp, Write, encode};

use crate::context::Context;
use crate::state::schema::{self, Slice, Written};
use crate::table::Table;

/// A slice ends once it has reached any of these. They shape the history, which every replica must
/// write alike.
pub(super) const SLICE_TRANSACTIONS: usize = 256;
const SLICE_WRITES: usize = 1_024;
const SLICE_BYTES: usize = 2 << 20;

/// A write, with its transaction's place in the slice.
pub(super) type PlacedWrite<'a> = (&'a Key, u16, &'a Write);

pub(super) struct CutSlice {
    pub stamps: Vec<Stamp>,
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
        let mut slices = cut(table, cx.stamps(report.epoch, report.epoch));
        for slice in slices.iter_mut().rev() {
            report.history = schema::chain_slice(&mut slice.history_row, report.history);
        }
        Sliced { report, slices }
    }
}

fn cut(table: &Table, stamps: Range<Stamp>) -> Vec<CutSlice> {
    let commits =
        table.range(stamps).filter_map(|it| it.committed_part().map(|part| (it.header(), part)));
    let (mut slices, mut slice, mut writes, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
    for (header, part) in commits {
        slice.push((header, part));
        writes += part.writes().count();
        bytes += part.bytes();
        let has_many_rows = slice.len() >= SLICE_TRANSACTIONS || writes >= SLICE_WRITES;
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
    let (keys, written): (Vec<&str>, Vec<Written>) =
        by_key(&writes).map(|writes| (writes[0].0.as_str(), net_effect(writes))).unzip();
    let salt = parts.iter().fold(Hasher::new("salts"), |all, part| all.with(&part.salt)).finish();
    let slice =
        Slice { keys: &keys, headers: &headers, written: &written, salt, next: Digest::default() };
    let stamps = headers.iter().map(|header| header.stamp()).collect();
    CutSlice { stamps, has_many_rows, history_row: encode(&slice) }
}

/// In the order of their keys, and each key's in serial order.
pub(super) fn sorted_writes<'a>(parts: &[&'a Part]) -> Vec<PlacedWrite<'a>> {
    let mut writes = Vec::with_capacity(SLICE_WRITES);
    for (by, part) in (0..).zip(parts) {
        writes.extend(part.writes().map(|(key, write)| (key, by, write)));
    }
    writes.sort_by_key(|(key, ..)| *key);
    writes
}

pub(super) fn by_key<'a>(
    writes: &'a [PlacedWrite<'a>],
) -> impl Iterator<Item = &'a [PlacedWrite<'a>]> {
    writes.chunk_by(|(one, ..), (other, ..)| one == other)
}

/// Of one key's writes. It owes nothing to the store, so an altered row changes no report.
pub(super) fn net_effect(writes: &[PlacedWrite]) -> Written {
    let add = |(_, by, write): &PlacedWrite| match write {
        Write::Add(amount) => Some((*by, *amount)),
        _ => None,
    };
    match writes[writes.len() - 1] {
        (_, by, Write::Put(value)) => {
            Written::Put { by, digest: (!value.is_empty()).then(|| value.digest()) }
        }
        (_, _, Write::Delete) => Written::Deleted,
        (_, _, Write::Add(_)) => Written::Added(writes.iter().filter_map(add).collect()),
    }
}
