//! The file in which a member keeps every secret that its key file does not give.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{CipherKey, Lasting, Secret};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keyring {
    pub member: String,
    /// How often it has been changed. The ledger has the highest, by which an older copy is known.
    pub edition: u64,
    pub lasting: Option<Lasting>,
    /// Oldest first.
    pub secrets: Vec<Secret>,
    /// The member's keys whose secrets have been destroyed, or given up as lost.
    pub gone: BTreeSet<CipherKey>,
    /// What it still has of those.
    pub kept: Vec<Kept>,
    /// What must not be erased, in the application's own terms.
    pub holds: BTreeSet<String>,
}

/// One key of ours, and one of a peer's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pair {
    pub peer: String,
    pub ours: CipherKey,
    pub theirs: CipherKey,
}

/// How much a derived key opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    Pair,
    Subject,
    Record,
}

impl Level {
    /// Widest first.
    pub const ALL: [Level; 3] = [Level::Pair, Level::Subject, Level::Record];
}

/// What a derived key opens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    pub pair: Pair,
    pub(crate) level: Level,
    /// The subject, or a digest of the record's key and salt.
    pub(crate) of: String,
}

/// A derived key that is held in place of a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub reach: Reach,
    pub(crate) secret: Secret,
}

impl Kept {
    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    pub fn encode_all(all: &[Kept]) -> Zeroizing<Vec<u8>> {
        serde_json::to_vec(all).expect("it has no maps").into()
    }

    pub fn decode_all(bytes: &[u8]) -> Option<Vec<Kept>> {
        serde_json::from_slice(bytes).ok()
    }
}

/// None quotes the file.
#[derive(Debug, thiserror::Error)]
pub enum KeyringError {
    #[error("cannot use the keyring {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("{} is not a keyring, or is damaged at line {}", .0.display(), .1)]
    Damaged(PathBuf, usize),
    #[error("{} is the keyring of {}", .0.display(), .1)]
    Anothers(PathBuf, String),
}

impl Keyring {
    pub fn new(member: &str) -> Keyring {
        Keyring { member: member.into(), ..Keyring::default() }
    }

    /// Where the keyring that goes with a key file is, unless it is said to be elsewhere.
    pub fn beside(key_file: &Path) -> PathBuf {
        key_file.with_extension("keyring")
    }

    /// A member that has never rotated has no such file, and an empty keyring.
    pub fn read(path: &Path, member: &str) -> Result<Keyring, KeyringError> {
        let bytes = match fs::read(path) {
            Ok(bytes) => Zeroizing::new(bytes),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Keyring::new(member));
            }
            Err(error) => return Err(KeyringError::File(path.into(), error)),
        };
        match serde_json::from_slice::<Keyring>(&bytes) {
            Ok(keyring) if keyring.member == member => Ok(keyring),
            Ok(keyring) => Err(KeyringError::Anothers(path.into(), keyring.member)),
            Err(error) => Err(KeyringError::Damaged(path.into(), error.line())),
        }
    }

    /// Replaces the file whole, with one that only its owner can read, and returns once that is on the disk.
    /// It follows a link, or the secrets that it has forgotten would stay behind that. For the same reason it
    /// removes whatever an interrupted write has left.
    pub fn write(&self, path: &Path) -> Result<(), KeyringError> {
        let write = || {
            let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
            let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
            let draft = format!(".{}.draft-", path.file_name().unwrap_or_default().display());
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().starts_with(&draft) {
                    fs::remove_file(entry.path())?;
                }
            }
            let mut file = tempfile::NamedTempFile::with_prefix_in(draft, folder)?;
            file.write_all(&Zeroizing::new(serde_json::to_vec_pretty(self)?))?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(folder)?.sync_all()
        };
        write().map_err(|error| KeyringError::File(path.into(), error))
    }

    /// Destroys the secrets of `keys`, and all that came from them but for `kept`.
    pub fn forget(&mut self, keys: &BTreeSet<CipherKey>, kept: impl IntoIterator<Item = Kept>) {
        self.secrets.retain(|secret| !keys.contains(&secret.public()));
        self.kept.retain(|it| !keys.contains(&it.reach.pair.ours));
        self.gone.extend(keys);
        self.keep(kept.into_iter().filter(|it| keys.contains(&it.reach.pair.ours)));
    }

    /// Takes in what `peer` has [shared](crate::Keys::shared_with). That can replace no key, nor add one for another peer.
    pub fn recover(&mut self, peer: &str, shared: Vec<Kept>) -> usize {
        let (before, gone) = (self.kept.len(), self.gone.clone());
        self.keep(
            shared
                .into_iter()
                .filter(|it| it.reach.pair.peer == peer && gone.contains(&it.reach.pair.ours)),
        );
        self.kept.len() - before
    }

    pub(crate) fn keep(&mut self, more: impl IntoIterator<Item = Kept>) {
        self.kept.extend(more);
        self.kept.sort_by(|one, other| one.reach.cmp(&other.reach));
        self.kept.dedup_by(|one, other| one.reach == other.reach);
    }
}
