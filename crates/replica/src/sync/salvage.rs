//! Reading all that a stopped shard has saved, sealed or not.
//!
//! When a shard is lost for good, the transactions that wait for it stop the seals of the others. What
//! those commit afterwards is in their vote logs, and never reaches their stores or their backups.

use std::collections::BTreeMap;

use ledgerline_protocol::{Charter, Entry, Epoch, Header, Key, Owned, Part, Stamp, Write};

use super::tails::Unsealed;
use super::{Commits, Flaw, SealedCopy, Tails};
use crate::io::Store;
use crate::state::schema::Stored;

/// A store, with what its shard's logs say of the epochs after its seal.
pub struct Salvage<'a, S> {
    copy: &'a SealedCopy<S>,
    /// The version whose shards have begun. A child begins from the seal before its first epoch.
    placing: &'a Charter,
    owned: Owned<'a>,
    unsealed: Unsealed,
    /// Each key's, in serial order.
    writes: BTreeMap<Key, Vec<(Stamp, Write)>>,
}

impl<'a, S: Store> Salvage<'a, S> {
    pub fn new(copy: &'a SealedCopy<S>, charter: &'a Charter, tails: &Tails) -> Result<Self, Flaw> {
        let next = tails.sealed() + 1;
        if next < charter.first_epoch(tails.shard) {
            return Err(Flaw::Behind(next));
        }
        let (unsealed, placing) =
            (tails.after(copy.report().epoch, charter)?, charter.placing_in(next));
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (header, part) in &unsealed.committed {
            for (key, write) in part.writes() {
                writes.entry(key.clone()).or_default().push((header.stamp(), write.clone()));
            }
        }
        Ok(Salvage { copy, placing, owned: placing.owned_by(tails.shard), unsealed, writes })
    }

    /// The version that says which keys it has.
    pub fn placing(&self) -> &Charter {
        self.placing
    }

    /// What a key holds after all the commits.
    pub fn entry(&self, key: &Key) -> Result<Entry, Flaw> {
        let writes = self.writes.get(key).into_iter().flatten();
        Ok(Stored::after_all(self.copy.stored(key)?, writes).map_or(Entry::Absent, Entry::from))
    }

    /// Visits each of its shard's records and counters as all the commits leave it, in the order of their keys.
    pub fn visit_entries<E: From<Flaw>>(
        &self,
        mut visit: impl FnMut(Key, Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut writes = self.writes.iter().peekable();
        let mut after = |key: &Key, stored: Option<Stored>, writes: &[(Stamp, Write)]| {
            let stored = Stored::after_all(stored, writes).filter(|_| self.owned.has(key.as_str()));
            stored.map_or(Ok(()), |stored| visit(key.clone(), stored.into()))
        };
        self.copy.visit_stored(|key, stored| {
            while let Some((new, writes)) = writes.next_if(|(new, _)| **new < key) {
                after(new, None, writes)?;
            }
            let own = writes.next_if(|(written, _)| **written == key);
            after(&key, Some(stored), own.map_or(&[], |(_, writes)| writes))
        })?;
        writes.try_for_each(|(new, writes)| after(new, None, writes))
    }

    /// Visits what has committed in later epochs than `epoch`, as far as its history goes back.
    pub fn visit_commits_after<E: From<Flaw>>(
        &self,
        epoch: Epoch,
        mut visit: impl FnMut(Commits) -> Result<(), E>,
    ) -> Result<(), E> {
        self.copy.visit_commits_after(epoch, &mut visit)?;
        let is_later = |(header, _): &&(Header, _)| self.placing.epoch_of(header.ts()) > epoch;
        self.unsealed.committed.iter().filter(is_later).try_for_each(|(header, part)| {
            let keys = part.writes().map(|(key, _)| key.clone()).collect();
            let transactions = vec![(header.clone(), keys)];
            visit(Commits { transactions, deleted: Vec::new(), is_sealed: false })
        })
    }

    /// Those of the [undecided](Self::undecided) that only other shards can have stopped.
    pub fn accepted(&self) -> impl Iterator<Item = &Header> {
        self.unsealed.accepted.iter()
    }

    /// What some replica holds, and no two know the outcome of. The author may hold a proof.
    pub fn undecided(&self) -> impl Iterator<Item = (&Header, &Part)> {
        self.unsealed.undecided.iter().map(|(header, part)| (header, &**part))
    }
}
