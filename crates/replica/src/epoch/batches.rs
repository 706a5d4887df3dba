//! A sealed epoch's slices, turned into batches for the store. This is the sealer's work.
//!
//! It takes a stride of slices at a time, and reads the store as the strides before have left it. Nothing else writes
//! an epoch's keys while that is being applied.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use ledgerline_protocol::{Charter, Epoch, Key, Stamp, Version, Write, decode_stored};

use super::slices::{CutSlice, PlacedWrite, Sliced, by_key};
use crate::context::Context;
use crate::io::{Rows, SortedRows};
use crate::state::schema::{self, Stored};
use crate::state::{Keeping, Kept, LastWrite, OldRows, Release, Staged};
use crate::table::Commit;

/// Nearly always more than a write grows by on its way into a row and the history.
const ROW_GROWTH_BYTES: usize = 192;

/// A stride ends once it has reached either. So the batches that wait for their turn take little memory.
pub(super) const STRIDE_SLICES: usize = 64;
const STRIDE_BYTES: usize = 32 << 20;

/// All that one slice writes.
pub(super) struct SliceBatch {
    pub rows: SortedRows,
    pub staged: Staged,
    pub kept: Kept,
    pub release: Release,
    /// The counters that it took from the store, each with its last add there. They have yet to be checked.
    pub counters: Vec<(Key, Option<Stamp>)>,
    /// Whether each of those could be decoded.
    pub is_sound: bool,
}

/// The job of making the next few batches.
pub(super) struct Stride {
    epoch: Epoch,
    sliced: Arc<Sliced>,
    first: usize,
    charter: Arc<Charter>,
    old: OldRows,
    keeping: Keeping,
}

/// What the stride's earlier slices have done, which the store lacks.
#[derive(Default)]
struct Earlier<'a> {
    counters: HashMap<&'a Key, Option<Stored>>,
    replaced: HashSet<&'a Key>,
}

impl Stride {
    /// The store must have all slices before the `first`.
    pub fn new(cx: &Context, sliced: Arc<Sliced>, first: usize) -> Stride {
        let (epoch, charter) = (cx.ledger.applied_or_applying(), cx.charter.clone());
        let old = cx.ledger.old_rows();
        Stride { epoch, sliced, first, charter, old, keeping: cx.ledger.keeping() }
    }

    pub fn run(mut self) -> Vec<SliceBatch> {
        let (sliced, mut earlier) = (self.sliced.clone(), Earlier::default());
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for (slice, row) in sliced.slices.iter().zip(1..).skip(self.first).take(STRIDE_SLICES) {
            batches.push(self.batch(slice, sliced.commits_of(slice), row, &mut earlier));
            bytes += slice.bytes;
            if bytes >= STRIDE_BYTES {
                break;
            }
        }
        batches
    }

    fn batch<'a>(
        &mut self,
        slice: &CutSlice,
        commits: &'a [Commit],
        row: u32,
        earlier: &mut Earlier<'a>,
    ) -> SliceBatch {
        let firsts = by_key(&slice.writes).map(|writes| writes[0]);
        let key_of = |write: PlacedWrite| &write.item(commits).key;
        let added_to = firsts.clone().filter(|it| matches!(it.write(commits), Write::Add(_)));
        let (counters, is_sound) = self.load_counters(added_to.map(key_of), earlier);

        let writes = slice.writes.len();
        let mut rows = Rows::with_capacity(writes + 1, slice.bytes + writes * ROW_GROWTH_BYTES);
        for writes in by_key(&slice.writes) {
            let stored = stored_after(&slice.stamps, commits, writes, earlier);
            schema::push_data(&mut rows, key_of(writes[0]), stored.as_ref());
        }
        rows.push((&schema::history(self.epoch, row), Some(&slice.history_row)));

        let replaced = firsts.filter(|first| !creates(commits, *first)).map(key_of);
        let replaced =
            replaced.filter(|key| !self.charter.is_index_row(key) && earlier.replaced.insert(key));
        let kept = self.keeping.keep(&self.old, replaced, &mut rows);
        let (staged, release) = (self.old.cache.stage(&rows), self.release(slice, commits));
        SliceBatch { rows: rows.sorted(), staged, kept, release, counters, is_sound }
    }

    fn release(&self, slice: &CutSlice, commits: &[Commit]) -> Release {
        let mut release = Release::new(commits.iter().map(|it| &*it.part));
        for last in by_key(&slice.writes).map(|writes| writes[writes.len() - 1]) {
            let write =
                LastWrite::of(self.epoch, &slice.stamps, last.by.into(), last.write(commits));
            release.note_write((last.by.into(), last.item.into()), &last.item(commits).key, write);
        }
        release
    }

    /// Reads those that no earlier slice has.
    fn load_counters<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key>,
        earlier: &mut Earlier<'a>,
    ) -> (Vec<(Key, Option<Stamp>)>, bool) {
        let keys = Vec::from_iter(keys.filter(|key| !earlier.counters.contains_key(key)));
        let (mut found, mut is_sound) = (Vec::with_capacity(keys.len()), true);
        self.old.look_at(keys.into_iter(), usize::MAX, |&key, row| {
            let counter = row.and_then(|row| decode_stored::<Stored>(row).ok());
            is_sound &= counter.is_some() == row.is_some();
            found.push((key.clone(), counter.as_ref().map(Stored::stamp)));
            earlier.counters.insert(key, counter);
        });
        (found, is_sound)
    }
}

/// Most writes do, and have no row to replace. But a copy of a change to the charter may have come first.
fn creates(commits: &[Commit], write: PlacedWrite) -> bool {
    write.item(commits).read == Some(Version::Absent)
        && commits[usize::from(write.by)].part.charter_record().is_none()
}

/// What one key holds after its writes. Only an add depends on what it held before.
fn stored_after(
    stamps: &[Stamp],
    commits: &[Commit],
    writes: &[PlacedWrite],
    earlier: &mut Earlier,
) -> Option<Stored> {
    let after = |stored, placed: &PlacedWrite| {
        Stored::after(stored, stamps[usize::from(placed.by)], placed.write(commits))
    };
    if !matches!(writes[0].write(commits), Write::Add(_)) {
        return writes.iter().fold(None, after);
    }
    let counter = earlier.counters.get_mut(&writes[0].item(commits).key).expect("it was loaded");
    *counter = writes.iter().fold(counter.take(), after);
    counter.clone()
}
