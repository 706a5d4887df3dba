//! The attacker's own transactions: attacks in several moves, which chance alone would seldom make.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{
    Decision, Draft, Header, Key, MemberId, Query, ReplicaId, Request, ShardId, Statement,
    Submission, Target, Version,
};

use super::faults::Fault;
use super::paths::Path;
use super::{Action, HOSTILE_MEMBERS, Run};
use crate::{ms, raw};

/// A later move of a script.
pub enum Move {
    /// Pushes both decisions, in whatever round its shard has reached.
    Split(Header),
    /// Pushes commit, among these replicas only.
    Conclude(Header, Vec<ReplicaId>),
    /// Shows the no of this shard, which the transaction does not touch.
    Frame(Header, ShardId),
    /// Tries to create a write-once record that may exist already.
    Usurp(Key),
    /// Has a replica forget.
    Strike(Fault, ReplicaId),
    /// The stall of this number in a row.
    Hog(u32),
    /// Reads a key at the replicas where it is held.
    Await(MemberId, Key, Vec<ReplicaId>),
}

/// Enough to overdraw its lock time, and then to be held back for it.
const STALLS_IN_A_ROW: u32 = 4;

impl Run {
    /// Gives a part to just enough replicas for a certificate with the liar, and has the rest vote no.
    /// Lost and late batches then keep the rounds apart.
    pub(super) fn split_votes(&mut self) {
        let (author, key) = (self.dice.pick(&HOSTILE_MEMBERS), self.any_key("rec"));
        // An author can draw ids until its accomplice is to lead the first round that has a leader.
        let submission = loop {
            let submission = self.world.put(author, key.as_str(), "split");
            let leader = submission.parts[0].0.replica(submission.header.id().leader(3));
            if self.world.is_faulty(leader) || self.dice.chance(0.15) {
                break submission;
            }
        };
        let (shard, header) = (submission.parts[0].0, submission.header.clone());
        let voters = self.barely_enough_voters(shard);
        self.offer(&submission, &voters);
        for objector in shard.replicas().filter(|it| !voters.contains(it)) {
            self.world.send(raw(author), objector, Request::Withdraw { header: header.clone() });
        }
        let mut delay = ms(0);
        for _ in 0..10 {
            delay += self.round_trip() + self.dice.up_to(3 * self.round_trip() + ms(20));
            self.schedule(delay, Action::Attack(Move::Split(header.clone())));
        }
        if !self.plan.is_fair {
            let (stamp, loss, mut dice) =
                (header.stamp(), self.dice.pick(&[0.0, 0.5, 0.8]), self.dice.fork());
            let rule = self.world.withhold(move |_, claim| {
                let is_ack = matches!(claim, Statement::Ack { .. });
                claim.stamp() == Some(stamp) && dice.chance(if is_ack { loss } else { loss / 2.0 })
            });
            self.schedule(delay, Action::Lift(rule));
        }
    }

    /// Commits a write-once record that as few replicas as possible know of, perhaps has one of them
    /// lose its disk, and keeps trying to create the record again with the others' votes.
    pub(super) fn commit_in_secret(&mut self) {
        self.coverage.add(Path::SecretCommit);
        let shard = self.any_replica().shard;
        let key =
            Key::from(format!("once/{}/k{}", self.world.group_in(shard, "secret"), self.scheduled));
        let voters = self.barely_enough_voters(shard);
        self.create(&key, voters.clone());
        for _ in 0..4 {
            let delay = self.dice.up_to(self.plan.storm);
            self.schedule(delay, Action::Attack(Move::Usurp(key.clone())));
        }
        let forgets = |fault: &&Fault| matches!(fault, Fault::Wipe | Fault::RollBack | Fault::Copy);
        if let Some(&fault) =
            self.plan.kinds_of_fault.iter().find(forgets).filter(|_| !self.plan.is_fair)
        {
            let delay = self.dice.up_to(4 * self.round_trip()) + ms(self.plan.skew_ms);
            self.schedule(delay, Action::Attack(Move::Strike(fault, voters[0])));
        }
    }

    /// Holds a key with too few votes for peers to fetch the part, while another member waits. Each stall takes a new
    /// key, and the last goes back to the first.
    fn hog(&mut self, stall: u32) {
        let [author, reader] = HOSTILE_MEMBERS;
        let key = format!("rec/r0/hogged/k{}", stall % (STALLS_IN_A_ROW - 1));
        let submission = self.world.put(author, &key, "held");
        let voters = Vec::from_iter(ShardId(0).replicas().take(1));
        self.offer(&submission, &voters);
        self.schedule(self.round_trip(), Action::Attack(Move::Await(reader, key.into(), voters)));
        if stall + 1 < STALLS_IN_A_ROW {
            let delay = self.plan.setup.timing.grace() + ms(100);
            self.schedule(delay, Action::Attack(Move::Hog(stall + 1)));
        }
    }

    pub(super) fn make_move(&mut self, next: Move) {
        match next {
            Move::Split(header) => {
                let shard = header.shards().next().expect("it names a shard");
                self.meddle_in_rounds(&header, shard);
                self.show_evidence(&header, shard);
            }
            Move::Conclude(header, confidants) => self.conclude(&header, &confidants),
            Move::Frame(header, stranger) => self.frame(&header, stranger),
            Move::Usurp(key) => {
                let shard = self.world.charter().locate(&key).expect("it is valid").shard;
                self.create(&key, shard.replicas().collect());
            }
            Move::Strike(fault, replica) => self.strike_disk(fault, replica, ms(0)),
            Move::Hog(stall) => self.hog(stall),
            Move::Await(reader, key, replicas) => {
                let query = Query { target: Target::Key(key), at: None };
                let request = Request::Read { tag: 0, query, full: false };
                replicas.iter().for_each(|it| self.world.send(raw(reader), *it, request.clone()));
            }
        }
    }

    pub(super) fn round_trip(&self) -> Duration {
        let weather = self.plan.weather;
        2 * weather.latency + weather.jitter + self.plan.setup.hardware.sync + ms(1)
    }

    /// The faulty replica's vote can always be had, so it is left out.
    fn barely_enough_voters(&mut self, shard: ShardId) -> Vec<ReplicaId> {
        let mut honest: Vec<_> =
            shard.replicas().filter(|one| !self.world.is_faulty(*one)).collect();
        let (faulty, first) = (REPLICAS - honest.len(), self.dice.index(honest.len()));
        honest.rotate_left(first);
        honest.truncate(OVERLAP - faulty);
        honest
    }

    pub(super) fn offer(&mut self, submission: &Submission, voters: &[ReplicaId]) {
        let (header, (_, part)) = (&submission.header, &submission.parts[0]);
        for voter in voters {
            let request = Request::Prepare { header: header.clone(), part: part.clone() };
            self.world.send(raw(header.author()), *voter, request);
        }
    }

    fn create(&mut self, key: &Key, voters: Vec<ReplicaId>) {
        let reads = [(key.clone(), Version::Absent)].into();
        let writes = [(key.clone(), self.any_put())].into();
        let author = self.dice.pick(&HOSTILE_MEMBERS);
        let (draft, ts) = (Draft { reads, writes, ..Draft::default() }, self.world.now() + ms(2));
        // Its region may be announced, and not yet open.
        let Ok(submission) = self.world.try_build_at(author, &draft, ts) else { return };
        self.offer(&submission, &voters);
        let (header, stamp, confidants) =
            (submission.header.clone(), submission.header.stamp(), voters.clone());
        if !self.plan.is_fair && voters.len() < REPLICAS {
            let secrecy = self.world.withhold(move |packet, claim| {
                claim.stamp() == Some(stamp) && !confidants.iter().any(|it| packet.is_to(*it))
            });
            let delay = self.dice.up_to(self.plan.storm);
            self.schedule(delay, Action::Lift(secrecy));
        }
        for hop in 1..=3 {
            let next = Move::Conclude(header.clone(), voters.clone());
            self.schedule(hop * self.round_trip() + ms(self.plan.skew_ms), Action::Attack(next));
        }
    }

    fn conclude(&mut self, header: &Header, confidants: &[ReplicaId]) {
        if let Some(liar) = self.world.faulty_replica(confidants[0].shard) {
            self.world.back(liar, header, 0, confidants.iter().copied());
            self.world.show_votes(liar, header, 0, confidants.iter().copied());
        }
        let evidence = self.world.evidence(header, Decision::Commit);
        let request = Request::Decide { header: header.clone(), evidence };
        confidants
            .iter()
            .for_each(|each| self.world.send(raw(header.author()), *each, request.clone()));
    }
}
