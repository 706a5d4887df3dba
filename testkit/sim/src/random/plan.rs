//! The character of one run. Each draws its own few kinds of fault, because a run with every kind
//! at once is mostly at a standstill, and finds less.

use std::time::Duration;

use ledgerline_adversary::LiarKind;
use ledgerline_protocol::{Level, ReplicaId, Timing};

use super::charters::may_mix_builds;
use super::faults::Fault;
use super::growth::{FIRST_GROWING_SEED, FIRST_SPLITTING_SEED};
use super::paths::Path;
use super::trade::{FIRST_TRADING_SEED, trades};
use crate::dice::Dice;
use crate::ward::ward_tables;
use crate::{Hardware, Setup, Weather, ms, replica, trade_tables};

/// One seed in so many has a liar and an outage together, and so has every seed from this one to the first that grows.
const OUTAGE_ONE_IN: u64 = 5;
pub const OUTAGES_FROM: u64 = 1_000_000_000_000;

/// In each range, so many seeds have a mixture of levels, as many have level 2, and the rest have level 3.
pub const SEEDS_OF_A_LEVEL: u64 = 100_000_000_000;

/// A shard's one lasting fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traitor {
    Liar(LiarKind),
    /// Two honest instances with one key.
    Twins,
    /// Behaves, but lends its key to the attacker.
    Sleeper,
    /// Honest, but its clock may be set to anything.
    WildClock,
}

impl Traitor {
    pub fn path(self) -> Path {
        match self {
            Traitor::Liar(_) => Path::Liar,
            Traitor::Twins => Path::Twins,
            Traitor::Sleeper => Path::Sleeper,
            Traitor::WildClock => Path::WildClockSeat,
        }
    }
}

/// How much a transaction may carry. It takes the heavy kinds to fill a page or a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    Light,
    LargeValues,
    ManyKeys,
}

#[derive(Debug)]
pub struct Plan {
    pub setup: Setup,
    pub weather: Weather,
    /// How far apart honest clocks really are.
    pub skew_ms: u64,
    pub hints: bool,
    /// One entry for each shard.
    pub traitors: Vec<Option<(ReplicaId, Traitor)>>,
    /// Empty, or for each shard an honest replica that goes out for good beside its liar.
    pub out: Vec<ReplicaId>,
    /// Faults strike one seat only, so every shard keeps a connected quorum throughout, and honest
    /// transactions must end soon.
    pub is_fair: bool,
    pub storm: Duration,
    pub bursts: u64,
    pub faults: u64,
    pub kinds_of_fault: Vec<Fault>,
    pub schemes: u64,
    /// The share of operations that are hostile, and of faulty parties' messages that are mutated.
    pub hostility: f64,
    pub mutation: f64,
    /// Records in each group. The fewer, the more conflicts.
    pub keys: u64,
    pub cargo: Cargo,
}

impl Plan {
    pub fn draw(seed: u64, dice: &mut Dice) -> Plan {
        let mut plan = Plan::draw_any(seed, dice);
        if (OUTAGES_FROM..FIRST_GROWING_SEED).contains(&seed) || seed % OUTAGE_ONE_IN == 3 {
            plan.add_outage(dice);
        }
        if seed >= FIRST_SPLITTING_SEED {
            plan.setup.tables.extend(ward_tables());
        }
        plan
    }

    fn add_outage(&mut self, dice: &mut Dice) {
        for (shard, traitor) in (0..).zip(&mut self.traitors) {
            let (seat, any) = (dice.within(0..=5), dice.pick(&LiarKind::ALL));
            let kind =
                dice.pick(&[Traitor::Liar(LiarKind::Silent), Traitor::Liar(any), Traitor::Sleeper]);
            *traitor = Some((replica(shard, seat), kind));
            self.out.push(replica(shard, seat + dice.within(1..=5)));
        }
        self.kinds_of_fault.fill_with(|| dice.pick(&Fault::BESIDE_AN_OUTAGE));
    }

    fn draw_any(seed: u64, dice: &mut Dice) -> Plan {
        let cargo =
            dice.weighted(&[(96, Cargo::Light), (2, Cargo::LargeValues), (2, Cargo::ManyKeys)]);
        let is_heavy = cargo != Cargo::Light;
        let storm = dice.weighted(&[(50, 600), (33, 2_000), (15, 5_000), (2, 20_000)]);
        let storm = ms(if is_heavy { 2_500 } else { storm });
        let is_long = storm > ms(10_000);
        let shards = dice.weighted(&[(if is_long { 20 } else { 65 }, 1), (30, 2), (5, 3)]);
        let shards = if is_heavy { 1 } else { shards };
        let is_fair = !is_long && !is_heavy && dice.chance(0.2);
        let timing = timing(dice, is_long);
        let seconds = storm.as_secs().max(1);
        let mut kinds_of_fault: Vec<Fault> =
            (0..dice.within(1..=4)).map(|_| dice.pick(&Fault::ALL)).collect();
        if is_heavy {
            kinds_of_fault.extend([Fault::Wipe, Fault::Isolate]);
        }
        Plan {
            setup: Setup {
                level: first_level(seed),
                seed,
                shards,
                members: 8,
                timing,
                tables: if trades(seed) { trade_tables() } else { Vec::new() },
                hardware: hardware(dice, seed),
            },
            weather: weather(dice, is_fair),
            skew_ms: dice.pick(&[0, 2, timing.skew_ms.into()]),
            hints: dice.chance(0.5),
            traitors: (0..shards).map(|shard| traitor(dice, shard)).collect(),
            out: Vec::new(),
            is_fair,
            storm,
            bursts: dice.within(2..=4 + 2 * seconds),
            faults: dice.within(1..=3 + seconds.min(8)),
            kinds_of_fault,
            schemes: dice.pick(&[0, 5, 20]),
            hostility: dice.pick(&[0.0, 0.2, 0.5]),
            mutation: dice.weighted(&[(6, 0.0), (2, 0.03), (1, 0.3)]),
            keys: dice.pick(&[1, 2, 4]),
            cargo,
        }
    }
}

/// The level that a seed's place in its range asks for, if any.
fn chosen_level(seed: u64) -> Option<Level> {
    match seed % FIRST_TRADING_SEED / SEEDS_OF_A_LEVEL {
        0 => None,
        1 => Some(Level::SECOND),
        _ => Some(Level::THIRD),
    }
}

/// About a quarter of the other runs are founded at level 3. Those that may mix builds have the level raised instead.
fn first_level(seed: u64) -> Level {
    let is_third = seed % 11 >= 8 && !may_mix_builds(seed);
    chosen_level(seed).unwrap_or(if is_third { Level::THIRD } else { Level::FIRST })
}

fn timing(dice: &mut Dice, is_long: bool) -> Timing {
    let (close_after_ms, grace_ms, skew_ms) =
        dice.weighted(&[(5, (300, 40, 20)), (4, (700, 100, 100)), (1, (2_000, 200, 250))]);
    Timing {
        epoch_ms: dice.pick(if is_long {
            &[100, 500, 1_000, 1_000]
        } else {
            &[100, 250, 250, 500, 1_000]
        }),
        close_after_ms,
        grace_ms,
        skew_ms,
        retention_epochs: dice.pick(&[2, 6, 10_000]),
    }
}

fn hardware(dice: &mut Dice, seed: u64) -> Hardware {
    Hardware {
        charges_for_work: false,
        slowness: Hardware::default().slowness,
        job: ms(if seed % 16 == 2 { 5 } else { 0 }),
        sync: ms(dice.pick(&[0, 1, 8])),
        flush: ms(dice.pick(&[0, 20, 400])),
        flush_every: ms(dice.pick(&[100, 1_000, 10_000])),
        segment_records: dice.pick(&[1, 1, 16]),
        background_read: ms([0, 0, 3, 30][(seed % 4) as usize]),
        sealing: ms([0, 1, 10, 60, 300][(seed % 5) as usize]),
        reading: ms([0, 1, 10][(seed % 3) as usize]),
        spare: None,
        has_collisions: true,
        screens_ahead: chosen_level(seed).is_some() && seed % 17 < 9,
    }
}

fn weather(dice: &mut Dice, is_fair: bool) -> Weather {
    Weather {
        latency: Duration::from_micros(dice.pick(&[100, 1_000, 5_000])),
        jitter: ms(dice.pick(&[0, 0, 2, 10])),
        loss: if is_fair { 0.0 } else { dice.weighted(&[(5, 0.0), (3, 0.02), (2, 0.15)]) },
        duplication: dice.pick(&[0.0, 0.0, 0.05]),
        strays: if is_fair { 0.0 } else { dice.pick(&[0.0, 0.02, 0.1]) },
        straying: ms(dice.pick(&[50, 400, 3_000])),
    }
}

pub(super) fn traitor(dice: &mut Dice, shard: u16) -> Option<(ReplicaId, Traitor)> {
    let liar = Traitor::Liar(dice.pick(&LiarKind::ALL));
    let traitor = dice.weighted(&[
        (25, None),
        (45, Some(liar)),
        (10, Some(Traitor::Twins)),
        (14, Some(Traitor::Sleeper)),
        (6, Some(Traitor::WildClock)),
    ])?;
    Some((replica(shard, dice.seed()), traitor))
}
