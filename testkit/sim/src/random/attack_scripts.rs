//! The attacker's own transactions: attacks in several moves, which chance alone would seldom make.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{
    Decision, Draft, Header, Key, MemberId, Query, ReplicaId, Request, ShardId, Submission, Target,
    Version,
};

use super::faults::Fault;
use super::paths::Path;
use super::{Action, HOSTILE_MEMBERS, Run};
use crate::{ms, raw};

/// A later move of a script.
pub enum Move {
    /// Draws abort votes from the replicas that never got the part.
    Inquire(Header),
    /// Pushes both decisions, in whatever view the log shard has reached.
    Split(Header),
    /// Pushes commit, and tells only these replicas if it is reached.
    Conclude(Header, Vec<ReplicaId>),
    /// Tries to create a write-once record that may exist already.
    Usurp(Key),
    Wipe(ReplicaId),
    /// The stall of this number in a row.
    Hog(u32),
    /// Reads a key at the replicas where it is held.
    Await(MemberId, Key, Vec<ReplicaId>),
}

/// Enough to overdraw its lock time, and then to be held back for it.
const STALLS_IN_A_ROW: u32 = 4;

impl Run {
    /// Gives a part to just enough replicas for an appeal, so that the rest, asked after the grace,
    /// justify abort, and by their late votes commit.
    pub(super) fn split_acks(&mut self) {
        let (author, key) = (self.dice.pick(&HOSTILE_MEMBERS), self.any_key("rec"));
        // An author can draw ids until its accomplice is to lead the first view.
        let submission = loop {
            let submission = self.world.put(author, key.as_str(), "split");
            let leader = submission.header.log_shard().replica(submission.header.id().leader(1));
            if self.world.is_faulty(leader) || self.dice.chance(0.15) {
                break submission;
            }
        };
        let mut voters = self.barely_enough_voters(submission.header.log_shard());
        voters.truncate(voters.len() - self.dice.index(2));
        self.offer(&submission, &voters);
        let header = submission.header;
        let mut delay = self.plan.setup.timing.grace() + self.dice.up_to(ms(self.plan.skew_ms + 3));
        self.schedule(delay, Action::Attack(Move::Inquire(header.clone())));
        for _ in 0..6 {
            delay += self.round_trip();
            self.schedule(delay, Action::Attack(Move::Split(header.clone())));
            delay += self.dice.up_to(ms(50));
        }
    }

    /// Commits a write-once record that as few replicas as possible know of, perhaps has one of them
    /// lose its disk, and keeps trying to create the record again with the others' votes.
    pub(super) fn commit_in_secret(&mut self) {
        self.coverage.add(Path::SecretCommit);
        let shard = self.any_replica().shard;
        let key = Key::from(format!("once/r{}/secret/k{}", shard.0, self.scheduled));
        let mut voters = self.barely_enough_voters(shard);
        // One fewer, and it takes a late vote.
        voters.truncate(voters.len() - self.dice.index(2));
        self.create(&key, voters.clone());
        for _ in 0..4 {
            let delay = self.dice.up_to(self.plan.storm);
            self.schedule(delay, Action::Attack(Move::Usurp(key.clone())));
        }
        if self.plan.kinds_of_fault.contains(&Fault::Wipe) && !self.plan.is_fair {
            let delay = 4 * self.round_trip() + ms(self.plan.skew_ms);
            self.schedule(delay, Action::Attack(Move::Wipe(voters[0])));
        }
    }

    /// Holds a key with too few votes to commit while another member waits. Each stall takes a new
    /// key, and the last goes back to the first.
    fn hog(&mut self, stall: u32) {
        let [author, reader] = HOSTILE_MEMBERS;
        let key = format!("rec/r0/hogged/k{}", stall % (STALLS_IN_A_ROW - 1));
        let submission = self.world.put(author, &key, "held");
        let voters = Vec::from_iter(ShardId(0).replicas().take(OVERLAP - 1));
        self.offer(&submission, &voters);
        self.schedule(self.round_trip(), Action::Attack(Move::Await(reader, key.into(), voters)));
        if stall + 1 < STALLS_IN_A_ROW {
            let delay = self.plan.setup.timing.grace() + ms(100);
            self.schedule(delay, Action::Attack(Move::Hog(stall + 1)));
        }
    }

    pub(super) fn make_move(&mut self, next: Move) {
        match next {
            Move::Inquire(header) => {
                for replica in header.log_shard().replicas() {
                    let request = Request::Inquire { header: header.clone() };
                    self.world.send(raw(header.author()), replica, request);
                }
            }
            Move::Split(header) => {
                self.appeal(&header, header.log_shard());
                self.show_justifications(&header);
                self.meddle_in_fallback(&header);
                self.show_evidence(&header, header.log_shard());
            }
            Move::Conclude(header, confidants) => self.conclude(&header, &confidants),
            Move::Usurp(key) => {
                let shard = self.world.charter().locate(&key).expect("it is valid").shard;
                self.create(&key, shard.replicas().collect());
            }
            Move::Wipe(replica) => self.strike_disk(Fault::Wipe, replica, ms(0)),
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
        let submission = self.world.build(author, &Draft { reads, writes, ..Draft::default() });
        self.offer(&submission, &voters);
        let (header, mut delay) = (submission.header, ms(0));
        if voters.len() < OVERLAP && self.dice.chance(0.5) {
            delay = self.plan.setup.timing.grace() + ms(self.plan.skew_ms);
            self.schedule(delay, Action::Attack(Move::Inquire(header.clone())));
            delay += self.dice.up_to(self.plan.storm / 4);
        }
        for round in 1..=5 {
            let next = Move::Conclude(header.clone(), voters.clone());
            self.schedule(delay + round * self.round_trip(), Action::Attack(next));
        }
    }

    fn conclude(&mut self, header: &Header, confidants: &[ReplicaId]) {
        let (from, shard, decision) = (raw(header.author()), header.log_shard(), Decision::Commit);
        if self.world.outcome(header).is_none() {
            self.appeal(header, shard);
            for replica in shard.replicas() {
                let request = self.log_request(header, shard, decision, replica);
                self.world.send(from, replica, request);
            }
            return;
        }
        let evidence = self.world.confirmations(header, 0, decision);
        let request = Request::Decide { header: header.clone(), evidence };
        confidants.iter().for_each(|each| self.world.send(from, *each, request.clone()));
    }
}
