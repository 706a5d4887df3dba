//! A file that holds some of the store's slack, so that another program cannot take it.
//!
//! It is released when the disk is otherwise spent, and by each start. So a replica starts on a disk that is full.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

pub const BALLAST_BYTES: u64 = 32 << 20;

const NAME: &str = "ballast";

/// Says whether it is now held. Not every file system can set blocks aside, and the store works without.
pub fn hold(store: &Path) -> bool {
    let fill = |file| fallocate(file, FallocateFlags::empty(), 0, BALLAST_BYTES).is_ok();
    let is_held = File::create(store.join(NAME)).is_ok_and(fill);
    if !is_held {
        release(store);
    }
    is_held
}

/// There may be none. If the disk is failing, the next write will say so.
pub fn release(store: &Path) {
    let _ = fs::remove_file(store.join(NAME));
}
