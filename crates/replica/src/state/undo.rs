//! Snapshots from before a restart.
//!
//! The store's own end with its process. So the rows that an epoch replaces or deletes are kept beside
//! the data for a minute or two, and the first snapshot of the next process can be read as any of that
//! time. Every row has its writer's stamp, so one that is only created leaves nothing to keep.
//!
//! A copy of several epochs keeps what they replace as if the first had replaced it all. That serves
//! every seal but those in between.

use std::borrow::Borrow;
use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Charter, Entry, Epoch, Key, Stamp, Timestamp};

use super::ledger::{KEY_WORK_BYTES, Ledger, SEEK_WORK_BYTES, SNAPSHOT_LIFE};
use super::old_rows::OldRows;
use super::row_cache::Staged;
use super::schema::{self, KEPT, Metadata, REPLACED, Stored};
use crate::io::{Change, Rows, SortedRows, Store};

/// The most that is kept of one epoch. A few bytes can delete a document, and must not hold up the seals.
const REPLACED_BYTES: u64 = 32 << 20;

/// Nor may they fill the disk: an epoch keeps at most this share of what is free.
const FREE_ONE_IN: u64 = 8;

/// The most copies that are remembered. Each write to the store repeats them.
const SKIPS: usize = 16;

/// What the two spaces of replaced rows hold. They are filled in turn, so that each is cleared whole.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undo {
    /// They have all that was replaced after this epoch.
    oldest: Epoch,
    /// The later seals that a copy has passed over, oldest first.
    skipped: Vec<Range<Epoch>>,
    /// Which is being filled, since the end of which epoch, and when that was.
    filling: u8,
    turned: (Epoch, Timestamp),
    is_used: [bool; 2],
    /// What has been loaded for the epoch that is being applied.
    #[borsh(skip)]
    loaded_bytes: usize,
}

impl Undo {
    /// Something up to `epoch` has been replaced and not kept.
    pub(super) fn lose_through(&mut self, epoch: Epoch) {
        self.oldest = self.oldest.max(epoch);
        self.skipped.retain(|epochs| epochs.end > self.oldest);
    }

    /// The store was never at these seals.
    pub(super) fn skip(&mut self, epochs: Range<Epoch>) {
        self.skipped.extend((!epochs.is_empty()).then_some(epochs));
        if self.skipped.len() > SKIPS {
            self.lose_through(self.skipped[0].end);
        }
    }

    /// Whether the data at the seal of `epoch` can be told from that at a later one.
    pub(super) fn reaches(&self, epoch: Epoch) -> bool {
        epoch >= self.oldest && !self.skipped.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// Turns to the other space if this one now holds a snapshot's life, and says how to clear that.
    pub(super) fn end_epoch(&mut self, epoch: Epoch, ended: Timestamp) -> Option<Change> {
        self.loaded_bytes = 0;
        if ended < self.turned.1 + SNAPSHOT_LIFE {
            return None;
        }
        self.lose_through(self.turned.0);
        (self.filling, self.turned) = (self.filling ^ 1, (epoch, ended));
        let place = self.place();
        std::mem::take(&mut self.is_used[place]).then(|| schema::clear(REPLACED[place]))
    }

    pub(super) fn has_rows(&self) -> bool {
        self.is_used.contains(&true)
    }

    fn place(&self) -> usize {
        usize::from(self.filling % 2)
    }

    /// The space for the rows that are to be kept.
    fn space(&self) -> u8 {
        REPLACED[self.place()]
    }

    /// Says whether that changes what is stored of it.
    fn note_kept(&mut self, kept: Kept) -> bool {
        let before = (self.oldest, self.is_used);
        self.is_used[self.place()] |= kept.has_rows;
        self.loaded_bytes = kept.loaded_bytes;
        kept.lost.into_iter().for_each(|epoch| self.lose_through(epoch));
        (self.oldest, self.is_used) != before
    }
}

/// Finds the rows to keep of the epoch that is being applied, or of a copy. It can be given to a job.
pub(crate) struct Keeping {
    epoch: Epoch,
    began: Timestamp,
    space: u8,
    most_bytes: usize,
    kept: Kept,
}

/// How that has gone so far. The ledger must be told before it stores the rows.
#[derive(Clone, Copy)]
#[must_use]
pub(crate) struct Kept {
    has_rows: bool,
    loaded_bytes: usize,
    /// The epoch, once it has replaced a row that was not kept.
    lost: Option<Epoch>,
}

impl Keeping {
    /// Adds to `rows` what to keep of `keys`, which are about to be written in the same batch. What the epoch has
    /// written itself, before a crash or in another slice, is no loss.
    pub fn keep<K: Borrow<Key>>(
        &mut self,
        old: &OldRows,
        keys: impl Iterator<Item = K>,
        rows: &mut Rows,
    ) -> Kept {
        let Keeping { epoch, began, space, most_bytes, ref mut kept } = *self;
        if kept.lost.is_some() {
            return *kept;
        }
        let loaded = old.look_at(keys, most_bytes.saturating_sub(kept.loaded_bytes), |key, row| {
            if let Some(row) = row.filter(|row| stamp_of(row).is_some_and(|it| it.ts < began)) {
                rows.push((&schema::replaced(space, key.borrow(), epoch), Some(row)));
                kept.has_rows = true;
            }
        });
        match loaded {
            Some(bytes) => kept.loaded_bytes += bytes,
            None => kept.lost = Some(epoch),
        }
        *kept
    }
}

/// A snapshot that an earlier process had, as it is read from the one of a later epoch.
#[derive(Clone, Copy)]
pub(crate) struct Inherited {
    pub(super) epoch: Epoch,
    pub(super) ended: Timestamp,
    pub(super) base: Epoch,
}

impl<S: Store + ?Sized> Ledger<S> {
    pub fn keeping(&self) -> Keeping {
        let (epoch, Metadata { undo, applied_until, .. }) = (self.applied() + 1, self.metadata());
        let lost = (undo.oldest >= epoch).then_some(epoch);
        Keeping {
            epoch,
            began: *applied_until,
            space: undo.space(),
            most_bytes: (self.room.space.free_bytes / FREE_ONE_IN).min(REPLACED_BYTES) as usize,
            kept: Kept { has_rows: false, loaded_bytes: undo.loaded_bytes, lost },
        }
    }

    /// Stores one slice of the epoch that is being applied, with the rows that were `kept` for it. Those seldom change
    /// the metadata, and then a crash between the two batches only leaves it too cautious.
    pub fn write_slice(&mut self, rows: SortedRows, staged: &Staged, kept: Kept) {
        if self.undo_mut().note_kept(kept) {
            self.write(Vec::new());
        }
        self.write_staged(rows, staged);
    }

    /// The rows to keep of `changes` that were copied from the seal `at` an epoch. A long copy keeps
    /// nothing, since the snapshots from before it are too old already.
    pub(super) fn keep_copied_over(
        &mut self,
        charter: &Charter,
        at: Epoch,
        changes: &[Change],
    ) -> Rows {
        if charter.end_of(at) > self.metadata().applied_until + SNAPSHOT_LIFE {
            let next = self.applied() + 1;
            self.undo_mut().lose_through(next);
        }
        let rows = changes.iter().flat_map(Change::rows).filter(|(row, _)| schema::is_data(row));
        let keys = rows.filter_map(|(row, _)| schema::key_of(row));
        let (keys, mut replaced) = (keys.filter(|key| !charter.is_index_row(key)), Rows::default());
        let kept = self.keeping().keep(&self.old_rows(), keys, &mut replaced);
        self.undo_mut().note_kept(kept);
        replaced
    }

    /// A row was there at a seal if it was written before, and not replaced until after.
    pub fn inherited_entry(&self, snapshot: Inherited, key: &Key) -> Entry {
        self.inherited_among(snapshot, key, &KEPT)
    }

    /// The same for a key that only these `spaces` can have kept.
    pub(super) fn inherited_among(&self, snapshot: Inherited, key: &Key, spaces: &[u8]) -> Entry {
        let Inherited { epoch, ended, base } = snapshot;
        let was_written = |row: &Vec<u8>| {
            self.note_work(KEY_WORK_BYTES + row.len());
            stamp_of(row).is_none_or(|stamp| stamp.ts < ended)
        };
        let next_replaced = |space| {
            let (from, mut found) = (schema::replaced(space, key, epoch + 1), None);
            let before = schema::after_keyed(space, key.as_str());
            self.note_work(SEEK_WORK_BYTES);
            let mut first = |_: &[u8], row: &[u8]| {
                found = Some(row.to_vec());
                ControlFlow::Break(())
            };
            match schema::is_in_spans(&from) {
                true => self.note_work(self.scan_scratch(&(from..before), &mut first)),
                false => self.store().scan(Some(base), &from, &before, &mut first),
            }
            found
        };
        let newest = self.store().get(Some(base), &schema::keyed(schema::DATA, key.as_str()));
        let mut rows = newest.into_iter().chain(spaces.iter().copied().filter_map(next_replaced));
        let stored = rows.find(was_written).and_then(|row| self.parse::<Stored>(&row));
        stored.map_or(Entry::Absent, Entry::from)
    }
}

/// Of an encoded [`Stored`], without decoding its document.
fn stamp_of(row: &[u8]) -> Option<Stamp> {
    Stamp::deserialize(&mut row.get(1..)?).ok()
}
