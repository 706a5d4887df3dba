//! The rows of indexes in the [snapshots from before a restart](super::undo).
//!
//! They would be over half of all that is kept, so an epoch leaves them out. They are derived from the records that were
//! kept, which may be documents with a read of the disk each. So that is done after the start, a stride at a time and in
//! the background. Until it has ended, those snapshots can be read for everything but indexes.

use ledgerline_protocol::{Charter, Epoch, Key, Refusal, Value, encode};

use super::ledger::Ledger;
use super::schema::{self, REPLACED, REPLACED_INDEX, RecordRow, Stored};
use super::scratch::ScratchRows;
use super::undo::Undo;
use crate::io::{Onward, ROW_WORK_BYTES, Snapshot, Store};

const STRIDE_BYTES: usize = 256 << 10;

pub(super) enum OldIndexes {
    /// The kept rows of the snapshot `base` have been gone through up to `from`.
    Deriving {
        base: Epoch,
        from: Vec<u8>,
    },
    Whole,
    /// The snapshot has gone, or the charter is older than its records.
    Lost,
}

impl OldIndexes {
    pub fn new(base: Epoch, undo: &Undo) -> OldIndexes {
        match undo.has_rows() {
            true => OldIndexes::Deriving { base, from: schema::start(REPLACED[0]) },
            false => OldIndexes::Whole,
        }
    }
}

/// What one stride has found.
pub(crate) struct Derived {
    rows: ScratchRows,
    next: OldIndexes,
}

/// The rows that a kept record had in its table's indexes, or `None` if the charter lacks that table.
fn index_rows(charter: &Charter, key: &Key, row: &[u8]) -> Option<Vec<(Key, Stored)>> {
    let Some(record) = RecordRow::of(row) else { return Some(Vec::new()) };
    let blank = Stored::Record { stamp: record.stamp, value: Value::empty() };
    let rows = charter.index_rows(key, record.stamp.ts, record.beginning()).ok()?;
    Some(rows.into_iter().map(|row| (row, blank.clone())).collect())
}

impl Derived {
    /// Goes through one stride of the snapshot `base`, and says what that cost. It loads only the first record of a table
    /// that has no index.
    pub fn read(
        snapshot: &dyn Snapshot,
        charter: &Charter,
        (base, from): (Epoch, Vec<u8>),
    ) -> (Derived, usize) {
        let (mut rows, mut next, mut work_bytes) = (ScratchRows::new(), OldIndexes::Whole, 0);
        snapshot.scan_skipping(from..schema::end(REPLACED[1]), |name, row| {
            if work_bytes >= STRIDE_BYTES {
                next = OldIndexes::Deriving { base, from: name.to_vec() };
                return Onward::Stop;
            }
            let by = name.last_chunk().copied().map(u64::from_be_bytes).map(Epoch);
            let derive = |(key, by)| Some((index_rows(charter, &key, row)?, key, by));
            let Some((derived, key, by)) = schema::key_of(name).zip(by).and_then(derive) else {
                next = OldIndexes::Lost;
                return Onward::Stop;
            };
            work_bytes += (1 + derived.len()) * ROW_WORK_BYTES + row.len();
            for (index_row, blank) in &derived {
                // No scratch row may be written twice, whatever the two spaces hold.
                let place = [schema::replaced(REPLACED_INDEX, index_row, by), vec![name[0]]];
                rows.insert(place.concat(), encode(blank));
            }
            match key.as_str().split_inclusive('/').next().filter(|_| derived.is_empty()) {
                Some(table) if table.ends_with('/') => Onward::Past(schema::keyed(name[0], table)),
                _ => Onward::Next,
            }
        });
        (Derived { rows, next }, work_bytes)
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    /// The snapshot and the row at which the next stride begins, if there is one.
    pub fn next_to_derive(&self) -> Option<(Epoch, Vec<u8>)> {
        let OldIndexes::Deriving { base, from } = &self.old_indexes else { return None };
        Some((*base, from.clone()))
    }

    pub fn keep_derived(&mut self, Derived { rows, next }: Derived) {
        if let OldIndexes::Deriving { .. } = self.old_indexes {
            self.old_indexes = next;
            if !rows.is_empty() {
                self.put_scratch(&rows);
            }
        }
    }

    /// Whether an index can be read in a snapshot from before this process began.
    pub fn require_old_indexes(&self) -> Result<(), Refusal> {
        match self.old_indexes {
            OldIndexes::Deriving { .. } => Err(Refusal::NotReady),
            OldIndexes::Whole => Ok(()),
            OldIndexes::Lost => Err(Refusal::NotKept),
        }
    }

    pub(super) fn drop_old_indexes(&mut self) {
        self.old_indexes = OldIndexes::Lost;
        if self.scratch.has(REPLACED_INDEX) {
            self.clear_scratch(&[REPLACED_INDEX]);
        }
    }
}
