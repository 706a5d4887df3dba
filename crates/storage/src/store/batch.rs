//! Batches that RocksDB does not have yet, and reading through them to what it has.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::RowKey;
use ledgerline_replica::{Change, RowChange, Rows, SortedRows, Visit};
use rocksdb::WriteBatch;

use super::packing::pack;
use super::vouching::{MAC_BYTES, vouch};

/// What a row takes in a batch beyond its key and value, at most.
const ROW_OVERHEAD_BYTES: usize = 16 + MAC_BYTES;

/// The net effect of some changes: the ranges are cleared, and then the rows are written.
pub struct Batch {
    /// In the order of their starts.
    cleared: Vec<Range<Vec<u8>>>,
    rows: SortedRows,
}

impl Batch {
    pub fn new(mut changes: Vec<Change>) -> Batch {
        if let [Change::Sorted(_)] = changes[..]
            && let Some(Change::Sorted(rows)) = changes.pop()
        {
            return Batch { cleared: Vec::new(), rows };
        }
        let (mut cleared, mut rows) = (Vec::new(), Rows::default());
        for change in changes {
            match change {
                Change::Rows(first) if rows.iter().len() == 0 => rows = first,
                Change::DeleteRange { from, before } => {
                    rows.retain(|key| *key < *from || *before <= *key);
                    cleared.extend((from < before).then_some(from..before));
                }
                change => change.rows().for_each(|row| rows.push(row)),
            }
        }
        cleared.sort_by(|one, other| one.start.cmp(&other.start));
        Batch { cleared, rows: rows.sorted() }
    }

    pub fn bytes(&self) -> usize {
        self.rows.rows().bytes() + self.hashes().len() * ROW_OVERHEAD_BYTES
    }

    pub fn clears(&self) -> bool {
        !self.cleared.is_empty()
    }

    pub fn hashes(&self) -> &[u32] {
        self.rows.hashes()
    }

    /// The keys that it gives a value, in order.
    pub fn puts_from<'a>(&'a self, from: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.rows.rows().starting_at(from).filter_map(|(key, value)| value.map(|_| key))
    }

    /// What it leaves under `key`, or `None` if it does not touch that.
    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        match self.rows.rows().starting_at(key).next() {
            Some((found, value)) if found == key => Some(value),
            _ => {
                let holds = |range: &Range<Vec<u8>>| *range.start <= *key && *key < *range.end;
                self.cleared.iter().any(holds).then_some(None)
            }
        }
    }

    /// The pieces of `range` that it does not clear, in order.
    fn spared<'a>(&'a self, range: Range<&'a [u8]>) -> Vec<Range<&'a [u8]>> {
        let (mut spared, mut from) = (Vec::new(), range.start);
        for cleared in &self.cleared {
            spared.push(from..range.end.min(&cleared.start));
            from = from.max(&cleared.end);
        }
        spared.push(from..range.end);
        spared.retain(|stretch| !stretch.is_empty());
        spared
    }
}

/// The net effect of a `run` of batches, oldest first, of which only the first may clear ranges.
pub fn for_rocks(run: &[Arc<Batch>], row_key: &RowKey, may_pack: bool) -> WriteBatch {
    assert!(!run.iter().skip(1).any(|batch| batch.clears()));
    let mut merged = WriteBatch::with_capacity_bytes(run.iter().map(|batch| batch.bytes()).sum());
    for range in run.iter().flat_map(|batch| &batch.cleared) {
        merged.delete_range(&range.start, &range.end);
    }
    // The sort is stable, and merges the stretches that it finds in order.
    let mut rows = Vec::from_iter(run.iter().rev().flat_map(|batch| batch.rows.rows().iter()));
    rows.sort_by_key(|(key, _)| *key);
    rows.dedup_by_key(|(key, _)| *key);
    let mut stored = Vec::new();
    for (key, value) in rows {
        match value {
            Some(value) => {
                vouch(row_key, key, &pack(key, value, may_pack), &mut stored);
                merged.put(key, &stored);
            }
            None => merged.delete(key),
        }
    }
    merged
}

/// What the `batches`, oldest first, leave under `key`, or `None` if they do not touch it.
pub fn get_through<'a>(
    batches: impl DoubleEndedIterator<Item = &'a Arc<Batch>>,
    key: &[u8],
) -> Option<Option<Vec<u8>>> {
    batches.rev().find_map(|batch| batch.get(key)).map(|value| value.map(<[u8]>::to_vec))
}

/// Scans a range of what lies under the batches, and says whether its visitor stopped it.
pub type Scan<'a> = dyn Fn(Range<&[u8]>, &mut Visit<'_>) -> ControlFlow<()> + 'a;

/// Visits the rows that `base` would have after the `batches`, oldest first.
pub fn scan_through(
    batches: &[Arc<Batch>],
    base: &Scan<'_>,
    range: Range<&[u8]>,
    visit: &mut Visit<'_>,
) -> ControlFlow<()> {
    let Some((newest, older)) = batches.split_last() else { return base(range, visit) };
    let ours = newest.rows.rows().starting_at(range.start);
    let mut ours = ours.take_while(|(key, _)| *key < range.end).peekable();
    let show = |(key, value): RowChange<'_>, visit: &mut Visit<'_>| {
        value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
    };
    for stretch in newest.spared(range.clone()) {
        scan_through(older, base, stretch, &mut |key, value| {
            while let Some(row) = ours.next_if(|(ours, _)| **ours < *key) {
                show(row, visit)?;
            }
            match ours.next_if(|(ours, _)| **ours == *key) {
                Some(row) => show(row, visit),
                None => visit(key, value),
            }
        })?;
    }
    ours.try_for_each(|row| show(row, visit))
}
