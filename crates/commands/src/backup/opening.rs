//! Opening only what this build can read, and writing what only its operator may.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Context;
use ledgerline_storage::Backup;

/// The rows of a level that we do not speak would pass for damage.
pub fn require_level(folder: &Path) -> anyhow::Result<()> {
    Ok(crate::levels::spoken().require(ledgerline_storage::DataFolder::level_in(folder)?)?)
}

pub fn open(path: &Path) -> anyhow::Result<Backup> {
    let backup = Backup::open(path)?;
    require_level(backup.path()).map(|()| backup)
}

pub fn create_private(path: &Path) -> anyhow::Result<File> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot write {}", path.display()))
}
