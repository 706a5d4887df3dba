//! What justifies a decision, and what makes one final.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::quorum::{FAST, JUSTIFYING, REPLICAS, RESPONSIVE, VOUCH, VoteQuorum};
use crate::{
    Charter, Decision, Header, Invalid, Receipt, ShardId, Signature, Statement, Verifier, View,
};

/// Signatures on one statement by distinct replicas of one shard, in the order of their seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub Vec<Signature>);

impl FromIterator<Signature> for Certificate {
    fn from_iter<I: IntoIterator<Item = Signature>>(signatures: I) -> Self {
        let mut signatures = Vec::from_iter(signatures);
        signatures.sort_by_key(|signature| signature.seat);
        Certificate(signatures)
    }
}

impl Certificate {
    /// Checks that there are `at_least` so many signatures, and that every one is good.
    pub fn verify(
        &self,
        shard: ShardId,
        statement: Statement,
        at_least: usize,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        if self.0.len() < at_least || !self.0.is_sorted_by(|a, b| a.seat < b.seat) {
            return Err(Invalid::Quorum);
        }
        let (time, digest) = (statement.time(verifier.charter()), statement.digest());
        self.0.iter().try_for_each(|signature| verifier.check(shard, time, digest, signature))
    }

    /// The members whose replicas signed, by the version of the `charter` that governed the statement.
    pub fn operators<'a>(&self, shard: ShardId, charter: &'a Charter) -> Vec<&'a str> {
        let replicas = self.signatures().map(|signature| shard.replica(signature.seat));
        replicas.map(|replica| charter.replica(replica).operator.as_str()).collect()
    }

    /// No more than could be valid, so that a padded certificate cannot swell a batch.
    pub fn signatures(&self) -> impl Iterator<Item = &Signature> {
        self.0.iter().take(REPLICAS)
    }
}

/// A decision that the votes allow. The opposite one may be justified too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Justified(pub(crate) Decision);

impl Justified {
    pub fn decision(self) -> Decision {
        self.0
    }
}

/// A decision that nothing can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Final(pub(crate) Decision);

impl Final {
    pub fn decision(self) -> Decision {
        self.0
    }
}

/// Votes for one decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Justification {
    /// Commit votes from every shard, in the header's order.
    Commit(Vec<Certificate>),
    /// Abort votes from one shard.
    Abort { shard: ShardId, votes: Certificate },
}

impl Justification {
    pub fn decision(&self) -> Decision {
        match self {
            Justification::Commit(_) => Decision::Commit,
            Justification::Abort { .. } => Decision::Abort,
        }
    }

    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Justified, Invalid> {
        self.count(header, JUSTIFYING, verifier).map(Justified)
    }

    /// Each certificate, with the shard that it claims to be from.
    pub fn certificates(&self, header: &Header) -> Vec<(ShardId, &Certificate)> {
        match self {
            Justification::Commit(votes) => header.shards().zip(votes).collect(),
            Justification::Abort { shard, votes } => vec![(*shard, votes)],
        }
    }

    fn count(
        &self,
        header: &Header,
        quorum: VoteQuorum,
        verifier: &mut Verifier,
    ) -> Result<Decision, Invalid> {
        header.check(verifier.charter())?;
        let (fits, at_least) = match self {
            Justification::Commit(votes) => (votes.len() == header.shards().len(), quorum.commits),
            Justification::Abort { shard, .. } => (header.touches(*shard), quorum.aborts),
        };
        if !fits {
            return Err(Invalid::Mismatch);
        }
        let vote = Statement::Vote { stamp: header.stamp(), decision: self.decision() };
        for (shard, votes) in self.certificates(header) {
            votes.verify(shard, vote, at_least, verifier)?;
        }
        Ok(self.decision())
    }
}

/// What shows anyone a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// So many votes that the opposite decision can never be justified.
    Fast(Justification),
    /// Matching acks of one view from the log shard.
    Slow { view: View, decision: Decision, acks: Certificate },
    /// The word of replicas of one touched shard, enough to include an honest one, that they have
    /// seen evidence. It is why no replica has to store any.
    Vouched { shard: ShardId, decision: Decision, outcomes: Certificate },
    /// A touched shard's seal.
    Sealed(Box<Receipt>),
}

impl Evidence {
    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Final, Invalid> {
        header.check(verifier.charter())?;
        let stamp = header.stamp();
        match *self {
            Evidence::Fast(ref votes) => votes.count(header, FAST, verifier).map(Final),
            Evidence::Slow { view, decision, ref acks } => {
                let ack = Statement::Ack { stamp, view, decision };
                acks.verify(header.log_shard(), ack, RESPONSIVE, verifier)?;
                Ok(Final(decision))
            }
            Evidence::Vouched { shard, .. } if !header.touches(shard) => Err(Invalid::Mismatch),
            Evidence::Vouched { shard, decision, ref outcomes } => {
                outcomes.verify(shard, Statement::Outcome { stamp, decision }, VOUCH, verifier)?;
                Ok(Final(decision))
            }
            Evidence::Sealed(ref receipt) => receipt.verify(header, verifier),
        }
    }

    /// Each certificate, with the shard that it claims to be from. The header may be unchecked.
    pub fn certificates(&self, header: &Header) -> Vec<(ShardId, &Certificate)> {
        match self {
            Evidence::Fast(votes) => votes.certificates(header),
            Evidence::Slow { .. } if header.shards().len() == 0 => Vec::new(),
            Evidence::Slow { acks, .. } => vec![(header.log_shard(), acks)],
            Evidence::Vouched { shard, outcomes, .. } => vec![(*shard, outcomes)],
            Evidence::Sealed(receipt) => {
                vec![(receipt.seal.report.shard, &receipt.seal.signatures)]
            }
        }
    }
}
