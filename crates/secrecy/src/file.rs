//! A keyring on the disk. It is replaced whole, by a draft that has been written beside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use ledgerline_files::{Keeping, Readers, Target, sync_name};
use zeroize::Zeroizing;

use crate::{Keyring, Secret};

/// As many as Linux follows.
const LINKS: usize = 40;

/// Enough that no two machines choose the same.
const DRAFT_NAME_CHARACTERS: usize = 22;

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
    /// Where the keyring that goes with a key file is, unless it is said to be elsewhere.
    pub fn beside(key_file: &Path) -> PathBuf {
        key_file.with_extension("keyring")
    }

    /// Writes a first keyring, for a trial cluster to hand out with a new key file. Every client that has the one then
    /// has the other, so any of them may publish it.
    pub fn hand_out(path: &Path, member: &str) -> io::Result<()> {
        let keyring = Keyring { secrets: vec![Secret::generate()], ..Keyring::new(member) };
        let mut file =
            File::options().create(true).write(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(&Zeroizing::new(serde_json::to_vec_pretty(&keyring)?))
    }

    /// Any other keyring has its first secret from its first edition.
    pub fn is_as_handed_out(&self) -> bool {
        self.edition == 0 && !self.secrets.is_empty()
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
}

/// Where a keyring is, or is to be, behind any links. To replace a link would leave erased secrets behind it.
pub struct KeyringPlace(PathBuf);

impl KeyringPlace {
    pub fn of(path: &Path) -> KeyringPlace {
        let follow = |path: &PathBuf| Some(path.with_file_name("").join(path.read_link().ok()?));
        let paths = std::iter::successors(Some(Path::new(".").join(path)), follow);
        KeyringPlace(paths.take(LINKS).last().expect("it begins with one"))
    }

    /// Waits for any other process that is changing it. The turn lasts until the result is dropped.
    pub fn take_turn(&self) -> Result<File, KeyringError> {
        self.attempt(|| File::open(self.folder()).and_then(|folder| folder.lock().map(|()| folder)))
    }

    /// Returns the draft's name once that is on the disk. It has the keyring's owner and mode, or else is private.
    pub fn write_draft(&self, keyring: &Keyring) -> Result<String, KeyringError> {
        self.attempt(|| {
            let (prefix, mut builder) = (self.prefix(), tempfile::Builder::new());
            let mut file = builder
                .prefix(&prefix)
                .rand_bytes(DRAFT_NAME_CHARACTERS)
                .tempfile_in(self.folder())?;
            file.write_all(&Zeroizing::new(serde_json::to_vec_pretty(keyring)?))?;
            self.target()?.keeping(Keeping::OwnerAndGroup).make_ready(file.as_file())?;
            sync_name(file.path())?;
            Ok(self.name_of(&file.keep()?.1).expect("it has the prefix"))
        })
    }

    /// The names of the drafts that are beside it.
    pub fn drafts(&self) -> Result<Vec<String>, KeyringError> {
        self.attempt(|| {
            let names = fs::read_dir(self.folder())?.map(|entry| Ok(self.name_of(&entry?.path())));
            names.filter_map(Result::transpose).collect()
        })
    }

    pub fn discard(&self, draft: &str) -> Result<(), KeyringError> {
        self.attempt(|| fs::remove_file(self.path_of(draft)))
    }

    /// Makes a draft the keyring. It discards all others, which may have secrets that this one has not.
    pub fn install(&self, draft: &str) -> Result<(), KeyringError> {
        self.drafts()?.iter().filter(|it| *it != draft).try_for_each(|it| self.discard(it))?;
        self.attempt(|| {
            let draft = self.path_of(draft);
            self.target()?.install(&File::open(&draft)?, &draft)
        })
    }

    fn target(&self) -> io::Result<Target> {
        Target::at(&self.0, Readers::Owner)
    }

    fn folder(&self) -> &Path {
        self.0.parent().unwrap_or(&self.0)
    }

    fn prefix(&self) -> String {
        format!(".{}.draft-", self.0.file_name().unwrap_or_default().display())
    }

    fn path_of(&self, draft: &str) -> PathBuf {
        self.folder().join(self.prefix() + draft)
    }

    fn name_of(&self, path: &Path) -> Option<String> {
        path.file_name()?.to_str()?.strip_prefix(&self.prefix()).map(String::from)
    }

    fn attempt<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T, KeyringError> {
        work().map_err(|error| KeyringError::File(self.0.clone(), error))
    }
}
