//! Reading all that a stopped replica has saved, sealed or not.
//!
//! When a shard is lost for good, the transactions that wait for it stop the seals of the others. What
//! those commit afterwards is in their vote logs, and never reaches their stores or their backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Decision, Entry, Epoch, Header, Key, Part, ShardId, Stamp, Write, decode_stored,
};

use super::{Flaw, SealedCopy};
use crate::io::{Name, Store, WalRecord};
use crate::safety::txn_state::TxnState;
use crate::state::schema::Stored;

/// A store, with what its log says of the epochs after its seal.
pub struct Salvage<'a, S> {
    copy: &'a SealedCopy<S>,
    charter: &'a Charter,
    shard: ShardId,
    logged: BTreeMap<Stamp, Logged>,
}

struct Logged {
    header: Header,
    part: Option<Arc<Part>>,
    state: TxnState,
}

impl Logged {
    fn is_committed(&self) -> bool {
        self.state.outcome() == Some(Decision::Commit)
    }
}

impl<'a, S: Store> Salvage<'a, S> {
    pub fn new(copy: &'a SealedCopy<S>, charter: &'a Charter, shard: ShardId) -> Salvage<'a, S> {
        Salvage { copy, charter, shard, logged: BTreeMap::new() }
    }

    /// Takes the log's next record.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), Flaw> {
        let record = decode_stored(record).map_err(|_| Flaw::Undecodable)?;
        let WalRecord::Transaction { name, part, fact, .. } = record else { return Ok(()) };
        let logged = match name {
            Name::Stamp(stamp) => self.logged.get_mut(&stamp),
            Name::Header(header) if self.is_unsealed(&header) => {
                let stamp = header.stamp();
                let blank = Logged { header, part: None, state: TxnState::default() };
                Some(self.logged.entry(stamp).or_insert(blank))
            }
            Name::Header(_) => None,
        };
        if let Some(logged) = logged {
            logged.part = part.or(logged.part.take());
            logged.state.absorb(fact);
        }
        Ok(())
    }

    fn is_unsealed(&self, header: &Header) -> bool {
        self.charter.epoch_of(header.ts()) > self.copy.report().epoch
    }

    /// Visits every record and counter as all the commits leave it, in the order of their keys.
    pub fn visit_entries<E: From<Flaw>>(
        &self,
        mut visit: impl FnMut(Key, Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut writes = self.unsealed_writes()?.into_iter().peekable();
        let owned = self.charter.owned_in(self.copy.report().epoch + 1, self.shard);
        let mut after = |key: Key, stored: Option<Stored>, writes: &[(Stamp, Write)]| {
            let stored = Stored::after_all(stored, writes).filter(|_| owned.has(key.as_str()));
            stored.map_or(Ok(()), |stored| visit(key, stored.into()))
        };
        self.copy.visit_stored(|key, stored| {
            while let Some((new, writes)) = writes.next_if(|(new, _)| *new < key) {
                after(new, None, &writes)?;
            }
            let own = writes.next_if(|(written, _)| *written == key).map(|(_, writes)| writes);
            after(key, Some(stored), &own.unwrap_or_default())
        })?;
        writes.try_for_each(|(new, writes)| after(new, None, &writes))
    }

    /// Each key's, in serial order.
    fn unsealed_writes(&self) -> Result<BTreeMap<Key, Vec<(Stamp, Write)>>, Flaw> {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (stamp, logged) in self.logged.iter().filter(|(_, logged)| logged.is_committed()) {
            for (key, write) in logged.part.as_ref().ok_or(Flaw::PartMissing)?.writes() {
                writes.entry(key.clone()).or_default().push((*stamp, write.clone()));
            }
        }
        Ok(writes)
    }

    /// Visits what has committed in later epochs than `epoch`, as far as its history goes back. A part
    /// is kept only until its seal.
    pub fn visit_commits_after<E: From<Flaw>>(
        &self,
        epoch: Epoch,
        mut visit: impl FnMut(&Header, Option<&Part>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.copy.visit_headers_after(epoch, |header| visit(header, None))?;
        let is_later = |it: &&Logged| self.charter.epoch_of(it.header.ts()) > epoch;
        let mut commits = self.logged.values().filter(|it| it.is_committed()).filter(is_later);
        commits.try_for_each(|it| visit(&it.header, it.part.as_deref()))
    }

    /// What it has voted to commit, and has heard no outcome of. The author may hold a proof.
    pub fn undecided(&self) -> impl Iterator<Item = (&Header, &Part)> {
        let undecided = self.logged.values().filter(|it| it.state.outcome().is_none());
        undecided.filter_map(|it| Some((&it.header, it.part.as_deref()?)))
    }
}
