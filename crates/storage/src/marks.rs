//! How a replica knows that its log and its store are its own.
//!
//! With a peer's store it would repeat whatever that peer had forged, and with a peer's log it would
//! forget its own votes. Anyone can rename a folder's owner. So the two each hold an empty file,
//! `mark-<signature>`, which only the replica can make. A store may lack it, since each of its rows has a
//! MAC. There it only keeps another replica's from being taken for damaged, and emptied.

use std::fs::File;
use std::path::{Path, PathBuf};

use ledgerline_protocol::FolderMark;

use crate::{DataFolder, FolderError, aside, directory};

const MARK_PREFIX: &str = "mark-";

/// A second file in the log, which holds the signature. One clean-up of empty files may reach a whole shard.
const SPARE_MARK: &str = "spare-mark";

fn mark_named(name: &str) -> Option<FolderMark> {
    hex::FromHex::from_hex(name.strip_prefix(MARK_PREFIX)?).ok().map(FolderMark)
}

fn spare_in(folder: &Path) -> Result<Option<FolderMark>, FolderError> {
    let path = folder.join(SPARE_MARK);
    let kept =
        directory::read_unless_lost(&path).map_err(|it| FolderError::UnusableFile(path, it))?;
    Ok(kept.and_then(|it| it.try_into().ok()).map(FolderMark))
}

/// What a log or a store that has no one else's mark says of itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Marking {
    Empty,
    Ours,
    Lost,
}

impl DataFolder {
    /// Marks the log or the store at `path`, which is created if need be.
    pub fn mark(path: &Path, mark: FolderMark) -> Result<(), FolderError> {
        let name = format!("{MARK_PREFIX}{}", hex::encode(mark.0));
        if directory::names_in(path).is_ok_and(|names| names.contains(&name)) {
            return Ok(());
        }
        directory::create(path)
            .and_then(|()| File::create(path.join(name)))
            .and_then(|_| directory::sync(path))
            .map_err(|error| FolderError::Unusable(path.to_owned(), error))
    }

    pub fn keep_spare_mark(&self, mark: FolderMark) -> Result<(), FolderError> {
        if spare_in(&self.log())?.is_some_and(|kept| kept.0 == mark.0) {
            return Ok(());
        }
        directory::replace_file(&self.log(), SPARE_MARK, &mark.0).map_err(self.unusable())
    }

    /// Whether its log has one, whoever made it.
    pub fn has_spare_mark(&self) -> Result<bool, FolderError> {
        Ok(spare_in(&self.log())?.is_some())
    }

    /// Those of the log and of the store. It fails if either has another's mark.
    pub fn markings(
        &self,
        is_ours: impl Fn(FolderMark) -> bool,
    ) -> Result<[Marking; 2], FolderError> {
        let marking = |path: PathBuf| {
            let names =
                aside::contents(&path).map_err(|it| FolderError::Unusable(path.clone(), it))?;
            let marks = Vec::from_iter(names.iter().filter_map(|name| mark_named(name)));
            match marks[..] {
                [] if names.is_empty() => Ok(Marking::Empty),
                [] if spare_in(&path)?.is_some_and(&is_ours) => Ok(Marking::Ours),
                [] => Ok(Marking::Lost),
                _ if marks.iter().copied().all(&is_ours) => Ok(Marking::Ours),
                _ => Err(FolderError::Unmarked(path)),
            }
        };
        Ok([marking(self.log())?, marking(self.store())?])
    }

    /// Fails also if the log has lost its mark.
    pub fn check_marks(&self, is_ours: impl Fn(FolderMark) -> bool) -> Result<(), FolderError> {
        match self.markings(is_ours)? {
            [Marking::Lost, _] => Err(FolderError::Unmarked(self.log())),
            _ => Ok(()),
        }
    }
}
