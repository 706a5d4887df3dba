//! A replica's data folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_protocol::{Charter, FolderMark, SecretKey};
use ledgerline_replica::{Recovery, StoreError};
use ledgerline_storage::{
    Condition, DataFolder, FolderError, Marking, Owner, Patience, RocksStore, Seed, VoteLog,
    is_damage, stays_unreadable, unless_all_fail,
};
use ledgerline_transport::{FileError, read_charter};

use crate::{Config, ServerError};

const DAMAGED: &str = "the chain of charters is damaged; asking peers for the rest";

/// The longer of the chain that was `given` and the one that is kept in `data_dir`, and how many of its
/// links need not be written again.
pub fn longest_chain(
    data_dir: &Path,
    given: Arc<Charter>,
) -> Result<(Arc<Charter>, usize), ServerError> {
    let path = DataFolder::charter_in(data_dir);
    let kept = unless_damaged(|| read_charter(&path)).map_err(ServerError::KeptCharter)?;
    let (begun, is_kept) = match kept {
        Some(kept) if kept.extends(&given) => (Arc::new(kept), true),
        // The founding terms of our consortium are those that were given, so it has been cut short.
        Some(kept) if !given.extends(&kept) && links_of(&kept) == 0 => {
            tracing::warn!(path = %path.display(), "{DAMAGED}");
            (given, false)
        }
        Some(kept) if !given.extends(&kept) => return Err(ServerError::OtherCharter(path)),
        // The files of the links that were given go unread, so they cannot be relied on afterwards.
        _ => (given, false),
    };
    let chain = with_later_links(data_dir, begun).map_err(ServerError::KeptCharter)?;
    let links = if is_kept { links_of(&chain) } else { 0 };
    Ok((chain, links))
}

fn with_later_links(data_dir: &Path, mut chain: Arc<Charter>) -> Result<Arc<Charter>, FileError> {
    let links = match DataFolder::charter_links_in(data_dir) {
        Err(error) if is_absent(&error) => return Ok(chain),
        links => links.map_err(|error| FileError::Unreadable(data_dir.into(), error))?,
    };
    for (_, path) in links.range(chain.version() + 1..) {
        let longer = || {
            let text =
                fs::read_to_string(path).map_err(|it| FileError::Unreadable(path.clone(), it))?;
            chain.with_link_from_toml(&text).map_err(|it| FileError::Charter(path.clone(), it))
        };
        let Some(longer) = unless_damaged(longer)? else { break };
        chain = Arc::new(longer);
    }
    Ok(chain)
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// A replica does not start until it has all of its peers' chains, and then writes the file anew.
fn unless_damaged(
    read: impl Fn() -> Result<Charter, FileError>,
) -> Result<Option<Charter>, FileError> {
    let mut file = PathBuf::new();
    let read = Patience::default().read(|| match read() {
        Err(FileError::Unreadable(path, error)) => {
            file = path;
            Err(error)
        }
        other => Ok(other),
    });
    let read = read.map_err(|error| unless_all_fail(&file.with_file_name(""), error));
    match read.unwrap_or_else(|error| Err(FileError::Unreadable(file, error))) {
        Ok(chain) => Ok(Some(chain)),
        Err(FileError::Unreadable(_, error)) if is_absent(&error) => Ok(None),
        Err(FileError::Unreadable(path, error))
            if error.kind() != ErrorKind::InvalidData && !is_damage(&error) =>
        {
            Err(FileError::Unreadable(path, error))
        }
        Err(damage) => {
            tracing::warn!(%damage, "{DAMAGED}");
            Ok(None)
        }
    }
}

/// A damaged file may be beyond replacing until its file system is repaired. The replica can serve without this one.
pub(crate) fn unless_unwritable(kept: Result<(), FolderError>) -> Result<(), FolderError> {
    match kept {
        Err(FolderError::Unusable(path, error)) if is_damage(&error) => {
            tracing::error!(?path, %error, "backups or splits may fail until this file system is repaired");
            Ok(())
        }
        kept => kept,
    }
}

pub(crate) fn links_of(charter: &Charter) -> usize {
    charter.chain().skip(1).count()
}

/// It is locked across restarts within the process, so that a store being emptied is no one else's.
pub(crate) struct Disk(DataFolder);

impl Disk {
    pub fn lock(data_dir: &Path, owner: Owner) -> Result<Disk, ServerError> {
        let folder = DataFolder::lock(data_dir, owner)?;
        RocksStore::release_ballast(folder.store());
        Ok(Disk(folder))
    }

    /// Refuses a log or a store that is not this replica's, and changes nothing. If the folder shows itself to be
    /// ours, it makes up for any marker that has been lost. A restored store is [vetted](Self::vet_restored).
    pub fn claim(&mut self, config: &Config, owner: Owner) -> Result<(), ServerError> {
        let (folder, key, me) = (&mut self.0, &config.key, owner.replica);
        let operator = &config.own_terms(me).operator;
        let markings = folder.markings(|mark| mark.is_by(operator, me, &config.charter));
        let is_marked = markings.as_ref().is_ok_and(|it| it.contains(&Marking::Ours));
        if !is_marked && !folder.has_backup_key(&key.backup_key()) {
            folder.owner()?;
        }
        let markings @ [log, _] = markings?;
        // Only a sign of another replica refuses them: its rows, or else its spare mark. It is safe to go on with no
        // sign either way, since such a log is never replayed, and each row of the store has a MAC.
        if markings == [Marking::Lost; 2]
            && RocksStore::is_written_under(&folder.store(), &key.row_key())
                .map_or_else(|| folder.has_spare_mark(), |is_ours| Ok(!is_ours))?
        {
            return Err(FolderError::Unmarked(folder.log()).into());
        }
        folder.claim(owner)?;
        folder.finish_setting_aside()?;
        if log == Marking::Lost {
            self.discard_log("it has lost its mark, so it may be another's")?;
        }
        Ok(())
    }

    pub fn folder(&self) -> &DataFolder {
        &self.0
    }

    pub fn take_seed(&self, seed: &Seed) -> Result<(), ServerError> {
        tracing::info!(applied = %seed.applied, "starting again on its parent's seed");
        RocksStore::destroy(self.0.store()).map_err(ServerError::Store)?;
        Ok(self.0.take_seed(seed)?)
    }

    pub fn has_log(&self) -> bool {
        self.0.log().exists()
    }

    /// Founding makes only a log.
    pub fn has_store(&self) -> bool {
        self.0.store().exists()
    }

    /// A replica that has voted under an amendment must never start again without it. All replicas
    /// write one within a tick, at about the same time, so this adds only to the links that are `kept`.
    pub fn keep_charter(&self, charter: &Charter, kept: usize) -> Result<(), ServerError> {
        self.0.keep_level(charter.level())?;
        let new = Vec::from_iter(charter.chain().take(links_of(charter) - kept));
        if links_of(charter) == 0 {
            self.keep_founding_terms(&charter.to_toml());
        } else if kept == 0 {
            return Ok(self.0.keep_charter(&charter.to_toml())?);
        }
        for link in new.into_iter().rev() {
            self.0.keep_charter_link(link.version(), &link.last_link_to_toml())?;
        }
        Ok(())
    }

    /// Only backups need them, so a full disk must not keep the replica from starting.
    fn keep_founding_terms(&self, text: &str) {
        let kept = fs::read_to_string(DataFolder::charter_in(self.0.path()));
        if !kept.is_ok_and(|it| it == text)
            && let Err(error) = self.0.keep_charter(text)
        {
            tracing::warn!(%error, "its backups will have no charter");
        }
    }

    /// Lets backups be taken in the replica's name, and drops a restored store that was not. That
    /// would be another member's word, which this replica would then repeat as its own.
    pub fn vet_restored(&self, key: &SecretKey) -> Result<(), ServerError> {
        let key = key.backup_key();
        unless_unwritable(self.0.keep_backup_key(&key))?;
        if self.0.holds_foreign_backup(&key)? {
            self.discard_store(
                "it was restored from a backup that is not this key's, or has been altered",
            )?;
        }
        Ok(self.0.forget_inventory()?)
    }

    /// Puts the whole folder on the disk, and opens the store, or an empty one in its place if it is damaged.
    pub fn open_store(&self, config: &Config, mark: FolderMark) -> Result<RocksStore, ServerError> {
        RocksStore::release_ballast(self.0.store());
        self.0.sync_arrivals()?;
        let open = || {
            DataFolder::mark(&self.0.store(), mark)?;
            RocksStore::open_with_cache(self.0.store(), config.key.row_key(), config.cache_bytes)
                .map_err(ServerError::Store)
        };
        match open() {
            Err(ServerError::Store(StoreError::Damaged(damage))) => {
                self.discard_store(&damage)?;
                open()
            }
            Err(ServerError::Store(StoreError::Unreadable(complaint))) => {
                self.discard_store_if_unreadable(&complaint)?;
                open()
            }
            opened => opened,
        }
    }

    /// The store holds only sealed state, which peers have too. The log holds this replica's word,
    /// and stays.
    pub fn discard_store(&self, damage: &str) -> Result<(), ServerError> {
        tracing::warn!(damage, "the store is damaged; emptying it, to refill it from peers");
        RocksStore::release_ballast(self.0.store());
        Ok(DataFolder::set_aside(&self.0.store()).map(drop)?)
    }

    /// Follows a read of the store that has failed, and may not fail again.
    pub fn discard_store_if_unreadable(&self, complaint: &str) -> Result<(), ServerError> {
        tracing::error!(complaint, "a read of the store has failed; reading it again");
        let store = self.0.store();
        if stays_unreadable(&store, complaint)
            .map_err(|it| FolderError::Unusable(store.clone(), it))?
        {
            tracing::warn!(
                damage = complaint,
                "the store is damaged; emptying it, to refill it from peers unless it can be read again first"
            );
            RocksStore::release_ballast(store);
            self.0.set_unread_store_aside()?;
        }
        Ok(())
    }

    fn discard_log(&self, damage: &str) -> Result<(), ServerError> {
        tracing::warn!(
            damage,
            "the vote log is damaged; setting it aside, to rejoin as after a loss"
        );
        Ok(DataFolder::set_aside(&self.0.log()).map(drop)?)
    }

    fn mark_log(&self, mark: FolderMark) -> Result<(), ServerError> {
        DataFolder::mark(&self.0.log(), mark)?;
        if let Err(error) = self.0.keep_spare_mark(mark) {
            tracing::warn!(%error, "the log has no spare mark");
        }
        Ok(())
    }

    pub fn replay_log(
        &self,
        recovery: &mut Recovery<RocksStore>,
        mark: FolderMark,
    ) -> Result<VoteLog, ServerError> {
        self.mark_log(mark)?;
        let mut records = 0_u64;
        let replay = |record: &[u8]| {
            records += 1;
            recovery.replay(record);
        };
        let damage = match VoteLog::open(self.0.log(), replay) {
            Ok((log, condition)) => {
                tracing::info!(records, ?condition, "replayed the vote log");
                match condition {
                    Condition::Intact => return Ok(log),
                    Condition::Damaged => "it has lost records".into(),
                }
            }
            // It may have been a write that failed, or a read that will not fail again.
            Err(error)
                if is_damage(&error)
                    && stays_unreadable(&self.0.log(), "").map_err(ServerError::Log)? =>
            {
                error.to_string()
            }
            Err(error) => return Err(ServerError::Log(error)),
        };
        recovery.log_is_damaged();
        self.discard_log(&damage)?;
        self.mark_log(mark)?;
        Ok(VoteLog::open(self.0.log(), |_| {}).map_err(ServerError::Log)?.0)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_protocol::{Levels, MemberTerms};
    use ledgerline_replica::{Change, Store};
    use ledgerline_samples::{TS, amendment_at, charter, key, proposal, replica};
    use tempfile::TempDir;

    use super::*;

    /// What a kill or a fault has left of a store.
    #[derive(Clone, Copy, Debug)]
    enum Left {
        Rows,
        /// Its first table is on the disk, but not yet in its manifest.
        Unflushed,
        Rot,
    }

    fn locked(folder: &TempDir, seat: u64) -> (Disk, Config, Owner) {
        let owner = Owner { consortium: charter().consortium(), replica: replica(0, seat) };
        let config = Config {
            charter: charter().clone(),
            key: key(&owner.replica.to_string()),
            data_dir: folder.path().into(),
            listen: None,
            monitor: None,
            read_log: None,
            cache_bytes: ledgerline_storage::DEFAULT_CACHE_BYTES,
            memory_bytes: None,
            levels: Levels::BUILT,
        };
        (Disk::lock(folder.path(), owner).unwrap(), config, owner)
    }

    /// A folder with seat 0's backup key, and the log and the store of `maker`, but for the files that are `lost`.
    fn folder_by(maker: u64, left: Left, lost: &[&str]) -> TempDir {
        let folder = tempfile::tempdir().unwrap();
        let (disk, config, owner) = locked(&folder, maker);
        let (log, store, mark) = (disk.0.log(), disk.0.store(), owner.mark(&config.key));
        disk.vet_restored(&key("s0-0")).unwrap();
        disk.mark_log(mark).unwrap();
        drop(VoteLog::open(&log, |_| {}).unwrap());
        let mut rows = disk.open_store(&config, mark).unwrap();
        let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim_end());
        let before_flush = fs::read(&manifest).unwrap();
        rows.write(vec![Change::Put { key: b"key".into(), value: b"value".into() }]);
        drop(rows);
        match left {
            Left::Rows => {}
            Left::Unflushed => fs::write(manifest, before_flush).unwrap(),
            Left::Rot => fs::write(store.join("CURRENT"), "rot").unwrap(),
        }
        let files = [folder.path(), &log, &store].map(|it| fs::read_dir(it).unwrap());
        for file in files.into_iter().flatten().map(|it| it.unwrap().path()) {
            if lost.iter().any(|name| file.to_string_lossy().contains(name)) {
                fs::remove_file(file).unwrap();
            }
        }
        folder
    }

    /// Whether seat 0 takes the folder, and how many of its parts it sets aside.
    fn claimed(folder: &TempDir) -> (Result<(), String>, usize) {
        let (mut disk, config, owner) = locked(folder, 0);
        (disk.claim(&config, owner).map_err(|it| it.to_string()), disk.0.remains().len())
    }

    #[test]
    fn a_folder_that_has_lost_every_mark_is_taken_whatever_is_left_of_its_store() {
        for left in [Left::Rows, Left::Unflushed, Left::Rot] {
            let folder = folder_by(0, left, &["/owner-", "/format-", "/mark-", "/spare-mark"]);
            assert_eq!(claimed(&folder), (Ok(()), 1), "{left:?}");
            assert!(!folder.path().join("log").exists(), "anyone may have written that log");
        }
    }

    #[test]
    fn anothers_rows_or_spare_mark_are_enough_to_refuse_its_files() {
        for (left, lost) in [
            (Left::Rows, &["/owner-", "/mark-", "/spare-mark"][..]),
            (Left::Unflushed, &["/owner-", "/mark-"]),
            (Left::Rot, &["/owner-", "/mark-"]),
        ] {
            let (refusal, set_aside) = claimed(&folder_by(1, left, lost));
            assert!(refusal.unwrap_err().contains("was not made by this replica"), "{left:?}");
            assert_eq!(set_aside, 0);
        }
    }

    fn amended(chain: &Arc<Charter>) -> Arc<Charter> {
        let ts = chain.begins().max(TS) + Duration::from_secs(60);
        let terms = chain.successor(chain.epoch_of(ts) + chain.notice_epochs());
        Arc::new(chain.amended(amendment_at(proposal(terms), ts)).unwrap())
    }

    #[test]
    fn a_change_to_a_long_chain_writes_only_its_own_link() {
        let (folder, founding) = (tempfile::tempdir().unwrap(), charter().clone());
        let owner = Owner { consortium: founding.consortium(), replica: replica(0, 0) };
        let (disk, mut chain) = (Disk::lock(folder.path(), owner).unwrap(), founding.clone());
        let mut written_whole = Vec::new();
        for links_at_once in [2, 1, 9, 1] {
            let kept = links_of(&chain);
            (0..links_at_once).for_each(|_| chain = amended(&chain));
            disk.keep_charter(&chain, kept).unwrap();
            let (read, links) = longest_chain(folder.path(), founding.clone()).unwrap();
            assert_eq!((read.to_toml(), links), (chain.to_toml(), kept + links_at_once));
            written_whole.push(fs::read(DataFolder::charter_in(folder.path())).unwrap());
        }
        assert!(written_whole.iter().all(|text| *text == written_whole[0]));

        fs::remove_file(folder.path().join("charter-link-7.toml")).unwrap();
        assert_eq!(version_kept_in(&folder), Ok(6), "it ends at a gap");
    }

    /// A folder with versions 1 and 2 in `charter.toml`, and 3 to 5 in files of their own.
    fn folder_with_links() -> (TempDir, Disk, Arc<Charter>) {
        let (folder, mut chain) = (tempfile::tempdir().unwrap(), charter().clone());
        let owner = Owner { consortium: chain.consortium(), replica: replica(0, 0) };
        let disk = Disk::lock(folder.path(), owner).unwrap();
        for kept in 0..4 {
            chain = amended(&chain);
            disk.keep_charter(&chain, kept).unwrap();
        }
        (folder, disk, chain)
    }

    fn version_kept_in(folder: &TempDir) -> Result<u32, String> {
        let longest = longest_chain(folder.path(), charter().clone());
        longest.map(|(chain, _)| chain.version()).map_err(|error| error.to_string())
    }

    #[test]
    fn a_chain_ends_before_a_damaged_file_until_that_is_written_again() {
        for (name, sound) in [("charter-link-5", 4), ("charter-link-4", 3), ("charter", 1)] {
            for damage in [&b""[..], b"amendments = []", b"[[amendm", b"\xff"] {
                let (folder, disk, chain) = folder_with_links();
                fs::write(folder.path().join(format!("{name}.toml")), damage).unwrap();
                let (shorter, kept) = longest_chain(folder.path(), charter().clone()).unwrap();
                assert_eq!(shorter.version(), sound);
                disk.keep_charter(&chain, kept).unwrap();
                assert_eq!(version_kept_in(&folder), Ok(5));
            }
        }
    }

    /// What is left is a sound charter, but not ours.
    #[test]
    fn a_file_that_is_cut_short_among_the_founding_members_is_only_damaged() {
        let (folder, mut terms) = (tempfile::tempdir().unwrap(), charter().terms().clone());
        let (name, key) = ("last".into(), SecretKey::from_seed([0xff; 32]).public());
        terms.members.push(MemberTerms { name, key, ..terms.members[0].clone() });
        let founding = Arc::new(Charter::new(terms).unwrap());
        let (text, path) = (founding.to_toml(), DataFolder::charter_in(folder.path()));
        fs::write(&path, &text[..text.rfind("[[members]]").unwrap()]).unwrap();
        let (chain, kept) = longest_chain(folder.path(), founding.clone()).unwrap();
        assert_eq!((chain.terms(), kept), (founding.terms(), 0));

        fs::write(&path, amended(charter()).to_toml()).unwrap();
        let refusal = longest_chain(folder.path(), founding).err();
        assert!(matches!(refusal, Some(ServerError::OtherCharter(_))));
    }

    #[test]
    fn the_whole_chain_may_be_copied_into_a_folder_that_has_links() {
        let (folder, _, chain) = folder_with_links();
        fs::write(DataFolder::charter_in(folder.path()), chain.to_toml()).unwrap();
        assert_eq!(version_kept_in(&folder), Ok(5));
    }

    #[test]
    fn a_chain_that_is_given_makes_up_for_a_lost_file_for_good() {
        for (name, sound) in [("charter.toml", 1), ("charter-link-3.toml", 2)] {
            let (folder, disk, chain) = folder_with_links();
            fs::remove_file(folder.path().join(name)).unwrap();
            assert_eq!(version_kept_in(&folder), Ok(sound));
            let given = chain.earlier().unwrap().clone();
            let (longest, kept) = longest_chain(folder.path(), given).unwrap();
            disk.keep_charter(&longest, kept).unwrap();
            assert_eq!(version_kept_in(&folder), Ok(5));
        }
    }
}
