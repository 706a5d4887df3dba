//! A sealed epoch's slices, turned into batches for the store. This is the sealer's work.
//!
//! It takes a stride of slices at a time, and reads the store as the strides before have left it. Nothing else writes
//! an epoch's keys while that is being applied.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use ledgerline_protocol::{Charter, Epoch, Key, Stamp, Version, Write, decode_stored};

use super::slices::{CutSlice, PlacedWrite, Sliced, by_key};
use crate::context::Context;
use crate::io::{Rows, Snapshot, SortedRows};
use crate::state::schema::{self, Stored};
use crate::state::{Keeping, Kept};
use crate::table::Commit;

/// Nearly always more than a write grows by on its way into a row and the history.
const ROW_GROWTH_BYTES: usize = 192;

/// A stride ends once it has reached either. So the batches that wait for their turn take little memory.
pub(super) const STRIDE_SLICES: usize = 64;
const STRIDE_BYTES: usize = 32 << 20;

/// All that one slice writes.
pub(super) struct SliceBatch {
    pub rows: SortedRows,
    pub kept: Kept,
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
    store: Arc<dyn Snapshot>,
    keeping: Keeping,
}

/// What the stride's earlier slices have done, which its snapshot lacks.
#[derive(Default)]
struct Earlier<'a> {
    counters: HashMap<&'a Key, Option<Stored>>,
    replaced: HashSet<&'a Key>,
}

impl Stride {
    /// The store must have all slices before the `first`.
    pub fn new(cx: &Context, sliced: Arc<Sliced>, first: usize) -> Stride {
        let (epoch, charter) = (cx.ledger.applied_or_applying(), cx.charter.clone());
        let (store, keeping) = (cx.ledger.store().snapshot(None), cx.ledger.keeping());
        Stride { epoch, sliced, first, charter, store, keeping }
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
        let kept = self.keeping.keep(&*self.store, &Vec::from_iter(replaced), &mut rows);
        SliceBatch { rows: rows.sorted(), kept, counters, is_sound }
    }

    /// Reads those that no earlier slice has.
    fn load_counters<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key>,
        earlier: &mut Earlier<'a>,
    ) -> (Vec<(Key, Option<Stamp>)>, bool) {
        let keys = Vec::from_iter(keys.filter(|key| !earlier.counters.contains_key(key)));
        let (mut found, mut is_sound) = (Vec::with_capacity(keys.len()), true);
        let names = keys.iter().map(|key| schema::keyed(schema::DATA, key.as_str()));
        for (place, row) in self.store.fetch(names.collect(), usize::MAX) {
            let counter = row.as_deref().and_then(|row| decode_stored::<Stored>(row).ok());
            is_sound &= counter.is_some() == row.is_some();
            found.push((keys[place].clone(), counter.as_ref().map(Stored::stamp)));
            earlier.counters.insert(keys[place], counter);
        }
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
