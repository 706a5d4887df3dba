//! Accounts: every value must be the sum of a set of adds that could have been committed.

use super::run::{Entry, Fate, KeyHistory, Run};
use crate::anomaly::counter_value;
use crate::counter::{self, Add, CounterRead};
use crate::graph::{Graph, Span};
use crate::rules::Table;
use crate::{Anomaly, Observer, Operation};

/// Each add's entry and amount.
fn adds<'a>(key: &'a KeyHistory) -> impl Iterator<Item = (usize, i64)> + 'a {
    key.uses.iter().filter_map(|used| match used.operation {
        Operation::Add(_, amount) => Some((used.entry, *amount)),
        _ => None,
    })
}

/// Checks the final balances, and settles each unknown outcome that they leave no doubt about.
pub(super) fn check_finals(run: &mut Run, anomalies: &mut Vec<Anomaly>) {
    let accounts = || run.keys.iter().filter(|key| key.table == Table::Account);
    for (index, _) in accounts().flat_map(adds) {
        let entry = &mut run.entries[index];
        if entry.fate == Fate::Open && entry.transaction.broken_rule().is_some() {
            entry.fate = Fate::NoEffect;
        }
    }

    // A transfer that one account settles can settle more in the other account, and so on.
    let mut unsettled: Vec<_> =
        accounts().filter_map(|key| Some((key, counter_value(key.last?)))).collect();
    let mut progress = true;
    while std::mem::take(&mut progress) {
        unsettled.retain(|&(key, seen)| {
            let Some(settled) = settle(key, seen, &mut run.entries) else {
                let (observer, key) = (Observer::Final, key.name.to_owned());
                anomalies.push(Anomaly::WrongCounter { observer, key, seen });
                return false;
            };
            progress |= settled > 0;
            settled > 0 || adds(key).any(|(index, _)| run.entries[index].fate == Fate::Open)
        });
    }

    let changed = accounts().filter(|key| adds(key).next().is_some());
    let balances: Option<Vec<i128>> = changed.map(|key| key.last.map(counter_value)).collect();
    let total = balances.into_iter().flatten().fold(0, i128::saturating_add);
    if total != 0 {
        anomalies.push(Anomaly::Unbalanced { total });
    }
}

/// How many fates a final balance settles, or `None` if no choice of fates gives that balance.
fn settle(key: &KeyHistory, balance: i128, entries: &mut [Entry]) -> Option<usize> {
    let with_fate = |fate| {
        let entries = &*entries;
        adds(key).filter(move |(index, _)| entries[*index].fate == fate)
    };
    let certain: i128 = with_fate(Fate::Committed).map(|(_, amount)| i128::from(amount)).sum();
    let (open, amounts): (Vec<usize>, Vec<i64>) = with_fate(Fate::Open).unzip();
    let verdicts = counter::explain(&amounts, balance.saturating_sub(certain))?;
    let mut settled = 0;
    for (index, included) in open.into_iter().zip(verdicts) {
        let Some(included) = included else { continue };
        entries[index].fate = if included { Fate::Committed } else { Fate::NoEffect };
        settled += 1;
    }
    Some(settled)
}

pub(super) fn order<'a>(
    key: &KeyHistory<'a>,
    entries: &[Entry],
    graph: &mut Graph<'a>,
    anomalies: &mut Vec<Anomaly>,
) {
    let reads = key.uses.iter().filter_map(|used| {
        let entry = &entries[used.entry];
        // Only a commit shows that a read was fresh. Any other may be as old as it likes.
        let start_us = if entry.fate == Fate::Committed { entry.span().start_us } else { 0 };
        let span = Span { start_us, end_us: entry.reads_end_us() };
        Some(CounterRead {
            id: entry.id(),
            seen: counter_value(used.read?),
            span,
            node: entry.node,
        })
    });
    let adds = adds(key)
        .map(|(index, amount)| (&entries[index], amount))
        .filter(|(entry, _)| entry.fate != Fate::NoEffect)
        .map(|(entry, amount)| Add { amount, span: entry.span(), node: entry.node });
    for read in counter::place_reads(key.name, adds.collect(), reads.collect(), graph) {
        let observer = Observer::Transaction(read.id);
        anomalies.push(Anomaly::WrongCounter { observer, key: key.name.into(), seen: read.seen });
    }
}
