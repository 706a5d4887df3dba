//! The file in which `watch` keeps its place. One command at a time has it, or each would show every change.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Context;
use ledgerline_client::Cursor;
use tempfile::NamedTempFile;

use crate::output::{Replaced, sync_file};

pub struct CursorFile {
    path: PathBuf,
    /// Whichever file has the name is locked, since each draft is before it takes that.
    locked: Option<File>,
}

fn in_use() -> io::Error {
    io::Error::other("another `watch` is using it")
}

fn lock(file: &File) -> io::Result<()> {
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => in_use(),
        TryLockError::Error(error) => error,
    })
}

impl CursorFile {
    /// With the place that it holds, if it exists.
    pub fn open(path: PathBuf) -> anyhow::Result<(CursorFile, Option<Cursor>)> {
        let read = || {
            let file = Replaced::at(&path).and_then(|_| File::open(&path))?;
            lock(&file)?;
            if file.metadata()?.ino() != path.metadata()?.ino() {
                return Err(in_use());
            }
            Ok((file, ledgerline_input::read_text(&path)?))
        };
        let (locked, cursor) = match read() {
            Ok((file, text)) => (Some(file), Some(text.trim().parse()?)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (None, None),
            Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
        };
        Ok((CursorFile { path, locked }, cursor))
    }

    pub fn draft(&self, cursor: &Cursor) -> anyhow::Result<NamedTempFile> {
        let write = || -> io::Result<_> {
            let folder = std::path::absolute(&self.path)?.with_file_name("");
            let mut file = NamedTempFile::new_in(folder)?;
            lock(file.as_file())?;
            file.write_all(format!("{cursor}\n").as_bytes())?;
            file.as_file().sync_data().map(|()| file)
        };
        write().with_context(|| self.cannot_write())
    }

    /// The file is replaced whole, so a kill or a power cut leaves the old place or the new one.
    pub fn keep(&mut self, draft: NamedTempFile) -> anyhow::Result<()> {
        let kept = match self.locked {
            Some(_) => draft.persist(&self.path).map_err(io::Error::from),
            None => self.create(draft),
        };
        self.locked = Some(kept.with_context(|| self.cannot_write())?);
        Ok(())
    }

    /// If a power cut took the file's name away, the next run would begin afresh, and miss changes.
    fn create(&self, draft: NamedTempFile) -> io::Result<File> {
        match draft.persist_noclobber(&self.path) {
            Ok(file) => sync_file(&self.path).map(|()| file),
            Err(failed) if failed.error.kind() == io::ErrorKind::AlreadyExists => Err(in_use()),
            Err(failed) => Err(failed.error),
        }
    }

    fn cannot_write(&self) -> String {
        format!("cannot write {}", self.path.display())
    }
}
