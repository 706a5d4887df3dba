//! Which folders of a series are backups, and which of them is the newest. Operators rename and copy them, so that is
//! told by their seals.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use ledgerline_protocol::Epoch;

use super::{BackupError, Result, UNFINISHED, at, is_data_file, open_copy, paths_in};
use crate::inventory::digest_of;
use crate::{DataFolder, Owner};

/// What a new backup is called.
pub(super) fn name_of(epoch: Epoch) -> String {
    format!("{:012}", epoch.0)
}

fn number_in_name(backup: &Path) -> Option<Epoch> {
    backup.file_name()?.to_str()?.parse().ok().map(Epoch)
}

fn epoch_in_our_name(backup: &Path) -> Option<Epoch> {
    number_in_name(backup).filter(|it| backup.ends_with(name_of(*it)))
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

fn owner_of(backup: &Path) -> Option<Owner> {
    DataFolder::open_either(backup).ok()?.owner().ok()
}

/// Leaves out other replicas' backups that have been put there under names of their own. Unless the `owner` is given,
/// the backups that still have our names say whose the series is.
fn own_backups_in(series: &Path, owner: Option<Owner>) -> Result<Vec<PathBuf>> {
    let (mut ours, mut renamed): (Vec<_>, Vec<_>) =
        backups_in(series)?.into_iter().partition(|it| epoch_in_our_name(it).is_some());
    let is_one_folder = DataFolder::open_either(series)
        .is_ok_and(|it| it.owner().is_ok() || it.store().join("CURRENT").exists());
    // What is inside a data folder, such as the link to its parent's, is no backup of it.
    if is_one_folder && ours.is_empty() {
        return Ok(ours);
    }
    let owners = match owner {
        Some(owner) => vec![owner],
        None => ours.iter().filter_map(|it| owner_of(it)).collect(),
    };
    if owners.is_empty() {
        let mut found = renamed.iter().filter_map(|it| owner_of(it));
        if found.next().is_some_and(|first| found.any(|it| it != first)) {
            return Err(BackupError::Mixed(series.to_owned()));
        }
    } else {
        renamed.retain(|path| owner_of(path).is_none_or(|it| owners.contains(&it)));
    }
    ours.append(&mut renamed);
    Ok(ours)
}

pub(super) struct Survey {
    pub newest: Option<PathBuf>,
    /// Renamed and damaged, so that nothing says whether they are newer.
    pub undated: Vec<PathBuf>,
}

/// One whose seal cannot be read may be as new as its name says. It is then chosen, and so refused, where to pass over
/// it would give an older state in silence.
pub(super) fn survey(series: &Path, owner: Option<Owner>) -> Result<Survey> {
    let mut backups = own_backups_in(series, owner)?;
    backups.sort_by_cached_key(|path| (epoch_in_our_name(path).map(Reverse), path.clone()));
    let (mut newest, mut undated) = (None::<(Epoch, PathBuf)>, Vec::new());
    for path in backups {
        let (best, limit) = (newest.as_ref().map(|(epoch, _)| *epoch), epoch_in_our_name(&path));
        // To open a large store is slow, and none is newer than a name of ours says.
        if limit.is_some_and(|limit| Some(limit) < best) {
            break;
        }
        let sealed = sealed_epoch(&path);
        // A replica's own folder needs no inventory.
        let has_log = || DataFolder::open_either(&path).is_ok_and(|it| it.log().exists());
        if sealed.is_none() && limit.is_none() && !has_log() {
            undated.push(path.clone());
        }
        if let Some(epoch) = sealed.or_else(|| number_in_name(&path)).filter(|it| Some(*it) >= best)
        {
            newest = Some((epoch, path));
        }
    }
    let newest = newest.map(|(_, path)| path);
    undated.retain(|it| Some(it) != newest.as_ref());
    Ok(Survey { newest, undated })
}
