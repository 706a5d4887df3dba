//! How the replica of a split shard's child gets its store from the same operator's replica of the parent.
//!
//! - `parent`, in the child's folder: a link to the parent's folder.
//! - `seeds/<child>-<epoch>`, in the parent's: a copy of its store, whose files the child links into its own folder.
//! - `row-check`, in the parent's: a MAC that shows whether the child's key could read that copy.
//! - `child-<number>-has-begun`, in the parent's: an empty file, which outlasts a loss of the child's folder.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use ledgerline_protocol::{Epoch, RowKey, ShardId};

use crate::data_folder::exists;
use crate::{DataFolder, FolderError, Owner, directory};

pub(crate) const FOLDER: &str = "seeds";
const PARENT: &str = "parent";
const ROW_CHECK: &str = "row-check";

pub(crate) fn name(child: ShardId, applied: Epoch) -> String {
    format!("{}-{}", child.0, applied.0)
}

pub(crate) fn in_folder(folder: &Path, child: ShardId) -> Vec<Seed> {
    let seed = |entry: fs::DirEntry| {
        let file_name = entry.file_name();
        let applied = Epoch(file_name.to_str()?.split_once('-')?.1.parse().ok()?);
        (file_name == *name(child, applied)).then(|| Seed { applied, path: entry.path() })
    };
    let entries = fs::read_dir(folder).into_iter().flatten();
    let mut seeds = Vec::from_iter(entries.flatten().filter_map(seed));
    seeds.sort();
    seeds
}

fn note_of_beginning(parent: &Path, child: ShardId) -> PathBuf {
    parent.join(format!("child-{}-has-begun", child.0))
}

/// No row has an empty name.
fn row_check(key: &RowKey) -> [u8; 8] {
    key.mac(b"", ROW_CHECK.as_bytes())
}

/// A seed that waits in the parent's folder.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Seed {
    pub applied: Epoch,
    pub path: PathBuf,
}

impl DataFolder {
    pub fn keep_row_check(&self, key: &RowKey) -> Result<(), FolderError> {
        if self.has_row_key(key) {
            return Ok(());
        }
        directory::replace_file(self.path(), ROW_CHECK, &row_check(key)).map_err(self.unusable())
    }

    fn has_row_key(&self, key: &RowKey) -> bool {
        fs::read(self.path().join(ROW_CHECK)).is_ok_and(|kept| kept == row_check(key))
    }

    pub fn link_parent(&self, parent: &Path) -> Result<(), FolderError> {
        let link = || {
            if self.has_parent() {
                fs::remove_file(self.path().join(PARENT))?;
            }
            symlink(std::path::absolute(parent)?, self.path().join(PARENT))?;
            directory::sync(self.path())
        };
        link().map_err(self.unusable())
    }

    /// The folder that the link leads to.
    pub fn parent(&self) -> Result<PathBuf, FolderError> {
        fs::read_link(self.path().join(PARENT)).map_err(self.unusable())
    }

    /// The folder beside this one that passes as the parent's, if only one does.
    pub fn parent_beside(&self, owner: Owner, key: &RowKey) -> Option<PathBuf> {
        let beside = fs::read_dir(std::path::absolute(self.path()).ok()?.parent()?).ok()?;
        let mut found = Vec::from_iter(beside.flatten().map(|entry| entry.path()));
        found.retain(|path| self.check_parent(path, owner, key).is_ok());
        found.pop().filter(|_| found.is_empty())
    }

    pub fn has_parent(&self) -> bool {
        self.path().join(PARENT).is_symlink()
    }

    /// Fails unless a seed from `parent`, which must be `owner`'s, could be moved here and read with `key`.
    pub fn check_parent(
        &self,
        parent: &Path,
        owner: Owner,
        key: &RowKey,
    ) -> Result<(), FolderError> {
        let parent = DataFolder::open(parent)?;
        parent.check_owner(owner)?;
        if !parent.has_row_key(key) {
            return Err(FolderError::NotItsChild(parent.path().to_owned()));
        }
        // The store may be a volume of its own.
        let ours = self.store().canonicalize().unwrap_or_else(|_| self.path().to_owned());
        let [theirs, ours] = [parent.path(), &ours].map(|folder| folder.join("seed-trial"));
        let moved = fs::create_dir_all(&theirs).and_then(|()| fs::rename(&theirs, &ours));
        let _ = fs::remove_dir(if moved.is_ok() { ours } else { theirs });
        moved.map_err(|error| FolderError::Apart(parent.path().to_owned(), error))
    }

    /// Fails unless the disk of the `parent`'s folder could hold both halves. A split cannot be called off.
    #[cfg(feature = "store")]
    pub fn check_room_to_split(parent: &Path) -> Result<(), FolderError> {
        let wanted_bytes = crate::store::space::split_bytes(&DataFolder::open(parent)?.store());
        match wanted_bytes.saturating_sub(directory::unused_bytes(parent)) {
            0 => Ok(()),
            lacking => {
                Err(FolderError::NoRoomToSplit(parent.to_owned(), lacking.div_ceil(1 << 20)))
            }
        }
    }

    /// Leaves word in the parent's folder, if that is still there, that this seat of `child` may have signed something.
    pub fn note_beginning(&self, child: ShardId) -> Result<(), FolderError> {
        let parent = self.path().join(PARENT);
        let note = note_of_beginning(&parent, child);
        if !exists(&parent)? || exists(&note)? {
            return Ok(());
        }
        let noted = fs::File::create(note).and_then(|_| directory::sync(&parent));
        noted.map_err(|error| FolderError::Unusable(parent, error))
    }

    /// Whether the folder `parent` has that word.
    pub fn has_begun_from(parent: &Path, child: ShardId) -> Result<bool, FolderError> {
        exists(&note_of_beginning(parent, child))
    }

    /// Those that are meant for `child`, oldest first. A parent that cannot be read has left none.
    pub fn seeds(&self, child: ShardId) -> Vec<Seed> {
        in_folder(&self.path().join(PARENT).join(FOLDER), child)
    }

    /// Makes a copy of `seed` the store, which must be empty. The seed stays, in case this folder is lost.
    #[cfg(feature = "store")]
    pub fn take_seed(&self, seed: &Seed) -> Result<(), FolderError> {
        let take = || {
            let store =
                self.store().canonicalize().or_else(|_| std::path::absolute(self.store()))?;
            let taken = store.with_added_extension("seed");
            if taken.exists() {
                fs::remove_dir_all(&taken)?;
            }
            crate::backup::copy_store(&seed.path, &taken, Some(&seed.path))
                .map_err(crate::BackupError::into_io)?;
            // A backup that waits for a seal has its links there, and will make them again.
            let _ = fs::remove_dir_all(store.join(directory::FROZEN));
            fs::rename(taken, &store)?;
            store.parent().map_or(Ok(()), directory::sync)
        };
        take().map_err(self.unusable())
    }
}
