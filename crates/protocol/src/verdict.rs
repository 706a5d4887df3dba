//! Quorums of signatures: a round's certificate, and a shard's verdict.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::quorum::{OVERLAP, REPLICAS};
use crate::{
    Charter, Decision, Invalid, Round, ShardId, Signature, Stamp, Statement, Tally, Verified,
    Verifier,
};

/// Signatures on one statement by distinct replicas of one shard, in the order of their seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signatures(#[borsh(deserialize_with = "at_most::<REPLICAS, _>")] pub Vec<Signature>);

impl FromIterator<Signature> for Signatures {
    fn from_iter<I: IntoIterator<Item = Signature>>(signatures: I) -> Self {
        let mut signatures = Vec::from_iter(signatures);
        signatures.sort_by_key(|signature| signature.seat);
        Signatures(signatures)
    }
}

impl Signatures {
    /// Checks that they hold a quorum in step, and that every one is good.
    pub fn verify_quorum(
        &self,
        shard: ShardId,
        statement: Statement,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        let by_seat = Tally::from_iter(self.signatures().map(|it| (it.seat, it)));
        by_seat.quorum(|signature| signature.viewpoint()).ok_or(Invalid::Quorum)?;
        self.verify(shard, statement, OVERLAP, verifier)
    }

    /// Checks that there are `at_least` so many, all of one format, and that every one is good.
    pub fn verify(
        &self,
        shard: ShardId,
        statement: Statement,
        at_least: usize,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        let fits = |a: &Signature, b: &Signature| {
            a.seat < b.seat && a.viewpoint().is_some() == b.viewpoint().is_some()
        };
        if self.0.len() < at_least || !self.0.is_sorted_by(fits) {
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

    /// No more than could be valid, so that a padded list cannot swell a batch.
    pub fn signatures(&self) -> impl Iterator<Item = &Signature> {
        self.0.iter().take(REPLICAS)
    }
}

/// A quorum of one round's votes. It lets a replica ack that round, and give up the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub round: Round,
    pub votes: Signatures,
}

impl Certificate {
    pub fn verify(
        self,
        shard: ShardId,
        stamp: Stamp,
        verifier: &mut Verifier,
    ) -> Result<Verified<Certificate>, Invalid> {
        self.votes.verify_quorum(shard, Statement::Vote { stamp, round: self.round }, verifier)?;
        Ok(Verified(self))
    }
}

/// A quorum of one round's acks: a shard's last word on its part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    pub round: Round,
    pub acks: Signatures,
}

impl Verdict {
    /// Yes is [`Decision::Commit`]. The transaction commits only if every shard says so.
    pub fn decision(&self) -> Decision {
        Decision::of_round(self.round)
    }

    pub fn verify(
        self,
        shard: ShardId,
        stamp: Stamp,
        verifier: &mut Verifier,
    ) -> Result<Verified<Verdict>, Invalid> {
        self.check(shard, stamp, verifier).map(|()| Verified(self))
    }

    pub fn check(
        &self,
        shard: ShardId,
        stamp: Stamp,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        self.acks.verify_quorum(shard, Statement::Ack { stamp, round: self.round }, verifier)
    }
}
