//! The file in which `watch` keeps its place. One command at a time has it, or each would show every change.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Context;
use ledgerline_client::Cursor;
use ledgerline_files::{Readers, Target, sync_file};
use tempfile::NamedTempFile;

use crate::output::cannot_write;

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
            let file = Target::at(&path, Readers::Owner).and_then(|_| File::open(&path))?;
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
            let target = Target::at(&self.path, Readers::Owner)?;
            let mut file = target.draft()?;
            lock(file.as_file())?;
            file.write_all(format!("{cursor}\n").as_bytes())?;
            target.make_ready(file.as_file()).map(|()| file)
        };
        write().with_context(|| self.cannot_write())
    }

    /// The file is replaced whole, so a kill or a power cut leaves the old place or the new one. The old one only
    /// repeats changes, so the name is not synced again.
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
        cannot_write(&self.path)
    }
}
