//! One hostile transaction: what has been gathered for it, and the moves that can be made.
//!
//! An honest client keeps one vote from each replica. This keeps all that a liar will sign.

use std::collections::BTreeMap;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS, RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    Certificate, Decision, Evidence, Header, Justification, Mac, Relayed, ReplicaId, Request, Seat,
    ShardId, Signature, Signed, Statement, Submission, Timestamp, Timing, Verified,
};

/// How a misbehaviour goes on after its opening move.
pub trait Ploy: Send {
    fn go_on(&mut self, plot: &mut Plot, now: Timestamp) -> Next;
}

pub enum Next {
    AwaitReplies,
    /// Or sooner, if a reply comes.
    WakeAt(Timestamp),
    Vanish,
}

type Tally = BTreeMap<(ShardId, Decision), BTreeMap<Seat, (Signature, Vec<Mac>)>>;

pub struct Plot {
    submission: Submission,
    pub timing: Timing,
    pub requests: Vec<(ReplicaId, Request)>,
    pub wake: Timestamp,
    /// By then its epoch is closed, and there is no more harm to do.
    pub expires: Timestamp,
    /// Whether it shows votes and acks under MACs, or in signatures.
    relays: bool,
    votes: Tally,
    /// In view 0.
    acks: Tally,
}

impl Plot {
    pub fn new(submission: Submission, timing: Timing, now: Timestamp, relays: bool) -> Plot {
        let expires = now + timing.horizon() + timing.close_after();
        let (requests, votes, acks) = Default::default();
        Plot { submission, timing, requests, wake: now, expires, relays, votes, acks }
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
        let ours = self.header().stamp();
        let (tally, decision) = match statement {
            Statement::Vote { stamp, decision } if stamp == ours => (&mut self.votes, decision),
            Statement::Ack { stamp, view: 0, decision } if stamp == ours => {
                (&mut self.acks, decision)
            }
            _ => return,
        };
        tally.entry((from.shard, decision)).or_default().insert(from.seat, (signature, macs));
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

    /// Asks the log shard's replicas that are `chosen` for an ack.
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
            Evidence::Slow { view, decision, .. } => Some(Statement::Ack { stamp, view, decision }),
            Evidence::Vouched { .. } | Evidence::Sealed(_) => None,
        };
        for replica in self.replicas() {
            let header = self.header().clone();
            let request = match statement.and_then(|said| self.relayed(said, replica)) {
                Some(evidence) => Request::DecideRelayed { header, evidence, part: None },
                None => Request::Decide { header, evidence: evidence.clone() },
            };
            self.requests.push((replica, request));
        }
    }

    /// Every MAC for `recipient` on a vote or an ack, if this plot relays.
    fn relayed(&self, statement: Statement, recipient: ReplicaId) -> Option<Relayed> {
        let (_, decision) = statement.about().filter(|_| self.relays)?;
        let tally = if let Statement::Vote { .. } = statement { &self.votes } else { &self.acks };
        let place = self.header().replicas().position(|replica| replica == recipient)?;
        let mac = |signer: ReplicaId| {
            let (_, macs) = tally.get(&(signer.shard, decision))?.get(&signer.seat)?;
            Some((signer, *macs.get(place)?))
        };
        Some(Relayed { statement, macs: self.header().replicas().filter_map(mac).collect() })
    }

    pub fn justification(&self, decision: Decision) -> Option<Justification> {
        self.votes_for(decision, OVERLAP, VOUCH)
    }

    /// A justification of the `preferred` decision, or failing that of the other.
    pub fn any_justification(&self, preferred: Decision) -> Option<Justification> {
        [preferred, Decision::Commit, Decision::Abort]
            .into_iter()
            .find_map(|one| self.justification(one))
    }

    /// What shows the outcome, once the votes or the acks make it final.
    pub fn evidence(&self) -> Option<Evidence> {
        [Decision::Commit, Decision::Abort].into_iter().find_map(|decision| {
            let acks = || certificate(&self.acks, self.header().log_shard(), decision, RESPONSIVE);
            let fast = self.votes_for(decision, REPLICAS, OVERLAP).map(Evidence::Fast);
            fast.or_else(|| Some(Evidence::Slow { view: 0, decision, acks: acks()? }))
        })
    }

    fn votes_for(
        &self,
        decision: Decision,
        commits: usize,
        aborts: usize,
    ) -> Option<Justification> {
        let mut shards = self.header().shards();
        let votes = |shard, at_least| certificate(&self.votes, shard, decision, at_least);
        match decision {
            Decision::Commit => shards
                .map(|shard| votes(shard, commits))
                .collect::<Option<_>>()
                .map(Justification::Commit),
            Decision::Abort => shards.find_map(|shard| {
                Some(Justification::Abort { shard, votes: votes(shard, aborts)? })
            }),
        }
    }
}

fn certificate(
    tally: &Tally,
    shard: ShardId,
    decision: Decision,
    at_least: usize,
) -> Option<Certificate> {
    let signatures = tally.get(&(shard, decision)).filter(|seats| seats.len() >= at_least)?;
    Some(signatures.values().map(|(signature, _)| signature.clone()).collect())
}
