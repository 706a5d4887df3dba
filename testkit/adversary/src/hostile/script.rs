//! One hostile transaction: what has been gathered for it, and the moves that can be made.
//!
//! An honest client keeps one ack from each replica. This keeps one of each round that a liar will sign.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Ack, Decision, Evidence, Header, Relayed, RelayedAck, ReplicaId, Request, Round, ShardId,
    Statement, Submission, Tally, Timestamp, Timing, Verdict, Verified,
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

pub struct Script {
    submission: Submission,
    pub timing: Timing,
    pub requests: Vec<(ReplicaId, Request)>,
    pub wake: Timestamp,
    /// By then its epoch is closed, and there is no more harm to do.
    pub expires: Timestamp,
    /// Whether it shows acks under MACs, or in signatures.
    relays: bool,
    acks: BTreeMap<(ShardId, Round), Tally<Ack>>,
    verdicts: BTreeMap<ShardId, Verdict>,
}

impl Script {
    pub fn new(submission: Submission, timing: Timing, now: Timestamp, relays: bool) -> Script {
        let expires = now + timing.horizon() + timing.close_after();
        let (requests, acks, verdicts) = Default::default();
        Script { submission, timing, requests, wake: now, expires, relays, acks, verdicts }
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

    /// Keeps an ack whose signature is good.
    pub fn record_ack(&mut self, from: ReplicaId, ack: Ack) {
        let Statement::Ack { round, .. } = ack.signed.statement else { return };
        let acks = self.acks.entry((from.shard, round)).or_default();
        acks.insert(from.seat, ack);
        if let Some(quorum) = acks.quorum(|ack| ack.signed.signature.viewpoint()) {
            let acks = acks.of(quorum).map(|ack| ack.signed.signature.clone()).collect();
            self.verdicts.insert(from.shard, Verdict { round, acks });
        }
    }

    pub fn record_verdict(&mut self, shard: ShardId, verdict: Verified<Verdict>) {
        self.verdicts.entry(shard).or_insert(verdict.into_inner());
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

    pub fn withdraw(&mut self, replicas: impl IntoIterator<Item = ReplicaId>) {
        let header = &self.submission.header;
        let withdrawal = |replica| (replica, Request::Withdraw { header: header.clone() });
        self.requests.extend(replicas.into_iter().map(withdrawal));
    }

    /// The outcome, once the verdicts that it has make that final.
    pub fn outcome(&self) -> Option<Decision> {
        let verdict = |shard| self.verdicts.get(&shard).map(Verdict::decision);
        let verdicts = Vec::from_iter(self.header().shards().map(verdict));
        match verdicts.contains(&Some(Decision::Abort)) {
            true => Some(Decision::Abort),
            false => (!verdicts.contains(&None)).then_some(Decision::Commit),
        }
    }

    /// Shows the verdicts to the replicas that are `chosen`, as those of a `claim`. They convince only
    /// if that is the outcome.
    pub fn decide(&mut self, claim: Decision, chosen: impl Fn(ReplicaId) -> bool) {
        let flip = Round::from(self.outcome() != Some(claim));
        for replica in self.replicas().into_iter().filter(|replica| chosen(*replica)) {
            let header = self.header().clone();
            let request = match self.relayed(replica).filter(|_| self.relays) {
                Some(mut verdicts) => {
                    verdicts.iter_mut().for_each(|it| it.round ^= flip);
                    Request::DecideRelayed { header, verdicts }
                }
                None => {
                    let mut verdicts = Vec::from_iter(self.verdicts.clone());
                    verdicts.iter_mut().for_each(|(_, it)| it.round ^= flip);
                    Request::Decide { header, evidence: Evidence::Verdicts(verdicts) }
                }
            };
            self.requests.push((replica, request));
        }
    }

    /// The other shards' verdicts under the MACs that were made for `recipient`, if it has them all.
    fn relayed(&self, recipient: ReplicaId) -> Option<Vec<Relayed>> {
        let others = self.verdicts.iter().filter(|(shard, _)| **shard != recipient.shard);
        let relay = |(&shard, &Verdict { round, .. }): (&ShardId, &Verdict)| {
            let heard = self.acks.get(&(shard, round))?;
            heard.quorum(|ack| ack.signed.signature.viewpoint())?;
            let acks = heard.iter().filter_map(|(seat, ack)| {
                let viewpoint = *ack.signed.signature.viewpoint()?;
                Some(RelayedAck {
                    seat,
                    viewpoint,
                    mac: ack.macs.get(self.header(), shard, recipient)?,
                })
            });
            Some(Relayed { shard, round, acks: acks.collect() })
        };
        others.map(relay).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    }
}
