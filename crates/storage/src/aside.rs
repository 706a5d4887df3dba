//! Putting a damaged log or store out of the way.
//!
//! One fault may strike all of a shard's replicas, and what is left of their files is then all that there is. So those
//! go to a folder `damaged-<number>`, until the replica knows that it can do without them.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::data_folder::exists;
use crate::directory::FROZEN;
use crate::log::SEGMENT_SUFFIX;
use crate::{DataFolder, FolderError, directory, is_damage};

const PREFIX: &str = "damaged-";

/// Follows that, for a store against which nothing is known but that reads have failed.
const UNREAD: &str = "unread-";

/// In a folder that cannot be renamed, while its files are moved one by one.
const UNFINISHED: &str = "being-set-aside";

/// Empties `folder`, and says where its files are now. A volume or a link stays in its place, and keeps them inside.
pub(crate) fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    set_aside_as("", folder)
}

fn set_aside_as(kind: &str, folder: &Path) -> io::Result<PathBuf> {
    let (folder, name) =
        (std::path::absolute(folder)?, format!("{PREFIX}{kind}{}", rand::random::<u64>()));
    if !folder.is_symlink() {
        let beside = folder.with_file_name(&name);
        match fs::rename(&folder, &beside) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
            renamed => {
                renamed?;
                folder.parent().map_or(Ok(()), directory::sync)?;
                return Ok(beside);
            }
        }
    }
    let (unfinished, inside) = (folder.join(UNFINISHED), folder.join(name));
    directory::create(&unfinished)?;
    for name in contents(&folder)? {
        match fs::rename(folder.join(&name), unfinished.join(&name)) {
            Err(error) if is_damage(&error) => tracing::warn!(name, %error, "cannot move a file"),
            moved => moved?,
        }
    }
    directory::sync(&unfinished)?;
    directory::sync(&folder)?;
    fs::rename(unfinished, &inside)?;
    directory::sync(&folder).map(|()| inside)
}

/// The names of the files of a log or a store, if there is one.
pub(crate) fn contents(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = directory::names_in(folder)?;
    names.retain(|name| {
        !["lost+found", UNFINISHED, FROZEN].contains(&&**name) && !name.starts_with(PREFIX)
    });
    Ok(names)
}

/// One that cannot be listed may hold anything.
pub(crate) fn is_empty(folder: &Path) -> bool {
    contents(folder).is_ok_and(|names| names.is_empty())
}

/// Where files wait inside `folder`, which may be a volume, until all have come. If they never do, they are remains.
#[cfg(feature = "store")]
pub(crate) fn draft_in(folder: &Path) -> PathBuf {
    folder.join(format!("{PREFIX}until-complete"))
}

impl DataFolder {
    /// Empties the log or the store at `path`, and keeps its files.
    pub fn set_aside(path: &Path) -> Result<PathBuf, FolderError> {
        set_aside(path).map_err(|error| FolderError::Unusable(path.to_owned(), error))
    }

    /// The same for a store that has only failed to be read, and so may be [taken back](Self::take_store_back).
    pub fn set_unread_store_aside(&self) -> Result<PathBuf, FolderError> {
        let store = self.store();
        set_aside_as(UNREAD, &store).map_err(|error| FolderError::Unusable(store, error))
    }

    /// Whether these [remains](Self::remains) are such a store.
    pub fn were_only_unread(remains: &Path) -> bool {
        let name = remains.file_name().unwrap_or_default().to_string_lossy();
        name.strip_prefix(PREFIX).is_some_and(|it| it.starts_with(UNREAD))
    }

    /// Makes remains that have been verified the store again, in the place of one that is not open. They go last, so
    /// if this is cut short it can be repeated.
    #[cfg(feature = "store")]
    pub fn take_store_back(&self, remains: &Path) -> Result<(), FolderError> {
        DataFolder::set_aside(&self.store())?;
        let copied = crate::backup::copy_store(remains, &self.store(), Some(remains));
        let taken = copied.map_err(crate::BackupError::into_io);
        taken.and_then(|_| DataFolder::delete_remains(remains)).map_err(self.unusable())
    }

    /// A crash must not leave part of a log or a store to pass for all of it.
    pub fn finish_setting_aside(&self) -> Result<(), FolderError> {
        for path in [self.log(), self.store()] {
            if exists(&path.join(UNFINISHED))? {
                DataFolder::set_aside(&path)?;
            }
        }
        Ok(())
    }

    /// A file that cannot be deleted does not keep the others.
    pub fn delete_remains(folder: &Path) -> io::Result<()> {
        for name in directory::names_in(folder)? {
            let _ = fs::remove_file(folder.join(name));
        }
        fs::remove_dir_all(folder)
    }

    /// Whether these [remains](Self::remains) are a log's, or cannot be listed.
    pub fn may_have_votes(remains: &Path) -> bool {
        let names = fs::read_dir(remains).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let is_segment =
            |it: &fs::DirEntry| it.file_name().to_string_lossy().ends_with(SEGMENT_SUFFIX);
        names.ok().is_none_or(|names| names.iter().any(is_segment))
    }

    /// The folders that have been set aside.
    pub fn remains(&self) -> Vec<PathBuf> {
        let in_folder = |folder: PathBuf| {
            let names = directory::names_in(&folder).unwrap_or_default().into_iter();
            names.filter(|name| name.starts_with(PREFIX)).map(move |name| folder.join(name))
        };
        [self.path().to_owned(), self.log(), self.store()].into_iter().flat_map(in_folder).collect()
    }
}
