//! Attacks that leave four honest replicas at three votes against one, with nothing to spare. Any flaw
//! in what follows then stops the seals for good, which no fifth replica hides.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, Draft, Header, Key, Peer, Phase, ReplicaId, Request, Statement, Submission,
    Timestamp, Write,
};

use super::operations::NEWCOMER;
use super::paths::Path;
use super::{HOSTILE_MEMBERS, Run};
use crate::{World, ms, raw};

impl Run {
    /// Has a transaction decided with the traitor's help, tells just one replica, and bars the late vote
    /// with a later write. The `victim` is the second objector, and is about to go out.
    pub(super) fn leave_a_lone_witness(&mut self, victim: ReplicaId) {
        let Some((traitor, _)) = self.traitor(victim.shard) else { return };
        let [a, b, c, objector] = self.other_four(traitor, victim);
        let (key, timing) = (self.key_of_its_own(victim), self.plan.setup.timing);
        let ts = self.world.now() - timing.grace() - ms(1);
        let first = self.deletion(&key, ts);
        self.offer(&first, &[a, b, c]);
        let inquire = Request::Inquire { header: first.header.clone() };
        self.tell_and_wait(&first.header, &[objector, victim], inquire);

        let deciders = self.dice.pick(&[[a, b, c], [a, b, victim], [a, objector, victim]]);
        let decision = self.dice.pick(&Decision::BOTH);
        self.decide_among(&first.header, decision, traitor, &deciders);
        let second = self.deletion(&key, self.world.now());
        self.offer(&second, &[a, objector, victim]);
        self.world.run_for(self.witnessed_round_trip());
        self.decide_among(&second.header, Decision::Commit, traitor, &[objector, a, b, c]);
        if [first, second].iter().all(|it| self.world.outcome(&it.header).is_some()) {
            self.coverage.add(Path::LoneWitness);
        }
    }

    /// No one else hears their acks, and only the first of them is told the outcome.
    pub(super) fn decide_among(
        &mut self,
        header: &Header,
        decision: Decision,
        traitor: ReplicaId,
        deciders: &[ReplicaId],
    ) {
        let (stamp, hearers) = (header.stamp(), deciders.to_vec());
        let loss = self.world.drop_if(move |packet| {
            matches!(packet.peer(), Some(Peer::Ack { header, .. }) if header.stamp() == stamp)
                && !hearers.iter().any(|it| packet.is_to(*it))
        });
        let signed = self.world.sign(traitor, Statement::Ack { stamp, view: 0, decision });
        let ack = Peer::Ack { header: header.clone(), signed };
        deciders.iter().for_each(|to| self.world.send(traitor, *to, ack.clone()));
        let justification = self.world.justification(header, traitor.shard, decision);
        let log = Request::Log { header: header.clone(), justification };
        self.tell_and_wait(header, deciders, log);
        self.world.run_for(self.witnessed_round_trip());
        self.world.lift(loss);
        let evidence = self.world.confirmations(header, 0, decision);
        let decide = Request::Decide { header: header.clone(), evidence };
        self.tell_and_wait(header, &deciders[..1], decide);
    }

    /// Replaces a healthy replica beside a traitor that sends only heartbeats. Hostile members write
    /// either side of the change, and at its very first moment. Then one more replica goes out.
    pub(super) fn race_a_successor(&mut self) {
        let seat = self.any_replica();
        let Some((traitor, _)) = self.traitor(seat.shard) else { return };
        if traitor == seat || !self.world.is_faulty(traitor) {
            return;
        }
        let Some(begins) = self.replace_slowest(seat) else { return };
        let [a, b, objector, victim] = self.other_four(traitor, seat);
        self.world.drop_if(move |packet| packet.is_from(traitor) && !packet.is_heartbeat());
        self.world.run_for(begins.since(self.world.now()));
        let key = self.key_of_its_own(seat);
        let [old, new] = [begins - ms(1), begins].map(|ts| self.deletion(&key, ts));
        self.offer(&old, &[seat, a, b]);
        self.offer(&new, &[objector, victim]);
        self.world.run_until(|world| world.is_seated(seat));

        self.world.drop_if(move |packet| packet.is_to(victim) && packet.request().is_some());
        let first = self.deletion(&self.key_of_its_own(victim), begins);
        self.offer(&first, &[a, b]);
        let end = self.world.now() + ms(30_000);
        while self.world.phase(seat) != Some(Phase::Serving) {
            assert!(self.world.now() < end, "a successor does not serve:{}", self.world.survey());
            self.world.run_for(ms(1));
        }
        self.offer(&first, &[seat]);
        self.world.run_for(self.witnessed_round_trip());
        if self.world.vote(seat, &first.header) == Some(Decision::Commit) {
            self.coverage.add(Path::SuccessorsFirstMoment);
            self.world.crash(victim);
        }
        self.world.run_until_sealed(begins);
        self.world.settle();
    }

    /// Says when the replacement takes effect, if it commits. That seat's clock is as far behind as the
    /// charter allows, so that the successor's first epoch stays open for as long as can be.
    fn replace_slowest(&mut self, seat: ReplicaId) -> Option<Timestamp> {
        let timing = self.plan.setup.timing;
        self.world.set_clock(seat, self.plan.skew_ms as i64 - i64::from(timing.skew_ms));
        self.world.run_for(timing.skew());
        let mut terms = self.world.next_terms(self.world.now() + timing.horizon());
        World::replace_in(&mut terms, seat);
        let (version, ts) = (terms.version, self.world.aim(NEWCOMER, 0));
        let change = self.world.propose(terms).submission(NEWCOMER, ts);
        let is_saved = matches!(self.world.commit(&change), Done::Committed { .. });
        self.world.run_until(|world| !is_saved || world.charter().version() == version);
        is_saved.then(|| self.world.charter().begins())
    }

    /// In any order.
    pub(super) fn other_four(&mut self, traitor: ReplicaId, other: ReplicaId) -> [ReplicaId; 4] {
        let mut four = Vec::from_iter(traitor.peers().filter(|it| *it != other));
        four.rotate_left(self.dice.index(4));
        four.try_into().expect("they are two of six")
    }

    fn key_of_its_own(&self, replica: ReplicaId) -> Key {
        format!("rec/r{}/wedged/k{}", replica.shard.0, replica.seat.index()).into()
    }

    fn deletion(&mut self, key: &Key, ts: Timestamp) -> Submission {
        let draft = Draft { writes: [(key.clone(), Write::Delete)].into(), ..Draft::default() };
        self.world.build_at(self.dice.pick(&HOSTILE_MEMBERS), &draft, ts)
    }

    /// A vote, an ack or a confirmation waits for its witnesses first.
    fn witnessed_round_trip(&self) -> Duration {
        2 * self.round_trip()
    }

    fn tell_and_wait(&mut self, header: &Header, replicas: &[ReplicaId], request: Request) {
        replicas.iter().for_each(|to| self.world.send(raw(header.author()), *to, request.clone()));
        self.world.run_for(self.witnessed_round_trip());
    }
}
