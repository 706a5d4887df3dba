//! What justifies a decision, and what makes one final.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::at_most;
use crate::limits::SHARDS;
use crate::quorum::{APPEAL, OVERLAP, REPLICAS, VOUCH};
use crate::{
    Charter, Decision, Header, Invalid, Membership, Poll, Receipt, Seat, ShardId, Signature,
    Statement, Strength, Tally, Verifier, View, VoteKind,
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

/// One shard's signed votes for a decision.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    /// Fast votes if the decision is commit, and otherwise abort votes.
    pub first: Signatures,
    /// Late votes, which count only for a commit.
    pub slow: Signatures,
}

impl From<Signatures> for Votes {
    fn from(first: Signatures) -> Votes {
        Votes { first, slow: Signatures::default() }
    }
}

impl Votes {
    pub fn certificates(&self) -> [&Signatures; 2] {
        [&self.first, &self.slow]
    }

    /// Each signature, with the vote that it claims to be on.
    pub fn kinds(&self, decision: Decision) -> impl Iterator<Item = (VoteKind, &Signature)> {
        let first = self.first.signatures().map(move |it| (VoteKind::first(decision), it));
        first.chain(self.slow.signatures().map(|it| (VoteKind::Slow, it)))
    }

    /// What they would amount to, if every signature is good.
    pub(crate) fn poll(&self, header: &Header, decision: Decision) -> Poll {
        Poll::new(header, self.kinds(decision).map(|(kind, it)| (it.seat, kind)))
    }

    /// Checks that they give `decision` this shard's support.
    pub(crate) fn verify(
        &self,
        (header, shard): (&Header, ShardId),
        (decision, strength): (Decision, Strength),
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        if !self.poll(header, decision).supports(decision, strength) {
            return Err(Invalid::Quorum);
        }
        self.check_signatures((header, shard), decision, verifier)
    }

    fn check_signatures(
        &self,
        (header, shard): (&Header, ShardId),
        decision: Decision,
        verifier: &mut Verifier,
    ) -> Result<(), Invalid> {
        let said = [VoteKind::first(decision), VoteKind::Slow].into_iter().zip(self.certificates());
        said.filter(|(_, certificate)| !certificate.0.is_empty()).try_for_each(|(kind, it)| {
            it.verify(shard, kind.statement(header.stamp()), 0, verifier)
        })
    }
}

/// Votes of one shard that justify neither decision, shown to that shard to ask for late votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Appeal {
    pub commits: Votes,
    pub aborts: Signatures,
}

impl Appeal {
    pub fn verify(
        &self,
        header: &Header,
        shard: ShardId,
        verifier: &mut Verifier,
    ) -> Result<Appealed, Invalid> {
        header.check(verifier.charter())?;
        let mut poll = self.commits.poll(header, Decision::Commit);
        self.aborts.signatures().for_each(|signature| poll.add(signature.seat, VoteKind::Abort));
        if !header.touches(shard) || !poll.makes_appeal() {
            return Err(Invalid::Quorum);
        }
        self.commits.check_signatures((header, shard), Decision::Commit, verifier)?;
        self.aborts.verify(shard, VoteKind::Abort.statement(header.stamp()), 0, verifier)?;
        Ok(Appealed(self.commits.kinds(Decision::Commit).map(|(_, it)| (it.seat, ())).collect()))
    }
}

/// The replicas whose commit votes a verified [`Appeal`] held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appealed(Tally<()>);

impl Appealed {
    /// Whether `appeal` has nothing to add, and so need not be verified.
    pub fn covers(&self, appeal: &Appeal) -> bool {
        appeal.commits.kinds(Decision::Commit).all(|(_, it)| self.0.get(it.seat).is_some())
    }

    /// Adds the votes of another appeal for the same transaction.
    pub fn join(&mut self, other: &Appealed) {
        self.0 = self.0.iter().chain(other.0.iter()).map(|(seat, _)| (seat, ())).collect();
    }

    /// Whether it is an appeal with only the votes of the replicas that `count`.
    pub fn stands(&self, counts: impl Fn(Seat) -> bool) -> bool {
        self.0.iter().filter(|(seat, ())| counts(*seat)).count() >= APPEAL
    }
}

/// A decision that the votes allow. The opposite one may be justified too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Justified {
    pub(crate) decision: Decision,
    pub(crate) is_narrow_abort: bool,
}

impl Justified {
    pub fn decision(self) -> Decision {
        self.decision
    }

    /// See [`Poll::is_narrow_abort`].
    pub fn is_narrow_abort(self) -> bool {
        self.is_narrow_abort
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
    Commit(#[borsh(deserialize_with = "at_most::<SHARDS, _>")] Vec<Votes>),
    /// Abort votes from one shard.
    Abort { shard: ShardId, votes: Votes },
}

impl Justification {
    pub fn decision(&self) -> Decision {
        match self {
            Justification::Commit(_) => Decision::Commit,
            Justification::Abort { .. } => Decision::Abort,
        }
    }

    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Justified, Invalid> {
        let decision = self.count(header, Strength::Justified, verifier)?;
        let is_narrow = |(_, votes): &(_, &Votes)| votes.poll(header, decision).is_narrow_abort();
        Ok(Justified { decision, is_narrow_abort: self.votes(header).iter().any(is_narrow) })
    }

    /// Each shard's votes, as they claim to be.
    pub fn votes(&self, header: &Header) -> Vec<(ShardId, &Votes)> {
        match self {
            Justification::Commit(votes) => header.shards().zip(votes).collect(),
            Justification::Abort { shard, votes } => vec![(*shard, votes)],
        }
    }

    /// Each certificate, with the shard that it claims to be from.
    pub fn certificates(&self, header: &Header) -> Vec<(ShardId, &Signatures)> {
        let votes = self.votes(header).into_iter();
        votes.flat_map(|(shard, votes)| votes.certificates().map(|it| (shard, it))).collect()
    }

    fn count(
        &self,
        header: &Header,
        strength: Strength,
        verifier: &mut Verifier,
    ) -> Result<Decision, Invalid> {
        header.check(verifier.charter())?;
        let fits = match self {
            Justification::Commit(votes) => votes.len() == header.shards().len(),
            Justification::Abort { shard, .. } => header.touches(*shard),
        };
        if !fits {
            return Err(Invalid::Mismatch);
        }
        for (shard, votes) in self.votes(header) {
            votes.verify((header, shard), (self.decision(), strength), verifier)?;
        }
        Ok(self.decision())
    }
}

/// What shows anyone a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// So many votes that the opposite decision can never be justified.
    Fast(Justification),
    /// Matching confirmations of one view from the log shard.
    Slow { view: View, decision: Decision, confirmations: Signatures },
    /// The word of replicas of one touched shard, enough to include an honest one, that they have
    /// seen evidence. It is why no replica has to store any.
    Vouched { shard: ShardId, decision: Decision, outcomes: Signatures },
    /// A touched shard's seal.
    Sealed(Box<Receipt>),
}

impl Evidence {
    /// What it shows, if it is genuine.
    pub fn claim(&self) -> Decision {
        match self {
            Evidence::Fast(votes) => votes.decision(),
            Evidence::Slow { decision, .. } | Evidence::Vouched { decision, .. } => *decision,
            Evidence::Sealed(receipt) => match receipt.membership {
                Membership::In(_) => Decision::Commit,
                Membership::Out { .. } => Decision::Abort,
            },
        }
    }

    pub fn verify(&self, header: &Header, verifier: &mut Verifier) -> Result<Final, Invalid> {
        header.check(verifier.charter())?;
        let stamp = header.stamp();
        match *self {
            Evidence::Fast(ref votes) => votes.count(header, Strength::Final, verifier).map(Final),
            Evidence::Slow { view, decision, ref confirmations } => {
                let confirmation = Statement::Confirm { stamp, view, decision };
                confirmations.verify(header.log_shard(), confirmation, OVERLAP, verifier)?;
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
    pub fn certificates(&self, header: &Header) -> Vec<(ShardId, &Signatures)> {
        match self {
            Evidence::Fast(votes) => votes.certificates(header),
            Evidence::Slow { .. } if header.shards().len() == 0 => Vec::new(),
            Evidence::Slow { confirmations, .. } => vec![(header.log_shard(), confirmations)],
            Evidence::Vouched { shard, outcomes, .. } => vec![(*shard, outcomes)],
            Evidence::Sealed(receipt) => {
                vec![(receipt.seal.report.shard, &receipt.seal.signatures)]
            }
        }
    }
}
