//! The vote log: groups of records, one for each sync, in a chain of recycled segment files.

mod appender;
mod folder;
mod format;
mod gist;
mod replay;
mod writer;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::Path;

use ledgerline_protocol::Epoch;
use ledgerline_replica::Log;

use folder::Folder;
#[cfg(feature = "store")]
pub(crate) use folder::{LARGEST_SEGMENT_BYTES, SEGMENT_SUFFIX};
use replay::{Replayed, Stop};
use writer::{Tail, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Condition {
    /// Everything that was synced, and not pruned, has been replayed.
    Intact,
    /// Records may be lost. The log takes no more until it is cleared.
    Damaged,
}

pub struct VoteLog {
    folder: Folder,
    /// `None` while the log is damaged.
    writer: Option<Writer>,
    appended_bytes: usize,
    /// Last, so that it is dropped after the writer.
    _lock: File,
}

impl VoteLog {
    /// Opens or creates the log in `directory`, and streams its records to `replay`, oldest first.
    /// Each is durable by then. If the log is damaged, those before the damage are replayed.
    pub fn open(
        directory: impl AsRef<Path>,
        mut replay: impl FnMut(&[u8]),
    ) -> io::Result<(VoteLog, Condition)> {
        let folder = Folder::open(directory.as_ref())?;
        let mut log = VoteLog { _lock: folder.lock()?, folder, writer: None, appended_bytes: 0 };
        let Replayed { full, tail } = match replay::replay(&log.folder, &mut replay) {
            Ok(Some(replayed)) => replayed,
            Ok(None) => {
                Replayed { full: VecDeque::new(), tail: Tail::new(log.folder.prepare(0, 0)?) }
            }
            Err(Stop::Damage(what)) => {
                tracing::warn!("the vote log is damaged: {what}");
                return Ok((log, Condition::Damaged));
            }
            Err(Stop::Failure(error)) => return Err(error),
        };
        log.writer = Some(Writer::new(log.folder.clone(), full, tail)?);
        Ok((log, Condition::Intact))
    }

    /// How much has been appended since this was last asked.
    pub fn take_appended_bytes(&mut self) -> usize {
        std::mem::take(&mut self.appended_bytes)
    }

    /// Replays the log in `directory`, if there is one, and changes nothing. No one may be writing to it.
    pub fn read(directory: &Path, mut replay: impl FnMut(&[u8])) -> io::Result<Condition> {
        if !directory.try_exists()? {
            return Ok(Condition::Intact);
        }
        match replay::replay(&Folder::at(directory), &mut replay) {
            Ok(_) => Ok(Condition::Intact),
            Err(Stop::Damage(_)) => Ok(Condition::Damaged),
            Err(Stop::Failure(error)) => Err(error),
        }
    }
}

impl Log for VoteLog {
    fn append(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        let damaged = || io::Error::other("the vote log is damaged, and must be cleared first");
        self.appended_bytes += record.len();
        self.writer.as_mut().ok_or_else(damaged)?.append(epoch, record)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.writer.as_mut().map_or(Ok(()), Writer::sync)
    }

    fn prune(&mut self, through: Epoch) -> io::Result<()> {
        self.writer.as_mut().map_or(Ok(()), |writer| writer.prune(through))
    }

    /// Starts again after a gap in the numbers. A crash halfway leaves the gap inside the log, which
    /// is damage: never a shorter log, and never a damaged one made to look whole.
    fn clear(&mut self) -> io::Result<()> {
        self.writer = None;
        let first = self.folder.numbers()?.last().unwrap_or(&0).checked_add(2);
        let first = first.ok_or_else(|| io::Error::other("the log has run out of numbers"))?;
        let segment = self.folder.prepare(first, 0)?;
        self.folder.start_at(first)?;
        self.folder.forget_synced()?;
        self.folder.remove_spares(first, 0)?;
        self.writer = Some(Writer::new(self.folder.clone(), VecDeque::new(), Tail::new(segment))?);
        Ok(())
    }
}
