//! Making names durable. Syncing a file does not sync the entry that leads to it.

use std::fs::{self, File};
use std::io;
use std::path::Path;

pub fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates a directory and those above it, so that a power loss cannot take them away again.
pub fn create(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let Some(parent) = directory.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create(parent)?;
    }
    fs::create_dir_all(&directory)?;
    // Even if it was there: whoever made it may have been killed before this line.
    sync(parent)
}
