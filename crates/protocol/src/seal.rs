//! Seals, and the receipts that they give.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::lists::RECEIPTS;
use crate::merkle::{Arity, Path, Tree};
use crate::quorum::{OVERLAP, VOUCH};
use crate::{
    Charter, Decision, Digest, Epoch, Final, Hasher, Header, Invalid, Key, Level, ShardId,
    Signatures, Stamp, Statement, Tally, TransactionId, Verified, Verifier, format6,
};

/// The transactions that committed in one epoch of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// The [`digest`](Self::digest) of the report sealed before this one; zeros for epoch 1.
    pub previous: Digest,
    pub root: Digest,
    pub count: u32,
    /// A salted digest of the keys that they wrote and what each was given, for a replica that copies
    /// the epoch. Zeros if nothing committed.
    pub history: Digest,
    /// The first epoch in which the shard committed anything, or 0. A shard that is founded a second time
    /// has another, so any two seals show whether they are of one history, whatever has been pruned between. The
    /// child of a split has its parent's, until its own first commit at level 4 or later.
    pub first_used: Epoch,
}

impl Report {
    pub fn digest(&self) -> Digest {
        Hasher::new("report").with(self).finish()
    }

    /// The same report as `shard`'s, for one that may have been chained to its parent's.
    pub fn made_by(self, shard: ShardId, charter: &Charter) -> Report {
        let is_first = self.count > 0
            && self.first_used < charter.first_epoch(shard)
            && charter.level_at(charter.end_of(self.epoch - 1)) >= Level::FOURTH;
        Report { shard, first_used: if is_first { self.epoch } else { self.first_used }, ..self }
    }

    /// Whether `other` is of a later epoch, and cannot be of the same history.
    pub fn is_contradicted_by(&self, other: &Report, charter: &Charter) -> bool {
        let is_unchained = other.epoch == self.epoch + 1 && other.previous != self.digest();
        let user = charter.sealer(other.shard, other.first_used);
        let was_first_used_since =
            other.first_used > self.epoch && self.first_used < charter.first_epoch(user);
        let began_otherwise = self.first_used > Epoch(0)
            && other.first_used != self.first_used
            && !was_first_used_since;
        // Keys that have long been retired could sign anything about an earlier epoch.
        is_unchained || (began_otherwise && other.epoch > self.epoch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub report: Report,
    pub signatures: Signatures,
}

impl Seal {
    pub fn verify(self, verifier: &mut Verifier) -> Result<Verified<Seal>, Invalid> {
        self.check(verifier).map(|()| Verified(self))
    }

    fn check(&self, verifier: &mut Verifier) -> Result<(), Invalid> {
        let (shard, report) = (self.report.shard, Statement::Report(self.report));
        match format6::signed(&self.signatures) {
            true => self.signatures.verify(shard, report, OVERLAP, verifier),
            false => self.signatures.verify_quorum(shard, report, verifier),
        }
    }
}

impl Verified<Seal> {
    /// A version that an honest signer's chain had reached. Each had the link that governs the epoch, so a chain
    /// this long has it too.
    pub fn signers_chain(&self) -> u32 {
        let chains =
            self.signatures.0.iter().filter_map(|it| Some((it.seat, it.viewpoint()?.chain)));
        let chains = Tally::from_iter(chains);
        chains.reached_by(VOUCH).unwrap_or_default()
    }
}

/// An epoch's committed ids, sorted, in a Merkle tree.
pub struct SealedIds(Tree);

impl SealedIds {
    pub fn new(ids: impl IntoIterator<Item = TransactionId>) -> SealedIds {
        let mut leaves: Vec<Digest> = ids.into_iter().map(|id| id.0).collect();
        leaves.sort_unstable();
        SealedIds(Tree::new(Arity::Two, leaves))
    }

    /// Ids do not show what was written, so its [`history`](Report::history) is an empty epoch's. It is
    /// as if nothing had committed before: see [`report_after`](Self::report_after).
    pub fn report(&self, shard: ShardId, epoch: Epoch, previous: Digest) -> Report {
        let (root, count) = (self.0.root(), self.0.count());
        let first_used = if count > 0 { epoch } else { Epoch(0) };
        Report { shard, epoch, previous, root, count, history: Digest::default(), first_used }
    }

    /// The same for the epoch after `last`, and chained to it.
    pub fn report_after(&self, last: &Report) -> Report {
        let next = self.report(last.shard, last.epoch + 1, last.digest());
        if last.first_used > Epoch(0) {
            Report { first_used: last.first_used, ..next }
        } else {
            next
        }
    }

    /// Whether these are the ids that `report` is about.
    pub fn matches(&self, report: &Report) -> bool {
        (self.0.root(), self.0.count()) == (report.root, report.count)
    }

    /// The id's place among the sorted ids.
    pub fn position(&self, id: TransactionId) -> Option<usize> {
        self.0.leaves().binary_search(&id.0).ok()
    }

    pub fn membership(&self, id: TransactionId) -> Membership {
        let neighbour = |index: usize| {
            self.0.leaves().get(index).map(|leaf| (TransactionId(*leaf), self.0.path(index)))
        };
        match self.0.leaves().binary_search(&id.0) {
            Ok(index) => Membership::In(self.0.path(index)),
            Err(gap) => Membership::Out {
                below: gap.checked_sub(1).and_then(neighbour),
                above: neighbour(gap),
            },
        }
    }
}

/// Shows that an id is, or is not, among a seal's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Membership {
    In(Path),
    /// The adjacent ids between which it would have stood.
    Out {
        below: Option<(TransactionId, Path)>,
        above: Option<(TransactionId, Path)>,
    },
}

/// One shard's lasting word on a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub seal: Seal,
    pub membership: Membership,
}

impl Receipt {
    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Final, Invalid> {
        let report = &self.seal.report;
        header.check(verifier.charter())?;
        if !header.touches(report.shard) || report.epoch != verifier.charter().epoch_of(header.ts())
        {
            return Err(Invalid::Mismatch);
        }
        let decision = self.membership.read(header.id(), report).ok_or(Invalid::Mismatch)?;
        self.seal.check(verifier).map(|()| Final(decision))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptsQuery {
    pub epoch: Epoch,
    #[borsh(deserialize_with = "at_most::<RECEIPTS, _>")]
    pub sought: Vec<Sought>,
}

/// A transaction, named in a way that shows the asker's right to its header. A stamp would not do: anyone can
/// list ids from receipts of absence, and guess their timestamps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sought {
    /// The writer of this version of a record, which the asker may read.
    Writer { key: Key, stamp: Stamp },
    /// One whose header the asker has.
    Known(Header),
}

impl Sought {
    pub fn stamp(&self) -> Stamp {
        match self {
            Sought::Writer { stamp, .. } => *stamp,
            Sought::Known(header) => header.stamp(),
        }
    }
}

/// The receipts of committed transactions that share a seal, with their headers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    pub seal: Seal,
    #[borsh(deserialize_with = "at_most::<RECEIPTS, _>")]
    pub committed: Vec<(Header, Path)>,
}

impl Receipts {
    pub fn each(&self) -> impl Iterator<Item = (&Header, Receipt)> {
        self.committed.iter().map(|(header, path)| {
            (header, Receipt { seal: self.seal.clone(), membership: Membership::In(path.clone()) })
        })
    }

    /// Checks that these are `shard`'s receipts of exactly the transactions in `query`, in its order.
    pub fn verify(
        self,
        shard: ShardId,
        query: &ReceiptsQuery,
        verifier: &mut Verifier,
    ) -> Result<Verified<Receipts>, Invalid> {
        let stamps = self.committed.iter().map(|(header, _)| header.stamp());
        if self.seal.report.shard != shard || !stamps.eq(query.sought.iter().map(Sought::stamp)) {
            return Err(Invalid::Mismatch);
        }
        self.each().try_for_each(|(header, receipt)| receipt.verify(header, verifier).map(drop))?;
        Ok(Verified(self))
    }
}

impl Membership {
    fn read(&self, id: TransactionId, report: &Report) -> Option<Decision> {
        let holds = |leaf: TransactionId, path: &Path| {
            path.leads(Arity::Two, leaf.0, report.root, report.count)
        };
        match self {
            Membership::In(path) => holds(id, path).then_some(Decision::Commit),
            Membership::Out { below, above } => {
                let gap_from_below = match below {
                    Some((leaf, path)) => {
                        (*leaf < id && holds(*leaf, path)).then(|| path.index + 1)?
                    }
                    None => 0,
                };
                let gap_from_above = match above {
                    Some((leaf, path)) => {
                        (id < *leaf && holds(*leaf, path)).then_some(path.index)?
                    }
                    None => report.count,
                };
                (gap_from_below == gap_from_above).then_some(Decision::Abort)
            }
        }
    }
}
