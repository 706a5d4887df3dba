//! The two files that a party needs to take part: the charter, and its key.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_protocol::{Charter, CharterError, SecretKey};
use zeroize::Zeroizing;

/// Not the group, through which service managers and container platforms hand over secrets.
const OTHERS: u32 = 0o007;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0}: {1}")]
    Charter(PathBuf, CharterError),
    #[error("{0} is not a key file, which holds 128 hexadecimal digits")]
    Key(PathBuf),
    #[error("a secret key was given in place of the name of a file")]
    KeyAsName,
}

pub fn read_charter(path: impl AsRef<Path>) -> Result<Charter, FileError> {
    let path = path.as_ref();
    Charter::from_toml(&read(path)?).map_err(|error| FileError::Charter(path.into(), error))
}

pub fn read_key(path: impl AsRef<Path>) -> Result<SecretKey, FileError> {
    let path = path.as_ref();
    let text = Zeroizing::new(read(path)?);
    let key = SecretKey::from_hex(&text).ok_or_else(|| FileError::Key(path.into()))?;
    if fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & OTHERS != 0) {
        tracing::warn!(path = %path.display(), "other users have access to this secret key");
    }
    Ok(key)
}

/// Makes a file that is its owner's alone from the start. It never replaces one.
pub fn write_key(path: impl AsRef<Path>, key: &SecretKey) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(&*key.expose_hex())?;
    file.write_all(b"\n")
}

fn read(path: &Path) -> Result<String, FileError> {
    // Some programs keep the quotes around a value in a file of variables.
    let name = path.to_str().map(|name| name.trim_matches(['"', '\'']));
    fs::read_to_string(path).map_err(|error| match name.and_then(SecretKey::from_hex) {
        Some(_) => FileError::KeyAsName,
        None => FileError::Unreadable(path.into(), error),
    })
}
