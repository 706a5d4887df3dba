//! A liar and an outage together: every shard loses an honest replica beside its liar, and does not
//! get it back until the other four have shown that they can do without it.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Draft, Key, Phase, ReplicaId};

use super::Run;
use super::faults::Fault;
use super::operations::NEWCOMER;
use super::paths::Path;
use crate::{Fate, World, ms};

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
        if self.dice.chance(0.25) {
            self.leave_a_lone_witness(victim);
        }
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

    /// The network has healed. The four must decide and seal everything, and serve new work.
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
        let has_sealed = |world: &World| four.iter().all(|it| world.health(*it).applied >= epoch);
        let has_sealed = self.world.run_within(CLEARED_WITHIN, has_sealed);
        assert!(has_sealed, "four make no progress:{}", self.world.survey());
        self.coverage.add(Path::FourDecided);
        self.world
            .run_until(|world| four.iter().all(|it| world.phase(*it) == Some(Phase::Serving)));
        self.commit_on_new_keys();
        self.world.heal();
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
