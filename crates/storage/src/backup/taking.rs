//! Adding a frozen store to a series of backups.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Flaw, StoreError};

use super::readings::{Readings, Rereading};
use super::series::{name_of, survey};
use super::{
    Backup, BackupError, Result, Transfer, UNFINISHED, at, copy_file, copy_store, open_copy,
    remove, require_room, suspect_all_in,
};
use crate::{DataFolder, directory};

/// A backup that is being taken.
pub(super) struct Taking<'a> {
    pub data: &'a DataFolder,
    /// Links to the files of its store.
    pub frozen: &'a Path,
    pub scratch: &'a Path,
    pub series: &'a Path,
    pub rereading: Rereading,
}

impl Taking<'_> {
    /// Nothing gets a backup's name, or keeps it, unless each of its files has a [reading](super::readings).
    pub fn add(&self, epoch: Epoch) -> Result<(Backup, Transfer)> {
        let (series, path) = (self.series, self.series.join(name_of(epoch)));
        let newest = survey(series, Some(self.data.owner()?))?.newest;
        let earlier = newest.and_then(|path| DataFolder::open_either(&path).ok());
        // It would only be copied again, and no one would learn that older backups lack it too.
        let is_damaged = earlier.as_ref().is_some_and(Readings::show_damage_in);
        if is_damaged {
            suspect_all_in(series)?;
        }
        let mut transfer = if let Ok(Some(transfer)) = self.confirm(&path) {
            transfer
        } else {
            if path.exists() {
                suspect_all_in(series)?;
            }
            let unfinished = series.join(UNFINISHED);
            remove(&unfinished)?;
            let folder = DataFolder::lock(&unfinished, self.data.owner()?)?;
            let transfer = self.copy_to(&folder, earlier.as_ref())?;
            remove(&path)?;
            fs::rename(&unfinished, &path).map_err(at(&path))?;
            directory::sync(series).map_err(at(series))?;
            transfer
        };
        transfer.found_damage |= is_damaged;
        Ok((Backup(DataFolder::open_either(&path)?), transfer))
    }

    /// Keeps the backup that has this epoch's name already, unless it is damaged.
    fn confirm(&self, path: &Path) -> Result<Option<Transfer>> {
        let folder = DataFolder::open_either(path)?;
        folder.check_owner(self.data.owner()?)?;
        folder.keep_level(self.data.level)?;
        folder.copy_charter_of(self.data)?;
        let mut readings = Readings::kept_in(Some(&folder));
        readings.forget_due(&folder, self.rereading);
        let is_sound = readings.complete(&folder, self.scratch)?.is_empty();
        is_sound.then(|| finish(&folder, &readings, Transfer::default())).transpose()
    }

    fn copy_to(&self, folder: &DataFolder, earlier: Option<&DataFolder>) -> Result<Transfer> {
        let Taking { data, frozen, scratch, series, rereading } = *self;
        folder.keep_level(DataFolder::level_in(data.path())?)?;
        folder.copy_charter_of(data)?;
        let twins = earlier.map(|it| it.store());
        let mut readings = Readings::kept_in(earlier);
        require_room(frozen, series, twins.as_deref())?;
        let mut transfer = copy_store(frozen, &folder.store(), twins.as_deref())?;
        folder.take_inventory(data, frozen, earlier)?;
        readings.forget_due(folder, rereading);
        let mut damaged = readings.complete(folder, scratch)?;
        let is_shared =
            |name: &String| fs::metadata(folder.store().join(name)).is_ok_and(|it| it.nlink() > 1);
        if damaged.iter().any(is_shared) {
            // A disk that has spoiled one file is no longer believed about the others.
            suspect_all_in(series)?;
            readings.forget_earlier();
            self.copy_again(folder, &readings.complete(folder, scratch)?, &mut transfer)?;
            folder.take_inventory(data, frozen, earlier)?;
            damaged = readings.complete(folder, scratch)?;
        }
        let unsound = |flaw| BackupError::Unsound(data.path().to_owned(), Box::new(flaw));
        if let Some(name) = damaged.first() {
            let flaw = Flaw::from(StoreError::Damaged(format!("{name} fails its checksums")));
            return Err(unsound(flaw.into()));
        }
        finish(folder, &readings, transfer).map_err(|error| match error {
            BackupError::Flaw(_) => unsound(error),
            other => other,
        })
    }

    fn copy_again(
        &self,
        folder: &DataFolder,
        names: &[String],
        transfer: &mut Transfer,
    ) -> Result<()> {
        let store = folder.store();
        names.iter().try_for_each(|it| fs::remove_file(store.join(it))).map_err(at(&store))?;
        require_room(self.frozen, self.series, Some(&store))?;
        for (file, target) in names.iter().map(|it| (self.frozen.join(it), store.join(it))) {
            let copied = fs::metadata(&file).and_then(|it| copy_file(&file, &it, &target));
            let bytes = copied.map_err(at(&target))?;
            transfer.copied_bytes += bytes;
            transfer.shared_bytes = transfer.shared_bytes.saturating_sub(bytes);
        }
        transfer.found_damage = true;
        directory::sync(&store).map_err(at(&store))
    }
}

/// Opening a copy checks its manifest, and that it has the files that are named there.
fn finish(backup: &DataFolder, readings: &Readings, transfer: Transfer) -> Result<Transfer> {
    open_copy(&backup.store())?;
    readings.keep_in(backup)?;
    Ok(Transfer { read_bytes: readings.read_bytes(), unread: readings.unread(), ..transfer })
}
