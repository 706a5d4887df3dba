//! Which folders of a series are backups, and which of them is the newest. Operators rename and copy them, so that is
//! told by their seals.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use ledgerline_protocol::Epoch;

use super::{Result, UNFINISHED, at, is_data_file, open_copy, paths_in};
use crate::DataFolder;
use crate::inventory::digest_of;

/// What a new backup is called.
pub(super) fn name_of(epoch: Epoch) -> String {
    format!("{:012}", epoch.0)
}

fn number_in_name(backup: &Path) -> Option<Epoch> {
    backup.file_name()?.to_str()?.parse().ok().map(Epoch)
}

/// Sound or not, and in no order.
pub(super) fn backups_in(series: &Path) -> Result<Vec<PathBuf>> {
    let is_backup = |path: &PathBuf| match DataFolder::open_either(path) {
        Ok(folder) => folder.store().exists() || folder.inventory().exists(),
        Err(_) => path.is_dir() && number_in_name(path).is_some(),
    };
    let paths = paths_in(series).map_err(at(series))?.into_iter();
    Ok(paths.filter(|it| !it.ends_with(UNFINISHED)).filter(is_backup).collect())
}

/// `None` unless the manifest is the one that was backed up, since one that has lost its end shows an older seal.
fn sealed_epoch(backup: &Path) -> Option<Epoch> {
    let folder = DataFolder::open_either(backup).ok()?;
    let is_whole = folder.listed_files().ok()??.into_iter().all(|(name, digest)| {
        let file = folder.store().join(name);
        is_data_file(&file) || digest_of(&file).is_ok_and(|it| it == digest)
    });
    is_whole.then(|| Some(open_copy(&folder.store()).ok()?.report().epoch))?
}

/// One whose seal cannot be read may be as new as its name says. It is then chosen, and so refused, where to pass over
/// it would give an older state in silence.
pub(super) fn newest_in(series: &Path) -> Result<Option<PathBuf>> {
    // To open a large store is slow, and none is newer than a name of ours says.
    let limit = |path: &Path| number_in_name(path).filter(|it| path.ends_with(name_of(*it)));
    let mut backups = backups_in(series)?;
    backups.sort_by_cached_key(|path| (limit(path).map(Reverse), path.clone()));
    let mut newest: Option<(Epoch, PathBuf)> = None;
    for path in backups {
        let best = newest.as_ref().map(|(epoch, _)| *epoch);
        if limit(&path).is_some_and(|limit| Some(limit) < best) {
            break;
        }
        let epoch = sealed_epoch(&path).or_else(|| number_in_name(&path));
        if let Some(epoch) = epoch.filter(|it| Some(*it) >= best) {
            newest = Some((epoch, path));
        }
    }
    Ok(newest.map(|(_, path)| path))
}
