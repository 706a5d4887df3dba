//! How a replica knows that a restored store is its own.
//!
//! Seals cover few values, so a member could lend a backup with a forged one, and the borrower would
//! be the second replica to vouch for it. The name of a backup's owner is easily changed. So a backup
//! has an `inventory`: the digest of each of its files, under a MAC. The replica leaves the key for that
//! in its data folder, as `backup-key`, and checks a restored store before it first opens it.
//! The inventory ends with a checksum, so that damage shows without the key.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use ledgerline_protocol::{BackupKey, Digest, Hasher, encode};

use crate::data_folder::exists;
use crate::{DataFolder, FolderError, Patience, aside, directory, is_damage, unless_all_fail};

const KEY_FILE: &str = "backup-key";
const INVENTORY_FILE: &str = "inventory";

const CHUNK_BYTES: u64 = 1 << 20;

/// The digest of each file of a store, by its name.
type Files = BTreeMap<String, Digest>;

/// The encoded [`Files`], and their MAC.
type Listing = (Vec<u8>, Vec<u8>);

fn checksum(listing: &Listing) -> Digest {
    Hasher::new("backup inventory").with(listing).finish()
}

pub(crate) fn digest_of(path: &Path) -> io::Result<Digest> {
    let (mut hasher, mut chunk) = (Hasher::new("backup file"), Vec::new());
    let mut file = BufReader::with_capacity(CHUNK_BYTES as usize, File::open(path)?);
    while (&mut file).take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
        hasher.add(&chunk);
        chunk.clear();
    }
    Ok(hasher.finish())
}

/// It reads the files whose digests are not `known`, from their `source`.
fn list(store: &Path, source: &Path, known: impl Fn(&str) -> Option<Digest>) -> io::Result<Files> {
    let mut patience = Patience::default();
    let names = patience.read(|| aside::contents(store))?;
    let describe = |name: String| {
        let read = || patience.read(|| digest_of(&source.join(&name)));
        let digest = known(&name).map_or_else(read, Ok)?;
        Ok((name, digest))
    };
    names.into_iter().map(describe).collect()
}

impl DataFolder {
    pub fn inventory(&self) -> PathBuf {
        self.path().join(INVENTORY_FILE)
    }

    pub(crate) fn unusable(&self) -> impl Fn(io::Error) -> FolderError {
        |error| FolderError::Unusable(self.path().to_owned(), error)
    }

    pub fn has_backup_key(&self, key: &BackupKey) -> bool {
        fs::read(self.path().join(KEY_FILE)).is_ok_and(|kept| kept == key.expose())
    }

    pub fn keep_backup_key(&self, key: &BackupKey) -> Result<(), FolderError> {
        let path = self.path().join(KEY_FILE);
        if self.has_backup_key(key) {
            return Ok(());
        }
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(true).mode(0o600).open(path);
        file.and_then(|mut file| file.write_all(key.expose())).map_err(self.unusable())
    }

    /// `None` if it is lost or damaged.
    fn listing(&self) -> Result<Option<Listing>, FolderError> {
        let path = self.inventory();
        let kept =
            directory::read_unless_lost(&path).map_err(|it| FolderError::UnusableFile(path, it))?;
        let decoded = kept.and_then(|it| borsh::from_slice::<(Listing, Digest)>(&it).ok());
        Ok(decoded.filter(|(listing, sum)| checksum(listing) == *sum).map(|(listing, _)| listing))
    }

    /// Whether its store has exactly the files of its inventory, whoever made that. `None` if it has
    /// no sound inventory.
    pub(crate) fn matches_inventory(&self) -> Result<Option<bool>, FolderError> {
        self.listed_files()?.map(|files| self.holds_exactly(&files)).transpose()
    }

    /// The files of its inventory, whoever made that.
    pub(crate) fn listed_files(&self) -> Result<Option<Files>, FolderError> {
        Ok(self.listing()?.and_then(|(files, _)| borsh::from_slice(&files).ok()))
    }

    fn holds_exactly(&self, files: &Files) -> Result<bool, FolderError> {
        let found = list(&self.store(), &self.store(), |_| None);
        Ok(found.map_err(|it| unless_all_fail(&self.store(), it)).map_err(self.unusable())?
            == *files)
    }

    /// The files of its inventory, if it has one that was made with `key`.
    fn vouched_files(&self, key: &BackupKey) -> Result<Option<Files>, FolderError> {
        let vouched = self.listing()?.filter(|(files, mac)| key.verifies(files, mac));
        Ok(vouched.and_then(|(files, _)| borsh::from_slice(&files).ok()))
    }

    /// Lists in this backup the `store` that it has copied from `data`. A file that it shares with the
    /// `earlier` backup is not read again.
    pub fn take_inventory(
        &self,
        data: &DataFolder,
        store: &Path,
        earlier: Option<&DataFolder>,
    ) -> Result<(), FolderError> {
        let path = data.path().join(KEY_FILE);
        let key = fs::read(&path).and_then(|it| {
            BackupKey::from_bytes(&it).ok_or(io::Error::other("it is damaged. Restart the replica"))
        });
        let key = key.map_err(|error| FolderError::Unusable(path, error))?;
        let known =
            earlier.and_then(|earlier| earlier.vouched_files(&key).ok()?).unwrap_or_default();
        let inode = |folder: &DataFolder, name: &str| {
            fs::metadata(folder.store().join(name)).map(|it| it.ino()).ok()
        };
        let is_shared = |name: &str| earlier.is_some_and(|it| inode(it, name) == inode(self, name));
        let files =
            list(&self.store(), store, |name| known.get(name).copied().filter(|_| is_shared(name)));
        let files = encode(&files.map_err(self.unusable())?);
        let mac = key.mac(&files);
        let listing = (files, mac);
        let inventory = encode(&(&listing, checksum(&listing)));
        directory::replace_file(self.path(), INVENTORY_FILE, &inventory).map_err(self.unusable())
    }

    /// Whether its store has just been restored, and is not exactly one that was backed up with `key`.
    pub fn holds_foreign_backup(&self, key: &BackupKey) -> Result<bool, FolderError> {
        if !exists(&self.inventory())? || !exists(&self.store())? {
            return Ok(false);
        }
        let Some(vouched) = self.vouched_files(key)? else { return Ok(true) };
        match self.holds_exactly(&vouched) {
            Err(FolderError::Unusable(_, error)) if is_damage(&error) => Ok(true),
            holds => Ok(!holds?),
        }
    }

    /// From now on the store is the replica's own, and changes.
    pub fn forget_inventory(&self) -> Result<(), FolderError> {
        if directory::remove_file(&self.inventory()).map_err(self.unusable())? {
            directory::sync(self.path()).map_err(self.unusable())?;
        }
        Ok(())
    }
}
