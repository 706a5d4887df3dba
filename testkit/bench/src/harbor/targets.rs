//! Where hostile members aim.
//!
//! Harbor's rules leave them three ways to meet honest traffic. An insurer can rewrite its fee
//! schedules and its patients' coverage, which hospitals read. Anyone can read its own account,
//! which conflicts with every payment into it. Adds alone are no use, because they commute.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::Result;
use ledgerline_adversary::Misbehaviour;
use ledgerline_harbor::account_key;
use ledgerline_protocol::Key;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};

use super::{Names, Stage, Task};
use crate::job::{Arrival, Job, Member, Work};

/// How many of its hottest keys each hostile member goes for.
const TARGETS_EACH: usize = 8;

/// Adds a hostile arrival at each of `times`, on a key drawn by how often honest members use it.
pub(super) fn attack(
    job: &mut Job,
    hostile: &[Member],
    times: &[u64],
    misbehaviours: &[Misbehaviour],
    random: &mut impl Rng,
) -> Result<()> {
    let targets = hottest(job, hostile);
    let weights = WeightedIndex::new(targets.iter().map(|(_, _, uses)| uses))?;
    for due_us in times.iter().copied() {
        let (member, key, _) = &targets[random.sample(&weights)];
        job.arrivals.push(Arrival {
            id: job.arrivals.len() as u64 + 1,
            due_us,
            member: *member,
            work: Work::Contend(key.to_string()),
            misbehave: Some(misbehaviours[random.random_range(0..misbehaviours.len())]),
        });
    }
    job.arrivals.sort_by_key(|arrival| arrival.due_us);
    Ok(())
}

fn hottest(job: &Job, hostile: &[Member]) -> Vec<(Member, Key, u64)> {
    let account = |member| BTreeMap::from([(account_key(job.names.member(member)), 1)]);
    let mut uses: BTreeMap<_, _> =
        hostile.iter().map(|member| (*member, account(*member))).collect();
    for arrival in &job.arrivals {
        let Work::Harbor(task) = &arrival.work else { continue };
        if let Some(uses) = uses.get_mut(&task.counterparty()) {
            exposed(task, &job.names)
                .into_iter()
                .for_each(|key| *uses.entry(key).or_default() += 1);
        }
    }
    let mut targets = Vec::new();
    for (member, uses) in uses {
        let mut keys = Vec::from_iter(uses);
        keys.sort_by_key(|(_, uses)| Reverse(*uses));
        targets.extend(keys.into_iter().take(TARGETS_EACH).map(|(key, uses)| (member, key, uses)));
    }
    targets
}

/// The long-lived keys through which a task's counterparty can get in its way.
fn exposed(task: &Task, names: &Names) -> Vec<Key> {
    let account = || account_key(names.member(task.counterparty()));
    match task.stage {
        Stage::Submit { .. } => {
            let claim = names.claim(task.claim);
            vec![claim.contract().key(), claim.coverage().coverage_key()]
        }
        Stage::Adjudicate { .. } => vec![],
        Stage::Pay => vec![account()],
        Stage::Coordinate { secondary } => vec![account(), names.plan(secondary).coverage_key()],
    }
}
