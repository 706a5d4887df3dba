//! When each file of a backup was last read and found sound.
//!
//! **Invariant: a backup is reported as taken only if each of its files has passed a reading within the
//! [period](Rereading::period), and nothing that is known since speaks against that.**
//!
//! Only reading a file shows that it has rotted, and to read them all would make each backup cost as much as the first.
//! So a backup reads what it has copied, and of the files that it shares, those that have gone unread for longest.
//! It keeps the times in `last-read`, for the next one. Nothing else needs that file: without it, all are read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Digest, Hasher, Timestamp, encode};
use ledgerline_replica::Flaw;
use rustix::fs::{Advice, fadvise};

use super::{BackupError, Result, at};
use crate::inventory::digest_of;
use crate::store::checksums;
use crate::{DataFolder, aside, directory, is_damage};

const FILE: &str = "last-read";

/// How much a backup reads again of the files that it shares with the one before.
#[derive(Clone, Copy, Debug)]
pub struct Rereading {
    /// Each is read at least this often. A backup takes the share that its time since the last is of this.
    pub period: Duration,
    /// It reads this much in any case, so a small store is always read whole.
    pub least_bytes: u64,
}

impl Default for Rereading {
    fn default() -> Rereading {
        Rereading { period: Duration::from_hours(7 * 24), least_bytes: 256 << 20 }
    }
}

/// The files of a new backup that only earlier ones have read.
#[derive(Clone, Copy, Debug)]
pub struct Unread {
    pub bytes: u64,
    /// Each was sound at this time, or later.
    pub sound_at: Timestamp,
}

/// What shows, without reading it, that a file has been replaced, cut or written to.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Identity {
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
}

impl Identity {
    fn of(file: &Path) -> Option<Identity> {
        let it = fs::metadata(file).ok()?;
        Some(Identity { inode: it.ino(), bytes: it.len(), modified: (it.mtime(), it.mtime_nsec()) })
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Reading {
    at: Timestamp,
    file: Identity,
    digest: Digest,
}

type ByName = BTreeMap<String, Reading>;

pub(super) struct Readings {
    /// When this backup began to read.
    now: Timestamp,
    by_name: ByName,
}

fn checksum(readings: &ByName) -> Digest {
    Hasher::new("backup readings").with(readings).finish()
}

fn read_from(backup: &DataFolder) -> Option<ByName> {
    let bytes = fs::read(backup.path().join(FILE)).ok()?;
    let (kept, sum): (ByName, Digest) = borsh::from_slice(&bytes).ok()?;
    (checksum(&kept) == sum).then_some(kept)
}

impl Readings {
    /// Those that a `backup` has kept, of the files that it still has.
    pub fn kept_in(backup: Option<&DataFolder>) -> Readings {
        let now = Timestamp::from(SystemTime::now());
        let kept = backup.and_then(|backup| {
            let mut kept = read_from(backup)?;
            // A clock that has been set back would put off the next reading.
            kept.retain(|name, it| it.at < now && it.is_of(&backup.store().join(name)));
            Some(kept)
        });
        Readings { now, by_name: kept.unwrap_or_default() }
    }

    /// Whether a file that `backup` has read is gone, or has been cut or written over. It reads only those whose
    /// length or time has changed.
    pub fn show_damage_in(backup: &DataFolder) -> bool {
        read_from(backup).into_iter().flatten().any(|(name, Reading { file, digest, .. })| {
            let path = backup.store().join(name);
            let found = Identity::of(&path).map(|it| (it.bytes, it.modified));
            found != Some((file.bytes, file.modified)) && digest_of(&path).ok() != Some(digest)
        })
    }

    pub fn keep_in(&self, backup: &DataFolder) -> Result<()> {
        let bytes = encode(&(&self.by_name, checksum(&self.by_name)));
        directory::replace_file(backup.path(), FILE, &bytes).map_err(at(backup.path()))
    }

    /// So that a backup which builds on this one reads every file.
    pub fn discard_from(backup: &Path) -> io::Result<()> {
        match fs::remove_file(backup.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| directory::sync(backup)),
        }
    }

    /// Forgets those of the files whose turn has come, and of those that `backup` does not have.
    pub fn forget_due(&mut self, backup: &DataFolder, rereading: Rereading) {
        let last = self.by_name.values().map(|it| it.at).max().unwrap_or(self.now);
        self.by_name.retain(|name, it| it.is_of(&backup.store().join(name)));
        self.forget_oldest(self.now.since(last), rereading);
    }

    fn forget_oldest(&mut self, interval: Duration, Rereading { period, least_bytes }: Rereading) {
        let all_bytes: u64 = self.by_name.values().map(|it| it.file.bytes).sum();
        let share_bytes = (all_bytes as f64 * interval.div_duration_f64(period)) as u64;
        let mut due_bytes = share_bytes.max(least_bytes);
        let mut oldest_first = Vec::from_iter(std::mem::take(&mut self.by_name));
        oldest_first.sort_by_key(|(_, reading)| reading.at);
        let later = oldest_first.into_iter().skip_while(|(_, reading)| {
            let is_due = due_bytes > 0 || self.now.since(reading.at) >= period;
            due_bytes = due_bytes.saturating_sub(reading.file.bytes);
            is_due
        });
        self.by_name = later.collect();
    }

    /// Forgets all but this backup's own.
    pub fn forget_earlier(&mut self) {
        self.by_name.retain(|_, it| it.at == self.now);
    }

    /// Reads each file of `backup` that has no reading, and names those that are damaged.
    pub fn complete(&mut self, backup: &DataFolder, scratch: &Path) -> Result<Vec<String>> {
        let (store, mut damaged) = (backup.store(), Vec::new());
        let listed = backup.listed_files()?.ok_or(BackupError::NoInventory)?;
        let mut names = aside::contents(&store).map_err(at(&store))?;
        names.sort();
        if !names.iter().eq(listed.keys()) {
            return Err(BackupError::OtherFiles);
        }
        for (name, digest) in listed {
            let path = store.join(&name);
            if self.by_name.get(&name).is_some_and(|it| it.digest == digest) {
                continue;
            }
            match Identity::of(&path) {
                Some(file) if passes(&path, digest, scratch)? => {
                    self.by_name.insert(name, Reading { at: self.now, file, digest });
                }
                _ => damaged.push(name),
            }
        }
        Ok(damaged)
    }

    pub fn read_bytes(&self) -> u64 {
        self.by_name.values().filter(|it| it.at == self.now).map(|it| it.file.bytes).sum()
    }

    pub fn unread(&self) -> Option<Unread> {
        let earlier = || self.by_name.values().filter(|it| it.at < self.now);
        let sound_at = earlier().map(|it| it.at).min()?;
        Some(Unread { bytes: earlier().map(|it| it.file.bytes).sum(), sound_at })
    }
}

impl Reading {
    fn is_of(&self, file: &Path) -> bool {
        Identity::of(file) == Some(self.file)
    }
}

/// Its digest shows damage since it was copied, and its checksums damage from before.
fn passes(file: &Path, digest: Digest, scratch: &Path) -> Result<bool> {
    // Before, so that it is the disk that answers. After, so that the replica's own pages stay in memory.
    let evict = || File::open(file).map(|it| fadvise(it, 0, None, Advice::DontNeed));
    let passes = match evict().and_then(|_| digest_of(file)) {
        Err(error) if is_damage(&error) => false,
        found => {
            found.map_err(at(file))? == digest
                && checksums::is_sound(file, scratch).map_err(Flaw::from)?
        }
    };
    let _ = evict();
    Ok(passes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    /// Takes backups of 1.25 TB that never change, after each of these intervals, and says how many GB each reads.
    fn gigabytes_read(hours: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let (rereading, now) = (Rereading::default(), Timestamp::from(SystemTime::now()));
        let mut readings = Readings { now, by_name: ByName::new() };
        let mut take = |interval| {
            readings.now = readings.now + interval;
            readings.forget_oldest(interval, rereading);
            let file = Identity { inode: 0, bytes: GB / 4, modified: (0, 0) };
            let reading = Reading { at: readings.now, file, digest: Digest::default() };
            (0..5_000).for_each(|it| _ = readings.by_name.entry(it.to_string()).or_insert(reading));
            let oldest = readings.unread().map_or(readings.now, |it| it.sound_at);
            assert!(readings.now.since(oldest) < rereading.period);
            readings.read_bytes() / GB
        };
        assert_eq!(take(Duration::ZERO), 1_250);
        hours.into_iter().map(Duration::from_hours).map(take).collect()
    }

    #[test]
    fn every_file_is_read_within_the_period_and_no_backup_reads_more_than_its_share() {
        assert_eq!(gigabytes_read([1; 400]), [7; 400]);
        assert_eq!(gigabytes_read([24; 20]), [178; 20]);
        assert_eq!(gigabytes_read([1, 84, 1, 200, 1]), [7, 625, 7, 1_250, 7]);
    }
}
