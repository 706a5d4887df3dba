//! Making names durable. Syncing a file does not sync the entry that leads to it.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

pub fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// The kernel has written out whatever is older. To sync every file of a large store would delay each start.
const WRITTEN_OUT_WITHIN: Duration = Duration::from_secs(3_600);

/// Syncs what a program such as `mv` or `cp` has lately put in a directory. A file that fails is left for its reader to report.
pub fn sync_arrivals(directory: &Path) {
    for file in arrivals(directory, SystemTime::now()) {
        _ = sync(&file);
    }
    _ = sync(directory);
}

/// A copy may keep the time of its original's last write, so this goes by when the inode changed.
fn arrivals(directory: &Path, now: SystemTime) -> Vec<PathBuf> {
    let is_new = |it: fs::Metadata| {
        let changed = SystemTime::UNIX_EPOCH + Duration::from_secs(it.ctime().unsigned_abs());
        it.is_file() && now < changed + WRITTEN_OUT_WITHIN
    };
    let paths = names_in(directory).unwrap_or_default().into_iter().map(|it| directory.join(it));
    paths.filter(|path| path.metadata().is_ok_and(is_new)).collect()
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
    sync(parent)
}

/// Replaces a file, so that after a power loss it holds all of the old contents or all of the new.
pub fn replace_file(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = directory.join(format!("{name}.new"));
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, directory.join(name))?;
    sync(directory)
}

/// A disk that cannot say will fail the next write.
pub fn unused_bytes(path: &Path) -> u64 {
    rustix::fs::statvfs(path).map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_kept_its_old_date_is_synced_until_the_kernel_has_written_it() {
        let directory = tempfile::tempdir().unwrap();
        let copy = directory.path().join("000007.blob");
        File::create(&copy).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        fs::create_dir(directory.path().join("folder")).unwrap();
        let now = SystemTime::now();
        assert_eq!(arrivals(directory.path(), now), [copy]);
        assert!(arrivals(directory.path(), now + 2 * WRITTEN_OUT_WITHIN).is_empty());
    }
}
