//! An epoch's commits, cut into the slices of its history. This is the sealer's work, and needs only the commits.
//!
//! Each slice ends with the digest of the next, and the report has that of the first. So a seal vouches
//! for every row of its history, and through those for what the epoch wrote.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_protocol::{Digest, Hasher, Item, Level, SealedIds, Stamp, Write, encode};

use crate::state::schema::{self, Slice, Written};
use crate::table::{Commit, Commits};

/// A slice ends once it has reached any of these. They shape the history, which every replica must
/// write alike.
pub(super) const SLICE_TRANSACTIONS: usize = 256;
const SLICE_WRITES: usize = 1_024;
const SLICE_BYTES: usize = 2 << 20;

/// Names a write by its transaction's place in the slice, and its item's place in that one's part.
#[derive(Clone, Copy)]
pub(super) struct PlacedWrite {
    pub by: u16,
    pub item: u16,
    /// Whether the write before it has the same key.
    is_further: bool,
}

impl PlacedWrite {
    pub fn item(self, commits: &[Commit]) -> &Item {
        &commits[usize::from(self.by)].part.items[usize::from(self.item)]
    }

    pub fn write(self, commits: &[Commit]) -> &Write {
        self.item(commits).write.as_ref().expect("it names a write")
    }
}

pub(super) struct CutSlice {
    /// Its place among the epoch's commits.
    commits: Range<usize>,
    pub stamps: Vec<Stamp>,
    /// In the order of their keys, and each key's in serial order.
    pub writes: Vec<PlacedWrite>,
    /// Of its parts.
    pub bytes: usize,
    /// Rows take far longer to apply than the bytes of documents.
    pub has_many_rows: bool,
    pub history_row: Vec<u8>,
}

/// An epoch's slices, and what a report says of them.
pub(super) struct Sliced {
    commits: Arc<Commits>,
    pub ids: Arc<SealedIds>,
    pub slices: Vec<CutSlice>,
    /// The digest of the first.
    pub history: Digest,
}

impl Sliced {
    pub fn new(commits: Arc<Commits>, level: Level) -> Sliced {
        let (mut slices, mut done) = (Vec::new(), 0);
        while done < commits.len() {
            let slice = cut(&commits, done, level);
            done = slice.commits.end;
            slices.push(slice);
        }
        let chain = |next, slice: &mut CutSlice| schema::chain_slice(&mut slice.history_row, next);
        let history = slices.iter_mut().rev().fold(Digest::default(), chain);
        let ids = SealedIds::new(commits.iter().map(|it| it.header.id())).into();
        Sliced { commits, ids, slices, history }
    }

    pub fn commits_of(&self, slice: &CutSlice) -> &[Commit] {
        &self.commits[slice.commits.clone()]
    }
}

/// The slice that begins with the commit at `first`.
fn cut(all: &[Commit], first: usize, level: Level) -> CutSlice {
    let most = if level >= Level::TRIAL { 2 } else { SLICE_TRANSACTIONS };
    let (mut end, mut writes, mut bytes, mut has_many_rows) = (first, 0, 0, false);
    while end < all.len() && !has_many_rows && bytes < SLICE_BYTES {
        writes += all[end].part.writes().count();
        bytes += all[end].part.bytes();
        end += 1;
        has_many_rows = end - first >= most || writes >= SLICE_WRITES;
    }
    let commits = &all[first..end];
    let (stamps, writes) =
        (commits.iter().map(|it| it.header.stamp()).collect(), sorted_writes(commits));
    let history_row = describe(commits, &writes, level);
    CutSlice { commits: first..end, stamps, writes, bytes, has_many_rows, history_row }
}

fn describe(commits: &[Commit], writes: &[PlacedWrite], level: Level) -> Vec<u8> {
    let headers = Vec::from_iter(commits.iter().map(|it| &it.header));
    let (keys, written): (Vec<&str>, Vec<Written>) = by_key(writes)
        .map(|writes| (writes[0].item(commits).key.as_str(), net_effect(commits, writes, level)))
        .unzip();
    let salt =
        commits.iter().fold(&mut Hasher::new("salts"), |all, it| all.with(&it.part.salt)).finish();
    encode(&Slice {
        keys: &keys,
        headers: &headers,
        written: &written,
        salt,
        next: Digest::default(),
    })
}

fn sorted_writes(commits: &[Commit]) -> Vec<PlacedWrite> {
    let mut writes = Vec::with_capacity(2 * SLICE_WRITES);
    for (by, Commit { part, .. }) in (0..).zip(commits) {
        let written = part.items.iter().zip(0..).filter(|(item, _)| item.write.is_some());
        writes.extend(written.map(|(Item { key, .. }, item)| (key.as_str(), by, item)));
    }
    writes.sort_by_key(|(key, ..)| *key);
    let mut last = None;
    let place =
        |&(key, by, item)| PlacedWrite { by, item, is_further: last.replace(key) == Some(key) };
    writes.iter().map(place).collect()
}

pub(super) fn by_key(writes: &[PlacedWrite]) -> impl Iterator<Item = &[PlacedWrite]> + Clone {
    writes.chunk_by(|_, next| next.is_further)
}

/// Of one key's writes. It owes nothing to the store, so an altered row changes no report.
fn net_effect(commits: &[Commit], writes: &[PlacedWrite], level: Level) -> Written {
    let add = |placed: &PlacedWrite| match placed.write(commits) {
        Write::Add(amount) => Some((placed.by, *amount)),
        _ => None,
    };
    let last = writes[writes.len() - 1];
    match last.write(commits) {
        Write::Put(value) => {
            Written::Put { by: last.by, digest: (!value.is_empty()).then(|| value.digest()) }
        }
        Write::Delete if level >= Level::THIRD => Written::DeletedBy(last.by),
        Write::Delete => Written::Deleted,
        Write::Add(_) => Written::Added(writes.iter().filter_map(add).collect()),
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Submission, decode};

    use super::*;
    use crate::state::schema::History;

    /// A replica of the last release must write the same history, and could not decode the new form.
    #[test]
    fn a_delete_names_its_transaction_only_from_level_3() {
        let Submission { header, mut parts } = ledgerline_samples::payment();
        let commits = [Commit { header, part: parts.remove(1).1 }];
        let [before, after] = [Level::SECOND, Level::THIRD].map(|level| {
            let row = decode(&cut(&commits, 0, level).history_row).unwrap();
            let History::Slice { mut written, .. } = row else { panic!("it is a slice") };
            written.pop().unwrap()
        });
        assert!(matches!((before, after), (Written::Deleted, Written::DeletedBy(0))));
    }
}
