//! Disks that are lost, damaged, put back or copied. A shard has one such at a time, beside its traitor.
//! The next may fail as soon as the last one's replica serves again.

use std::time::Duration;

use ledgerline_protocol::{Message, Peer, Phase, ReplicaId, Selection, ShardId};

use super::faults::Fault;
use super::paths::Path;
use super::plan::{Cargo, Traitor};
use super::{Action, Run};
use crate::{DiskImage, Fate, ms};

/// A disk that loses this much is sure to lack a position that its peers have logged.
pub const ROLLBACK: Duration = ms(1_600);

/// How often a disk that is next in turn looks whether the last one is over.
const LOOK_EVERY: Duration = ms(5);

/// A copy of a replica's disk, which may be put back at any later time.
pub struct Backup {
    replica: ReplicaId,
    /// The version of the charter that it was installed with. A successor would refuse another key's folder.
    installed: u32,
    image: DiskImage,
}

impl Run {
    /// Each of the first shard's disks is short in its own way, until its replica or the storm ends.
    pub(super) fn fill_disks(&mut self) {
        for replica in ShardId(0).replicas() {
            match self.dice.within(0..=5) {
                0 => self.world.leave_only_the_reserve(replica),
                1 => self.world.leave_room(replica, 0),
                2 => self.world.leave_only_slack(replica, 4 << 20),
                3 => self.world.leave_only_slack(replica, 0),
                _ => {}
            }
        }
    }

    /// Copies the disks of a shard.
    pub(super) fn back_up(&mut self, shard: ShardId) {
        for replica in shard.replicas() {
            let installed = self.world.installed_version(replica);
            self.backups.push(Backup { replica, installed, image: self.world.disk_image(replica) });
        }
    }

    /// Any that was ever taken of `replica`, or else its disk as it is.
    pub(super) fn any_backup(&mut self, replica: ReplicaId) -> DiskImage {
        let own = (replica, self.world.installed_version(replica));
        let own =
            Vec::from_iter(self.backups.iter().filter(|it| (it.replica, it.installed) == own));
        match own.is_empty() {
            true => self.world.disk_image(replica),
            false => self.dice.pick(&own).image.clone(),
        }
    }

    /// The replica of `preferred`'s shard whose disk may fail now, if any.
    fn disk_victim(&mut self, preferred: ReplicaId) -> Option<ReplicaId> {
        match self.traitor(preferred.shard) {
            Some((_, Traitor::Twins)) => return None,
            Some((traitor, _)) if traitor == preferred => return None,
            _ => {}
        }
        let line_of = |replica: &ReplicaId| self.world.charter().ancestor_of(replica.shard);
        let mut kin =
            self.world.charter().replicas().filter(|it| line_of(it) == line_of(&preferred));
        // A corrupt row passes to a child, and is its one bad disk too.
        if self.splits() && kin.any(|it| self.world.is_tainted(it)) {
            return None;
        }
        let troubled = self.troubled[usize::from(preferred.shard.0)];
        Some(troubled.filter(|it| !self.has_recovered(*it)).unwrap_or(preferred))
    }

    pub(super) fn has_recovered(&self, replica: ReplicaId) -> bool {
        self.world.phase(replica) == Some(Phase::Serving)
            && self.world.is_newest_start(replica)
            && !self.world.has_copy(replica)
            && !self.world.is_tainted(replica)
            && !self.world.has_failed_store(replica)
    }

    pub(super) fn strike_disk(&mut self, fault: Fault, preferred: ReplicaId, outage: Duration) {
        let Some(victim) = self.disk_victim(preferred) else { return };
        let path = match fault {
            Fault::RollBack if self.dice.chance(0.5) => {
                let image = self.any_backup(victim);
                return self.roll_back(victim, image, Path::RollBackFar);
            }
            Fault::RollBack => {
                let installed = self.world.installed_version(victim);
                let image = self.world.disk_image(victim);
                let backup = Box::new(Backup { replica: victim, installed, image });
                let delay = match self.dice.within(1..=4) {
                    1 => self.dice.up_to(ms(30)),
                    2 => self.dice.up_to(ROLLBACK),
                    _ => ROLLBACK + self.dice.up_to(ms(500)),
                };
                return self.schedule(delay, Action::RollBack(backup));
            }
            Fault::Copy if self.world.has_copy(victim) => return,
            Fault::Copy => {
                self.start_copy(victim);
                Path::Copy
            }
            Fault::Wipe => {
                self.world.wipe(victim);
                Path::Wipe
            }
            Fault::DamageLog => {
                self.world.damage_log(victim);
                Path::DamagedLog
            }
            Fault::DamageStore => {
                self.world.damage_store_in_use(victim);
                Path::DamagedStore
            }
            // A replica that serves a corrupt value is its shard's one liar.
            _ if self.traitor(victim.shard).is_none() && self.world.corrupt_store(victim) => {
                Path::CorruptStore
            }
            _ => return self.serve_old_rows(victim),
        };
        self.disk_failed(victim, path, outage);
    }

    /// Half of the time neither process is told of the other, so that both go on signing.
    fn start_copy(&mut self, victim: ReplicaId) {
        let image = match self.dice.within(1..=3) {
            1 => self.world.empty_disk(),
            2 => self.world.disk_image(victim),
            _ => self.any_backup(victim),
        };
        self.world.start_copy(victim, &image);
        let lifetime = self.dice.up_to(self.plan.storm);
        if self.dice.chance(0.5) {
            let rule = self.world.hide_later_starts(victim);
            self.schedule(lifetime, Action::Lift(rule));
        }
        self.schedule(lifetime, Action::EndCopy(victim));
    }

    pub(super) fn end_copy(&mut self, replica: ReplicaId) {
        match self.dice.chance(0.5) {
            true => self.world.stop_copy(replica),
            false => self.world.keep_copy(replica),
        }
    }

    /// The traitor and `victim` cut the same wrong pages, as if both had lost their latest rows. A third
    /// replica has to copy meanwhile, and hears from the rest late.
    fn serve_old_rows(&mut self, victim: ReplicaId) {
        let Some((traitor, _)) = self.traitor(victim.shard) else { return };
        self.coverage.add(Path::OldRows);
        let others = Vec::from_iter(victim.peers().filter(|peer| *peer != traitor));
        let (copier, lost_epochs) = (self.dice.pick(&others), self.dice.within(1..=3));
        self.world.note(|| format!("{traitor} and {victim} show {copier} old rows"));
        let rule = self.world.rule(move |packet| {
            let is_to_either = packet.is_to(traitor) || packet.is_to(victim);
            let is_from_copier = packet.is_from(copier);
            let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
            match &mut **peer {
                Peer::WantPage { query, .. } if is_from_copier && is_to_either => {
                    if !matches!(query.selection, Selection::History { .. }) {
                        query.at = query.at - lost_epochs;
                    }
                    Fate::Pass
                }
                Peer::WantPage { .. } if is_from_copier => Fate::Delay(ms(400)),
                _ => Fate::Pass,
            }
        });
        self.schedule(2 * self.plan.storm, Action::Lift(rule));
        let outage = self.dice.up_to(self.plan.storm);
        self.crash(copier, outage);
    }

    pub(super) fn restore(&mut self, Backup { replica, installed, image }: Backup) {
        let is_own = self.world.installed_version(replica) == installed;
        if is_own && self.disk_victim(replica) == Some(replica) {
            self.roll_back(replica, image, Path::RollBack);
        }
    }

    /// Puts back the log, the store or both.
    fn roll_back(&mut self, victim: ReplicaId, mut image: DiskImage, path: Path) {
        let present = self.world.disk_image(victim);
        match self.dice.within(1..=4) {
            1 => image.log = present.log,
            2 => image.store = present.store,
            _ => {}
        }
        self.world.roll_back(victim, &image);
        let outage = self.outage() / 4;
        self.disk_failed(victim, path, outage);
    }

    fn disk_failed(&mut self, replica: ReplicaId, path: Path, outage: Duration) {
        self.coverage.add(path);
        self.troubled[usize::from(replica.shard.0)] = Some(replica);
        self.schedule(outage, Action::Start(replica));
        // Only while seals are held up is there anything to hand over.
        if self.dice.chance(0.4) || self.plan.cargo == Cargo::LargeValues {
            self.hold_up_seals(replica.shard, self.plan.storm);
        }
        if self.dice.chance(0.5) {
            self.schedule(outage, Action::Interrupt(replica));
        }
        // A fair run strikes one seat only, and one with an outage has no replica to spare.
        if !self.plan.is_fair && self.plan.out.is_empty() && self.dice.chance(0.4) {
            let next = self.dice.pick(&Vec::from_iter(replica.peers()));
            self.schedule(outage, Action::NextDisk(next));
        }
    }

    /// Strikes `next` at the first moment that the threat model allows.
    pub(super) fn strike_in_turn(&mut self, next: ReplicaId) {
        match self.disk_victim(next) {
            Some(victim) if victim == next => {
                self.coverage.add(Path::DisksInTurn);
                let fault = self.dice.pick(&[Fault::Wipe, Fault::RollBack, Fault::Copy]);
                self.strike_disk(fault, next, ms(1));
            }
            Some(_) => self.schedule(LOOK_EVERY, Action::NextDisk(next)),
            None => {}
        }
    }

    /// Waits for a few more writes to its store, to strike between the pages of a copy.
    pub(super) fn interrupt(&mut self, victim: ReplicaId) {
        let writes = self.world.store_writes(victim) + self.dice.within(2..=8);
        self.world.run_within(ms(400), |world| world.store_writes(victim) >= writes);
        if matches!(self.world.phase(victim), Some(Phase::Rejoining | Phase::CatchingUp)) {
            self.coverage.add(Path::InterruptedRebuild);
        }
        let outage = self.dice.up_to(ms(1_500));
        if self.dice.chance(0.6) {
            self.crash(victim, outage / 2);
        } else {
            self.isolate(victim, outage);
        }
    }
}
