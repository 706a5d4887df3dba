//! One hostile transaction: what has been gathered for it, and the moves that can be made.
//!
//! An honest client keeps one vote from each replica. This keeps all that a liar will sign.

use std::collections::BTreeMap;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Appeal, Decision, Digest, Evidence, Header, Justification, Mac, Poll, Relayed, ReplicaId,
    Request, Seat, ShardId, Signature, Signatures, Signed, Statement, Strength, Submission,
    Timestamp, Timing, Verified, VoteKind, Votes,
};

/// How a misbehaviour goes on after its opening move.
pub trait Ploy: Send {
    fn go_on(&mut self, script: &mut Script, now: Timestamp) -> Next;
}

pub enum Next {
    AwaitReplies,
    /// Or sooner, if a reply comes.
    WakeAt(Timestamp),
    Vanish,
}

type Signers = BTreeMap<Seat, (Signature, Vec<Mac>)>;

pub struct Script {
    submission: Submission,
    pub timing: Timing,
    pub requests: Vec<(ReplicaId, Request)>,
    pub wake: Timestamp,
    /// By then its epoch is closed, and there is no more harm to do.
    pub expires: Timestamp,
    /// Whether it shows votes and confirmations under MACs, or in signatures.
    relays: bool,
    /// By the digest of what they signed.
    said: BTreeMap<(ShardId, Digest), Signers>,
}

impl Script {
    pub fn new(submission: Submission, timing: Timing, now: Timestamp, relays: bool) -> Script {
        let expires = now + timing.horizon() + timing.close_after();
        let (requests, said) = Default::default();
        Script { submission, timing, requests, wake: now, expires, relays, said }
    }

    pub fn header(&self) -> &Header {
        &self.submission.header
    }

    pub fn grace_ends(&self) -> Timestamp {
        self.header().ts() + self.timing.grace()
    }

    /// Every replica of every touched shard.
    pub fn replicas(&self) -> Vec<ReplicaId> {
        self.header().replicas().collect()
    }

    pub fn record(&mut self, from: ReplicaId, signed: Verified<Signed>, macs: Vec<Mac>) {
        let Signed { statement, signature } = signed.into_inner();
        let signers = self.said.entry((from.shard, statement.digest())).or_default();
        signers.insert(from.seat, (signature, macs));
    }

    /// Sends their parts to the replicas that are `chosen`.
    pub fn prepare(&mut self, mut chosen: impl FnMut(ReplicaId) -> bool) {
        for (shard, part) in &self.submission.parts {
            for replica in shard.replicas().filter(|replica| chosen(*replica)) {
                let header = self.submission.header.clone();
                self.requests.push((replica, Request::Prepare { header, part: part.clone() }));
            }
        }
    }

    pub fn inquire(&mut self, replicas: impl IntoIterator<Item = ReplicaId>) {
        let header = &self.submission.header;
        let inquiry = |replica| (replica, Request::Inquire { header: header.clone() });
        self.requests.extend(replicas.into_iter().map(inquiry));
    }

    /// Asks the log shard's replicas that are `chosen` to decide.
    pub fn log(&mut self, justification: &Justification, chosen: impl Fn(Seat) -> bool) {
        let (stamp, decision) = (self.header().stamp(), justification.decision());
        for replica in self.header().log_shard().replicas().filter(|replica| chosen(replica.seat)) {
            let header = self.header().clone();
            let request = match self.relayed(Statement::Vote { stamp, decision }, replica) {
                Some(votes) => Request::LogRelayed { header, votes },
                None => Request::Log { header, justification: justification.clone() },
            };
            self.requests.push((replica, request));
        }
    }

    pub fn decide(&mut self, evidence: &Evidence) {
        let stamp = self.header().stamp();
        let statement = match *evidence {
            Evidence::Fast(ref votes) => {
                Some(Statement::Vote { stamp, decision: votes.decision() })
            }
            Evidence::Slow { view, decision, .. } => {
                Some(Statement::Confirm { stamp, view, decision })
            }
            Evidence::Vouched { .. } | Evidence::Sealed(_) => None,
        };
        for replica in self.replicas() {
            let header = self.header().clone();
            let request = match statement.and_then(|said| self.relayed(said, replica)) {
                Some(evidence) => Request::DecideRelayed { header, evidence },
                None => Request::Decide { header, evidence: evidence.clone() },
            };
            self.requests.push((replica, request));
        }
    }

    /// Appeals to each shard whose votes allow it.
    pub fn appeal(&mut self) {
        let split = self.header().shards().filter(|shard| self.poll(*shard).makes_appeal());
        for shard in Vec::from_iter(split) {
            let (commits, aborts) =
                (self.votes(shard, Decision::Commit), self.votes(shard, Decision::Abort).first);
            let request = Request::Appeal {
                header: self.header().clone(),
                appeal: Appeal { commits, aborts },
            };
            self.requests.extend(shard.replicas().map(|replica| (replica, request.clone())));
        }
    }

    /// Every MAC for `recipient` on a vote or a confirmation, if this script relays.
    fn relayed(&self, statement: Statement, recipient: ReplicaId) -> Option<Relayed> {
        let place = self.header().replicas().position(|replica| replica == recipient)?;
        let macs_on = |statement: Statement| {
            let mac = |signer: ReplicaId| {
                let (_, macs) = self.signers(signer.shard, statement)?.get(&signer.seat)?;
                Some((signer, *macs.get(place)?))
            };
            self.header().replicas().filter_map(mac).collect()
        };
        let slow = VoteKind::Slow.statement(self.header().stamp());
        self.relays.then(|| Relayed { statement, macs: macs_on(statement), slow: macs_on(slow) })
    }

    pub fn justification(&self, decision: Decision) -> Option<Justification> {
        self.votes_for(decision, Strength::Justified)
    }

    /// A justification of the `preferred` decision, or failing that of the other.
    pub fn any_justification(&self, preferred: Decision) -> Option<Justification> {
        [preferred, Decision::Commit, Decision::Abort]
            .into_iter()
            .find_map(|one| self.justification(one))
    }

    /// What shows the outcome, once the votes or the confirmations of view 0 make it final.
    pub fn evidence(&self) -> Option<Evidence> {
        Decision::BOTH.into_iter().find_map(|decision| {
            let said = Statement::Confirm { stamp: self.header().stamp(), view: 0, decision };
            let confirmations = self.certificate(self.header().log_shard(), said);
            let fast = self.votes_for(decision, Strength::Final).map(Evidence::Fast);
            let is_confirmed = confirmations.0.len() >= OVERLAP;
            fast.or(is_confirmed.then_some(Evidence::Slow { view: 0, decision, confirmations }))
        })
    }

    fn votes_for(&self, decision: Decision, strength: Strength) -> Option<Justification> {
        let mut shards = self.header().shards();
        let votes = |shard| {
            self.poll(shard).supports(decision, strength).then(|| self.votes(shard, decision))
        };
        match decision {
            Decision::Commit => shards.map(votes).collect::<Option<_>>().map(Justification::Commit),
            Decision::Abort => {
                shards.find_map(|shard| Some(Justification::Abort { shard, votes: votes(shard)? }))
            }
        }
    }

    fn poll(&self, shard: ShardId) -> Poll {
        let cast = [VoteKind::Fast, VoteKind::Slow, VoteKind::Abort].into_iter().flat_map(|kind| {
            let signers = self.signers(shard, kind.statement(self.header().stamp()));
            signers.into_iter().flat_map(Signers::keys).map(move |seat| (*seat, kind))
        });
        Poll::new(self.header(), cast)
    }

    fn votes(&self, shard: ShardId, decision: Decision) -> Votes {
        let [first, slow] = [VoteKind::first(decision), VoteKind::Slow]
            .map(|kind| self.certificate(shard, kind.statement(self.header().stamp())));
        Votes { first, slow }
    }

    fn signers(&self, shard: ShardId, statement: Statement) -> Option<&Signers> {
        self.said.get(&(shard, statement.digest()))
    }

    fn certificate(&self, shard: ShardId, statement: Statement) -> Signatures {
        let signers = self.signers(shard, statement).into_iter().flat_map(Signers::values);
        signers.map(|(signature, _)| signature.clone()).collect()
    }
}
