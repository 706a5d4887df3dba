//! A liar and an outage together: every shard loses an honest replica beside its liar, and does not
//! get it back until the other four have shown that they can do without it.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Decision, Draft, Header, Key, Phase, ReplicaId, Request, Stranded};

use super::faults::Fault;
use super::operations::NEWCOMER;
use super::paths::Path;
use super::{HOSTILE_MEMBERS, Run};
use crate::auditor::Excuse;
use crate::{Fate, World, ms, raw};

/// How long four get, after the storm, to decide and seal all that it has left.
const CLEARED_WITHIN: Duration = Duration::from_secs(30);

impl Run {
    /// The replicas that are neither liars nor out.
    fn four_of_each(&self) -> Vec<ReplicaId> {
        let replicas = self.world.charter().replicas();
        replicas.filter(|it| !self.world.is_faulty(*it) && !self.plan.out.contains(it)).collect()
    }

    /// Strikes without warning, while something is in flight.
    pub(super) fn put_out(&mut self, victim: ReplicaId) {
        self.coverage.add(Path::LastingOutage);
        self.lead_in();
        match self.dice.within(1..=5) {
            1 => self.world.crash_untidily(victim),
            2 => self.world.pause(victim),
            3 => drop(self.world.isolate(victim)),
            4 => drop(self.world.rule(move |packet| match packet.is_from(victim) {
                true => Fate::Delay(ms(200)),
                false => Fate::Pass,
            })),
            _ => self.strike_disk(Fault::Wipe, victim, ms(10)),
        }
    }

    /// Whether the four have an excuse for leaving this undecided.
    pub(super) fn waits_for_a_fifth(&self, header: &Header) -> bool {
        !self.plan.out.is_empty()
            && self.world.auditor.excuse(header, &self.four_of_each()).is_some()
    }

    /// The network has healed. The four must decide and seal everything that has no excuse, and must
    /// serve new work on other keys in any case.
    pub(super) fn carry_on_with_four(&mut self) {
        let four = self.four_of_each();
        for victim in self.plan.out.clone() {
            self.world.crash(victim);
            if let Some((liar, _)) = self.traitor(victim.shard).filter(|_| self.dice.chance(0.7)) {
                self.world.isolate(liar);
            }
        }
        self.finish_operations();
        let charter = self.world.charter().clone();
        let epoch = charter.epoch_of(self.world.now() + 2 * charter.timing().horizon());
        let end = self.world.now() + CLEARED_WITHIN;
        let excuses = loop {
            self.world.run_for(ms(100));
            let has_closed = |it: &ReplicaId| self.world.health(*it).closed >= epoch;
            if !four.iter().all(has_closed) {
                assert!(self.world.now() < end, "four do not close:{}", self.world.survey());
            } else if four.iter().all(|it| self.world.health(*it).applied >= epoch) {
                break Vec::new();
            } else if let Some(excuses) = self.excuses(&four) {
                break excuses;
            } else {
                assert!(self.world.now() < end, "four make no progress:{}", self.world.survey());
            }
        };
        if excuses.is_empty() {
            self.coverage.add(Path::FourDecided);
        } else if excuses.contains(&Excuse::Tie) {
            self.coverage.add(Path::Tie);
        }
        let is_serving =
            |world: &World| four.iter().all(|it| world.phase(*it) == Some(Phase::Serving));
        // A change to the charter that waits for a fifth leaves everyone in doubt.
        let stranded = |it: &ReplicaId| self.world.health(*it).stranded;
        if !four.iter().flat_map(stranded).any(|it| it.header.changes_charter()) {
            self.world.run_until(is_serving);
            self.commit_on_new_keys();
        }
        self.world.heal();
    }

    /// Whether a traitor has voted for both of two rivals, of which one has committed and the other is
    /// tied, beside a replica that has lost its vote. Only the operators' waiver can then end the tie.
    pub(super) fn has_tied_for_good(&mut self, traitor: ReplicaId) -> bool {
        let Some(trouble) = self.disks[usize::from(traitor.shard.0)] else { return false };
        let four = Vec::from_iter(traitor.peers().filter(|it| *it != trouble.replica));
        let epoch = self.world.charter().epoch_of(self.world.now() + ms(1_000));
        let has_sealed = |world: &World| four.iter().any(|it| world.health(*it).applied >= epoch);
        if !self.world.is_faulty(traitor) || self.world.run_within(CLEARED_WITHIN, has_sealed) {
            return false;
        }
        let mut stranded = four.iter().flat_map(|it| self.world.health(*it).stranded);
        stranded.any(|Stranded { header, .. }| {
            header.ts() <= self.world.health(trouble.replica).fence
                && self.world.vote(traitor, &header) == Some(Decision::Commit)
                && self.world.auditor.has_committed_rival(&header, traitor.shard)
                && self.world.auditor.excuse(&header, &four) == Some(Excuse::Tie)
        })
    }

    /// The excuse of each stranded transaction, if there are some and all have one.
    fn excuses(&mut self, four: &[ReplicaId]) -> Option<Vec<Excuse>> {
        let stranded = four.iter().flat_map(|it| self.world.health(*it).stranded);
        let excuses = stranded.map(|it| self.world.auditor.excuse(&it.header, four));
        let excuses: Option<Vec<Excuse>> = excuses.collect();
        if excuses.is_none() && self.dice.chance(0.02) {
            self.ask_for_outcomes(four);
        }
        excuses.filter(|excuses| !excuses.is_empty())
    }

    /// The auditor knows who has learned an outcome only from those who sign it.
    fn ask_for_outcomes(&mut self, four: &[ReplicaId]) {
        let committed = self.world.auditor.cases().filter(|case| case.is_committed());
        for header in Vec::from_iter(committed.map(|case| case.header.clone())) {
            for replica in four.iter().filter(|it| header.touches(it.shard)) {
                let request = Request::Inquire { header: header.clone() };
                self.world.send(raw(HOSTILE_MEMBERS[0]), *replica, request);
            }
        }
    }

    fn commit_on_new_keys(&mut self) {
        let mut draft = Draft::default();
        for shard in 0..self.plan.setup.shards {
            let key = Key::from(format!("rec/r{shard}/four/k"));
            draft.reads.insert(key.clone(), self.world.get(NEWCOMER, key.clone()).version());
            draft.writes.insert(key, self.any_put());
        }
        let is_saved = (0..3).any(|attempt| {
            let ts = self.world.aim(NEWCOMER, attempt);
            let submission = self.world.build_at(NEWCOMER, &draft, ts);
            matches!(self.world.commit(&submission), Done::Committed { proof: Some(_), .. })
        });
        assert!(is_saved, "four cannot commit:{}", self.world.survey());
    }
}
