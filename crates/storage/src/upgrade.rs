//! A data folder while it is converted from the previous disk format. `ledgerline_replica::Upgrade` has the rules.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use ledgerline_protocol::FolderMark;
use ledgerline_replica::{DISK_FORMAT, Log, OldFolder, PREVIOUS_DISK_FORMAT, StoreError};
use rustix::thread::{Gid, Uid, set_thread_gid, set_thread_groups, set_thread_uid};

use crate::{Condition, DataFolder, FolderError, Owner, RocksStore, VoteLog, directory};

const STAGED: &str = "upgraded-log";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    NotBegun,
    /// It claims both formats.
    Interrupted,
    Done,
}

/// A folder of this format or the previous, which no replica is using. Only [`OldFolder`] changes it.
pub struct Upgrading {
    folder: DataFolder,
    mark: FolderMark,
}

impl Upgrading {
    pub fn lock(path: &Path, owner: Owner, mark: FolderMark) -> Result<Upgrading, FolderError> {
        Ok(Upgrading { folder: DataFolder::open_either(path)?.lock_as_it_is(owner)?, mark })
    }

    pub fn folder(&self) -> &DataFolder {
        &self.folder
    }

    pub fn progress(&self) -> Progress {
        match [PREVIOUS_DISK_FORMAT, DISK_FORMAT].map(|it| self.folder.format_file(it).exists()) {
            [true, false] => Progress::NotBegun,
            [true, true] => Progress::Interrupted,
            [false, _] => Progress::Done,
        }
    }

    /// Makes this thread, for good, the user whose replica made the folder, which must be able to use what
    /// is written. Root runs an upgrade, since only it can read the key.
    pub fn become_its_user(&self) -> io::Result<()> {
        let marker = fs::metadata(self.folder.format_file(PREVIOUS_DISK_FORMAT))?;
        if marker.uid() == rustix::process::geteuid().as_raw() {
            return Ok(());
        }
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(marker.gid()))?;
        Ok(set_thread_uid(Uid::from_raw(marker.uid()))?)
    }

    /// `None` if it has none, or a damaged one.
    pub fn store(&self) -> Result<Option<RocksStore>, StoreError> {
        let current = self.folder.store().join("CURRENT");
        if !current.try_exists().map_err(|it| StoreError::Failed(it.to_string()))? {
            return Ok(None);
        }
        match RocksStore::open_read_only(&self.folder.store()) {
            Err(StoreError::Damaged(_)) => Ok(None),
            opened => opened.map(Some),
        }
    }

    pub fn read_log(&self, replay: impl FnMut(&[u8])) -> io::Result<Condition> {
        VoteLog::read(&self.folder.log(), replay)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)?;
        directory::sync(self.folder.path())
    }
}

impl OldFolder for Upgrading {
    fn stage(&mut self, bytes: &[u8]) -> io::Result<()> {
        directory::replace_file(self.folder.path(), STAGED, bytes)
    }

    fn staged(&self) -> io::Result<Option<Vec<u8>>> {
        let path = self.folder.path().join(STAGED);
        path.try_exists()?.then(|| fs::read(path)).transpose()
    }

    fn unstage(&mut self) -> io::Result<()> {
        self.remove(&self.folder.path().join(STAGED))
    }

    fn claim_new_format(&mut self) -> io::Result<()> {
        File::create(self.folder.format_file(DISK_FORMAT))?;
        directory::sync(self.folder.path())
    }

    fn disclaim_old_format(&mut self) -> io::Result<()> {
        self.remove(&self.folder.format_file(PREVIOUS_DISK_FORMAT))
    }

    fn open_log(&mut self) -> io::Result<impl Log> {
        DataFolder::mark(&self.folder.log(), self.mark).map_err(io::Error::other)?;
        Ok(VoteLog::open(self.folder.log(), |_| {})?.0)
    }
}
