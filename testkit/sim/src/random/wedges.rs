//! Attacks that leave four honest replicas with their votes split, with nothing to spare. Any flaw
//! in what follows then stops the seals for good, which no fifth replica hides.

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Decision, Draft, Header, Key, Phase, ReplicaId, Request, Submission, Timestamp, Write,
};

use super::operations::NEWCOMER;
use super::paths::Path;
use super::{Action, HOSTILE_MEMBERS, Run};
use crate::{World, ms, raw};

impl Run {
    /// Has a transaction decided with the traitor's help, where just one of the four that will be left knows
    /// it, and another has given that round up. The `victim` is about to go out.
    pub(super) fn leave_a_lone_witness(&mut self, victim: ReplicaId) {
        let Some((traitor, _)) = self.traitor(victim.shard) else { return };
        let [a, b, c, d] = self.other_four(traitor, victim);
        let (key, decision) = (self.key_of_its_own(victim), self.dice.pick(&Decision::BOTH));
        let ts = self.world.now() - ms(self.plan.skew_ms);
        let submission = self.deletion(&key, ts);
        let (header, stamp) = (&submission.header, submission.header.stamp());
        let secrecy = self.world.withhold(move |_, claim| claim.stamp() == Some(stamp));
        let (holders, objectors) = match decision {
            Decision::Commit => (vec![a, b, victim], vec![c, d]),
            Decision::Abort => (vec![c, d], vec![a, b, victim]),
        };
        self.offer(&submission, &holders);
        self.tell_and_wait(header, &objectors, Request::Withdraw { header: header.clone() });

        let deciders = self.world.decide_among(header, decision, traitor, &[a, b, victim]);
        if self.world.outcome(header) == Some(decision) {
            self.coverage.add(Path::LoneWitness);
            self.world.announce(header, decision, [a]);
        }
        // Long enough, at times, for the one that knows to spill it.
        let longest = self.dice.pick(&[ms(0), ms(100), self.plan.storm]);
        let delay = self.dice.up_to(if self.plan.is_fair { ms(0) } else { longest });
        [secrecy, deciders].into_iter().for_each(|rule| self.schedule(delay, Action::Lift(rule)));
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
        self.world.only_heartbeats(move |packet| packet.is_from(traitor));
        self.world.run_for(begins.since(self.world.now()));
        let key = self.key_of_its_own(seat);
        let [old, new] = [begins - ms(1), begins].map(|ts| self.deletion(&key, ts));
        self.offer(&old, &[seat, a, b]);
        self.offer(&new, &[objector, victim]);
        self.world.run_until(|world| world.is_seated(seat));

        // Its epoch cannot be sealed without the successor, which is fenced for that time.
        let fenced = self.deletion(&self.key_of_its_own(victim), self.world.now());
        let stalled = self.world.stall(&fenced, [a, b, victim]);
        let serves =
            self.world.run_within(ms(30_000), |world| world.phase(seat) == Some(Phase::Serving));
        assert!(serves, "a successor does not serve:{}", self.world.survey());
        if self.world.outcome(&fenced.header).is_none() {
            self.coverage.add(Path::SuccessorsFirstMoment);
        }
        self.world.crash(victim);
        self.world.lift(stalled);
        self.world.run_until_sealed(fenced.header.ts());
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
        format!("rec/{}/k{}", self.world.group_in(replica.shard, "wedged"), replica.seat.index())
            .into()
    }

    fn deletion(&mut self, key: &Key, ts: Timestamp) -> Submission {
        let draft = Draft { writes: [(key.clone(), Write::Delete)].into(), ..Draft::default() };
        self.world.build_at(self.dice.pick(&HOSTILE_MEMBERS), &draft, ts)
    }

    fn tell_and_wait(&mut self, header: &Header, replicas: &[ReplicaId], request: Request) {
        replicas.iter().for_each(|to| self.world.send(raw(header.author()), *to, request.clone()));
        self.world.run_for(2 * self.world.hop());
    }
}
