//! The one way in which a file is replaced: a draft is written beside it, synced, and renamed, and then the name is
//! synced. So a kill or a power cut leaves all of the old contents or all of the new.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// Who may read a file that is new. One that is replaced keeps its readers.
#[derive(Clone, Copy)]
pub enum Readers {
    /// For secrets, and for whatever may name a patient.
    Owner,
    /// Whoever the umask allows.
    All,
}

impl Readers {
    pub fn mode(self) -> u32 {
        match self {
            Readers::Owner => 0o600,
            Readers::All => 0o666,
        }
    }
}

/// What a draft must keep of the old file, or else be refused.
#[derive(Clone, Copy)]
pub enum Keeping {
    /// For an output that the user has asked to be replaced.
    WhatItMay,
    EveryReader,
    OwnerAndGroup,
}

impl Keeping {
    fn allows(self, old: &Metadata, new: &Metadata) -> bool {
        let (has_owner, has_group) = (new.uid() == old.uid(), new.gid() == old.gid());
        let is_public = old.mode() & 0o044 == 0o044;
        match self {
            Keeping::WhatItMay => true,
            // The old owner need not be in the file's group.
            Keeping::EveryReader => {
                is_public || (has_owner || old.uid() == 0) && (has_group || old.mode() & 0o040 == 0)
            }
            Keeping::OwnerAndGroup => has_owner && has_group,
        }
    }
}

/// The name that a draft is to take.
pub struct Target {
    path: PathBuf,
    old: Option<Metadata>,
    readers: Readers,
    keeping: Keeping,
}

impl Target {
    /// A link or a device is refused: the draft would take its place, and not go where it leads.
    pub fn at(path: &Path, readers: Readers) -> io::Result<Target> {
        let old = match fs::symlink_metadata(path) {
            Ok(old) if old.is_file() => Some(old),
            Ok(_) => {
                return Err(io::Error::other(
                    "it is a link, a folder or a device: name a plain file",
                ));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        Ok(Target { path: path.to_owned(), old, readers, keeping: Keeping::WhatItMay })
    }

    /// A name in a folder of the program's own, where nothing is kept of the old file. That may be damaged.
    pub fn afresh(path: &Path, readers: Readers) -> Target {
        Target { path: path.to_owned(), old: None, readers, keeping: Keeping::WhatItMay }
    }

    pub fn keeping(self, keeping: Keeping) -> Target {
        Target { keeping, ..self }
    }

    /// The old file may be private.
    pub fn draft_mode(&self) -> u32 {
        if self.old.is_some() { Readers::Owner } else { self.readers }.mode()
    }

    /// Each writer has a draft of its own, which goes when it is dropped.
    pub fn draft(&self) -> io::Result<NamedTempFile> {
        let mode = Permissions::from_mode(self.draft_mode());
        tempfile::Builder::new().permissions(mode).tempfile_in(folder_of(&self.path)?)
    }

    /// Gives a draft the old file's readers, and puts it on the disk.
    pub fn make_ready(&self, draft: &File) -> io::Result<()> {
        self.old.iter().try_for_each(|old| pass_on(old, draft, self.keeping))?;
        draft.sync_all()
    }

    /// Makes the `file` that was written as `draft` the target.
    pub fn install(&self, file: &File, draft: &Path) -> io::Result<()> {
        self.make_ready(file)?;
        fs::rename(draft, &self.path)?;
        sync_name(&self.path)
    }

    pub fn replace(&self, contents: &[u8]) -> io::Result<()> {
        let mut draft = self.draft()?;
        draft.write_all(contents)?;
        self.install(draft.as_file(), draft.path())
    }
}

/// Only root may give a file away, and others only to their own groups. A group that had no rights gains none.
fn pass_on(old: &Metadata, draft: &File, keeping: Keeping) -> io::Result<()> {
    let given = fchown(draft, Some(old.uid()), Some(old.gid()))
        .or_else(|_| fchown(draft, None, Some(old.gid())));
    let (mode, now) = (old.mode() & 0o7777, draft.metadata()?);
    if !keeping.allows(old, &now) {
        let why = "this user cannot keep the file's owner and group, who could lose the use of it";
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    let has_its_group = given.is_ok() || now.gid() == old.gid();
    let mode = if has_its_group { mode } else { mode & !0o070 | (mode & 0o007) << 3 };
    if mode == now.mode() & 0o7777 {
        return Ok(());
    }
    draft.set_permissions(Permissions::from_mode(mode))
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}

/// Makes the name of a file or a folder durable. Syncing a file does not sync the entry that leads to it.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match File::open(folder_of(path)?) {
        // A folder that we may not list cannot be opened. But ext4, XFS and btrfs commit a name with the file that has it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            // A log may be ours only to add to.
            let file = File::open(path)
                .or_else(|denied| File::options().append(true).open(path).map_err(|_| denied));
            file?.sync_all()
        }
        folder => folder?.sync_all(),
    }
}

/// Puts a file that has been written in place on the disk, with its name. A pipe or a device needs neither.
pub fn sync_file(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.is_file() {
        File::open(path)?.sync_all()?;
        sync_name(&fs::canonicalize(path)?)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_file_has_the_readers_that_are_asked_for_and_an_old_one_keeps_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let replaced = |contents: &str| {
            Target::at(&path, Readers::Owner).unwrap().replace(contents.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), contents);
            assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
            path.metadata().unwrap().mode() & 0o777
        };
        assert_eq!(replaced("first"), 0o600);
        fs::set_permissions(&path, Permissions::from_mode(0o444)).unwrap();
        assert_eq!(replaced("second"), 0o444);
    }
}
