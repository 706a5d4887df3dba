//! Syncing what a program such as `mv` or `cp` has lately put in a data folder.
//!
//! **Invariant: a replica builds on no file that is only in memory.**
//!
//! Linux reports a failed write-back once, to a sync, and then serves the pages from memory as if the disk had them. So
//! an empty file `unsynced-<folder>-<inode>` is made before each sync, and stays until a sync has worked for the whole
//! file. One that has that note is written again first. The note need not be durable, since a reboot empties the memory
//! too. It names the folder because each may be a volume, with inode numbers of its own.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::{DataFolder, FolderError, Patience, directory, is_damage};

const NOTE_PREFIX: &str = "unsynced-";

/// The kernel has written out whatever is older. To sync every file of a large store would delay each start.
const WRITTEN_OUT_WITHIN: Duration = Duration::from_secs(3_600);

const CHUNK_BYTES: usize = 1 << 20;

/// A copy may keep the time of its original's last write, so this goes by when the inode changed.
fn has_just_arrived(file: &fs::Metadata, now: SystemTime) -> bool {
    let changed = SystemTime::UNIX_EPOCH + Duration::from_secs(file.ctime().unsigned_abs());
    now < changed + WRITTEN_OUT_WITHIN
}

/// Nothing can be built on a file that cannot be read, so it is left to its reader, if it has one.
fn unless_unreadable<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    let is_out_of_reach = [ErrorKind::NotFound, ErrorKind::PermissionDenied];
    match read {
        Err(error) if is_damage(&error) || is_out_of_reach.contains(&error.kind()) => Ok(None),
        read => read.map(Some),
    }
}

fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

/// Writes a file's bytes over themselves, so that the disk is asked to take them once more.
fn write_again(path: &Path, patience: &mut Patience) -> io::Result<()> {
    let file = open_to_write(path).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("it must be written again, so make it writable: {error}"),
        )
    })?;
    let (modified, mut chunk, mut offset) = (file.metadata()?.modified()?, vec![0; CHUNK_BYTES], 0);
    while let Some(bytes @ 1..) =
        unless_unreadable(patience.read(|| file.read_at(&mut chunk, offset)))?
    {
        file.write_all_at(&chunk[..bytes], offset)?;
        offset += bytes as u64;
    }
    // Backups know a file by its time, and documents are removed by it.
    file.set_modified(modified)?;
    file.sync_all()
}

impl DataFolder {
    pub fn sync_arrivals(&self) -> Result<(), FolderError> {
        let mut patience = Patience::default();
        for (label, folder) in
            [("log", self.log()), ("store", self.store()), ("top", self.path().to_owned())]
        {
            let unusable = |error| FolderError::Unusable(folder.clone(), error);
            let names = directory::names_in(&folder).map_err(unusable)?;
            for path in names.iter().map(|it| folder.join(it)) {
                self.sync_arrival(label, &path, &mut patience)
                    .map_err(|error| FolderError::Unsynced(path, error))?;
            }
            if !names.is_empty() {
                directory::sync(&folder).map_err(unusable)?;
            }
        }
        // The files of any that are left are gone, or unreadable.
        let names = directory::names_in(self.path()).map_err(self.unusable())?;
        let mut notes = names.iter().filter(|it| it.starts_with(NOTE_PREFIX));
        notes.try_for_each(|it| fs::remove_file(self.path().join(it))).map_err(self.unusable())
    }

    fn sync_arrival(&self, label: &str, path: &Path, patience: &mut Patience) -> io::Result<()> {
        let found = unless_unreadable(patience.read(|| path.metadata()))?;
        let Some(found) = found.filter(|it| it.is_file() && it.len() > 0) else { return Ok(()) };
        let note = self.path().join(format!("{NOTE_PREFIX}{label}-{}", found.ino()));
        if note.try_exists()? {
            tracing::warn!(?path, "its last sync failed or was cut short; writing it again");
            write_again(path, patience)?;
        } else if has_just_arrived(&found, SystemTime::now())
            && let Some(file) = unless_unreadable(patience.read(|| File::open(path)))?
        {
            // A kill would leave a note that no start could act on, so such a file gets one only for a failure.
            let is_noted = open_to_write(path).is_ok();
            if is_noted {
                File::create(&note)?;
            }
            if let Err(error) = file.sync_all() {
                if !is_noted {
                    File::create(&note)?;
                }
                tracing::error!(
                    ?path, %error,
                    "a sync has failed; writing the file again. Keep any other copy until an audit has passed"
                );
                write_again(path, patience)?;
            }
        } else {
            return Ok(());
        }
        directory::remove_file(&note).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_kept_its_old_date_is_synced_until_the_kernel_has_written_it() {
        let copy = tempfile::tempfile().unwrap();
        copy.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let (copy, now) = (copy.metadata().unwrap(), SystemTime::now());
        assert!(has_just_arrived(&copy, now));
        assert!(!has_just_arrived(&copy, now + 2 * WRITTEN_OUT_WITHIN));
    }
}
