//! The commit proof of format 6: a quorum from every shard, and something that makes the commit final.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Statement, View};
use crate::Decision::Commit;
use crate::encoding::at_most;
use crate::limits::SHARDS;
use crate::quorum::{OVERLAP, REPLICAS, VOUCH};
use crate::{
    Decision, Header, Invalid, Proof, Receipt, ShardId, ShardProof, Signature, Signatures, Tally,
    Verifier,
};

/// One shard's share of a proof, unless that is a receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Share {
    Votes(Votes) = 0,
    /// For the log shard, where the finality is its confirmations.
    Confirmed = 2,
    Outcomes(Signatures) = 3,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    pub first: Signatures,
    pub late: Signatures,
}

/// What makes the commit final, where the shares do not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finality {
    Fast(Justification),
    Slow { view: View, decision: Decision, confirmations: Signatures },
    Vouched { shard: ShardId, decision: Decision, outcomes: Signatures },
    Sealed(Box<Receipt>),
}

/// Votes for an abort had the next tag, and are in no proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Justification {
    /// From every shard, in the header's order.
    Commit(#[borsh(deserialize_with = "at_most::<SHARDS, _>")] Vec<Votes>),
}

/// A proof of receipts alone is of either format, and is verified alike by both.
pub(crate) fn is_its_form(proof: &Proof) -> bool {
    proof.finality.is_some() || proof.shards.iter().any(|it| matches!(it, ShardProof::Format6(_)))
}

/// The header has been checked, and there is a share for each of its shards.
pub(crate) fn check_proof(proof: &Proof, verifier: &mut Verifier) -> Result<(), Invalid> {
    let header = &proof.header;
    let (mut is_fast, mut is_sealed) = (true, false);
    for (shard, share) in header.shards().zip(&proof.shards) {
        match share {
            ShardProof::Format6(Share::Votes(votes)) => {
                votes.check(header, shard, verifier)?;
                is_fast &= votes.are_unanimous(header);
            }
            ShardProof::Format6(Share::Outcomes(outcomes)) => {
                check(outcomes, shard, committed(header), OVERLAP, verifier)?;
                is_fast = false;
            }
            ShardProof::Format6(Share::Confirmed) => {
                let is_confirmed = matches!(proof.finality, Some(Finality::Slow { .. }));
                if !is_confirmed || shard != header.format6_log_shard() {
                    return Err(Invalid::Mismatch);
                }
            }
            ShardProof::Receipt(_) => {
                share.check(header, shard, verifier)?;
                is_sealed = true;
            }
            ShardProof::Verdict(_) | ShardProof::Outcomes(_) => return Err(Invalid::Mismatch),
        }
    }
    let is_final = match &proof.finality {
        Some(finality) => finality.decision(header, verifier)? == Commit,
        None => is_fast || is_sealed,
    };
    is_final.then_some(()).ok_or(Invalid::NotFinal)
}

fn committed(header: &Header) -> crate::Statement {
    crate::Statement::Outcome { stamp: header.stamp(), decision: Commit }
}

fn check(
    signatures: &Signatures,
    shard: ShardId,
    statement: crate::Statement,
    at_least: usize,
    verifier: &mut Verifier,
) -> Result<(), Invalid> {
    super::signed(signatures).then_some(()).ok_or(Invalid::Signature)?;
    signatures.verify(shard, statement, at_least, verifier)
}

impl Share {
    /// The quorum that signed this share of a verified `proof`.
    pub(crate) fn signers(&self, proof: &Proof) -> Signatures {
        match (self, &proof.finality) {
            (Share::Votes(votes), _) => {
                votes.voters(&proof.header).words().copied().cloned().collect()
            }
            (Share::Outcomes(signatures), _)
            | (Share::Confirmed, Some(Finality::Slow { confirmations: signatures, .. })) => {
                signatures.clone()
            }
            (Share::Confirmed, _) => unreachable!("a verified proof has its confirmations"),
        }
    }
}

impl Votes {
    /// A late vote did not count for a change to the charter.
    fn voters(&self, header: &Header) -> Tally<&Signature> {
        let late = self.late.signatures().filter(|_| !header.changes_charter());
        self.first.signatures().chain(late).map(|it| (it.seat, it)).collect()
    }

    /// A change to the charter had no fast commit.
    fn are_unanimous(&self, header: &Header) -> bool {
        self.first.0.len() == REPLICAS && !header.changes_charter()
    }

    fn check(
        &self,
        header: &Header,
        shard: ShardId,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        if self.voters(header).len() < OVERLAP {
            return Err(Invalid::Quorum);
        }
        let stamp = header.stamp();
        let first = (&self.first, Statement::Vote { stamp, decision: Commit });
        [first, (&self.late, Statement::LateVote { stamp })].into_iter().try_for_each(
            |(votes, vote)| check(votes, shard, crate::Statement::Format6(vote), 0, verifier),
        )
    }
}

impl Finality {
    fn decision(&self, header: &Header, verifier: &mut Verifier) -> Result<Decision, Invalid> {
        let stamp = header.stamp();
        match *self {
            Finality::Fast(Justification::Commit(ref shards)) => {
                if shards.len() != header.shards().len() {
                    return Err(Invalid::Mismatch);
                }
                for (shard, votes) in header.shards().zip(shards) {
                    votes.are_unanimous(header).then_some(()).ok_or(Invalid::Quorum)?;
                    votes.check(header, shard, verifier)?;
                }
                Ok(Commit)
            }
            Finality::Slow { view, decision, ref confirmations } => {
                let said = crate::Statement::Format6(Statement::Confirm { stamp, view, decision });
                check(confirmations, header.format6_log_shard(), said, OVERLAP, verifier)?;
                Ok(decision)
            }
            Finality::Vouched { shard, .. } if !header.touches(shard) => Err(Invalid::Mismatch),
            Finality::Vouched { shard, decision, ref outcomes } => {
                let said = crate::Statement::Outcome { stamp, decision };
                check(outcomes, shard, said, VOUCH, verifier).map(|()| decision)
            }
            Finality::Sealed(ref receipt) => Ok(receipt.verify(header, verifier)?.decision()),
        }
    }
}

impl Proof {
    /// What makes a proof of this format final, unless its shares do.
    pub fn format6_finality(&self) -> Option<&Finality> {
        self.finality.as_ref()
    }
}

impl Header {
    pub fn format6_log_shard(&self) -> ShardId {
        let place = self.id().draw(0) as usize % self.shards().len();
        self.shards().nth(place).expect("a checked header names a shard")
    }
}
