//! How a replica knows that its log and its store are its own.
//!
//! With a peer's store it would repeat whatever that peer had forged, and with a peer's log it would
//! forget its own votes. Anyone can rename a folder's owner. So the two each hold an empty file,
//! `mark-<signature>`, which only the replica can make. A store may lack it, since each of its rows has a
//! MAC. There it only keeps another replica's from being taken for damaged, and emptied.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use ledgerline_protocol::FolderMark;

use crate::{DataFolder, FolderError, directory};

const MARK_PREFIX: &str = "mark-";

fn mark_named(name: &str) -> Option<FolderMark> {
    hex::FromHex::from_hex(name.strip_prefix(MARK_PREFIX)?).ok().map(FolderMark)
}

fn names_in(path: &Path) -> io::Result<Vec<String>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

impl DataFolder {
    /// Marks the log or the store at `path`, which is created if need be.
    pub fn mark(path: &Path, mark: FolderMark) -> Result<(), FolderError> {
        let file = path.join(format!("{MARK_PREFIX}{}", hex::encode(mark.0)));
        if file.exists() {
            return Ok(());
        }
        directory::create(path)
            .and_then(|()| File::create(file))
            .and_then(|_| directory::sync(path))
            .map_err(|error| FolderError::Unusable(path.to_owned(), error))
    }

    /// Fails if the log or the store has another's mark, or the log has files and no mark.
    pub fn check_marks(&self, is_ours: impl Fn(FolderMark) -> bool) -> Result<(), FolderError> {
        for (path, needs_one) in [(self.log(), true), (self.store(), false)] {
            let mut names =
                names_in(&path).map_err(|it| FolderError::Unusable(path.clone(), it))?;
            // It may be a volume of its own.
            names.retain(|name| name != "lost+found");
            let marks = Vec::from_iter(names.iter().filter_map(|name| mark_named(name)));
            let lacks_one = needs_one && marks.is_empty() && !names.is_empty();
            if lacks_one || !marks.into_iter().all(&is_ours) {
                return Err(FolderError::Unmarked(path));
            }
        }
        Ok(())
    }
}
