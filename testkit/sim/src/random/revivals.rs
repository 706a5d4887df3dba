//! Three disks of one shard are lost at once, and its operators revive it from the other three.
//!
//! The witnesses are honest, so nothing may be lost, and no check may say that anything is.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Phase, ReplicaId, ShardId};
use ledgerline_replica::{Awaited, Concern, Revival, Witnesses};

use super::growth::MOST_SHARDS;
use super::paths::Path;
use super::plan::Traitor;
use super::{HONEST_MEMBERS, Run};
use crate::{World, ms};

const SHARE_OF_RUNS: f64 = 0.08;

const LOOK_EVERY: Duration = ms(250);
const REVIVED_WITHIN: Duration = ms(90_000);

impl Run {
    pub(super) fn lose_three_disks(&mut self) {
        if !self.dice.chance(if self.splits() { 4.0 * SHARE_OF_RUNS } else { SHARE_OF_RUNS }) {
            return;
        }
        self.plan.is_fair = false;
        let mut shard = self.any_replica().shard;
        if self.splits() && self.dice.chance(0.6) {
            shard = self.begin_a_split(shard);
        }
        let Some([witnesses, lost]) = self.draw_witnesses(shard) else { return };
        if self.world.faulty_replica(shard).is_none() && !self.splits() && self.dice.chance(0.2) {
            self.rotate(lost[0]).into_iter().for_each(|begins| self.run_to_about(begins));
        }
        self.coverage.add(Path::ThreeDisksLost);
        let laggards = self.dice.pick(&[0, 0, 1, 2]);
        self.work_without(&witnesses[..laggards]);
        self.lead_in();
        for victim in lost {
            self.lose_or_restore(victim);
        }
        let outage = self.dice.pick(&[ms(1), ms(500), ms(8_000)]);
        self.run_agenda(outage);
        self.end_storm();
        let named = Witnesses::new(witnesses.map(|it| it.seat)).expect("they differ");
        let stay_up = laggards < 2 && self.dice.chance(0.3);
        for replica in witnesses.into_iter().filter(|_| !stay_up).chain(lost) {
            self.world.mark_for_revival(replica, named, false);
        }
        self.revive(shard, named);
        self.finish_operations();
        self.world.settle();
    }

    /// Runs to about the child's birth, and names one of the halves.
    fn begin_a_split(&mut self, parent: ShardId) -> ShardId {
        if self.world.charter().shards().len() == MOST_SHARDS {
            return parent;
        }
        let mut terms = self.world.next_terms(self.world.now() + self.plan.setup.timing.horizon());
        let child = World::split_in(&mut terms, parent);
        let (version, begins) = (terms.version, terms.begins());
        let ts = self.world.aim(HONEST_MEMBERS[0], 0);
        let change = self.world.propose(terms).submission(HONEST_MEMBERS[0], ts);
        if !matches!(self.world.commit(&change), Done::Committed { .. }) {
            return parent;
        }
        self.world.run_until(|world| world.charter().version() == version);
        self.attend_births();
        self.run_to_about(begins);
        self.dice.pick(&[parent, child])
    }

    /// The witnesses, and the rest. A traitor is among the rest. So is a replica that is soon to be replaced, whose log
    /// would be a fourth that is lost.
    fn draw_witnesses(&mut self, shard: ShardId) -> Option<[[ReplicaId; 3]; 2]> {
        if matches!(self.traitor(shard), Some((_, Traitor::Twins))) {
            return None;
        }
        let mut cast = Vec::from_iter(shard.replicas());
        let is_unfit = |it| self.world.is_faulty(it) || self.world.has_successor(it);
        cast.sort_by_cached_key(|it| (is_unfit(*it), self.dice.seed()));
        Some([0, 3].map(|first| std::array::from_fn(|place| cast[first + place])))
    }

    fn work_without(&mut self, laggards: &[ReplicaId]) {
        for laggard in laggards {
            match self.dice.chance(0.5) {
                true => self.world.crash_untidily(*laggard),
                false => drop(self.world.isolate(*laggard)),
            }
        }
        for _ in 0..self.dice.within(0..=4) {
            self.burst();
            let pause = self.dice.up_to(ms(2_000));
            self.run_agenda(pause);
        }
    }

    fn lose_or_restore(&mut self, victim: ReplicaId) {
        match self.dice.within(1..=4) {
            1 => self.world.damage_log(victim),
            2 => {
                let backup = self.any_backup(victim);
                self.world.restore(victim, &backup);
            }
            _ => self.world.wipe(victim),
        }
    }

    /// Operators start their replicas in any order, and mark again whichever has lost its mark before all have started.
    /// They force a revival only past witnesses that lag, or a traitor that claims a sound log.
    fn revive(&mut self, shard: ShardId, witnesses: Witnesses) {
        let deadline = self.world.now() + REVIVED_WITHIN;
        let is_waiting = |world: &World, it: ReplicaId| {
            !world.is_faulty(it)
                && matches!(world.phase(it), None | Some(Phase::Starting | Phase::Rejoining))
        };
        let mut crashes = self.dice.pick(&[0, 0, 2]);
        while shard.replicas().any(|it| is_waiting(&self.world, it)) {
            assert!(self.world.now() < deadline, "it is never revived:{}", self.world.survey());
            for replica in shard.replicas() {
                if !self.world.is_running(replica) {
                    if self.dice.chance(0.4) {
                        self.world.start(replica);
                    }
                } else if crashes > 0 && self.dice.chance(0.03) {
                    crashes -= 1;
                    self.world.crash_untidily(replica);
                } else if is_waiting(&self.world, replica) {
                    self.attend_revival(replica, witnesses);
                }
            }
            self.run_agenda(LOOK_EVERY);
        }
    }

    fn attend_revival(&mut self, replica: ReplicaId, witnesses: Witnesses) {
        let is_forced = match self.world.instance(replica).revival() {
            Some(Revival::Waiting(Awaited::Bystander(seat)))
                if self.world.is_faulty(replica.shard.replica(*seat)) =>
            {
                true
            }
            Some(Revival::Waiting(_)) => return,
            Some(Revival::Refused(concerns)) => {
                let is_fair = matches!(concerns[..], [Concern::Laggards(_)]);
                assert!(is_fair, "{replica} accuses honest witnesses: {concerns:?}");
                self.coverage.add(Path::RevivalForced);
                true
            }
            _ => false,
        };
        self.world.mark_for_revival(replica, witnesses, is_forced);
    }
}
