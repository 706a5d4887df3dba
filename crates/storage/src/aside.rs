//! Putting a damaged log or store out of the way.
//!
//! One fault may strike all of a shard's replicas, and what is left of their files is then all that there is. So those
//! go to a folder `damaged-<number>`, until the replica knows that it can do without them.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::directory::FROZEN;
use crate::log::SEGMENT_SUFFIX;
use crate::{DataFolder, FolderError, directory};

const PREFIX: &str = "damaged-";

/// In a folder that cannot be renamed, while its files are moved one by one.
const UNFINISHED: &str = "being-set-aside";

/// How reading a file fails after a bad sector, or a bad entry in the file system.
pub(crate) const UNREADABLE: [Errno; 4] = [Errno::IO, Errno::UCLEAN, Errno::BADMSG, Errno::ISDIR];

/// Whether a read has failed because of its file, and not for want of memory, descriptors or permission.
pub fn is_damage(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| UNREADABLE.contains(&errno))
}

/// Empties `folder`, and says where its files are now. A volume or a link stays in its place, and keeps them inside.
pub(crate) fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let (folder, name) =
        (std::path::absolute(folder)?, format!("{PREFIX}{}", rand::random::<u64>()));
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

    /// A crash must not leave part of a log or a store to pass for all of it.
    pub fn finish_setting_aside(&self) -> Result<(), FolderError> {
        let begun = [self.log(), self.store()].into_iter();
        begun
            .filter(|path| path.join(UNFINISHED).exists())
            .try_for_each(|path| DataFolder::set_aside(&path).map(drop))
    }

    /// A file that cannot be deleted does not keep the others.
    pub fn delete_remains(folder: &Path) -> io::Result<()> {
        for name in directory::names_in(folder)? {
            let _ = fs::remove_file(folder.join(name));
        }
        fs::remove_dir_all(folder)
    }

    /// Whether these [remains](Self::remains) are a log's.
    pub fn has_votes(remains: &Path) -> bool {
        directory::names_in(remains)
            .unwrap_or_default()
            .iter()
            .any(|it| it.ends_with(SEGMENT_SUFFIX))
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
