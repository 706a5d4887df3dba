//! Examining a copy of a store, such as a backup, with no replica running on it.
//!
//! This holds the history and the versions against the seals. But most values are older than the history that
//! is kept, so only a second member's copy can vouch for the data.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use ledgerline_protocol::{
    Charter, Digest, Entry, Epoch, Header, Key, Kind, MemberId, Owned, Report, Revocation, Seal,
    SealedIds, Timestamp, Verifier, decode_stored,
};

use crate::io::{Store, StoreError, WalRecord};
use crate::state::schema::{self, History, Metadata, Stored, Written};

/// A store that holds the state at one seal, and perhaps part of the next epoch. A backup holds none of that,
/// but a busy replica's own store does most of the time.
pub struct SealedCopy<S> {
    store: S,
    seal: Seal,
    oldest: Epoch,
    /// The newest epoch that it holds any of.
    frontier: Epoch,
    as_of: Timestamp,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("a row does not decode")]
    Undecodable,
    #[error("the store has no seal yet, or is in the midst of catching up")]
    BetweenSeals,
    #[error("the log lacks what a committed transaction wrote")]
    PartMissing,
    #[error(
        "this replica lacks some of what its shard sealed in epoch {0}. Salvage another's folder"
    )]
    Behind(Epoch),
    #[error(
        "it is another shard's, or has a seal or a part that its shard never had. Leave it out"
    )]
    FalseTail,
    #[error("the seal of epoch {0} is missing, or is not signed by a quorum of this charter")]
    Unsealed(Epoch),
    #[error("the seal of epoch {0} does not belong to the chain")]
    BrokenChain(Epoch),
    #[error("the headers of epoch {0}, or their writes, are not the ones that were sealed")]
    Headers(Epoch),
    #[error("a key that was written in epoch {0} is lost, older, or by no sealed transaction")]
    Overwritten(Epoch),
    #[error("{0} keys claim a writer that the history does not have")]
    Unaccounted(u64),
    #[error("the two copies are not of one shard's chain of seals")]
    Unrelated,
    #[error("the two copies disagree on {0} keys, so one of them has been altered")]
    Disputed(u64),
}

/// What [`SealedCopy::check`] went through.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Checked {
    pub seals: u64,
    pub transactions: u64,
    pub keys: u64,
    /// Of those, the ones whose last writer is under one of the seals.
    pub keys_under_seals: u64,
    /// And the ones that were last written in the epoch after them. The rest are older.
    pub keys_after_seals: u64,
}

/// How two copies stand to each other.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Compared {
    /// Keys that hold the same in both.
    pub same: u64,
    /// Keys that one says were written or deleted after the other's seal. Its word is all there is.
    pub changed: u64,
}

/// Some transactions of one epoch, and what they wrote in one shard.
pub struct Commits {
    /// Each with its keys, but for the records that a later one of them wrote again, and those in `deleted`.
    pub transactions: Vec<(Header, Vec<Key>)>,
    /// A sealed history does not say which of them deleted these.
    pub deleted: Vec<Key>,
    pub is_sealed: bool,
}

/// The revocations that a stopped replica held, by their keys.
#[derive(Default)]
pub struct Revocations(pub BTreeMap<[u8; 32], Revocation>);

impl Revocations {
    /// Takes the log's next record. Once the seals have stopped, only the log has a new revocation.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), Flaw> {
        if let WalRecord::Frozen(_, it) = decode_stored(record).map_err(|_| Flaw::Undecodable)? {
            self.0.insert(it.key.0, it);
        }
        Ok(())
    }
}

impl<S: Store> SealedCopy<S> {
    pub fn open(store: S) -> Result<SealedCopy<S>, Flaw> {
        let metadata: Metadata = get(&store, &schema::start(schema::METADATA))?.unwrap_or_default();
        let is_near = metadata.frontier <= metadata.applied() + 1 && metadata.copying.is_none();
        let seal = metadata.seal.filter(|_| is_near).ok_or(Flaw::BetweenSeals)?;
        Ok(SealedCopy {
            store,
            seal,
            oldest: metadata.oldest.max(Epoch(1)),
            frontier: metadata.frontier,
            as_of: metadata.applied_until,
        })
    }

    /// What the copy says that its newest seal is about.
    pub fn report(&self) -> Report {
        self.seal.report
    }

    /// When the epoch of that seal ended.
    pub fn as_of(&self) -> Timestamp {
        self.as_of
    }

    /// Whether it holds nothing of the next epoch.
    pub fn is_at_seal(&self) -> bool {
        self.frontier == self.report().epoch
    }

    /// The first epoch of its history.
    pub fn oldest(&self) -> Epoch {
        self.oldest
    }

    /// Those that its store has. Its replica's log [may have more](Revocations::replay).
    pub fn revocations(&self) -> Result<Revocations, Flaw> {
        let (space, mut found) = (schema::REVOCATIONS, Revocations::default());
        self.visit(&schema::start(space), &schema::end(space), |_, row| {
            let (_, revocation): (MemberId, Revocation) =
                decode_stored(row).map_err(|_| Flaw::Undecodable)?;
            found.0.insert(revocation.key.0, revocation);
            Ok::<_, Flaw>(())
        })?;
        Ok(found)
    }

    /// Reads every row of history and data, and holds them against the seals.
    pub fn check(&self, verifier: &mut Verifier) -> Result<Checked, Flaw> {
        let (charter, newest) = (verifier.charter().clone(), self.report());
        let mut checked = Checked::default();
        let owned = self.owned(&charter);
        let mut previous = (self.oldest == charter.first_epoch(charter.ancestor_of(newest.shard)))
            .then_some(Digest::default());
        for epoch in (self.oldest.0..=newest.epoch.0).map(Epoch) {
            let seal = self.seal_of(epoch)?.and_then(|seal| seal.verify(verifier).ok());
            let report = seal.ok_or(Flaw::Unsealed(epoch))?.report;
            let is_next = previous.is_none_or(|previous| previous == report.previous);
            if !is_next
                || (report.shard, report.epoch) != (charter.sealer(newest.shard, epoch), epoch)
            {
                return Err(Flaw::BrokenChain(epoch));
            }
            previous = Some(report.digest());
            checked.seals += 1;
            checked.transactions += u64::from(report.count);
            checked.keys_under_seals += self.check_epoch(&charter, &report)?;
        }
        if previous != Some(newest.digest()) {
            return Err(Flaw::BrokenChain(newest.epoch));
        }
        let mut claimed = 0_u64;
        self.visit_stored(|key, stored| {
            if !owned.has(key.as_str()) {
                return Ok(());
            }
            checked.keys += 1;
            match charter.epoch_of(stored.stamp().ts) {
                epoch if epoch == self.frontier && epoch > newest.epoch => {
                    checked.keys_after_seals += 1
                }
                epoch => claimed += u64::from(epoch >= self.oldest),
            }
            Ok::<_, Flaw>(())
        })?;
        match claimed.abs_diff(checked.keys_under_seals) {
            0 => Ok(checked),
            surplus => Err(Flaw::Unaccounted(surplus)),
        }
    }

    /// Counts the keys that were last written in this epoch.
    fn check_epoch(&self, charter: &Charter, report: &Report) -> Result<u64, Flaw> {
        let epoch = report.epoch;
        let (mut stamps, mut written) = (Vec::new(), BTreeSet::new());
        let (first, before) = (schema::history(epoch, 1), schema::history(epoch + 1, 0));
        let mut next = report.history;
        self.visit(&first, &before, |_, row| match decode_stored(row) {
            Ok(History::Slice { keys, headers, .. }) => {
                next = schema::follow_slice(row, next).ok_or(Flaw::Headers(epoch))?;
                stamps.extend(headers.iter().map(|header| header.stamp()));
                written.extend(keys);
                Ok(())
            }
            _ => Err(Flaw::Undecodable),
        })?;
        if !stamps.is_sorted() || !SealedIds::new(stamps.iter().map(|it| it.id)).matches(report) {
            return Err(Flaw::Headers(epoch));
        }
        written.retain(|key| self.owned(charter).has(key.as_str()));
        let mut last_written = 0;
        for key in written {
            match self.stored(&key)?.map(|stored| stored.stamp()) {
                Some(stamp) if stamps.binary_search(&stamp).is_ok() => last_written += 1,
                Some(stamp) if charter.epoch_of(stamp.ts) > epoch => {}
                None if kind_of(charter, &key) == Some(Kind::Record) => {}
                _ => return Err(Flaw::Overwritten(epoch)),
            }
        }
        Ok(last_written)
    }

    /// Holds the data against another member's copy of the same shard, of any age.
    pub fn compare(&self, other: &SealedCopy<S>, charter: &Charter) -> Result<Compared, Flaw> {
        if self.report().epoch > other.report().epoch {
            return other.compare(self, charter);
        }
        let (older, newer, report) = (self, other, self.report());
        let diverges = newer.seal_of(report.epoch)?.is_some_and(|seal| seal.report != report);
        if diverges || charter.sealer(newer.report().shard, report.epoch) != report.shard {
            return Err(Flaw::Unrelated);
        }
        // Whether `copy` can have come to hold this for a key by a write that `other` has not applied.
        let is_ahead = |copy: &Self, other: &Self, kind, held: Option<&Stored>| match held {
            Some(stored) => charter.epoch_of(stored.stamp().ts) > other.report().epoch,
            None => kind == Some(Kind::Record) && copy.frontier > other.report().epoch,
        };
        let (mut compared, mut disputed) = (Compared::default(), 0);
        let mut judge = |key: &Key, before: Option<&Stored>, after: Option<&Stored>| {
            if !newer.owned(charter).has(key.as_str()) {
                return;
            }
            let kind = kind_of(charter, key);
            let is_rewritten = kind == Some(Kind::WriteOnce) && before.and(after).is_some();
            let has_moved =
                is_ahead(newer, older, kind, after) || is_ahead(older, newer, kind, before);
            if before == after {
                compared.same += 1;
            } else if has_moved && !is_rewritten {
                compared.changed += 1;
            } else {
                disputed += 1;
            }
        };
        older.visit_stored(|key, before| {
            newer.stored(&key).map(|after| judge(&key, Some(&before), after.as_ref()))
        })?;
        newer.visit_stored(|key, after| {
            if older.stored(&key)?.is_none() {
                judge(&key, None, Some(&after));
            }
            Ok::<_, Flaw>(())
        })?;
        if disputed > 0 { Err(Flaw::Disputed(disputed)) } else { Ok(compared) }
    }

    pub fn entry(&self, key: &Key) -> Result<Entry, Flaw> {
        Ok(self.stored(key)?.map_or(Entry::Absent, Entry::from))
    }

    /// Visits each record and counter, in the order of their keys. After a split, some are another shard's.
    pub fn visit_entries<E: From<Flaw>>(
        &self,
        mut visit: impl FnMut(Key, Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_stored(|key, stored| visit(key, stored.into()))
    }

    fn owned<'a>(&self, charter: &'a Charter) -> Owned<'a> {
        charter.owned_in(self.report().epoch, self.report().shard)
    }

    /// Those of all its history, oldest first.
    pub(super) fn seals(&self) -> impl Iterator<Item = Result<Seal, Flaw>> {
        let earlier = self.oldest.0..self.report().epoch.0;
        earlier.filter_map(|it| self.seal_of(Epoch(it)).transpose()).chain([Ok(self.seal.clone())])
    }

    /// Visits what has committed in later epochs than `epoch`, in serial order, as far as its history goes back.
    pub fn visit_commits_after<E: From<Flaw>>(
        &self,
        epoch: Epoch,
        mut visit: impl FnMut(Commits) -> Result<(), E>,
    ) -> Result<(), E> {
        let [from, before] = [epoch.min(self.report().epoch), self.report().epoch]
            .map(|last| schema::history(last + 1, 0));
        self.visit(&from, &before, |_, row| match decode_stored(row) {
            Ok(History::Seal(_)) => Ok(()),
            Ok(History::Slice { headers, keys, written, .. }) => {
                visit(Commits::of_slice(headers, keys, written).ok_or(Flaw::Undecodable)?)
            }
            Err(_) => Err(Flaw::Undecodable.into()),
        })
    }

    pub(super) fn visit_stored<E: From<Flaw>>(
        &self,
        mut visit: impl FnMut(Key, Stored) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit(&schema::start(schema::DATA), &schema::end(schema::DATA), |row, value| {
            let (key, stored) =
                schema::key_of(row).zip(decode_stored(value).ok()).ok_or(Flaw::Undecodable)?;
            visit(key, stored)
        })
    }

    fn visit<E: From<Flaw>>(
        &self,
        from: &[u8],
        before: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut result = Ok(());
        self.store.scan(None, from, before, &mut |key, value| {
            result = visit(key, value);
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        self.store.check().map_err(Flaw::Store)?;
        result
    }

    pub(super) fn stored(&self, key: &Key) -> Result<Option<Stored>, Flaw> {
        get(&self.store, &schema::keyed(schema::DATA, key.as_str()))
    }

    fn seal_of(&self, epoch: Epoch) -> Result<Option<Seal>, Flaw> {
        match get(&self.store, &schema::history(epoch, 0))? {
            Some(History::Seal(seal)) => Ok(Some(seal)),
            Some(History::Slice { .. }) => Err(Flaw::Undecodable),
            None => Ok(None),
        }
    }
}

impl Commits {
    fn of_slice(headers: Vec<Header>, keys: Vec<Key>, written: Vec<Written>) -> Option<Commits> {
        let mut transactions = Vec::from_iter(headers.into_iter().map(|it| (it, Vec::new())));
        let mut deleted = Vec::new();
        for (key, written) in keys.into_iter().zip(written) {
            let mut credit =
                |by| transactions.get_mut(usize::from(by)).map(|it| it.1.push(key.clone()));
            match written {
                Written::Put { by, .. } => credit(by)?,
                Written::Added(adds) => adds.into_iter().try_for_each(|(by, _)| credit(by))?,
                Written::Deleted | Written::DeletedBy(_) => deleted.push(key),
            }
        }
        Some(Commits { transactions, deleted, is_sealed: true })
    }
}

fn get<T: borsh::BorshDeserialize>(store: &impl Store, key: &[u8]) -> Result<Option<T>, Flaw> {
    let row = store.get(None, key);
    store.check()?;
    row.map(|row| decode_stored(&row).map_err(|_| Flaw::Undecodable)).transpose()
}

fn kind_of(charter: &Charter, key: &Key) -> Option<Kind> {
    charter.locate(key).ok().map(|location| location.kind())
}
