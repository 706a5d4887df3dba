//! The folder that holds a replica's disk, or a backup of it.
//!
//! - `format-<number>`: an empty file. The number is in its name so that damage cannot change it.
//! - `log`, `store`: the vote log, which a backup lacks, and the store.
//! - `charter.toml`: the chain of charters, once it has been amended.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_replica::DISK_FORMAT;

use crate::directory;

const FORMAT_PREFIX: &str = "format-";
const CHARTER_FILE: &str = "charter.toml";

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("another replica is already running in {0}")]
    Locked(PathBuf),
    #[error(
        "{0} has disk format {1}, and this build reads only format {DISK_FORMAT}. Nothing in it \
         has been changed"
    )]
    Format(PathBuf, u32),
    #[error("cannot use the folder {0}: {1}")]
    Unusable(PathBuf, io::Error),
}

/// A folder that is known not to be of another format.
pub struct DataFolder {
    path: PathBuf,
    _lock: Option<File>,
}

impl DataFolder {
    /// Takes a folder for writing, for as long as this lives. It is created if need be.
    pub fn lock(path: &Path) -> Result<DataFolder, FolderError> {
        let unusable = |error| FolderError::Unusable(path.to_owned(), error);
        directory::create(path).map_err(unusable)?;
        let lock = File::open(path).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::Locked(path.to_owned()),
            TryLockError::Error(error) => unusable(error),
        })?;
        let folder = DataFolder::open(path)?;
        let marker = path.join(format!("{FORMAT_PREFIX}{DISK_FORMAT}"));
        File::create(marker).and_then(|_| directory::sync(path)).map_err(unusable)?;
        Ok(DataFolder { _lock: Some(lock), ..folder })
    }

    /// Takes a folder for reading, although a replica may be running in it.
    pub fn open(path: &Path) -> Result<DataFolder, FolderError> {
        let unusable = |error| FolderError::Unusable(path.to_owned(), error);
        for entry in fs::read_dir(path).map_err(unusable)? {
            let name = entry.map_err(unusable)?.file_name();
            let format =
                name.to_str().and_then(|name| name.strip_prefix(FORMAT_PREFIX)?.parse().ok());
            if let Some(other) = format.filter(|format| *format != DISK_FORMAT) {
                return Err(FolderError::Format(path.to_owned(), other));
            }
        }
        Ok(DataFolder { path: path.to_owned(), _lock: None })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the chain of charters is kept in the folder at `path`.
    pub fn charter_in(path: &Path) -> PathBuf {
        path.join(CHARTER_FILE)
    }

    pub fn keep_charter(&self, text: &str) -> Result<(), FolderError> {
        directory::replace_file(&self.path, CHARTER_FILE, text.as_bytes())
            .map_err(|error| FolderError::Unusable(self.path.clone(), error))
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("log")
    }

    pub fn store(&self) -> PathBuf {
        self.path.join("store")
    }
}
