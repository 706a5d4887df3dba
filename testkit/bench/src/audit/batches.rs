//! Checking each call of a batch. The rest of the audit sees only the transaction that they share.

use std::collections::BTreeMap;

use ledgerline_protocol::Key;

use super::Breach;
use crate::facts::{Call, Change, Commit, Facts, Held, Reading};

/// A batch's calls are all of one client, so one generator's facts hold the whole of it.
pub(super) fn check_batches(facts: &Facts) -> Vec<Breach> {
    let mut batches = BTreeMap::<_, Vec<&Call>>::new();
    facts.calls.iter().for_each(|call| batches.entry(call.stamp).or_default().push(call));
    batches.values_mut().for_each(|calls| calls.sort_unstable_by_key(|call| call.turn));
    let commits = facts.commits.iter().filter(|commit| !commit.writes.is_empty());
    commits.filter_map(|commit| check_batch(commit, batches.get(&commit.stamp)?).err()).collect()
}

/// Replays the calls in turn. Each must have read what those before it wrote, and all that they
/// leave must be what was committed.
fn check_batch(commit: &Commit, calls: &[&Call]) -> Result<(), Breach> {
    let mut written = BTreeMap::<&Key, Change>::new();
    for call in calls {
        for Reading { key, .. } in call.reads.iter().chain(&call.inherited) {
            let [read, inherited] = [&call.reads, &call.inherited]
                .map(|all| all.iter().find(|reading| reading.key == *key).map(|it| it.held));
            let is_right = match (written.get(key), inherited) {
                (None, None) | (Some(Change::Delete), Some(Held::Absent)) => true,
                (Some(Change::Put(put)), Some(Held::Record { contents, .. })) => *put == contents,
                (Some(Change::Add(sum)), Some(Held::Counter(total))) => {
                    let before = if let Some(Held::Counter(total)) = read { total } else { 0 };
                    total == before + i128::from(*sum)
                }
                _ => false,
            };
            if !is_right {
                return Err(Breach::OutOfTurn(key.clone()));
            }
        }
        for (key, change) in &call.writes {
            let change = match (written.get(key), *change) {
                (Some(Change::Add(sum)), Change::Add(amount)) => Change::Add(sum + amount),
                (_, change) => change,
            };
            written.insert(key, change);
        }
    }
    let committed = BTreeMap::from_iter(commit.writes.iter().map(|(key, change)| (key, change)));
    match written.iter().find(|(key, change)| committed.get(*key) != Some(change)) {
        Some((key, _)) => Err(Breach::LeftOut((*key).clone())),
        None => Ok(()),
    }
}
