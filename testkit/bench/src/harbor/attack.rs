//! What hostile members do, and which of them does what.

use std::str::FromStr;

use anyhow::Result;
use ledgerline_adversary::{Misbehaviour, Raid, open_key};
use ledgerline_harbor::account_key;
use ledgerline_history::Operation;
use ledgerline_protocol::{Charter, Key, ShardId, limits};
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::Workload;
use super::targets::{Targets, hottest};
use crate::job::{Apart, Arrival, Job, Member, Raiding, Work};

/// A part-timer stalls on one transaction in so many.
const PART_TIME: u64 = 3;

const VICTIM_BYTES: usize = 200;
const VICTIM_EVERY_US: u64 = 500_000;
const LARGE_WRITE_EVERY_US: u64 = 1_000_000;

/// How often a member asks for priority, which lapses after 1.4 s.
const PRIORITY_REQUESTS_PER_S: f64 = 2.0;

/// The indexes that a member may scan under its own name, and in which honest members' transactions write rows.
const OWN_INDEXES: [&str; 3] = ["status.by_provider", "status.by_payer", "link.by_secondary"];

/// Raids are aimed at it, and probes test it.
const BESIEGED: ShardId = ShardId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Mistreats every transaction, each on one of its hottest keys.
    Always(Misbehaviour),
    /// Mistreats one transaction in three, in any way, and finishes the others promptly.
    PartTime,
    Raid(Raid),
}

impl Attack {
    /// Those that need hot keys come first.
    pub(crate) fn all() -> Vec<Attack> {
        let always = Misbehaviour::ALL.into_iter().rev().map(Attack::Always);
        [Attack::PartTime].into_iter().chain(always).chain(Raid::ALL.map(Attack::Raid)).collect()
    }

    fn name(self) -> String {
        match self {
            Attack::Always(misbehaviour) => misbehaviour.to_string(),
            Attack::PartTime => "part-time".into(),
            Attack::Raid(raid) => raid.to_string(),
        }
    }
}

impl FromStr for Attack {
    type Err = String;

    fn from_str(name: &str) -> Result<Attack, String> {
        Attack::all().into_iter().find(|attack| attack.name() == name).ok_or_else(|| {
            let names = Vec::from_iter(Attack::all().into_iter().map(Attack::name));
            format!("it is not one of: {}", names.join(", "))
        })
    }
}

fn victim(job: &Job, charter: &Charter) -> Key {
    open_key(charter, BESIEGED, &format!("victim{}", job.names.run))
}

/// Gives each attack an equal share of the hostile traffic, and of the hostile members.
///
/// A member keeps to one attack where there are enough to go round. Otherwise the blatant ones would
/// cost it the good name that the subtle ones need. Asking for priority takes no transaction, so every
/// member does that as well.
pub(super) fn add_attacks(
    job: &mut Job,
    (charter, workload): (&Charter, &Workload),
    hostile: &[Member],
    random: &mut impl Rng,
) -> Result<()> {
    let Workload { rate, hostile_percent: percent, attacks, .. } = workload;
    let (free, attacks): (Vec<&Attack>, _) =
        attacks.iter().partition(|it| **it == Attack::Raid(Raid::Priority));
    if !free.is_empty() {
        for member in hostile {
            let raiding = ask_for_priority(job, charter, *member, workload.duration_us)?;
            job.raids.push(raiding);
        }
    }
    let per_s = rate * percent / (100.0 - percent) / attacks.len() as f64;
    let members = hottest(job, hostile);
    for (turn, attack) in attacks.iter().copied().enumerate() {
        let crew = members.iter().skip(turn % members.len()).step_by(attacks.len());
        let crew = Vec::from_iter(crew);
        match *attack {
            Attack::Raid(raid) => {
                let raiding = |&&Targets { member, .. }: &&Targets| {
                    let targets = [victim(job, charter), account_key(job.names.member(member))];
                    let targets = targets.iter().map(Key::to_string).collect();
                    let (per_s, burst) = (per_s / crew.len() as f64, workload.hostile_burst);
                    Raiding { member, raid, targets, per_s, burst, until_us: workload.duration_us }
                };
                let raids = Vec::from_iter(crew.iter().map(raiding));
                job.raids.extend(raids);
            }
            attack => {
                let times = workload.pulse().arrivals(random, per_s);
                hold_keys(job, charter, attack, &crew, &times, random)?;
            }
        }
    }
    Ok(())
}

/// At the raids' victim, and at the member's own rows in every shard. One of those changes with each step of each of
/// its claims, whoever takes that step.
fn ask_for_priority(
    job: &Job,
    charter: &Charter,
    member: Member,
    until_us: u64,
) -> Result<Raiding> {
    let mut targets = vec![victim(job, charter).to_string()];
    for index in OWN_INDEXES {
        let (index, name) = (charter.index_named(index)?, job.names.member(member));
        targets.extend(charter.shards().map(|shard| index.prefix(shard, &[name])));
    }
    let per_s = PRIORITY_REQUESTS_PER_S;
    Ok(Raiding { member, raid: Raid::Priority, targets, per_s, burst: 0, until_us })
}

/// Adds an arrival at each of `times`, on a key drawn by how often honest members use it.
fn hold_keys(
    job: &mut Job,
    charter: &Charter,
    attack: Attack,
    crew: &[&Targets],
    times: &[u64],
    random: &mut impl Rng,
) -> Result<()> {
    let mut targets = Vec::new();
    for Targets { member, keys } in crew {
        for (key, uses) in keys {
            let cover = open_key(charter, charter.locate(key)?.shard, &format!("cover{member}"));
            targets.push((*member, key, cover, *uses, 0));
        }
    }
    let weights = WeightedIndex::new(targets.iter().map(|(_, _, _, uses, _)| uses))?;
    for due_us in times {
        let (member, key, cover, _, drawn) = &mut targets[random.sample(&weights)];
        let (key, misbehave) = match attack {
            Attack::Always(misbehaviour) => (*key, Some(misbehaviour)),
            _ if *drawn % PART_TIME == 0 => (*key, Misbehaviour::ALL.choose(random).copied()),
            _ => (&*cover, None),
        };
        *drawn += 1;
        let (id, work) = (job.arrivals.len() as u64 + 1, Work::Contend(key.to_string()));
        job.arrivals.push(Arrival { id, due_us: *due_us, member: *member, work, misbehave });
    }
    Ok(())
}

/// Has `member` write to the raids' victim, and values of the largest size to the besieged shard.
pub(super) fn add_probes(job: &mut Job, charter: &Charter, member: Member, duration_us: u64) {
    let victim = victim(job, charter);
    let large = |due_us| open_key(charter, BESIEGED, &format!("large{}at{due_us}", job.names.run));
    let every = |gap_us| (1..duration_us.div_ceil(gap_us)).map(move |turn| turn * gap_us);
    let small = every(VICTIM_EVERY_US).map(|due_us| (Apart::VictimWrite, due_us, victim.clone()));
    let large = every(LARGE_WRITE_EVERY_US).map(|at_us| (Apart::LargeWrite, at_us, large(at_us)));
    job.watched.push((member, victim.to_string()));
    for (apart, due_us, key) in Vec::from_iter(small.chain(large)) {
        let bytes = if apart == Apart::LargeWrite { limits::VALUE_BYTES } else { VICTIM_BYTES };
        let work = Work::Trace(vec![vec![Operation::Put(key.to_string(), bytes)]]);
        let id = job.arrivals.len() as u64 + 1;
        job.arrivals.push(Arrival { id, due_us, member, work, misbehave: None });
        job.apart.insert(id, apart);
        job.watched.extend((key != victim).then(|| (member, key.to_string())));
    }
}
