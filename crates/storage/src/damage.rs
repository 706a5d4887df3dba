//! Telling damage from the disk's other errors.
//!
//! **Invariant: no copy is given up for an error that may pass.** Damage is wrong bytes, a missing file, or a read that
//! fails with `EIO` again after each of several pauses, while other files beside it can be read. A full disk or quota is
//! waited out. Anything else, and any failed write, stops the replica and changes nothing.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::aside;

/// How a read fails if the file system's own records of the file are wrong.
pub(crate) const MISRECORDED: [Errno; 3] = [Errno::UCLEAN, Errno::BADMSG, Errno::ISDIR];

/// They come to almost 8 s. A store whose fault lasts longer is [taken back](crate::DataFolder::take_store_back).
const PAUSES_MS: [u64; 5] = [250, 500, 1_000, 2_000, 4_000];

const CHUNK_BYTES: usize = 1 << 20;

/// A bad sector gives this error, but so does a link to the disk that is down for a moment.
pub(crate) fn may_pass(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Whether a read that was [given time](Patience) has failed because of its file, and not for want of memory,
/// descriptors or permission.
pub fn is_damage(error: &io::Error) -> bool {
    may_pass(error) || Errno::from_io_error(error).is_some_and(|it| MISRECORDED.contains(&it))
}

/// Whether a write has met a full disk, or the end of a quota.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// The pauses that are left to one piece of work, however many files it reads.
pub struct Patience(std::array::IntoIter<u64, { PAUSES_MS.len() }>);

impl Default for Patience {
    fn default() -> Patience {
        Patience(PAUSES_MS.into_iter())
    }
}

impl Patience {
    /// Repeats a read for as long as its error may pass, and there are pauses left.
    pub fn read<T>(&mut self, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            let result = read();
            match result.as_ref().err().filter(|it| may_pass(it)).and_then(|_| self.0.next()) {
                Some(pause_ms) => thread::sleep(Duration::from_millis(pause_ms)),
                None => return result,
            }
        }
    }
}

/// The `error` of a patient read in `folder`, or one that is no damage if no file there can be read. That is a fault
/// of the whole disk, which may pass however long it has lasted, and which a new copy would meet too.
pub fn unless_all_fail(folder: &Path, error: io::Error) -> io::Error {
    if may_pass(&error) && !has_a_readable_file(folder) {
        return io::Error::other(format!("no file in {} can be read: {error}", folder.display()));
    }
    error
}

fn has_a_readable_file(folder: &Path) -> bool {
    let begins_readably = |path: &Path| -> io::Result<bool> {
        let file = File::open(path)?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        Ok(file.read_at(&mut [0], 0)? == 1)
    };
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| match entry.file_type() {
        Ok(kind) if kind.is_dir() => has_a_readable_file(&entry.path()),
        kind => {
            kind.is_ok_and(|it| it.is_file()) && begins_readably(&entry.path()).unwrap_or(false)
        }
    })
}

/// Reads all of a file from the disk, and leaves none of it in memory.
pub(crate) fn read_through(path: &Path) -> io::Result<()> {
    let (file, mut chunk, mut offset) = (File::open(path)?, vec![0; CHUNK_BYTES], 0);
    let evict = || fadvise(&file, 0, None, Advice::DontNeed);
    file.metadata()?;
    evict()?;
    while let bytes @ 1.. = file.read_at(&mut chunk, offset)? {
        offset += bytes as u64;
    }
    Ok(evict()?)
}

/// Whether the log or the store in `folder` has a file that stays unreadable. It reads those that a `complaint`
/// names, or all if that names none.
pub fn stays_unreadable(folder: &Path, complaint: &str) -> io::Result<bool> {
    let mut patience = Patience::default();
    let all = patience.read(|| aside::contents(folder))?;
    let named = Vec::from_iter(all.iter().filter(|it| complaint.contains(&format!("/{it}"))));
    let suspects = if named.is_empty() { all.iter().collect() } else { named };
    let read = suspects.iter().try_for_each(|it| patience.read(|| read_through(&folder.join(it))));
    match read.map_err(|error| unless_all_fail(folder, error)) {
        Err(error) if is_damage(&error) => Ok(true),
        read => read.map(|()| false),
    }
}
