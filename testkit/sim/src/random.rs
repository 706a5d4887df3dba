//! One run of a world, drawn from one seed: a storm of work and faults, and then a calm in which
//! everything must come right.

mod attack_scripts;
mod attacker;
mod charters;
mod crowds;
mod disks;
mod faults;
mod forgetting;
mod growth;
mod mutate;
mod operations;
mod outage;
mod paths;
mod plan;
mod priority;
mod restarts;
mod revivals;
mod sweep;
mod trade;
mod wedges;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Level, MemberId, Phase, ReplicaId, ShardId, Timestamp};

use crate::dice::Dice;
use crate::{Rule, Ticket, Weather, World, ms};
use attack_scripts::Move;
use disks::Backup;
use faults::Fault;
pub use growth::{FIRST_GROWING_SEED, FIRST_SPLITTING_SEED};
use operations::Operation;
pub use paths::Coverage;
pub use plan::SEEDS_OF_A_LEVEL;
use plan::{Plan, Traitor};
pub use sweep::{Failure, Sweep, sweep};
pub use trade::FIRST_TRADING_SEED;

const HONEST_MEMBERS: [MemberId; 4] = [MemberId(0), MemberId(1), MemberId(2), MemberId(3)];
const HOSTILE_MEMBERS: [MemberId; 2] = [MemberId(4), MemberId(5)];

/// From here the ranges of seeds repeat, with itemised parts. A run is founded at level 3, unless it is to raise the level.
pub const FIRST_LEVEL_3_SEED: u64 = 4_000_000_000_000;

/// One run in so many has a member overdraw its lock time, which chance alone seldom does.
const HOGGED_ONE_IN: u64 = 31;

const CROWDED_ONE_IN: u64 = 1_000;

const PAID_AHEAD_ONE_IN: u64 = 32;

const FILLED_ONE_IN: u64 = 16;

const FEED_READS: usize = 12;

/// What a run that passed leaves behind.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    pub coverage: Coverage,
    pub simulated: Duration,
    pub fingerprint: u64,
}

/// Something that is to happen at a set time.
enum Action {
    /// Several operations at once, on the same few keys.
    Burst,
    ReadFeed,
    Begin(Box<Operation>),
    /// A move of the attacker's, against this replica or any.
    Scheme(Option<ReplicaId>),
    Attack(Move),
    /// A hostile member asks for priority.
    Press,
    Fault,
    FillDisks,
    PutOut(ReplicaId),
    Amend,
    Rotate(ReplicaId),
    Forestall(ShardId),
    /// A write by the member that a change may expel.
    Lodge,
    /// A crash or a cut for a replica that is in the middle of rebuilding itself.
    Interrupt(ReplicaId),
    MoveClock(ReplicaId),
    Start(ReplicaId),
    Resume(ReplicaId),
    Lift(Rule),
    BackUp(ShardId),
    RollBack(Box<Backup>),
    /// Another disk fails, once the last one's replica is back.
    NextDisk(ReplicaId),
    /// One of the two processes under this key stops.
    EndCopy(ReplicaId),
}

struct Run {
    world: World,
    plan: Plan,
    dice: Dice,
    agenda: BTreeMap<(Timestamp, u64), Action>,
    scheduled: u64,
    operations: Vec<Operation>,
    /// Which operation each task of a client belongs to.
    tickets: BTreeMap<Ticket, usize>,
    /// For each shard, the last replica whose disk has failed.
    troubled: Vec<Option<ReplicaId>>,
    backups: Vec<Backup>,
    is_calm: bool,
    coverage: Coverage,
}

/// Runs one seed, printing every message and fault if `trace`. Panics on any violation.
pub fn run(seed: u64, trace: bool) -> Summary {
    let mut dice = Dice::new(seed);
    let (mut plan, is_of_level_3) =
        (Plan::draw(seed % FIRST_LEVEL_3_SEED, &mut dice), seed >= FIRST_LEVEL_3_SEED);
    if is_of_level_3 && !charters::may_mix_builds(plan.setup.seed) {
        plan.setup.level = Level::THIRD;
    }
    let mut world = World::unpowered(&plan.setup);
    world.itemises = is_of_level_3;
    (world.tracing, world.hints, world.keeps_inboxes) = (trace, plan.hints, false);
    world.note(|| format!("{plan:#?}"));
    let troubled = vec![None; growth::MOST_SHARDS];
    let (agenda, scheduled, operations, tickets, backups, coverage) = Default::default();
    let mut run = Run {
        world,
        plan,
        dice,
        agenda,
        scheduled,
        operations,
        tickets,
        troubled,
        backups,
        is_calm: false,
        coverage,
    };
    run.boot();
    run.storm();
    run.storm_through_births();
    run.calm();
    run.coverage.add_world(&run.world);
    let simulated = run.world.now().since(crate::FOUNDED);
    Summary { coverage: run.coverage, simulated, fingerprint: run.world.fingerprint() }
}

impl Run {
    fn boot(&mut self) {
        self.world.set_weather(self.plan.weather);
        for member in HONEST_MEMBERS.into_iter().chain(HOSTILE_MEMBERS) {
            let offset_ms = self.tame_offset_ms();
            self.world.set_member_clock(member, offset_ms);
        }
        for replica in self.world.charter().clone().replicas() {
            let offset_ms = self.tame_offset_ms();
            self.world.set_clock(replica, offset_ms);
            let delay = self.dice.up_to(ms(30));
            self.schedule(delay, Action::Start(replica));
        }
        self.plan.traitors.clone().into_iter().flatten().for_each(|it| self.enlist(it));
        self.world.charter().clone().shards().for_each(|shard| self.back_up(shard));
        self.mix_builds();
        self.start_mutating();
    }

    fn enlist(&mut self, (replica, traitor): (ReplicaId, Traitor)) {
        match traitor {
            Traitor::Liar(kind) => self.world.lie(replica, kind),
            Traitor::Twins => self.world.add_twin(replica),
            Traitor::Sleeper => self.world.corrupt(replica),
            Traitor::WildClock => {}
        }
        self.coverage.add(traitor.path());
    }

    /// An offset that keeps any two clocks within the charter's bound.
    fn tame_offset_ms(&mut self) -> i64 {
        self.dice.within(0..=self.plan.skew_ms) as i64
    }

    fn schedule(&mut self, delay: Duration, action: Action) {
        self.scheduled += 1;
        self.agenda.insert((self.world.now() + delay, self.scheduled), action);
    }

    fn storm(&mut self) {
        let storm = self.plan.storm;
        self.run_agenda(ms(100));
        // A fair run is held to a deadline, and a start takes four peers, which a liar and an outage would
        // not leave. Of the other runs, some have their storm while the shards are being founded.
        if self.plan.is_fair || !self.plan.out.is_empty() || self.dice.chance(0.85) {
            self.await_founding();
        }
        self.schedule_storm();
        for victim in self.plan.out.clone() {
            let delay = self.dice.up_to(storm);
            self.schedule(delay, Action::PutOut(victim));
        }
        for (replica, _) in
            self.plan.traitors.clone().into_iter().flatten().filter(|it| it.1 == Traitor::WildClock)
        {
            for _ in 0..3 {
                let delay = self.dice.up_to(storm);
                self.schedule(delay, Action::MoveClock(replica));
            }
        }
        self.schedule_changes();
        self.schedule_pressing();
        self.schedule_backups();
        if self.plan.setup.seed % HOGGED_ONE_IN == 1 {
            self.schedule(storm / 4, Action::Attack(attack_scripts::Move::Hog(0)));
        }
        if self.plan.setup.seed % FILLED_ONE_IN == 10 && !self.plan.is_fair {
            self.schedule(storm / 3, Action::FillDisks);
        }
        self.run_agenda(storm);
        self.world.make_room();
    }

    fn schedule_storm(&mut self) {
        let Plan { storm, bursts, faults, schemes, .. } = self.plan;
        let actions = (0..bursts).map(|_| Action::Burst);
        let actions = actions.chain((0..FEED_READS).map(|_| Action::ReadFeed));
        let actions = actions.chain((0..faults).map(|_| Action::Fault));
        for action in actions.chain((0..schemes).map(|_| Action::Scheme(None))) {
            let delay = self.dice.up_to(storm);
            self.schedule(delay, action);
        }
    }

    fn await_founding(&mut self) {
        let charter = self.world.charter().clone();
        let is_up =
            |world: &World, it| world.is_faulty(it) || world.phase(it) == Some(Phase::Serving);
        let is_founded = self
            .world
            .run_within(ms(60_000), |world| charter.replicas().all(|it| is_up(world, it)));
        assert!(is_founded, "the shards are never founded:{}", self.world.survey());
    }

    fn schedule_backups(&mut self) {
        let is_put_back = |fault: &Fault| matches!(fault, Fault::RollBack | Fault::Copy);
        let backups = if self.plan.kinds_of_fault.iter().any(is_put_back) { 3 } else { 1 };
        for shard in self.world.charter().clone().shards() {
            for _ in 0..backups {
                let delay = self.dice.up_to(self.plan.storm / 2);
                self.schedule(delay, Action::BackUp(shard));
            }
        }
    }

    fn run_agenda(&mut self, duration: Duration) {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            let next = self.agenda.first_key_value().map_or(end, |((at, _), _)| end.min(*at));
            let attended = self.plan.traitors.len();
            self.world.run_within(next.since(self.world.now()), |world| {
                world.has_finished_tasks() || world.charter().shards().len() > attended
            });
            self.attend_births();
            for ticket in self.world.take_finished() {
                self.continue_operation(ticket);
            }
            let now = self.world.now();
            if let Some(due) = self.agenda.first_entry().filter(|first| first.key().0 <= now) {
                let action = due.remove();
                self.act(action);
            }
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Burst => self.burst(),
            Action::ReadFeed => self.read_feed(),
            Action::Begin(operation) => self.begin_operation(*operation),
            Action::Scheme(victim) => self.scheme(victim),
            Action::Attack(next) => self.make_move(next),
            Action::Press => self.press(),
            Action::Fault => self.strike(),
            Action::FillDisks => self.fill_disks(),
            Action::PutOut(victim) => self.put_out(victim),
            Action::Amend => self.amend(),
            Action::Rotate(seat) => {
                let (change, ..) = self.rotation(seat);
                self.world.start_commit(&change);
            }
            Action::Forestall(shard) => self.forestall(shard),
            Action::Lodge => self.lodge(),
            Action::Interrupt(replica) => self.interrupt(replica),
            Action::MoveClock(replica) => self.move_clock(replica),
            Action::Start(replica) => {
                self.draw_build(replica);
                self.start_and_question(replica);
            }
            Action::Resume(replica) => self.world.resume(replica),
            Action::Lift(rule) => self.world.lift(rule),
            Action::BackUp(shard) => self.back_up(shard),
            Action::RollBack(backup) => self.restore(*backup),
            Action::NextDisk(replica) => self.strike_in_turn(replica),
            Action::EndCopy(replica) => self.end_copy(replica),
        }
    }

    /// Ends every fault but each shard's one traitor.
    fn end_storm(&mut self) {
        self.world.note(|| "the storm is over".into());
        self.agenda.clear();
        (self.is_calm, self.world.seed_crashes) = (true, 0.0);
        self.world.set_weather(Weather { loss: 0.0, strays: 0.0, ..self.plan.weather });
        self.world.heal();
    }

    /// Demands that all comes right.
    fn calm(&mut self) {
        self.end_storm();
        if !self.plan.out.is_empty() {
            self.carry_on_with_four();
        }
        for (replica, traitor) in self.plan.traitors.clone().into_iter().flatten() {
            if traitor == Traitor::WildClock {
                self.world.set_clock(replica, 0);
            }
        }
        self.finish_operations();
        self.straddle_replacement();
        self.world.settle();
        if self.world.charter().level() > self.plan.setup.level {
            self.coverage.add(paths::Path::LevelRaised);
        }
        self.resolve_unknowns();
        self.commit_afresh();
        if self.plan.setup.seed % PAID_AHEAD_ONE_IN == 5 {
            self.pay_ahead_of_a_pause();
        }
        if self.plan.setup.seed % CROWDED_ONE_IN == 7 {
            self.crowd_the_locks();
        }
        if self.dice.chance(0.1) {
            self.race_a_successor();
        }
        self.restart_awkwardly();
        self.have_something_forgotten();
        if self.dice.chance(0.05) {
            self.world.wait_for_pruning();
        }
        self.lose_disks_awkwardly();
        self.storm_through_a_rotation();
        self.lose_three_disks();
        self.world.auditor.replay();
    }

    fn finish_operations(&mut self) {
        while !self.tickets.is_empty() {
            self.run_agenda(ms(50));
        }
    }
}
