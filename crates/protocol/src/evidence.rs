//! What shows a transaction's outcome, or some shards' share of it.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::encoding::at_most;
use crate::limits::SHARDS;
use crate::quorum::VOUCH;
use crate::{
    Decision, Header, Invalid, Membership, Party, Receipt, ShardId, Signatures, Statement, Verdict,
    Verifier,
};

/// A decision that nothing can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Final(pub(crate) Decision);

impl Final {
    pub fn decision(self) -> Decision {
        self.0
    }
}

/// Shards whose verdicts on one transaction have been checked, and are yes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Approvals(SmallVec<[ShardId; 8]>);

impl Approvals {
    pub fn contains(&self, shard: ShardId) -> bool {
        self.0.contains(&shard)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().copied()
    }

    /// Adds what else was shown of the same transaction.
    pub fn join(&mut self, other: &Approvals) {
        self.0.extend(other.shards());
        self.0.sort_unstable();
        self.0.dedup();
    }
}

/// What checked evidence amounts to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shown {
    Outcome(Final),
    /// These shards have said yes, and nothing is shown of the others.
    Approvals(Approvals),
}

impl Shown {
    /// A transaction commits if every shard that it touches says yes, and aborts if any of those says
    /// no. Anyone can get a no from a shard that it does not touch, so that shows nothing.
    pub(crate) fn by(
        header: &Header,
        verdicts: impl Iterator<Item = (ShardId, Decision)>,
    ) -> Shown {
        let mut approvals = Approvals::default();
        for (shard, decision) in verdicts.filter(|(shard, _)| header.touches(*shard)) {
            match decision {
                Decision::Commit => approvals.0.push(shard),
                Decision::Abort => return Shown::Outcome(Final(Decision::Abort)),
            }
        }
        match header.shards().all(|shard| approvals.contains(shard)) {
            true => Shown::Outcome(Final(Decision::Commit)),
            false => Shown::Approvals(approvals),
        }
    }

    pub fn outcome(&self) -> Option<Final> {
        match self {
            Shown::Outcome(outcome) => Some(*outcome),
            Shown::Approvals(_) => None,
        }
    }
}

/// Signed grounds that convince anyone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// The verdicts of some shards, in the order of the shards.
    Verdicts(#[borsh(deserialize_with = "at_most::<SHARDS, _>")] Vec<(ShardId, Verdict)>),
    /// The word of replicas of one touched shard, enough to include an honest one, that they know
    /// the outcome.
    Vouched { shard: ShardId, decision: Decision, outcomes: Signatures },
    /// A touched shard's seal.
    Sealed(Box<Receipt>),
}

impl Evidence {
    /// What it speaks for, if it is genuine.
    pub fn claim(&self) -> Decision {
        match self {
            Evidence::Verdicts(verdicts) => {
                let has_no = verdicts.iter().any(|(_, it)| it.decision() == Decision::Abort);
                if has_no { Decision::Abort } else { Decision::Commit }
            }
            Evidence::Vouched { decision, .. } => *decision,
            Evidence::Sealed(receipt) => match receipt.membership {
                Membership::In(_) => Decision::Commit,
                Membership::Out { .. } => Decision::Abort,
            },
        }
    }

    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Shown, Invalid> {
        header.check(verifier.charter())?;
        let stamp = header.stamp();
        match *self {
            Evidence::Verdicts(ref verdicts) => {
                if !verdicts.is_sorted_by(|a, b| a.0 < b.0) {
                    return Err(Invalid::Mismatch);
                }
                verdicts.iter().try_for_each(|(shard, it)| it.check(*shard, stamp, verifier))?;
                Ok(Shown::by(header, verdicts.iter().map(|(shard, it)| (*shard, it.decision()))))
            }
            Evidence::Vouched { shard, .. } if !header.touches(shard) => Err(Invalid::Mismatch),
            Evidence::Vouched { shard, decision, ref outcomes } => {
                outcomes.verify(shard, Statement::Outcome { stamp, decision }, VOUCH, verifier)?;
                Ok(Shown::Outcome(Final(decision)))
            }
            Evidence::Sealed(ref receipt) => receipt.verify(header, verifier).map(Shown::Outcome),
        }
    }

    /// The same, with all its signatures verified as one batch. The `sender` is who passed it on.
    pub fn verify_from(
        &self,
        sender: Party,
        header: &Header,
        verifier: &mut Verifier,
    ) -> Result<Shown, Invalid> {
        for (shard, list) in self.signatures() {
            list.signatures().for_each(|it| verifier.expect(sender, shard, header.ts(), it));
        }
        verifier.verify_expected();
        self.verify(header, verifier)
    }

    /// Each list of signatures, with the shard that it claims to be from.
    pub fn signatures(&self) -> Vec<(ShardId, &Signatures)> {
        match self {
            Evidence::Verdicts(verdicts) => {
                verdicts.iter().map(|(shard, verdict)| (*shard, &verdict.acks)).collect()
            }
            Evidence::Vouched { shard, outcomes, .. } => vec![(*shard, outcomes)],
            Evidence::Sealed(receipt) => {
                vec![(receipt.seal.report.shard, &receipt.seal.signatures)]
            }
        }
    }
}
