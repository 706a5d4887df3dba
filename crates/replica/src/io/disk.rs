//! What a replica needs from its disk. The server and the simulator each provide both halves.

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::{Epoch, ShardId};

use super::{RowChange, Rows, SortedRows};

/// The vote log: an append-only sequence of records.
///
/// After a crash it must hold a prefix of what was appended that includes everything synced, less
/// what was pruned. If it cannot, it must say that it is damaged, never pass for a shorter log.
/// Of [hard states](crate::is_hard_state) in a row it need keep only the last, and must not keep
/// them without bound. Any error is fatal to the replica.
pub trait Log {
    /// Adds a record that may be pruned once `epoch` is durable in the store.
    fn append(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()>;

    /// Makes everything that was appended durable. Free if it already is.
    fn sync(&mut self) -> io::Result<()>;

    /// Lets the log drop its oldest records, as far as they are all of `through` or earlier.
    fn prune(&mut self, through: Epoch) -> io::Result<()>;

    /// Durably drops every record.
    fn clear(&mut self) -> io::Result<()>;
}

/// An ordered map of bytes, too large for memory.
///
/// After a crash it must hold the effect of some prefix of the batches written, including all
/// before the pin that [`durable`](Self::durable) named.
///
/// Failure is sticky, so that the protocol need not handle it line by line: once a read or a write
/// has failed, reads find nothing, writes do nothing, and [`check`](Self::check) says why. The
/// replica calls it before anything leaves it.
pub trait Store: 'static {
    /// Reads the newest state, or the snapshot pinned `at` an epoch, which must exist.
    fn get(&self, at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits the rows from `from` up to but not including `before`, in order.
    fn scan(&self, at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>);

    /// The same for a range that someone else has chosen, where any number of rows may have been deleted.
    /// It gives up once it has cost `most_bytes`. Rows that were deleted do not cut it short for good:
    /// the store finds a way past them in the background.
    fn scan_within(
        &self,
        at: Option<Epoch>,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned;

    /// A way to the newest rows, for any thread.
    fn newest(&self) -> Arc<dyn Newest>;

    /// Whether reads of the newest state have lately had to wait for the disk.
    fn is_cold(&self) -> bool;

    /// The state pinned `at` an epoch, or else the present one, for a job. The pin must exist now, and may go meanwhile.
    fn snapshot(&self, at: Option<Epoch>) -> Arc<dyn Snapshot>;

    /// Makes the changes atomically, and in order.
    fn write(&mut self, batch: Vec<Change>);

    /// Whether so much is waiting for the disk that writes should be put off, where they can be.
    /// Otherwise one may come to wait.
    fn is_behind(&self) -> bool;

    /// Begins to give the disk back all that deleted rows take, and [is behind](Self::is_behind) until it has. It is for
    /// a store that is nearly empty, and has nothing pinned. One that frees rows as it deletes them has nothing to do.
    fn reclaim(&mut self) {}

    /// Of a moment ago. It is asked in every tick.
    fn space(&self) -> Space;

    /// Keeps a snapshot of the present state, until it is unpinned or the process ends. Epochs are
    /// pinned in rising order, except that pinning an earlier one withdraws the claim of
    /// [`durable`](Self::durable) to any later one.
    fn pin(&mut self, epoch: Epoch);

    fn unpin(&mut self, epoch: Epoch);

    /// Asks for what has been written to become durable soon. Unasked, it does so every so often.
    fn flush(&mut self);

    /// The newest epoch pinned by this process whose state would now survive a power loss.
    fn durable(&self) -> Option<Epoch>;

    /// Begins to make a durable copy of the present state, which has `applied` an epoch, for this seat of the
    /// `child` shard. Says whether that is done. The copy may include what is written until then. One that
    /// `is_optional` is left out if the disk has no room for it.
    fn leave_seed(&mut self, child: ShardId, applied: Epoch, is_optional: bool) -> bool;

    fn check(&self) -> Result<(), StoreError>;
}

/// One state of a [`Store`]. It reads, and fails, as the store does.
pub trait Snapshot: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>);

    /// The same, and says how many rows the store has passed: those that it visited, and those that are deleted,
    /// replaced or newer. Unlike [`scan_within`](Self::scan_within) it never gives up, since the store finds no way
    /// past the deleted rows of a state that is no longer pinned.
    fn scan_counting(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) -> usize;

    /// Reads the keys, and gives each row with its key's place. Their waits for the disk may overlap. No more are
    /// begun once they fill the room.
    fn fetch(&self, keys: Vec<Vec<u8>>, mut room_bytes: usize) -> Vec<(usize, Option<Vec<u8>>)> {
        Vec::from_iter(keys.iter().enumerate().map_while(|(place, key)| {
            let row = (room_bytes > 0).then(|| self.get(key))?;
            room_bytes = room_bytes.saturating_sub(row.as_ref().map_or(0, Vec::len));
            Some((place, row))
        }))
    }

    fn scan_within(&self, range: Range<&[u8]>, most_bytes: usize, visit: &mut Visit<'_>)
    -> Scanned;
}

/// Where a scan that can skip goes from a row.
pub(crate) enum Onward {
    Next,
    /// Past all rows that begin so, as this one does. None of them is loaded.
    Past(Vec<u8>),
    Stop,
}

impl dyn Snapshot + '_ {
    pub(crate) fn scan_skipping(
        &self,
        Range { start, end }: Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Onward,
    ) {
        let mut rest = Some(start);
        while let Some(from) = rest.take().filter(|from| *from < end) {
            self.scan(&from, &end, &mut |name, row| {
                match visit(name, row) {
                    Onward::Next => return ControlFlow::Continue(()),
                    // No text holds this byte.
                    Onward::Past(prefix) => rest = Some([prefix, vec![0xff]].concat()),
                    Onward::Stop => {}
                }
                ControlFlow::Break(())
            });
        }
    }
}

/// The newest state of a [`Store`]. A row is the newest at some moment during the call. It fails as the store does.
pub trait Newest: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Whether memory alone shows that there is no such row.
    fn lacks(&self, key: &[u8]) -> bool;

    /// See [`Store::is_cold`].
    fn is_cold(&self) -> bool;
}

/// What a [`Store`] takes of its disk, and what is left.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub used_bytes: u64,
    /// How much more it can take, and still flush and merge all that it has.
    pub free_bytes: u64,
    /// So much of that is kept for transactions that add no data.
    pub reserve_bytes: u64,
    /// How much more it can take at all, and leave the replica enough to idle and to start again.
    pub left_bytes: u64,
    /// How much of what is free a child shard's store would take, if it began on our files.
    pub split_bytes: u64,
}

impl Space {
    pub const ENDLESS: Space = Space {
        used_bytes: 0,
        free_bytes: u64::MAX,
        reserve_bytes: 0,
        left_bytes: u64::MAX,
        split_bytes: 0,
    };
}

/// How a [`Store::scan_within`] went.
#[derive(Clone, Copy, Debug, Default)]
#[must_use]
pub struct Scanned {
    /// In bytes of reading: the values that it loaded, and [`ROW_WORK_BYTES`] for each row that it passed.
    pub work_bytes: usize,
    /// Whether it gave up before the range ended, and before its visitor had had enough.
    pub is_cut_short: bool,
}

/// What it costs to pass a row, even a deleted one, in bytes of reading.
pub const ROW_WORK_BYTES: usize = 128;

/// Takes a row's key and value, and says whether to go on.
pub type Visit<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Put {
        key: Vec<u8>,
        value: Vec<u8>,
    },
    Delete {
        key: Vec<u8>,
    },
    DeleteRange {
        from: Vec<u8>,
        before: Vec<u8>,
    },
    Rows(Rows),
    /// A store takes these most cheaply as a batch of their own.
    Sorted(SortedRows),
}

impl Change {
    /// What it puts and deletes by key, in order.
    pub fn rows(&self) -> impl Iterator<Item = RowChange<'_>> {
        let (one, many) = match self {
            Change::Put { key, value } => (Some((&key[..], Some(&value[..]))), None),
            Change::Delete { key } => (Some((&key[..], None)), None),
            Change::DeleteRange { .. } => (None, None),
            Change::Rows(rows) => (None, Some(rows)),
            Change::Sorted(sorted) => (None, Some(sorted.rows())),
        };
        one.into_iter().chain(many.into_iter().flat_map(Rows::iter))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Its contents cannot be trusted. Empty it and start the replica again, which refills it.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A read has failed in a way that may pass. Start the replica again, on the same store unless that persists.
    #[error("the store cannot be read: {0}")]
    Unreadable(String),
    /// It has lost a row that every start writes anew. Start the replica again, on the same store.
    #[error("the store has lost rows that were written since the last start")]
    LostScratch,
    /// The shard has two histories, and ours may be the last copy of the true one. The replica must stop.
    #[error("its peers have a history that does not follow from its own epoch {0}")]
    Forked(Epoch),
    /// The chain has reached a level whose formats this build would take for damage. Keep the chain, and stop.
    #[error(transparent)]
    Level(#[from] ledgerline_protocol::UnknownLevel),
    /// A write has met a disk without a free byte. Start the replica again, on the same store, until it has room.
    #[error("the store has no room: {0}")]
    NoRoom(String),
    /// The disk is failing. The replica must stop.
    #[error("the store has failed: {0}")]
    Failed(String),
}
