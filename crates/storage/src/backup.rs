//! Backing up a running replica's store from outside its process, and restoring it.
//!
//! RocksDB's data files never change, and its manifest says which of them make the store. So the
//! manifest and links to those files are what a power loss would have left, and the replica takes
//! no part in making them. `journal/backup-and-audit.md` has the alternatives.

mod readings;
mod series;
mod taking;

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ledgerline_protocol::{ReplicaId, Report};
use ledgerline_replica::{Flaw, SealedCopy};

use self::readings::Readings;
pub use self::readings::{Rereading, Unread};
use self::series::{Survey, backups_in, survey};
use self::taking::Taking;
use crate::directory::FROZEN;
use crate::store::space;
use crate::{Condition, DataFolder, FolderError, Owner, RocksStore, VoteLog, aside, directory};

/// For a replica that has yet to flush its store, which it does about every 10 seconds, or to catch up.
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(200);

const UNFINISHED: &str = "unfinished";

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Flaw(#[from] Flaw),
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    #[error("another backup of {0} is under way")]
    Busy(PathBuf),
    #[error("the store was not at a seal for two minutes. Is its replica serving?")]
    NeverAtSeal,
    #[error("the vote log in {0} is damaged")]
    DamagedLog(PathBuf),
    #[error(
        "a new copy of the store in {0} is unsound, so that disk or the backups' is failing: {1}"
    )]
    Unsound(PathBuf, Box<BackupError>),
    #[error("the disk of {0} lacks {1} bytes for the copy, beside what any replica on it needs")]
    NoRoom(PathBuf, u64),
    #[error("{0} holds no backup")]
    Missing(PathBuf),
    #[error("{0} holds backups of several replicas. Name one backup")]
    Mixed(PathBuf),
    #[error(
        "{0} is damaged, and may be the newest backup. If it is not, move it out of the series"
    )]
    Undated(PathBuf),
    #[error(
        "{0} is not empty, and its store may be newer than the backup. If it is of no use, remove only `store` in it"
    )]
    Occupied(PathBuf),
    #[error("its inventory is lost or damaged")]
    NoInventory,
    #[error("its files are not those that were backed up")]
    OtherFiles,
}

impl BackupError {
    /// A want of room must still be known for one.
    pub(crate) fn into_io(self) -> io::Error {
        match &self {
            BackupError::File(_, error) => io::Error::new(error.kind(), self),
            _ => io::Error::other(self),
        }
    }
}

type Result<T> = std::result::Result<T, BackupError>;

fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
    move |error| BackupError::File(path.to_owned(), error)
}

/// A store as it was at one seal. Each is whole by itself, and can be deleted without the others.
pub struct Backup(DataFolder);

#[derive(Clone, Copy, Debug, Default)]
pub struct Transfer {
    pub copied_bytes: u64,
    /// Linked to the backup before, which had the same files.
    pub shared_bytes: u64,
    /// Of both kinds, read from the backup's disk and found sound.
    pub read_bytes: u64,
    pub unread: Option<Unread>,
    /// The backup before is damaged, so every file was read, and the damaged ones were copied again.
    pub found_damage: bool,
}

impl Backup {
    /// Backs up the replica in `data`, into a folder in `series` that is named for its epoch.
    pub fn take(data: &Path, series: &Path) -> Result<(Backup, Transfer)> {
        Backup::take_with(data, series, Rereading::default())
    }

    /// The same, with another pace for reading again the files that backups share.
    pub fn take_with(
        data: &Path,
        series: &Path,
        rereading: Rereading,
    ) -> Result<(Backup, Transfer)> {
        let data = DataFolder::open(data)?;
        fs::metadata(data.store()).map_err(at(&data.store()))?;
        let (owner, lock) = (data.owner()?, data.path().join(FROZEN));
        let _locks = (lock_private(&lock, data.path())?, lock_private(series, data.path())?);
        if let Some(newest) = survey(series, Some(owner))?.newest {
            // One of another format is only not built on.
            let checked = DataFolder::open_either(&newest).and_then(|it| it.check_owner(owner));
            if let Err(foreign @ FolderError::Foreign { .. }) = checked {
                return Err(foreign.into());
            }
        }
        let links = data.store().join(FROZEN);
        // A backup that was killed has left its links, which an earlier release kept in the lock.
        paths_in(&lock).map_err(at(&lock))?.iter().chain([&links]).try_for_each(|it| remove(it))?;
        let (frozen, live) = (links.join("store"), links.join("live"));
        let taken = freeze_at_seal(&data.store(), &frozen).and_then(|report| {
            // The output of a merge that is under way has been linked too, and is no part of the store.
            RocksStore::link_live_files(&frozen, &live).map_err(Flaw::from)?;
            let scratch = &links.join("scratch");
            Taking { data: &data, frozen: &live, scratch, series, rereading }.add(report.epoch)
        });
        // Until they go, the links keep the space of files that the replica has deleted.
        remove(&links).and(remove(&series.join(UNFINISHED)))?;
        taken
    }

    /// Opens one backup, or the newest of a series.
    pub fn open(path: &Path) -> Result<Backup> {
        let Survey { newest, undated } = survey(path, None)?;
        for damaged in undated {
            tracing::warn!("{}", BackupError::Undated(damaged));
        }
        let folder = DataFolder::open_either(newest.as_deref().unwrap_or(path))?;
        if folder.store().is_dir() {
            Ok(Backup(folder))
        } else {
            Err(BackupError::Missing(path.into()))
        }
    }

    /// Fails if [`open`](Self::open) passes over a backup that may be newer than the one that it takes.
    pub fn check_series(path: &Path) -> Result<()> {
        survey(path, None)?.undated.pop().map_or(Ok(()), |it| Err(BackupError::Undated(it)))
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn owner(&self) -> Result<Owner> {
        Ok(self.0.owner()?)
    }

    pub fn contents(&self) -> Result<SealedCopy<RocksStore>> {
        Ok(open_copy(&self.0.store())?)
    }

    /// Reads every file, as its replica would after a restore. Only that can check the MAC as well.
    pub fn check_files(&self) -> Result<()> {
        // A bad sector shows as an error, and not as another digest.
        let matches = self.0.matches_inventory().inspect_err(|_| self.suspect())?;
        if matches == Some(false) {
            self.suspect();
        }
        matches.ok_or(BackupError::NoInventory)?.then_some(()).ok_or(BackupError::OtherFiles)
    }

    /// Has the next backup of its series read every file, now that this one has been found damaged.
    pub fn suspect(&self) {
        let series = fs::canonicalize(self.path()).map(|it| it.with_file_name(""));
        if let Err(error) = series.map_err(at(self.path())).and_then(|it| suspect_all_in(&it)) {
            tracing::warn!(%error, "the next backup may share the damage, unless it has `--reread-every 0s`");
        }
    }

    /// Whether it is a replica's own folder, which has a vote log and needs no inventory.
    pub fn is_data_folder(&self) -> bool {
        self.0.log().exists()
    }

    /// Reads the vote log, which is there if this is a stopped replica's own folder.
    pub fn replay_log(
        &self,
        mut replay: impl FnMut(&[u8]) -> std::result::Result<(), Flaw>,
    ) -> Result<()> {
        let (log, mut replayed) = (self.0.log(), Ok(()));
        fs::metadata(&log).map_err(at(&log))?;
        let _stopped = DataFolder::open(self.path())?.lock_as_it_is(self.0.owner()?)?;
        let each = |record: &[u8]| {
            if replayed.is_ok() {
                replayed = replay(record);
            }
        };
        match VoteLog::read(&log, each).map_err(at(&log))? {
            Condition::Intact => Ok(replayed?),
            Condition::Damaged => Err(BackupError::DamagedLog(log)),
        }
    }

    /// Checks the files, and then gives a data folder that has no store, or an earlier one, to the backup's owner, and says who that is.
    /// Without a log, the replica will rejoin. It will use the store only if the inventory shows it to be its own.
    pub fn restore(&self, data: &Path) -> Result<ReplicaId> {
        let (owner, inventory) = (self.0.owner()?, self.0.inventory());
        let listed = fs::metadata(&inventory).map_err(at(&inventory))?;
        self.check_files()?;
        let epoch = self.contents()?.report().epoch;
        let folder = DataFolder::lock(data, owner)?;
        let has_store = !aside::is_empty(&folder.store());
        let is_earlier = || RocksStore::sealed_in(&folder.store()).is_ok_and(|it| it < Some(epoch));
        if folder.owner().is_err() || has_store && !is_earlier() {
            return Err(BackupError::Occupied(data.to_owned()));
        }
        // A replica that has lost its store has made an empty one, beside a vote log that must stay.
        if has_store {
            DataFolder::set_aside(&folder.store())?;
        }
        folder.keep_level(self.0.level)?;
        copy_file(&inventory, &listed, &folder.inventory())
            .and_then(|_| directory::sync(data))
            .map_err(at(data))?;
        let store = folder.store();
        let draft = aside::draft_in(if store.is_dir() { &store } else { data });
        // The second is where an earlier release left its draft.
        remove(&draft).and(remove(&data.join(UNFINISHED)))?;
        copy_store(&self.0.store(), &draft, None).inspect_err(|_| drop(remove(&draft)))?;
        put_in_place(&draft, &store).and_then(|()| directory::sync(data)).map_err(at(data))?;
        Ok(owner.replica)
    }
}

/// Any of them may become the newest, when others are deleted.
fn suspect_all_in(series: &Path) -> Result<()> {
    backups_in(series)?.iter().try_for_each(|it| Readings::discard_from(it).map_err(at(it)))
}

/// A volume cannot be replaced, so it takes the files one by one. If that is cut short, they do not match the inventory.
fn put_in_place(draft: &Path, store: &Path) -> io::Result<()> {
    if !draft.starts_with(store) {
        return fs::rename(draft, store);
    }
    directory::create(store)?;
    for name in directory::names_in(draft)? {
        fs::rename(draft.join(&name), store.join(name))?;
    }
    fs::remove_dir(draft)?;
    directory::sync(store)
}

fn open_copy(store: &Path) -> std::result::Result<SealedCopy<RocksStore>, Flaw> {
    SealedCopy::open(RocksStore::open_read_only(store)?)
}

/// A backup holds all of a shard's data, so no one else may look into its folder.
fn lock_private(path: &Path, data: &Path) -> Result<File> {
    directory::create(path).map_err(at(path))?;
    let lock = File::open(path).map_err(at(path))?;
    lock.try_lock().map_err(|_| BackupError::Busy(data.to_owned()))?;
    Ok(lock)
}

fn remove(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(at(path)(error)),
        _ => Ok(()),
    }
}

fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn is_data_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "sst" || extension == "blob")
}

fn freeze_at_seal(store: &Path, frozen: &Path) -> Result<Report> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        match freeze(store, frozen) {
            Ok(true) => match open_copy(frozen) {
                Ok(copy) if copy.is_at_seal() => return Ok(copy.report()),
                Ok(_) | Err(Flaw::BetweenSeals) => {}
                // The links have gone with a store that was replaced while they were read.
                Err(_) if matches!(frozen.try_exists(), Ok(false)) => {}
                Err(flaw) => return Err(flaw.into()),
            },
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(at(store)(error)),
            Ok(false) | Err(_) => {}
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Err(BackupError::NeverAtSeal)
}

/// Says whether it worked. A file is deleted only after the manifest has dropped it, so if the
/// manifest is the same after the linking as before, no file that it names was missed. Links that
/// are already there are kept, so that a second try is quick.
fn freeze(store: &Path, frozen: &Path) -> io::Result<bool> {
    let manifest = read_manifest(store)?;
    // They go with a store that is replaced meanwhile. The store's own folder is only the replica's to make.
    for folder in frozen.parent().into_iter().chain([frozen]).filter(|it| !it.exists()) {
        fs::create_dir(folder)?;
    }
    let inode = |path: &Path| fs::metadata(path).map(|metadata| metadata.ino()).ok();
    for link in paths_in(frozen)? {
        if inode(&link) != inode(&store.join(link.file_name().unwrap_or_default())) {
            fs::remove_file(link)?;
        }
    }
    for file in paths_in(store)?.into_iter().filter(|file| is_data_file(file)) {
        let link = frozen.join(file.file_name().unwrap_or_default());
        if !link.exists() {
            fs::hard_link(file, link)?;
        }
    }
    if read_manifest(store)? != manifest {
        return Ok(false);
    }
    let (name, contents) = manifest;
    fs::write(frozen.join(name.trim_end()), contents)?;
    fs::write(frozen.join("CURRENT"), name)?;
    Ok(true)
}

fn read_manifest(store: &Path) -> io::Result<(String, Vec<u8>)> {
    let name = fs::read_to_string(store.join("CURRENT"))?;
    if !name.starts_with("MANIFEST-") || name.contains('/') {
        return Err(io::Error::other("CURRENT does not name a manifest"));
    }
    let contents = fs::read(store.join(name.trim_end()))?;
    Ok((name, contents))
}

/// A backup must not take the room without which its replica refuses writes, or stops.
fn require_room(store: &Path, series: &Path, earlier: Option<&Path>) -> Result<()> {
    let (mut wanted, mut tables, mut blobs) = (0, 0, 0);
    for file in paths_in(store).map_err(at(store))? {
        let metadata = fs::metadata(&file).map_err(at(&file))?;
        if twin_in(earlier, &file, &metadata).is_none() {
            wanted += metadata.len();
        }
        match file.extension().is_some_and(|it| it == "blob") {
            true => blobs += metadata.len(),
            false => tables += metadata.len(),
        }
    }
    let device = |path| fs::metadata(path).map(|it| it.dev()).map_err(at(path));
    if device(store)? == device(series)? {
        wanted += space::needed_bytes(tables, blobs);
    }
    match wanted.saturating_sub(directory::unused_bytes(series)) {
        0 => Ok(()),
        lacking => Err(BackupError::NoRoom(series.to_owned(), lacking)),
    }
}

/// Durably copies a store, but links to those of its data files that an `earlier` copy has.
pub(crate) fn copy_store(from: &Path, to: &Path, earlier: Option<&Path>) -> Result<Transfer> {
    fs::metadata(from).map_err(at(from))?;
    directory::create(to).map_err(at(to))?;
    let mut transfer = Transfer::default();
    for name in aside::contents(from).map_err(at(from))? {
        let file = from.join(&name);
        let (metadata, target) = (fs::metadata(&file).map_err(at(&file))?, to.join(name));
        let twin = twin_in(earlier, &file, &metadata);
        if twin.is_some_and(|twin| fs::hard_link(twin, &target).is_ok()) {
            transfer.shared_bytes += metadata.len();
        } else {
            transfer.copied_bytes += copy_file(&file, &metadata, &target).map_err(at(&target))?;
        }
    }
    directory::sync(to).map_err(at(to))?;
    Ok(transfer)
}

/// The copy of a data file that an `earlier` backup has. A store that has been refilled uses the same names again,
/// so the name alone is not enough.
fn twin_in(earlier: Option<&Path>, file: &Path, original: &Metadata) -> Option<PathBuf> {
    let twin = earlier?.join(file.file_name()?);
    let found = fs::metadata(&twin).ok().filter(|_| is_data_file(&twin))?;
    let nanos =
        |it: &Metadata| i128::from(it.mtime()) * 1_000_000_000 + i128::from(it.mtime_nsec());
    (found.len() == original.len() && is_kept_as(nanos(original), nanos(&found))).then_some(twin)
}

/// Whether some file system would keep the time `given` as `kept`, both in nanoseconds.
fn is_kept_as(given: i128, kept: i128) -> bool {
    const GRAINS: [i128; 7] = [1, 100, 1_000, 1_000_000, 10_000_000, 1_000_000_000, 2_000_000_000];
    GRAINS.iter().any(|grain| given - given.rem_euclid(*grain) == kept)
}

/// The copy is private and writable, whatever the original is.
fn copy_file(from: &Path, metadata: &Metadata, to: &Path) -> io::Result<u64> {
    directory::remove_file(to)?;
    let mut copy = File::options().write(true).create_new(true).mode(0o600).open(to)?;
    let bytes = io::copy(&mut File::open(from)?, &mut copy)?;
    copy.set_modified(metadata.modified()?)?;
    copy.sync_all()?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_shared_however_finely_its_volume_keeps_times_but_not_if_it_is_of_another_time() {
        let (store, earlier) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let write = |folder: &Path, nanos| {
            let (path, time) = (folder.join("000007.blob"), Duration::from_nanos(nanos));
            File::create(&path).unwrap().set_modified(std::time::UNIX_EPOCH + time).unwrap();
            path
        };
        let file = write(store.path(), 101_123_456_789);
        let is_shared = |nanos| {
            write(earlier.path(), nanos);
            twin_in(Some(earlier.path()), &file, &file.metadata().unwrap()).is_some()
        };
        assert_eq!([101_123_456_789, 101_123_456_700, 101_000_000_000].map(is_shared), [true; 3]);
        assert_eq!([101_123_456_788, 102_000_000_000, 99_000_000_000].map(is_shared), [false; 3]);
    }
}
