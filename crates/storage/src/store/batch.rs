//! Batches that RocksDB does not have yet, and reading through them to what it has.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_replica::{Change, Visit};
use rocksdb::WriteBatch;

use super::key_filter::Fingerprint;

/// What a row takes in a batch beyond its key and value, at most.
const ROW_OVERHEAD_BYTES: usize = 16;

/// A key and its value, or `None` to delete it.
type Row = (Vec<u8>, Option<Vec<u8>>);

/// The net effect of some changes: the ranges are cleared, and then the rows are written.
pub struct Batch {
    /// In the order of their starts.
    cleared: Vec<Range<Vec<u8>>>,
    /// In the order of their keys, each of which comes once.
    rows: Vec<Row>,
    fingerprints: Vec<Fingerprint>,
    bytes: usize,
}

impl Batch {
    pub fn new(changes: Vec<Change>) -> Batch {
        let (mut cleared, mut rows) = (Vec::new(), Vec::<Row>::with_capacity(changes.len()));
        for change in changes {
            match change {
                Change::Put { key, value } => rows.push((key, Some(value))),
                Change::Delete { key } => rows.push((key, None)),
                Change::DeleteRange { from, before } => {
                    let range = from..before;
                    rows.retain(|(key, _)| !range.contains(key));
                    cleared.extend((!range.is_empty()).then_some(range));
                }
            }
        }
        cleared.sort_by(|one, other| one.start.cmp(&other.start));
        if !rows.is_sorted_by(|one, other| one.0 < other.0) {
            // The sort is stable, so the last change to a key is the one that is kept.
            rows.reverse();
            rows.sort_by(|one, other| one.0.cmp(&other.0));
            rows.dedup_by(|one, other| one.0 == other.0);
        }
        let bytes = |(key, value): &Row| {
            ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::len)
        };
        let fingerprints = rows.iter().map(|(key, _)| Fingerprint::of(key)).collect();
        Batch { bytes: rows.iter().map(bytes).sum(), cleared, rows, fingerprints }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn clears(&self) -> bool {
        !self.cleared.is_empty()
    }

    pub fn fingerprints(&self) -> &[Fingerprint] {
        &self.fingerprints
    }

    /// What it leaves under `key`, or `None` if it does not touch that.
    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        match self.rows.binary_search_by(|(other, _)| other[..].cmp(key)) {
            Ok(place) => Some(self.rows[place].1.as_deref()),
            Err(_) => {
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
pub fn for_rocks(run: &[Arc<Batch>]) -> WriteBatch {
    assert!(!run.iter().skip(1).any(|batch| batch.clears()));
    let mut merged = WriteBatch::with_capacity_bytes(run.iter().map(|batch| batch.bytes).sum());
    for range in run.iter().flat_map(|batch| &batch.cleared) {
        merged.delete_range(&range.start, &range.end);
    }
    // The sort is stable, and merges the stretches that it finds in order.
    let newest_first = run.iter().rev().flat_map(|batch| &batch.rows);
    let mut rows = Vec::from_iter(newest_first.map(|(key, value)| (&key[..], value)));
    rows.sort_by_key(|(key, _)| *key);
    rows.dedup_by_key(|(key, _)| *key);
    for (key, value) in rows {
        match value {
            Some(value) => merged.put(key, value),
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
    let first = newest.rows.partition_point(|(key, _)| **key < *range.start);
    let mut ours = newest.rows[first..].iter().take_while(|(key, _)| **key < *range.end).peekable();
    let show = |(key, value): &Row, visit: &mut Visit<'_>| {
        value.as_ref().map_or(ControlFlow::Continue(()), |value| visit(key, value))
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
