//! The folder that holds a replica's disk, or a backup of it.
//!
//! - `format-<number>`: an empty file. The number is in its name so that damage cannot change it.
//!   It has two while it is being upgraded.
//! - `level-<number>`: another, for each level after the first that its chain of charters has reached.
//! - `owner-<replica>-of-<consortium>`: another, which says whose the folder is.
//! - `log`, `store`: the vote log, which a backup lacks, and the store. See `marks.rs`.
//! - `charter.toml`: the chain of charters, once it has been amended.
//! - `charter-link-<version>.toml`: each later link, so that a change writes only what it adds.
//! - `backup-key`, `inventory`: see `inventory.rs`.
//! - `last-read`: see `backup/readings.rs`.
//! - `parent`, `seeds`, `row-check`: see `seeds.rs`.
//! - `revival`, `revival-findings.txt`: see `revival.rs`.
//! - `unsynced-<folder>-<inode>`: see `arrivals.rs`.
//! - `damaged-<number>`: see `aside.rs`.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_protocol::{ConsortiumId, FolderMark, Level, ReplicaId, SecretKey};
use ledgerline_replica::{DISK_FORMAT, Log, PREVIOUS_DISK_FORMAT, founding_record};

use crate::{VoteLog, aside, directory};

const FORMAT_PREFIX: &str = "format-";
const LEVEL_PREFIX: &str = "level-";
const OWNER_PREFIX: &str = "owner-";
const CHARTER_FILE: &str = "charter.toml";
const LINK_PREFIX: &str = "charter-link-";

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("another replica is already running in {0}")]
    Locked(PathBuf),
    #[error(
        "{0} has disk format {1}, and this build reads only format {DISK_FORMAT}. Nothing in it \
         has been changed"
    )]
    Format(PathBuf, u32),
    #[error(
        "{0} has disk format {PREVIOUS_DISK_FORMAT}, and must be converted by `upgrade`: see \
         docs/operate/upgrading.md. Nothing in it has been changed"
    )]
    Outdated(PathBuf),
    #[error(
        "{path} belongs to replica {}{}. Nothing in it has been changed", owner.replica,
        if owner.consortium == other.consortium {
            format!(", not to {}", other.replica)
        } else {
            format!(" of another consortium, {}", hex::encode(owner.consortium.0))
        }
    )]
    Foreign { path: PathBuf, owner: Owner, other: Owner },
    #[error(
        "{0} does not say whose it is: it is an older build's, or has lost its file \
         `{OWNER_PREFIX}...`. Nothing in it has been changed"
    )]
    Unowned(PathBuf),
    #[error(
        "{0} was not made by this replica, and another's files may hold anything. Start it on its \
         own folder, its own backup or an empty folder"
    )]
    Unmarked(PathBuf),
    #[error(
        "{0} is in use already, and a replica is founded only once. Nothing in it has been changed"
    )]
    Founded(PathBuf),
    #[error(
        "this key could not read the store in {0}: make it with `keygen --child-of` that replica's key"
    )]
    NotItsChild(PathBuf),
    #[error(
        "a seed could not be moved here from {0}, which must be writable and on the same mount: {1}"
    )]
    Apart(PathBuf, io::Error),
    #[error("the disk of {0} lacks {1} MiB to hold both halves of a split. Enlarge it first")]
    NoRoomToSplit(PathBuf, u64),
    #[error("cannot put {0} on the disk: {1}")]
    Unsynced(PathBuf, io::Error),
    #[error("cannot use {0}: {1}")]
    UnusableFile(PathBuf, io::Error),
    #[error("cannot use the folder {0}: {1}")]
    Unusable(PathBuf, io::Error),
}

/// Whose data a folder holds. It names a seat and not a key, so it outlasts a change of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub consortium: ConsortiumId,
    pub replica: ReplicaId,
}

impl Owner {
    pub fn mark(self, key: &SecretKey) -> FolderMark {
        FolderMark::new(self.consortium, self.replica, key)
    }

    fn from_file_name(name: &str) -> Option<Owner> {
        let (replica, consortium) = name.strip_prefix(OWNER_PREFIX)?.split_once("-of-")?;
        let consortium = ConsortiumId(hex::FromHex::from_hex(consortium).ok()?);
        Some(Owner { consortium, replica: replica.parse().ok()? })
    }

    fn file_name(self) -> String {
        format!("{OWNER_PREFIX}{}-of-{}", self.replica, hex::encode(self.consortium.0))
    }
}

fn link_version(file_name: &str) -> Option<u32> {
    file_name.strip_prefix(LINK_PREFIX)?.strip_suffix(".toml")?.parse().ok()
}

/// What cannot be looked up may well be there.
pub(crate) fn exists(path: &Path) -> Result<bool, FolderError> {
    path.try_exists().map_err(|error| FolderError::UnusableFile(path.to_owned(), error))
}

fn cannot_lock(path: &Path, error: TryLockError) -> FolderError {
    match error {
        TryLockError::WouldBlock => FolderError::Locked(path.to_owned()),
        TryLockError::Error(error) => FolderError::Unusable(path.to_owned(), error),
    }
}

/// A folder that is known not to be of a format that this build cannot read.
pub struct DataFolder {
    path: PathBuf,
    /// More than one only if someone has copied one folder over another.
    owners: Vec<Owner>,
    /// As it was when the folder was opened.
    pub(crate) level: Level,
    _lock: Option<Lock>,
}

/// A locked file. Closing it would not free the lock while a child that another thread is starting still has a copy.
#[derive(Debug)]
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl DataFolder {
    /// Takes a folder for `owner` to write, for as long as this lives. It is created if need be.
    /// One that has data and no owner stays so, until it is [claimed](Self::claim).
    pub fn lock(path: &Path, owner: Owner) -> Result<DataFolder, FolderError> {
        let unusable = |error| FolderError::Unusable(path.to_owned(), error);
        directory::create(path).map_err(unusable)?;
        let lock = File::open(path).map_err(unusable)?;
        let locked = lock.try_lock();
        // That it is another's is the better complaint, even if that one is running in it.
        DataFolder::check(path, owner)?;
        locked.map_err(|error| cannot_lock(path, error))?;
        let mut folder = DataFolder { _lock: Some(Lock(lock)), ..DataFolder::open(path)? };
        if folder.owner().is_ok() || !folder.holds_data() {
            folder.claim(owner)?;
        }
        Ok(folder)
    }

    /// Writes down whose the folder is.
    pub fn claim(&mut self, owner: Owner) -> Result<(), FolderError> {
        // Its name is all that counts of one, even if it cannot be opened.
        let names = directory::names_in(&self.path).map_err(self.unusable())?;
        let markers = [format!("{FORMAT_PREFIX}{DISK_FORMAT}"), owner.file_name()];
        for marker in markers.iter().filter(|it| !names.contains(it)) {
            File::create(self.path.join(marker)).map_err(self.unusable())?;
        }
        self.owners = vec![owner];
        directory::sync(&self.path).map_err(self.unusable())
    }

    /// Makes the folder of a founder that has never run. Any other empty folder counts as a lost disk.
    pub fn found(path: &Path, owner: Owner, key: &SecretKey) -> Result<(), FolderError> {
        let folder = DataFolder::lock(path, owner)?;
        // An empty folder in the log's place may be a volume that has not been mounted.
        if folder.holds_data() || exists(&folder.log())? {
            return Err(FolderError::Founded(folder.path));
        }
        // A founding that is cut short leaves no log, and so can be run again.
        let draft = folder.log().with_added_extension("new");
        let _ = fs::remove_dir_all(&draft);
        DataFolder::mark(&draft, owner.mark(key))?;
        let write_log = || {
            let ((mut log, _), (epoch, record)) =
                (VoteLog::open(&draft, |_| {})?, founding_record());
            log.append(epoch, &record)?;
            log.sync()?;
            fs::rename(&draft, folder.log())?;
            directory::sync(path)
        };
        write_log().map_err(|error| FolderError::Unusable(folder.log(), error))
    }

    /// Fails if the folder names another owner. It changes nothing.
    pub fn check(path: &Path, owner: Owner) -> Result<(), FolderError> {
        if !exists(path)? {
            return Ok(());
        }
        match DataFolder::open(path)?.check_owner(owner) {
            Err(FolderError::Unowned(_)) => Ok(()),
            checked => checked,
        }
    }

    pub(crate) fn check_owner(&self, owner: Owner) -> Result<(), FolderError> {
        if let Some(found) = self.owners.iter().find(|found| **found != owner) {
            return Err(FolderError::Foreign {
                path: self.path.clone(),
                owner: *found,
                other: owner,
            });
        }
        if self.holds_data() { self.owner().map(drop) } else { Ok(()) }
    }

    /// Keeps replicas out of `owner`'s folder, and writes nothing to it.
    #[cfg(feature = "store")]
    pub(crate) fn lock_as_it_is(self, owner: Owner) -> Result<DataFolder, FolderError> {
        self.check_owner(owner)?;
        let lock =
            File::open(&self.path).map_err(|it| FolderError::Unusable(self.path.clone(), it))?;
        lock.try_lock().map_err(|error| cannot_lock(&self.path, error))?;
        Ok(DataFolder { _lock: Some(Lock(lock)), ..self })
    }

    /// Takes a folder for reading, although a replica may be running in it.
    pub fn open(path: &Path) -> Result<DataFolder, FolderError> {
        let folder = DataFolder::open_either(path)?;
        match exists(&folder.format_file(PREVIOUS_DISK_FORMAT))? {
            true => Err(FolderError::Outdated(folder.path)),
            false => Ok(folder),
        }
    }

    /// The same for one that may be of the previous format, in which only the log differs.
    pub(crate) fn open_either(path: &Path) -> Result<DataFolder, FolderError> {
        let is_known = |format: &u32| [PREVIOUS_DISK_FORMAT, DISK_FORMAT].contains(format);
        let unusable = |error| FolderError::Unusable(path.to_owned(), error);
        let (mut owners, mut level) = (Vec::new(), Level::FIRST);
        for entry in fs::read_dir(path).map_err(unusable)? {
            let name = entry.map_err(unusable)?.file_name();
            let name = name.to_string_lossy();
            let format = name.strip_prefix(FORMAT_PREFIX).and_then(|number| number.parse().ok());
            if let Some(other) = format.filter(|format| !is_known(format)) {
                return Err(FolderError::Format(path.to_owned(), other));
            }
            let marked = name.strip_prefix(LEVEL_PREFIX).and_then(|number| number.parse().ok());
            level = marked.map_or(level, |number| level.max(Level(number)));
            owners.extend(Owner::from_file_name(&name));
        }
        Ok(DataFolder { path: path.to_owned(), owners, level, _lock: None })
    }

    pub fn owner(&self) -> Result<Owner, FolderError> {
        match self.owners[..] {
            [owner] => Ok(owner),
            _ => Err(FolderError::Unowned(self.path.clone())),
        }
    }

    /// A new volume in the place of the log or the store is none.
    pub fn holds_data(&self) -> bool {
        self.has_log() || !aside::is_empty(&self.store())
    }

    /// Whether there is anything in its log, which may still be old or damaged.
    pub fn has_log(&self) -> bool {
        !aside::is_empty(&self.log())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The highest level whose formats the folder at `path` may hold, even if its chain is damaged.
    pub fn level_in(path: &Path) -> Result<Level, FolderError> {
        if exists(path)? { Ok(DataFolder::open_either(path)?.level) } else { Ok(Level::FIRST) }
    }

    /// The same for the folder of a store, which goes by the very marker that keeps earlier releases out.
    #[cfg(feature = "store")]
    pub(crate) fn level_around(store: &Path) -> Level {
        store.parent().and_then(|it| DataFolder::level_in(it).ok()).unwrap_or(Level::FIRST)
    }

    /// Comes before anything of that level is written.
    pub fn keep_level(&self, level: Level) -> Result<(), FolderError> {
        let name = format!("{LEVEL_PREFIX}{}", level.0);
        if level.is_first() || directory::names_in(&self.path).is_ok_and(|it| it.contains(&name)) {
            Ok(())
        } else {
            self.keep(&name, "")
        }
    }

    /// Where the chain of charters is kept in the folder at `path`.
    pub fn charter_in(path: &Path) -> PathBuf {
        path.join(CHARTER_FILE)
    }

    /// The files of later links, by version. Those that the chain already has are left over.
    pub fn charter_links_in(path: &Path) -> io::Result<BTreeMap<u32, PathBuf>> {
        let mut links = BTreeMap::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let version = link_version(&entry.file_name().to_string_lossy());
            links.extend(version.map(|version| (version, entry.path())));
        }
        Ok(links)
    }

    /// Only for a chain that has all the links that are kept.
    pub fn keep_charter(&self, text: &str) -> Result<(), FolderError> {
        self.keep(CHARTER_FILE, text)
    }

    /// Only for the `version` after the newest that is kept.
    pub fn keep_charter_link(&self, version: u32, text: &str) -> Result<(), FolderError> {
        self.keep(&format!("{LINK_PREFIX}{version}.toml"), text)
    }

    /// For a backup, whose rows say nothing of the founding terms. What cannot be read is left out, since the store
    /// must be saved in any case, and an operator's own file can make up for it.
    pub(crate) fn copy_charter_of(&self, data: &DataFolder) -> Result<(), FolderError> {
        let links = DataFolder::charter_links_in(&data.path).map_err(data.unusable())?;
        if let Ok(text) = fs::read_to_string(DataFolder::charter_in(&data.path)) {
            self.keep_charter(&text)?;
        }
        for (version, link) in links {
            fs::read_to_string(link)
                .map_or(Ok(()), |text| self.keep_charter_link(version, &text))?;
        }
        Ok(())
    }

    fn keep(&self, name: &str, text: &str) -> Result<(), FolderError> {
        directory::replace_file(&self.path, name, text.as_bytes())
            .map_err(|error| FolderError::Unusable(self.path.clone(), error))
    }

    pub(crate) fn format_file(&self, format: u32) -> PathBuf {
        self.path.join(format!("{FORMAT_PREFIX}{format}"))
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("log")
    }

    pub fn store(&self) -> PathBuf {
        self.path.join("store")
    }
}
