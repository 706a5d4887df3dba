//! The two files that a party needs to take part: the charter, and its key.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_protocol::{Charter, CharterError, Proposal, Revocation, SecretKey};
use zeroize::Zeroizing;

/// Not the group, through which service managers and container platforms hand over secrets.
const OTHERS: u32 = 0o007;

const KEY_DIGITS: usize = 128;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{path}: {why}", path = .0.display(), why = without_keys(&.1.to_string()))]
    Charter(PathBuf, CharterError),
    #[error("{0} is not a key file, which holds 128 hexadecimal digits")]
    Key(PathBuf),
    #[error("{0} is not a revocation file as `keygen` writes it, or has been damaged")]
    Revocation(PathBuf),
    #[error("a secret key was given in place of the name of a file")]
    KeyAsName,
}

pub fn read_charter(path: impl AsRef<Path>) -> Result<Charter, FileError> {
    let path = path.as_ref();
    Charter::from_toml(&read(path)?).map_err(|error| FileError::Charter(path.into(), error))
}

pub fn read_proposal(path: &Path) -> Result<Proposal, FileError> {
    Proposal::from_toml(&read(path)?).map_err(|error| FileError::Charter(path.into(), error))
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

pub fn read_revocation(path: impl AsRef<Path>) -> Result<Revocation, FileError> {
    let path = path.as_ref();
    Revocation::from_text(&read(path)?).ok_or_else(|| FileError::Revocation(path.into()))
}

pub fn write_key(path: impl AsRef<Path>, key: &SecretKey) -> io::Result<()> {
    write_secret(path.as_ref(), &key.expose_hex())
}

pub fn write_revocation(path: impl AsRef<Path>, revocation: &Revocation) -> io::Result<()> {
    write_secret(path.as_ref(), revocation.to_text().as_bytes())
}

/// Makes a file of one line that is its owner's alone from the start. It never replaces one.
fn write_secret(path: &Path, line: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    let written = file.write_all(line).and_then(|()| file.write_all(b"\n"));
    // Half a secret would stand in the way of the next attempt.
    written.inspect_err(|_| _ = fs::remove_file(path))
}

/// Leaves out whatever has the form of a secret key. An error may quote a file that was given by mistake.
pub fn without_keys(text: &str) -> String {
    let pieces = text.split_inclusive(|it: char| !it.is_ascii_hexdigit()).flat_map(|piece| {
        let rest = piece.trim_start_matches(|it: char| it.is_ascii_hexdigit());
        if piece.len() - rest.len() < KEY_DIGITS { [piece, ""] } else { ["(hidden)", rest] }
    });
    pieces.collect()
}

fn read(path: &Path) -> Result<String, FileError> {
    // Some programs keep the quotes around a value in a file of variables.
    let name = path.to_str().map(|name| name.trim_matches(['"', '\'']));
    fs::read_to_string(path).map_err(|error| match name.and_then(SecretKey::from_hex) {
        Some(_) => FileError::KeyAsName,
        None => FileError::Unreadable(path.into(), error),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_in_a_charter_shows_a_public_key_and_hides_a_secret_one() {
        for (digits, shown) in [(64, "a".repeat(64)), (KEY_DIGITS, "(hidden)".into())] {
            let error = Charter::from_toml(&format!("'é{}é' = 1", "a".repeat(digits))).unwrap_err();
            let said = FileError::Charter("file".into(), error).to_string();
            assert!(said.contains(&format!("`é{shown}é`")), "{said}");
        }
    }
}
