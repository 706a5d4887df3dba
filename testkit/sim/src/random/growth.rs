//! Regions that are opened, and shards that are split, in the middle of a storm.

use ledgerline_protocol::{Draft, Header, ReplicaId, Request, ShardId};

use super::faults::Fault;
use super::paths::Path;
use super::plan::{self, Traitor};
use super::{Action, HOSTILE_MEMBERS, Run};
use crate::{World, ms, raw, replica};

/// Every seed from this one on has shards added.
pub const FIRST_GROWING_SEED: u64 = 2_000_000_000_000;

/// From this one on, most of those are children.
pub const FIRST_SPLITTING_SEED: u64 = 3_000_000_000_000;

pub(super) const MOST_SHARDS: usize = 5;

impl Run {
    /// A storm of its own, which lasts until the youngest shard has been sealing for a while.
    pub(super) fn storm_through_births(&mut self) {
        if self.plan.setup.seed < FIRST_GROWING_SEED {
            return;
        }
        if self.may_strike_freely() && self.dice.chance(0.3) {
            self.coverage.add(Path::DownThroughABirth);
            let absent = self.any_replica();
            self.world.crash(absent);
        }
        if self.splits() && self.may_strike_freely() {
            self.world.seed_crashes = self.dice.pick(&[0.0, 0.1, 0.4]);
        }
        for _ in 0..self.dice.within(1..=3) {
            self.lead_in();
            let timing = self.plan.setup.timing;
            let mut terms = self.world.next_terms(self.world.now() + timing.horizon());
            for _ in (terms.shards.len()..MOST_SHARDS).take(self.dice.pick(&[1, 1, 1, 2])) {
                match self.splits() && self.dice.chance(0.85) {
                    true => World::split_in(&mut terms, self.any_replica().shard),
                    false => World::open_in(&mut terms),
                };
            }
            let until_then = terms.begins().since(self.world.now());
            self.submit_change(terms);
            let afterwards = self.dice.up_to(2 * (timing.close_after() + timing.epoch()));
            self.run_agenda(until_then + afterwards);
        }
        self.schedule_storm();
        self.schedule_changes();
        self.run_agenda(self.plan.storm);
    }

    pub(super) fn splits(&self) -> bool {
        self.plan.setup.seed >= FIRST_SPLITTING_SEED
    }

    /// A parent's traitor has the same seat in its child, and a corrupt store is passed on too.
    fn traitor_of_newborn(&mut self, shard: ShardId) -> Option<(ReplicaId, Traitor)> {
        let drawn = plan::traitor(&mut self.dice, shard.0);
        let Some(parent) = self.world.charter().terms().parent_of(shard) else { return drawn };
        match self.traitor(parent) {
            Some((seat, Traitor::WildClock)) => {
                Some((shard.replica(seat.seat), Traitor::WildClock))
            }
            Some((seat, kind)) => {
                let other = drawn.map(|it| it.1).filter(|it| matches!(it, Traitor::Liar(_)));
                Some((shard.replica(seat.seat), other.unwrap_or(kind)))
            }
            None => drawn.filter(|_| !self.plan.kinds_of_fault.contains(&Fault::CorruptStore)),
        }
    }

    fn may_strike_freely(&self) -> bool {
        !self.plan.is_fair && self.plan.out.is_empty()
    }

    /// Gives each shard whose link has just been proved its traitor, and work and faults around its birth.
    pub(super) fn attend_births(&mut self) {
        let charter = self.world.charter().clone();
        for shard in charter.shards().skip(self.plan.traitors.len()) {
            let is_child = charter.ancestor_of(shard) != shard;
            self.coverage.add(if is_child { Path::ShardSplit } else { Path::RegionOpened });
            if self.is_calm {
                self.plan
                    .traitors
                    .push(self.world.faulty_replica(shard).map(|it| (it, Traitor::Sleeper)));
                continue;
            }
            let traitor = self.traitor_of_newborn(shard);
            // Twins would be founded with the newest key, which may be a successor's by now.
            self.plan.traitors.push(traitor.filter(|it| {
                it.1 != Traitor::Twins || charter.terms().newborn().any(|it| it == shard)
            }));
            self.traitor(shard).into_iter().for_each(|it| self.enlist(it));
            for replica in shard.replicas() {
                let offset_ms = self.tame_offset_ms();
                self.world.set_clock(replica, offset_ms);
            }
            self.back_up(shard);
            if self.may_strike_freely() && self.dice.chance(0.3) {
                self.coverage.add(Path::DownThroughABirth);
                self.world.crash(replica(shard.0, self.dice.seed()));
            }
            HOSTILE_MEMBERS.into_iter().for_each(|member| self.world.inform(member));
            let (timing, until_then) =
                (charter.timing(), charter.born_at(shard).since(self.world.now()));
            for spread in [ms(100), ms(100), timing.close_after(), 3 * timing.close_after()] {
                let [work, fault] =
                    [(); 2].map(|()| (until_then + self.dice.up_to(spread)).saturating_sub(ms(40)));
                self.schedule(work, Action::Burst);
                self.schedule(work, Action::Forestall(shard));
                if self.dice.chance(0.4) {
                    self.schedule(fault, Action::Fault);
                }
            }
        }
    }

    /// Sends a transaction that names `shard`, and is stamped just before its birth.
    pub(super) fn forestall(&mut self, shard: ShardId) {
        let (author, charter) = (HOSTILE_MEMBERS[0], self.world.charter().clone());
        let ts = charter.born_at(shard) - ms(1);
        let draft =
            Draft { writes: [(self.any_key("rec"), self.any_put())].into(), ..Draft::default() };
        let honest = self.world.build_at(author, &draft, ts);
        let (home, part) = honest.parts[0].clone();
        let parts = vec![(home, part.digest()), (shard, part.digest())];
        let header = Header::new(charter.name_at(ts), author, ts, parts, honest.header.shared());
        for to in header.replicas() {
            let prepare = Request::Prepare { header: header.clone(), part: part.clone() };
            self.world.send(raw(author), to, prepare);
        }
    }
}
