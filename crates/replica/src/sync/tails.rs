//! What the stopped replicas of one shard have logged since their stores' seals, taken together.
//!
//! While a shard cannot seal, a replica that missed a commit does not learn of it. So no one log need be whole. But
//! three honest replicas hold each saved transaction, so any five logs have it twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Charter, Decision, Digest, Epoch, Header, Part, ReplicaId, Report, Seal, SealedIds, Seat,
    ShardId, Stamp, Timestamp, Verifier, decode_stored,
};

use super::{Flaw, SealedCopy};
use crate::io::{Name, Store, WalRecord};

/// One replica's. It is a file, and never a message. Only its outcomes take trust.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tail {
    replica: ReplicaId,
    /// Its store has all that committed before this.
    from: Timestamp,
    newest_seal: Option<Seal>,
    /// Of every seal that it has, so that a peer whose store is older can tell whether it lacks anything.
    reports: Vec<Report>,
    logged: BTreeMap<Stamp, Logged<Option<Decision>>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Logged<Outcome> {
    header: Header,
    part: Option<Arc<Part>>,
    outcome: Outcome,
}

impl Tail {
    pub fn new(replica: ReplicaId, copy: &SealedCopy<impl Store>) -> Result<Tail, Flaw> {
        let (newest_seal, reports, logged) = Default::default();
        let mut tail = Tail { replica, from: copy.as_of(), newest_seal, reports, logged };
        copy.seals().try_for_each(|seal| seal.map(|seal| tail.keep_seal(seal)))?;
        Ok(tail)
    }

    /// Takes the log's next record.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), Flaw> {
        match decode_stored(record).map_err(|_| Flaw::Undecodable)? {
            WalRecord::Sealed(seal) => self.keep_seal(seal),
            WalRecord::Transaction { name, part, fact, .. } if name.stamp().ts >= self.from => {
                let stamp = name.stamp();
                if let Name::Header(header) = name {
                    self.logged.entry(stamp).or_insert(Logged {
                        header,
                        part: None,
                        outcome: None,
                    });
                }
                if let Some(logged) = self.logged.get_mut(&stamp) {
                    logged.part = part.or(logged.part.take());
                    logged.outcome = fact.decision().or(logged.outcome);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn keep_seal(&mut self, seal: Seal) {
        self.reports.push(seal.report);
        if self.newest_seal.as_ref().is_none_or(|it| it.report.epoch < seal.report.epoch) {
            self.newest_seal = Some(seal);
        }
    }
}

/// A transaction, with the outcomes that seats say they have logged. Tails are not signed, so one in another's name
/// adds a word, and takes none away.
type Merged = Logged<Vec<(Seat, Decision)>>;

pub struct Tails {
    pub(super) shard: ShardId,
    seats: BTreeSet<Seat>,
    /// Of the newest seal.
    newest: Option<Report>,
    /// By their digests. Only those that `newest` leads back to are believed.
    reports: BTreeMap<Digest, Report>,
    logged: BTreeMap<Stamp, Merged>,
}

/// The transactions after a store's seal, in serial order.
#[derive(Default)]
pub(super) struct Unsealed {
    pub committed: Vec<(Header, Arc<Part>)>,
    /// The author may hold a proof.
    pub undecided: Vec<(Header, Arc<Part>)>,
}

impl Tails {
    pub fn new(shard: ShardId) -> Tails {
        let (seats, newest, reports, logged) = Default::default();
        Tails { shard, seats, newest, reports, logged }
    }

    /// A seat counts once, however many tails bear its name.
    pub fn add(&mut self, tail: Tail, verifier: &mut Verifier) -> Result<(), Flaw> {
        let (charter, ReplicaId { shard, seat }) = (verifier.charter().clone(), tail.replica);
        let seal = tail.newest_seal.and_then(|seal| seal.verify(verifier).ok());
        let report = seal.ok_or(Flaw::FalseTail)?.report;
        let is_named = |it: &Logged<_>| it.part.iter().all(|part| it.header.names(shard, part));
        if shard != self.shard
            || report.shard != charter.sealer(shard, report.epoch)
            || !tail.logged.values().all(is_named)
        {
            return Err(Flaw::FalseTail);
        }
        self.seats.insert(seat);
        self.newest = self.newest.into_iter().chain([report]).max_by_key(|it| it.epoch);
        self.reports.extend(tail.reports.into_iter().map(|it| (it.digest(), it)));
        for Logged { header, part, outcome } in tail.logged.into_values() {
            let blank = || Logged { header: header.clone(), part: None, outcome: Vec::new() };
            let merged = self.logged.entry(header.stamp()).or_insert_with(blank);
            merged.part = merged.part.take().or(part);
            let word = outcome.map(|it| (seat, it)).filter(|it| !merged.outcome.contains(it));
            merged.outcome.extend(word);
        }
        Ok(())
    }

    /// How many replicas' logs it has.
    pub fn count(&self) -> usize {
        self.seats.len()
    }

    pub(super) fn sealed(&self) -> Epoch {
        self.newest.map(|it| it.epoch).unwrap_or_default()
    }

    /// A seal decides what it covers, and two replicas' word the rest.
    pub(super) fn after(&self, applied: Epoch, charter: &Charter) -> Result<Unsealed, Flaw> {
        let (under_seals, mut unsealed) =
            (self.under_seals(applied, charter)?, Unsealed::default());
        for (stamp, logged) in self.logged.range(first_after(applied, charter)..) {
            let is_sealed = charter.epoch_of(stamp.ts) <= self.sealed();
            let whole = logged.part.clone().map(|part| (logged.header.clone(), part));
            if under_seals.contains(stamp) || !is_sealed && self.vouch(logged, Decision::Commit) {
                unsealed.committed.push(whole.ok_or(Flaw::PartMissing)?);
            } else if !is_sealed && !self.vouch(logged, Decision::Abort) {
                unsealed.undecided.extend(whole);
            }
        }
        Ok(unsealed)
    }

    /// An operator believes its own log, if that is all that it has.
    fn vouch(&self, logged: &Merged, decision: Decision) -> bool {
        logged.outcome.iter().filter(|(_, it)| *it == decision).count() >= VOUCH.min(self.count())
    }

    /// What has committed in the sealed epochs after `applied`.
    fn under_seals(&self, applied: Epoch, charter: &Charter) -> Result<BTreeSet<Stamp>, Flaw> {
        let (mut stamps, mut next) = (BTreeSet::new(), self.newest.as_ref());
        for epoch in (applied.0 + 1..=self.sealed().0).rev().map(Epoch) {
            let report = next.ok_or(Flaw::Behind(epoch))?;
            let by_word_of = |seat: Option<&Seat>| {
                let all =
                    self.logged.range(first_after(epoch - 1, charter)..first_after(epoch, charter));
                let commits = all.filter(|(_, logged)| match seat {
                    Some(seat) => logged.outcome.contains(&(*seat, Decision::Commit)),
                    None => self.vouch(logged, Decision::Commit),
                });
                Vec::from_iter(commits.map(|(stamp, _)| *stamp))
            };
            let mut lists = [None].into_iter().chain(self.seats.iter().map(Some)).map(by_word_of);
            let sealed =
                lists.find(|list| SealedIds::new(list.iter().map(|it| it.id)).matches(report));
            stamps.extend(sealed.ok_or(Flaw::Behind(epoch))?);
            next = self.reports.get(&report.previous);
        }
        Ok(stamps)
    }
}

fn first_after(epoch: Epoch, charter: &Charter) -> Stamp {
    Stamp { ts: charter.end_of(epoch), ..Stamp::default() }
}
