//! The faults of a storm. However many strike at once, a shard never has two unreliable disks.

use std::mem::discriminant;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Message, Peer, Phase, ReplicaId, Selection, ShardId, Statement, Timestamp,
};

use super::paths::Path;
use super::plan::{Cargo, Traitor};
use super::{Action, Run};
use crate::{DiskImage, Fate, Packet, ms, replica};

/// A disk that loses this much is sure to lack a position that peers have witnessed.
pub const ROLLBACK: Duration = ms(1_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    CrashWhileSyncing,
    CrashAfterSigning,
    Blackout,
    Pause,
    Isolate,
    Partition,
    /// One kind of message is lost, or held back, on its way to some replicas.
    Censor,
    QuorumLoss,
    Clock,
    Wipe,
    RollBack,
    DamageLog,
    DamageStore,
    CorruptStore,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Fault; 15] = {
        use Fault::*;
        [
            Crash, CrashWhileSyncing, CrashAfterSigning, Blackout, Pause, Isolate, Partition, Censor,
            QuorumLoss, Clock, Wipe, RollBack, DamageLog, DamageStore, CorruptStore,
        ]
    };

    /// A third replica that restarts has to wait for one of the two that are out.
    pub const BESIDE_AN_OUTAGE: [Fault; 5] =
        [Fault::Pause, Fault::Isolate, Fault::Partition, Fault::Censor, Fault::Clock];

    fn strikes_many(self) -> bool {
        matches!(self, Fault::Blackout | Fault::Partition | Fault::Censor | Fault::QuorumLoss)
    }
}

/// A replica whose disk has let it down, until its shard has sealed all that it cannot sign for.
#[derive(Clone, Copy)]
pub struct DiskTrouble {
    pub replica: ReplicaId,
    /// When it was seen serving again.
    back: Option<Timestamp>,
}

/// Tells the kinds of message apart.
fn kind(message: &Message) -> impl PartialEq + use<> {
    match message {
        Message::Request(request) => (Some(discriminant(request)), None, None),
        Message::Reply(reply) => (None, Some(discriminant(reply)), None),
        Message::Peer(peer) => (None, None, Some(discriminant(&**peer))),
    }
}

impl Run {
    pub(super) fn any_replica(&mut self) -> ReplicaId {
        replica(self.dice.index(self.plan.setup.shards.into()) as u16, self.dice.seed())
    }

    fn outage(&mut self) -> Duration {
        let longest = self.dice.pick(&[ms(10), ms(300), ms(1_500), self.plan.storm]);
        self.dice.up_to(longest)
    }

    pub(super) fn traitor(&self, shard: ShardId) -> Option<(ReplicaId, Traitor)> {
        self.plan.traitors[usize::from(shard.0)]
    }

    pub(super) fn strike(&mut self) {
        let fault = self.dice.pick(&self.plan.kinds_of_fault);
        let (mut victim, outage) = (self.any_replica(), self.outage());
        if self.plan.is_fair {
            let scapegoat = replica(victim.shard.0, self.plan.setup.seed);
            victim = self.traitor(victim.shard).map_or(scapegoat, |(traitor, _)| traitor);
            if fault.strikes_many() {
                return;
            }
        }
        if self.dice.chance(0.6) {
            self.lead_in();
        }
        match fault {
            Fault::Crash => self.crash(victim, outage),
            Fault::CrashWhileSyncing => {
                if self.world.run_within(ms(30), |world| world.is_syncing(victim)) {
                    self.coverage.add(Path::CrashWhileSyncing);
                }
                self.crash(victim, outage);
            }
            Fault::CrashAfterSigning => {
                let signed = self.world.statements(victim).len();
                self.world.run_within(ms(30), |world| world.statements(victim).len() > signed);
                self.crash(victim, outage);
            }
            Fault::Blackout => {
                self.coverage.add(Path::Blackout);
                self.world
                    .charter()
                    .clone()
                    .replicas()
                    .for_each(|each| self.crash(each, outage / 8));
            }
            Fault::Pause => {
                self.coverage.add(Path::Pause);
                self.world.pause(victim);
                self.schedule(outage, Action::Resume(victim));
            }
            Fault::Isolate => self.isolate(victim, outage),
            Fault::Partition => self.partition(outage),
            Fault::Censor => self.censor(outage),
            Fault::QuorumLoss => {
                self.coverage.add(Path::QuorumLoss);
                let lost = self.dice.within(2..=3) as usize;
                victim.peers().take(lost).for_each(|each| self.crash(each, self.plan.storm));
            }
            Fault::Clock => self.move_clock(victim),
            _ => self.strike_disk(fault, victim, outage / 4),
        }
    }

    /// Faults matter most while something is in flight.
    pub(super) fn lead_in(&mut self) {
        self.burst();
        let lead = self.dice.up_to(4 * self.plan.weather.latency + ms(3));
        self.run_agenda(lead);
    }

    fn crash(&mut self, victim: ReplicaId, outage: Duration) {
        self.coverage.add(Path::Crash);
        if self.dice.chance(0.5) {
            self.world.crash(victim);
        } else {
            self.world.crash_untidily(victim);
        }
        let delay = outage + self.dice.up_to(ms(20));
        self.schedule(delay, Action::Start(victim));
    }

    /// A replica that has just started is the likeliest to contradict itself.
    pub(super) fn start_and_question(&mut self, replica: ReplicaId) {
        let has_spoken = !self.world.statements(replica).is_empty();
        self.world.start(replica);
        for longest in [ms(30), ms(200), ms(600), ms(1_500)].into_iter().filter(|_| has_spoken) {
            let delay = self.dice.up_to(longest);
            self.schedule(delay, Action::Scheme(Some(replica)));
        }
    }

    fn impose(&mut self, outage: Duration, mut applies: impl FnMut(&Packet) -> bool + 'static) {
        let fate = self.dice.pick(&[Fate::Drop, Fate::Drop, Fate::Hold]);
        let rule = self.world.rule(move |packet| if applies(packet) { fate } else { Fate::Pass });
        self.schedule(outage, Action::Lift(rule));
    }

    fn isolate(&mut self, victim: ReplicaId, outage: Duration) {
        self.coverage.add(Path::Partition);
        let peers_only = self.dice.chance(0.5);
        self.world.note(|| format!("{victim} is cut off for {outage:?}; peers only: {peers_only}"));
        self.impose(outage, move |packet| {
            packet.involves(victim) && (!peers_only || packet.peer().is_some())
        });
    }

    /// Draws a random set of parties.
    fn any_side(&mut self) -> (u64, impl Fn(Address) -> bool + use<>) {
        let thinning = if self.dice.chance(0.5) { self.dice.seed() } else { u64::MAX };
        let bits = self.dice.seed() & thinning;
        (bits, move |address| match address {
            Address::Replica(id) => {
                bits >> (8 * usize::from(id.shard.0) + id.seat.index()) & 1 == 1
            }
            Address::Member { member, .. } => bits >> (56 + member.0) & 1 == 1,
        })
    }

    fn partition(&mut self, outage: Duration) {
        let ((bits, inside), one_way) = (self.any_side(), self.dice.chance(0.4));
        self.coverage.add(if one_way { Path::OneWayPartition } else { Path::Partition });
        self.world.note(|| format!("{bits:x} is cut off for {outage:?}; one way: {one_way}"));
        self.impose(outage, move |packet| {
            inside(packet.from) != inside(packet.to) && (!one_way || inside(packet.to))
        });
    }

    /// The kind is that of whichever message is the n-th new kind to pass.
    fn censor(&mut self, outage: Duration) {
        self.coverage.add(Path::Censorship);
        let ((bits, spared), nth) = (self.any_side(), self.dice.index(12));
        self.world.note(|| format!("one kind of message reaches only {bits:x} for {outage:?}"));
        let mut kinds = Vec::new();
        self.impose(outage, move |packet| {
            let kind = kind(&packet.message);
            let place = kinds.iter().position(|known| *known == kind).unwrap_or_else(|| {
                kinds.push(kind);
                kinds.len() - 1
            });
            place == nth && !spared(packet.to)
        });
    }

    fn hold_up_seals(&mut self, shard: ShardId, outage: Duration) {
        self.coverage.add(Path::SealsHeldUp);
        self.world.note(|| format!("shard {}'s reports are lost for {outage:?}", shard.0));
        self.impose(outage, move |packet| {
            matches!(packet.statement(), Some(Statement::Report(report)) if report.shard == shard)
        });
    }

    pub(super) fn move_clock(&mut self, victim: ReplicaId) {
        if let Some((wild, Traitor::WildClock)) = self.traitor(victim.shard) {
            self.coverage.add(Path::WildClock);
            let offset_ms = self.dice.pick(&[700, 5_000, 3_600_000]) * self.dice.pick(&[1, -1]);
            self.world.set_clock(wild, offset_ms);
        } else {
            let offset_ms = self.tame_offset_ms();
            self.world.set_clock(victim, offset_ms);
        }
    }

    /// The replica of `preferred`'s shard whose disk may fail now, if any.
    fn disk_victim(&mut self, preferred: ReplicaId) -> Option<ReplicaId> {
        let (shard, now) = (preferred.shard, self.world.now());
        match self.traitor(shard) {
            _ if self.replacing.iter().any(|seat| seat.shard == shard) => return None,
            // Twins prove each other stale, and a fence needs its replica's own clock.
            Some((_, Traitor::Twins)) => return None,
            Some((traitor, _)) if traitor == preferred => return None,
            _ => {}
        }
        let Some(trouble) = &mut self.disks[usize::from(shard.0)] else { return Some(preferred) };
        if self.world.phase(trouble.replica) == Some(Phase::Serving) {
            trouble.back.get_or_insert(now);
        }
        let charter = self.world.charter();
        let fence =
            trouble.back.map(|back| charter.epoch_of(back + 2 * charter.timing().horizon()));
        let is_over = fence.is_some_and(|fence| self.world.auditor.sealed(shard) >= fence)
            && !self.world.is_tainted(trouble.replica);
        Some(if is_over { preferred } else { trouble.replica })
    }

    pub(super) fn strike_disk(&mut self, fault: Fault, preferred: ReplicaId, outage: Duration) {
        let Some(victim) = self.disk_victim(preferred) else { return };
        let path = match fault {
            Fault::RollBack => {
                let image = Box::new(self.world.disk_image(victim));
                let delay = match self.dice.within(1..=4) {
                    1 => self.dice.up_to(ms(30)),
                    2 => self.dice.up_to(ROLLBACK),
                    _ => ROLLBACK + self.dice.up_to(ms(500)),
                };
                return self.schedule(delay, Action::RollBack(victim, image));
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

    pub(super) fn roll_back(&mut self, victim: ReplicaId, mut image: DiskImage) {
        let is_serving =
            self.world.phase(victim) == Some(Phase::Serving) && !self.world.is_paused(victim);
        if is_serving && self.disk_victim(victim) == Some(victim) {
            let present = self.world.disk_image(victim);
            match self.dice.within(1..=4) {
                1 => image.log = present.log,
                2 => image.store = present.store,
                _ => {}
            }
            self.world.roll_back(victim, &image);
            let outage = self.outage() / 4;
            self.disk_failed(victim, Path::RollBack, outage);
        }
    }

    fn disk_failed(&mut self, replica: ReplicaId, path: Path, outage: Duration) {
        self.coverage.add(path);
        self.disks[usize::from(replica.shard.0)] = Some(DiskTrouble { replica, back: None });
        self.schedule(outage, Action::Start(replica));
        // Only while seals are held up is there anything to hand over.
        if self.dice.chance(0.4) || self.plan.cargo == Cargo::LargeValues {
            self.hold_up_seals(replica.shard, self.plan.storm);
        }
        if self.dice.chance(0.5) {
            self.schedule(outage, Action::Interrupt(replica));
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
