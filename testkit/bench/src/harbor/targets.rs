//! Where hostile members aim.
//!
//! Harbor's rules leave them three ways to meet honest traffic. An insurer can rewrite its fee
//! schedules and its patients' coverage, which hospitals read. Anyone can read its own account,
//! which conflicts with every payment into it. Adds alone are no use, because they commute.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledgerline_harbor::account_key;
use ledgerline_protocol::Key;

use super::{Names, Stage, Task};
use crate::job::{Job, Member, Work};

/// How many of its hottest keys each hostile member goes for.
const TARGETS_EACH: usize = 8;

pub(super) struct Targets {
    pub member: Member,
    /// Each with how often honest members use it.
    pub keys: Vec<(Key, u64)>,
}

/// The member that can get in the way of the most comes first.
pub(super) fn hottest(job: &Job, hostile: &[Member]) -> Vec<Targets> {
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
    let mut members = Vec::new();
    for (member, uses) in uses {
        let mut keys = Vec::from_iter(uses);
        keys.sort_by_key(|(_, uses)| Reverse(*uses));
        keys.truncate(TARGETS_EACH);
        members.push(Targets { member, keys });
    }
    members.sort_by_key(|it| Reverse(it.keys.iter().map(|(_, uses)| uses).sum::<u64>()));
    members
}

/// The long-lived keys through which a task's counterparty can get in its way.
fn exposed(task: &Task, names: &Names) -> Vec<Key> {
    let account = || account_key(names.member(task.counterparty()));
    match task.stage {
        Stage::Submit { .. } => {
            let claim = names.claim(task.claim);
            vec![claim.contract().key(), names.stored_plan(task.claim.plan).coverage_key()]
        }
        Stage::Adjudicate { .. } => vec![],
        Stage::Pay => vec![account()],
        Stage::Coordinate { secondary } => {
            vec![account(), names.stored_plan(secondary).coverage_key()]
        }
    }
}
