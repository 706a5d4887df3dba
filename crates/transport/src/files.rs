//! Reading the two files that a party needs to take part: the charter, and its key.

use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_protocol::{Charter, CharterError, SecretKey};

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0}: {1}")]
    Charter(PathBuf, CharterError),
    #[error("{0} is not a key file, which holds 64 hexadecimal digits")]
    Key(PathBuf),
}

pub fn read_charter(path: impl AsRef<Path>) -> Result<Charter, FileError> {
    let path = path.as_ref();
    Charter::from_toml(&read(path)?).map_err(|error| FileError::Charter(path.into(), error))
}

pub fn read_key(path: impl AsRef<Path>) -> Result<SecretKey, FileError> {
    let path = path.as_ref();
    SecretKey::from_hex(&read(path)?).ok_or_else(|| FileError::Key(path.into()))
}

fn read(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| FileError::Unreadable(path.into(), error))
}
