//! An attacker who sees every signature and MAC ever made, and holds the keys of all faulty parties.
//!
//! It assembles whatever it can for either decision, and shows it to some replicas whether or not
//! it is enough. So a quorum that is one too small is found by being offered one signature too few,
//! and one that need not be in step by being offered words from before and after a start.

use ledgerline_protocol::{
    Address, Certificate, Decision, Digest, Evidence, Header, Mac, Message, Peer, Relayed,
    RelayedAck, ReplicaId, Request, Round, Said, Seal, Seat, ShardId, Show, Signature, Signatures,
    Stamp, Statement, Step, TransactionId, Verdict,
};

use super::attack_scripts::Move;
use super::paths::Path;
use super::{Action, HOSTILE_MEMBERS, Run};
use crate::{ms, raw};

const FLOODED_STAMPS: usize = 1_200;

impl Run {
    pub(super) fn scheme(&mut self, victim: Option<ReplicaId>) {
        if let Some(victim) = victim {
            return self.question(victim);
        }
        self.coverage.add(Path::Scheme);
        match self.dice.within(1..=20) {
            1..=4 => return self.split_votes(),
            5..=6 => return self.commit_in_secret(),
            7 if self.dice.chance(0.1) => return self.flood_stamps(),
            8 => return self.ask_a_stranger(),
            _ => {}
        }
        let Some(header) = self.any_header() else { return };
        for _ in 0..self.dice.within(1..=3) {
            let shard = self.dice.pick(&header.shards().collect::<Vec<_>>());
            match self.dice.within(1..=9) {
                1 => self.replay_request(&header, shard),
                2..=5 => self.show_evidence(&header, shard),
                6..=8 => self.meddle_in_rounds(&header, shard),
                _ => self.meddle_in_sealing(shard),
            }
        }
    }

    /// Mostly an undecided transaction, and otherwise mostly a recent one.
    fn any_header(&mut self) -> Option<Header> {
        let (auditor, charter) = (&self.world.auditor, self.world.charter());
        let heard = auditor.cases_heard().rev();
        let mut headers: Vec<&Header> = heard.map(|case| &case.header).collect();
        headers.retain(|header| header.check(charter).is_ok());
        if self.dice.chance(0.7) {
            headers.sort_by_key(|header| auditor.outcome(header).is_some());
        }
        headers.truncate(self.dice.pick(&[1, 3, usize::MAX]));
        (!headers.is_empty()).then(|| self.dice.pick(&headers).clone())
    }

    /// The author if that is hostile, since an author may do more than others.
    fn accomplice(&self, header: &Header) -> Address {
        let is_hostile = HOSTILE_MEMBERS.contains(&header.author());
        raw(if is_hostile { header.author() } else { HOSTILE_MEMBERS[0] })
    }

    pub(super) fn some_of(&mut self, shard: ShardId) -> Vec<ReplicaId> {
        let share = self.dice.pick(&[0.3, 0.6, 1.0]);
        shard.replicas().filter(|_| self.dice.chance(share)).collect()
    }

    fn tell_some(&mut self, from: Address, shard: ShardId, message: impl Into<Message>) {
        let message = message.into();
        self.some_of(shard).into_iter().for_each(|it| self.world.send(from, it, message.clone()));
    }

    /// Invites a replica to contradict what it has lately said, and its peers to count both.
    fn question(&mut self, victim: ReplicaId) {
        let auditor = &self.world.auditor;
        let has_spoken = |header: &&Header| {
            header.touches(victim.shard)
                && auditor.said(header.stamp()).iter().any(|said| said.by.replica == victim)
        };
        let headers = auditor.cases().rev().map(|case| &case.header).filter(has_spoken);
        for header in Vec::from_iter(headers.take(4).cloned()) {
            let from = self.accomplice(&header);
            let part = self.world.auditor.case(&header).and_then(|it| it.parts.get(&victim.shard));
            let request = match (part.cloned(), self.dice.within(1..=3)) {
                (Some(part), 1) => Request::Prepare { header: header.clone(), part },
                (_, 2) => Request::Withdraw { header: header.clone() },
                _ => Request::Inquire { header: header.clone() },
            };
            self.world.send(from, victim, request);
            if let Some(liar) = self.world.faulty_replica(victim.shard) {
                let round = self.any_round(&header, victim.shard);
                self.world.show_votes(liar, &header, round, [victim]);
            }
            self.meddle_in_rounds(&header, victim.shard);
        }
    }

    fn replay_request(&mut self, header: &Header, shard: ShardId) {
        let part = self.world.auditor.case(header).and_then(|case| case.parts.get(&shard));
        let request = match part.cloned().filter(|_| self.dice.chance(0.6)) {
            Some(part) => Request::Prepare { header: header.clone(), part },
            None => Request::Inquire { header: header.clone() },
        };
        self.tell_some(self.accomplice(header), shard, request);
    }

    /// One that the shard has reached, or the next.
    fn any_round(&mut self, header: &Header, shard: ShardId) -> Round {
        let highest = self.world.highest_round(header, shard);
        let earlier = self.dice.within(0..=highest.into()) as Round;
        self.dice.pick(&[earlier, highest, highest, highest + 1])
    }

    /// All the signatures on `statement` that there are, and now and then some that should not count.
    fn signatures(&mut self, shard: ShardId, statement: Statement) -> Signatures {
        let all = self.world.certificate(shard, statement);
        match self.dice.within(1..=8) {
            1 => all.0.iter().chain(&all.0).take(Seat::all().count()).cloned().collect(),
            // Each seat's earliest or latest word, in step or not.
            2..=3 => {
                let words = self.world.auditor.signatures(shard, statement);
                let any = |usual: &Signature| {
                    let own = Vec::from_iter(words.iter().filter(|it| it.seat == usual.seat));
                    if own.is_empty() { usual.clone() } else { (*self.dice.pick(&own)).clone() }
                };
                all.0.iter().map(any).collect()
            }
            _ => all,
        }
    }

    /// The acks of a round, or else its votes in their place.
    fn verdict(&mut self, header: &Header, shard: ShardId, decision: Decision) -> Verdict {
        let (stamp, round) = (header.stamp(), self.world.best_round(header, shard, decision));
        let said = match self.dice.chance(0.15) {
            true => Statement::Vote { stamp, round },
            false => Statement::Ack { stamp, round },
        };
        Verdict { round, acks: self.signatures(shard, said) }
    }

    /// All the MACs on a round's acks that there are, and now and then some that should not count.
    fn relay(&mut self, header: &Header, shard: ShardId, round: Round, to: ReplicaId) -> Relayed {
        let mut relayed = self.world.relayed(header, shard, round, to);
        match self.dice.within(0..=11) {
            0..=1 => relayed.acks = relayed.acks.iter().take(3).flat_map(|ack| [*ack; 2]).collect(),
            2 => relayed = self.world.reflected(header, shard, round, to),
            3 => relayed.acks = self.world.relayed(header, shard, round ^ 1, to).acks,
            4..=5 => {
                let Some(&first) = relayed.acks.first() else { return relayed };
                let padded = |seat| {
                    let held = relayed.acks.iter().find(|ack| ack.seat == seat).copied();
                    held.unwrap_or(RelayedAck { seat, mac: Mac::default(), ..first })
                };
                relayed.acks = Seat::all().map(padded).collect();
            }
            _ => {}
        }
        relayed
    }

    pub(super) fn show_evidence(&mut self, header: &Header, shard: ShardId) {
        let (stamp, decision) = (header.stamp(), self.dice.pick(&Decision::BOTH));
        // A commit takes every shard's yes, so one is sometimes left out.
        let mut shards = Vec::from_iter(header.shards());
        if shards.len() > 1 && self.dice.chance(0.3) {
            shards.remove(self.dice.index(shards.len()));
        }
        if shards != [shard] && self.dice.chance(0.5) {
            shards.retain(|other| *other != shard);
            return self.relay_evidence(header, shard, &shards, decision);
        }
        let verdicts =
            Vec::from_iter(shards.iter().map(|&it| (it, self.verdict(header, it, decision))));
        let outcomes = self.signatures(shard, Statement::Outcome { stamp, decision });
        for evidence in
            [Evidence::Verdicts(verdicts), Evidence::Vouched { shard, decision, outcomes }]
        {
            let request = Request::Decide { header: header.clone(), evidence };
            self.tell_some(self.accomplice(header), shard, request);
        }
    }

    fn relay_evidence(&mut self, header: &Header, to: ShardId, of: &[ShardId], decision: Decision) {
        for replica in self.some_of(to) {
            let relay = |&shard: &ShardId| {
                self.relay(header, shard, self.world.best_round(header, shard, decision), replica)
            };
            let verdicts = of.iter().map(relay).collect();
            let request = Request::DecideRelayed { header: header.clone(), verdicts };
            self.world.send(self.accomplice(header), replica, request);
        }
    }

    /// Has the liar of a shard that a new transaction does not touch draw a no from it.
    fn ask_a_stranger(&mut self) {
        let key = self.any_key("rec");
        let header = self.world.put(HOSTILE_MEMBERS[0], key.as_str(), "framed").header;
        let strangers = self.world.charter().shards().filter(|it| !header.touches(*it));
        let Some(liar) = strangers.filter_map(|it| self.world.faulty_replica(it)).next() else {
            return;
        };
        self.world.back(liar, &header, 1, liar.peers());
        let timing = self.plan.setup.timing;
        let delay = timing.grace() + timing.skew() + 12 * self.round_trip() + ms(40);
        self.schedule(delay, Action::Attack(Move::Frame(header, liar.shard)));
    }

    /// Shows that no to the shard that it does touch, and asks what the outcome is.
    pub(super) fn frame(&mut self, header: &Header, stranger: ShardId) {
        if self.world.verdict(header, stranger).is_some() {
            self.coverage.add(Path::StrangersNo);
        }
        let verdict = self.world.acks_in(header, stranger, 1);
        let evidence = Evidence::Verdicts(vec![(stranger, verdict)]);
        let requests = [
            Request::Decide { header: header.clone(), evidence },
            Request::Inquire { header: header.clone() },
        ];
        for replica in header.replicas() {
            requests
                .iter()
                .for_each(|it| self.world.send(raw(header.author()), replica, it.clone()));
        }
    }

    /// Votes and acks both ways, and shows certificates and verdicts, each to some replicas only.
    pub(super) fn meddle_in_rounds(&mut self, header: &Header, shard: ShardId) {
        let Some(liar) = self.world.faulty_replica(shard) else { return };
        let stamp = header.stamp();
        for decision in Decision::BOTH {
            let round = self.any_round(header, shard) + self.dice.weighted(&[(9, 0), (1, 1_000)]);
            let said = self
                .dice
                .pick(&[Statement::Vote { stamp, round }, Statement::Ack { stamp, round }]);
            let hearers = self.some_of(shard);
            self.world.speak(liar, hearers, [said]);

            let round = self.any_round(header, shard);
            let quorum = match self.dice.chance(0.7) {
                true => {
                    let votes = self.signatures(shard, Statement::Vote { stamp, round });
                    Show::Certificate(Certificate { round, votes })
                }
                false => Show::Verdict(self.verdict(header, shard, decision)),
            };
            self.tell_some(liar.into(), shard, Peer::Show { stamp, quorum });
        }
    }

    /// Votes on more stamps than a peer's budget allows, none of which has a header.
    fn flood_stamps(&mut self) {
        let shard = self.any_replica().shard;
        let Some(liar) = self.world.faulty_replica(shard) else { return };
        self.coverage.add(Path::StampFlood);
        let (ts, round) = (self.world.now(), self.dice.pick(&[0, 1]));
        let vote = |_| {
            let stamp = Stamp { ts, id: TransactionId(Digest(self.dice.bytes())) };
            Said { stamp, round, step: Step::Vote, reason: None, is_held: false, is_repeat: true }
        };
        let batch = self.world.batch_of(liar, (0..FLOODED_STAMPS).map(vote).collect());
        self.tell_some(liar.into(), shard, batch);
    }

    /// Backs some replica's latest report, and passes it off as a seal.
    fn meddle_in_sealing(&mut self, shard: ShardId) {
        let Some(liar) = self.world.faulty_replica(shard) else { return };
        let reporter = self.dice.pick(&shard.replicas().collect::<Vec<_>>());
        let mut said = self.world.statements(reporter).iter().rev().map(|signed| signed.statement);
        let Some(statement @ Statement::Report(report)) =
            said.find(|statement| matches!(statement, Statement::Report(_)))
        else {
            return;
        };
        let seal = Seal { report, signatures: self.signatures(shard, statement) };
        self.tell_some(liar.into(), shard, Peer::Report(self.world.sign(liar, statement)));
        self.tell_some(liar.into(), shard, Peer::Seal(seal));
    }
}
