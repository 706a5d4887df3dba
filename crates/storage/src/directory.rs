//! Making names durable. Syncing a file does not sync the entry that leads to it.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ledgerline_files::{Readers, Target, sync_name};

use crate::{Patience, is_damage, unless_all_fail};

pub fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// A backup's lock in the data folder, and its links in the store's own, which may be another file system.
pub const FROZEN: &str = "frozen-for-backup";

/// None, if there is no such directory.
pub fn names_in(path: &Path) -> io::Result<Vec<String>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Creates a directory that no other user can look into, or makes one so. All that we keep is private.
pub fn create(directory: &Path) -> io::Result<()> {
    create_durably(directory)?;
    match fs::set_permissions(directory, Permissions::from_mode(0o700)) {
        // A volume may be another user's, and lent to us. The folders that we make in it are our own.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

/// With those above it, so that a power loss cannot take them away again.
fn create_durably(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let Some(parent) = directory.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create_durably(parent)?;
    }
    fs::create_dir_all(&directory)?;
    // Even if it was there: whoever made it may have been killed before this line.
    sync_name(&directory)
}

/// The folder has one writer, so the draft has one name, and none pile up after crashes.
pub fn replace_file(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = directory.join(format!("{name}.new"));
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    Target::afresh(&directory.join(name), Readers::All).install(&file, &draft)
}

/// Says whether there was one.
pub fn remove_file(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// `None` if there is no such file, or if it is damaged.
pub fn read_unless_lost(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let read = Patience::default().read(|| fs::read(path));
    match read.map_err(|error| unless_all_fail(&path.with_file_name(""), error)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(None),
        read => read.map(Some),
    }
}

/// A disk that cannot say will fail the next write.
pub fn unused_bytes(path: &Path) -> u64 {
    rustix::fs::statvfs(path).map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}
