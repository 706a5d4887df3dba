//! A file that holds some of the store's slack, so that another program cannot take it.
//!
//! A running store gives up only a part of it, since a program that is filling the disk would take that too. Each
//! start frees the rest. So a replica starts on a disk that is full.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

pub const BALLAST_BYTES: u64 = 32 << 20;

const NAME: &str = "ballast";

/// Says how much is now held. Not every file system can set blocks aside, and the store works without.
pub fn hold(store: &Path, bytes: u64) -> u64 {
    let resize = || -> io::Result<()> {
        let file =
            File::options().write(true).create(true).truncate(false).open(store.join(NAME))?;
        file.set_len(bytes.min(file.metadata()?.len()))?;
        if file.metadata()?.len() < bytes {
            fallocate(file, FallocateFlags::empty(), 0, bytes)?;
        }
        Ok(())
    };
    resize().inspect_err(|_| release(store)).map_or(0, |()| bytes)
}

/// There may be none. If the disk is failing, the next write will say so.
pub fn release(store: &Path) {
    let _ = fs::remove_file(store.join(NAME));
}
