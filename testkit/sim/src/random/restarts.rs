//! Restarts at the worst moments, once all else has settled: beside lost disks, while a key is rotated,
//! and on an old disk whose positions only the traitor and a retiring key have heard.

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Message, Peer, Phase, ReplicaId, ShardId, Submission, Timestamp};

use super::disks::ROLLBACK;
use super::faults::Fault;
use super::paths::Path;
use super::plan::Traitor;
use super::{Action, HONEST_MEMBERS, Run};
use crate::{Fate, World, ms, replica};

const ONE_RUN_IN: u64 = 7;

const STORMY_ROTATIONS: f64 = 0.15;

/// Longer than an old key is listened to without a sign that it is needed.
const LONG_POWER_CUT: Duration = ms(310_000);

impl Run {
    pub(super) fn restart_awkwardly(&mut self) {
        let Some((traitor, Traitor::Liar(_) | Traitor::Sleeper)) = self.traitor(ShardId(0)) else {
            return;
        };
        let is_amended = self.world.charter().earlier().is_some();
        if is_amended || !self.plan.setup.seed.is_multiple_of(ONE_RUN_IN) {
            return;
        }
        // These restarts take the quorum away, so what is begun from here on may end as unknown.
        self.plan.is_fair = false;
        let mut honest = Vec::from_iter(traitor.peers());
        let turn = self.dice.index(honest.len());
        honest.rotate_left(turn);
        match self.dice.within(1..=3) {
            1 => self.restart_beside_a_lost_disk(traitor, &honest),
            2 => self.restart_during_a_rotation(traitor, &honest),
            _ => self.roll_back_during_a_rotation(traitor, &honest),
        }
        self.world.settle();
    }

    /// A second storm, which lasts from just before a key changes until its successor should be serving. The seat
    /// is any, the traitor's included. Half of the time another change is proposed in the middle of it.
    pub(super) fn storm_through_a_rotation(&mut self) {
        let is_twinned = matches!(self.traitor(ShardId(0)), Some((_, Traitor::Twins)));
        if is_twinned || !self.dice.chance(STORMY_ROTATIONS) {
            return;
        }
        let seat = replica(0, self.dice.seed());
        let Some(begins) = self.rotate(seat) else { return };
        self.coverage.add(Path::StormThroughARotation);
        self.back_up(seat.shard);
        self.world.run_for((begins - ms(500)).since(self.world.now()));
        let timing = self.plan.setup.timing;
        let storm = timing.close_after() + 2 * timing.epoch() + ms(2_500);
        // Only the first storm's outage leaves no replica to spare.
        self.plan.out.clear();
        (self.plan.is_fair, self.plan.storm) = (false, storm);
        self.plan.kinds_of_fault =
            Vec::from_iter((0..3).map(|_| self.dice.pick(&Fault::AROUND_A_ROTATION)));
        self.plan.kinds_of_fault.push(self.dice.pick(&[Fault::Wipe, Fault::RollBack, Fault::Copy]));
        (self.plan.bursts, self.plan.faults) = (6, self.dice.within(2..=8));
        self.schedule_storm();
        if self.dice.chance(0.5) {
            let (delay, next) = (self.dice.up_to(storm), replica(0, self.dice.seed()));
            self.schedule(delay, Action::Rotate(next));
        }
        self.run_agenda(storm);
        self.end_storm();
        self.finish_operations();
        self.world.settle();
    }

    /// A shard is owed these only if no one lies.
    pub(super) fn lose_disks_awkwardly(&mut self) {
        let is_amended = self.world.charter().earlier().is_some();
        if is_amended || self.traitor(ShardId(0)).is_some() || !self.dice.chance(0.3) {
            return;
        }
        self.plan.is_fair = false;
        let mut cast = Vec::from_iter(ShardId(0).replicas());
        let turn = self.dice.index(cast.len());
        cast.rotate_left(turn);
        match self.dice.chance(0.5) {
            true => self.lose_two_disks_during_a_rotation(&cast),
            false => self.lose_a_disk_during_two_rotations(&cast),
        }
        self.world.settle();
    }

    fn restart_some(&mut self, replicas: &[ReplicaId]) {
        let mut victims = replicas.to_vec();
        let share = self.dice.pick(&[0.3, 1.0]);
        victims.retain(|_| self.dice.chance(share));
        victims.iter().for_each(|victim| self.world.crash_untidily(*victim));
        let longest = self.dice.pick(&[ms(10), ms(5_000)]);
        for victim in victims {
            self.world.run_for(self.dice.up_to(longest));
            self.world.start(victim);
        }
    }

    fn lose_disk(&mut self, victim: ReplicaId) {
        match self.dice.chance(0.5) {
            true => self.world.wipe(victim),
            false => self.world.damage_log(victim),
        }
    }

    fn restart_beside_a_lost_disk(&mut self, traitor: ReplicaId, honest: &[ReplicaId]) {
        self.coverage.add(Path::RestartBesideALoss);
        self.world.crash(traitor);
        self.lead_in();
        self.lose_disk(honest[0]);
        self.world.start(honest[0]);
        self.world.run_for(self.dice.up_to(ms(500)));
        self.restart_some(honest);
        self.finish_operations();
    }

    fn restart_during_a_rotation(&mut self, traitor: ReplicaId, honest: &[ReplicaId]) {
        let Some(begins) = self.rotate(honest[0]) else { return };
        self.coverage.add(Path::RestartDuringARotation);
        self.world.crash(traitor);
        self.run_to_about(begins);
        self.lead_in();
        self.restart_some(honest);
        self.finish_operations();
        self.world.run_until(|world| world.is_seated(honest[0]));
    }

    /// In a power cut, which may be long. The replicas return in any order.
    fn lose_two_disks_during_a_rotation(&mut self, cast: &[ReplicaId]) {
        let Some(begins) = self.rotate(cast[0]) else { return };
        self.coverage.add(Path::TwoLossesDuringARotation);
        self.run_to_about(begins);
        self.lead_in();
        let mut all = cast.to_vec();
        all.iter().for_each(|replica| self.world.crash_untidily(*replica));
        [cast[1], cast[2]].into_iter().for_each(|victim| self.lose_disk(victim));
        self.world.run_for(self.dice.pick(&[ms(10), ms(10), LONG_POWER_CUT]));
        while !all.is_empty() {
            self.world.start(all.swap_remove(self.dice.index(all.len())));
            self.world.run_for(self.dice.up_to(ms(300)));
        }
        self.finish_operations();
        self.world.run_until(|world| world.is_seated(cast[0]));
    }

    /// The second is proposed while the first one's successor may still be waiting for its hand-over.
    fn lose_a_disk_during_two_rotations(&mut self, cast: &[ReplicaId]) {
        let Some(first) = self.rotate(cast[0]) else { return };
        let stop_hand_overs =
            |world: &mut World| world.drop_if(|it| matches!(it.peer(), Some(Peer::HandOver(_))));
        if self.dice.chance(0.5) {
            stop_hand_overs(&mut self.world);
        }
        self.run_to_about(first + ms(300));
        self.coverage.add(Path::LossDuringTwoRotations);
        if let Some(second) = self.rotate(cast[1]) {
            stop_hand_overs(&mut self.world);
            self.run_to_about(second + ms(300));
        }
        self.lose_disk(cast[2]);
        self.world.heal();
        self.finish_operations();
        self.world.run_until(|world| cast.iter().all(|it| world.is_seated(*it)));
    }

    /// Only the traitor, which denies them, the seat that changes hands, and one that the victim does not
    /// hear from have the victim's positions. Found out or not, it must be fenced past all that it has signed.
    fn roll_back_during_a_rotation(&mut self, traitor: ReplicaId, honest: &[ReplicaId]) {
        let &[rotated, victim, unheard, ..] = honest else { unreachable!("there are five") };
        self.world.start(traitor);
        let serves = |world: &World, it| world.phase(it) == Some(Phase::Serving);
        if !self.world.run_within(ms(10_000), |world| serves(world, traitor)) {
            return;
        }
        let image = self.any_backup(victim);
        self.world.rule(move |packet| {
            let (from, to) = (packet.from, packet.to);
            let is_witness =
                [traitor, rotated, unheard, victim].iter().any(|it| to == (*it).into());
            let Message::Peer(peer) = &mut packet.message else { return Fate::Pass };
            match &mut **peer {
                Peer::Batch(_) if from == victim.into() && !is_witness => return Fate::Drop,
                Peer::Welcome(_) if (from, to) == (unheard.into(), victim.into()) => {
                    return Fate::Drop;
                }
                Peer::Welcome(welcome) if from == traitor.into() => welcome.position = None,
                _ => {}
            }
            Fate::Pass
        });
        self.world.run_for(ROLLBACK);
        let Some(begins) = self.rotate(rotated) else { return };
        // A successor knows nothing of what the old key heard until it has started.
        let awaits_a_blank_successor = self.plan.setup.seed.is_multiple_of(4);
        if awaits_a_blank_successor {
            self.world.drop_if(move |it| {
                it.is_to(rotated) && matches!(it.peer(), Some(Peer::HandOver(_)))
            });
            self.world.run_for((begins - self.dice.up_to(ms(300))).since(self.world.now()));
        } else {
            self.run_to_about(begins);
        }
        if !self.world.run_within(ms(10_000), |world| serves(world, victim)) {
            return;
        }
        self.coverage.add(Path::RollBackDuringARotation);
        self.lead_in();
        let signed_until = self.world.health(victim).clock;
        self.world.roll_back(victim, &image);
        self.world.run_for(self.dice.up_to(ms(5_000)));
        self.world.start(victim);
        if self.world.run_within(ms(5_000), |world| serves(world, victim)) {
            let is_fenced = self.world.health(victim).fence + ms(1) > signed_until;
            assert!(is_fenced, "{victim}'s old disk has passed for current");
        }
        self.world.heal();
        self.finish_operations();
        self.world.run_until(|world| world.is_seated(rotated));
    }

    /// The change, its version, and when that begins.
    pub(super) fn rotation(&mut self, seat: ReplicaId) -> (Submission, u32, Timestamp) {
        let mut terms = self.world.next_terms(self.world.now() + self.plan.setup.timing.horizon());
        World::replace_in(&mut terms, seat);
        let (version, begins) = (terms.version, terms.begins());
        let ts = self.world.aim(HONEST_MEMBERS[0], 0);
        (self.world.propose(terms).submission(HONEST_MEMBERS[0], ts), version, begins)
    }

    /// Says when the new key takes the seat, unless a traitor has had the change aborted.
    pub(super) fn rotate(&mut self, seat: ReplicaId) -> Option<Timestamp> {
        let (change, version, begins) = self.rotation(seat);
        matches!(self.world.commit(&change), Done::Committed { .. }).then(|| {
            self.world.run_until(|world| world.charter().version() == version);
            begins
        })
    }

    /// Runs to some time from just before a change of seats until the successor has rejoined.
    pub(super) fn run_to_about(&mut self, begins: Timestamp) {
        let timing = self.plan.setup.timing;
        let time = begins - ms(300) + self.dice.up_to(2 * (timing.close_after() + timing.epoch()));
        self.world.run_for(time.since(self.world.now()));
    }
}
