//! The commit proof: what "saved" means.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::SHARDS;
use crate::quorum::OVERLAP;
use crate::{
    Decision, Evidence, Header, Invalid, Receipt, ShardId, Signatures, Statement, Strength, Tally,
    Verified, Verifier, Votes,
};

/// Shows anyone who has the charter that a transaction is committed for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub header: Header,
    /// A quorum's signatures from every touched shard, in the header's order.
    #[borsh(deserialize_with = "at_most::<SHARDS, _>")]
    pub shards: Vec<ShardProof>,
    /// What makes the commit final. It may be left out where `shards` already do: with a receipt,
    /// or with the votes of a fast commit.
    pub finality: Option<Evidence>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShardProof {
    Votes(Votes),
    Receipt(Box<Receipt>),
    /// For the log shard, where the finality is its confirmations: they are a quorum's already.
    Confirmed,
    /// For a shard whose fourth commit vote was a liar's, and was not signed for the author.
    Outcomes(Signatures),
}

impl Proof {
    pub fn verify(self, verifier: &mut Verifier) -> Result<Verified<Proof>, Invalid> {
        let header = &self.header;
        header.check(verifier.charter())?;
        if self.shards.len() != header.shards().len() {
            return Err(Invalid::Mismatch);
        }
        let outcome = Statement::Outcome { stamp: header.stamp(), decision: Decision::Commit };
        let (mut fast, mut sealed) = (true, false);
        for (shard, proof) in header.shards().zip(&self.shards) {
            match proof {
                ShardProof::Votes(votes) => {
                    let commit = Decision::Commit;
                    votes.verify((header, shard), (commit, Strength::Justified), verifier)?;
                    fast &= votes.poll(header, commit).supports(commit, Strength::Final);
                }
                ShardProof::Receipt(receipt) => {
                    let decision = receipt.verify(header, verifier)?.decision();
                    if receipt.seal.report.shard != shard || decision != Decision::Commit {
                        return Err(Invalid::Mismatch);
                    }
                    sealed = true;
                }
                ShardProof::Outcomes(outcomes) => {
                    outcomes.verify(shard, outcome, OVERLAP, verifier)?;
                    fast = false;
                }
                ShardProof::Confirmed => {
                    let confirmed = matches!(self.finality, Some(Evidence::Slow { .. }));
                    if !confirmed || shard != header.log_shard() {
                        return Err(Invalid::Mismatch);
                    }
                }
            }
        }
        let is_final = match &self.finality {
            Some(evidence) => evidence.verify(header, verifier)?.decision() == Decision::Commit,
            None => fast || sealed,
        };
        is_final.then_some(Verified(self)).ok_or(Invalid::NotFinal)
    }
}

impl Verified<Proof> {
    /// Each touched shard, with its share of the proof and the quorum that signed that.
    pub fn quorums(&self) -> impl Iterator<Item = (ShardId, &ShardProof, Signatures)> {
        self.header.shards().zip(&self.shards).map(|(shard, proof)| {
            let signatures = match (proof, &self.finality) {
                (ShardProof::Votes(votes), _) => {
                    let voters = votes.kinds(Decision::Commit).map(|(_, it)| (it.seat, it));
                    Tally::from_iter(voters).words().copied().cloned().collect()
                }
                (ShardProof::Outcomes(signatures), _) => signatures.clone(),
                (ShardProof::Receipt(receipt), _) => receipt.seal.signatures.clone(),
                (ShardProof::Confirmed, Some(Evidence::Slow { confirmations, .. })) => {
                    confirmations.clone()
                }
                (ShardProof::Confirmed, _) => unreachable!("a verified proof has confirmations"),
            };
            (shard, proof, signatures)
        })
    }
}
