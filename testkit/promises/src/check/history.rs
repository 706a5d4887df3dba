//! The promises about the history as a whole.
//!
//! The documents say that stamp order is a serial order. That claim is used as a witness and is not
//! trusted: if running the transactions one by one in that order gives every read, they are serializable.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::{Finding, describe};
use crate::record::{Answer, Call, Held, Purpose, Record, Stamp, Write};

pub fn serializable(record: &Record) -> Finding {
    replay(record, |call| call.purpose.snapshot().is_none() && call.purpose != Purpose::ReadBack)
}

pub fn snapshots_are_exact(record: &Record) -> Finding {
    replay(record, |call| call.purpose.snapshot().is_some())
}

pub fn writes_survive(record: &Record) -> Finding {
    let mut finding = replay(record, |call| call.purpose == Purpose::ReadBack);
    let read_backs = committed(record).filter(|call| call.purpose == Purpose::ReadBack);
    let read: BTreeSet<_> = read_backs.flat_map(Call::reads).map(|(key, _)| key).collect();
    let written: BTreeSet<_> =
        record.calls.iter().flat_map(Call::writes).map(|(key, _)| key).collect();
    let unread = written.difference(&read).map(|key| format!("{key} could not be read back"));
    finding.violations.extend(unread);
    finding
}

/// Only the calls that shared a proof count as evidence. One that failed may have been in the
/// batch too, to have its reads checked, but is given no proof by which to tell.
pub fn batches_run_in_turn(record: &Record) -> Finding {
    let mut finding = Finding { evidence: 0, ..replay(record, |call| call.batch.is_some()) };
    let mut sharing = BTreeMap::<_, usize>::new();
    for call in committed(record) {
        *sharing.entry(call.stamp).or_default() += 1;
    }
    for call in committed(record) {
        let Some(said) = call.batch.and_then(|batch| batch.calls) else { continue };
        let found = sharing[&call.stamp];
        if said.max(found) > 1 {
            let is_beside = |it: &&Call| {
                it.member == call.member
                    && it.batch.is_some()
                    && !it.committed()
                    && it.span.start <= call.span.end
                    && call.span.start <= it.span.end
            };
            let failed = record.calls.iter().filter(is_beside).count();
            finding.expect((found..=found + failed).contains(&said), || {
                format!(
                    "{} is 1 of {found} saved and {failed} failed, not of {said}",
                    describe(call)
                )
            });
        }
    }
    finding
}

/// Covers every attempt, even those that went on to conflict. A batched one may also see what
/// its own member's batched calls have written, and the replay judges that if it commits.
pub fn reads_are_committed(record: &Record) -> Finding {
    let writers = writers(record);
    let mut queued = HashSet::new();
    for call in record.calls.iter().filter(|call| call.batch.is_some()) {
        for (key, write) in call.attempts.iter().flat_map(|attempt| &attempt.writes) {
            if let Write::Put(text) = write {
                queued.insert((call.member, key, text));
            }
        }
    }
    let mut finding = Finding::default();
    for call in &record.calls {
        for (key, held) in call.attempts.iter().flat_map(|attempt| &attempt.reads) {
            if let Held::Text(text) = held {
                let violation = || format!("{} read {text:?} from {key}", describe(call));
                let is_own = call.batch.is_some() && queued.contains(&(call.member, key, text));
                finding.expect(is_own || writers.contains_key(&(key, text)), violation);
            }
        }
    }
    finding
}

/// Looks for a cycle among "conflicts with and comes before" and "returned before it began".
pub fn respects_real_time(record: &Record) -> Finding {
    cycles(record, |call| call.purpose == Purpose::LoneRead && call.answer == Answer::Read)
}

/// A function's own error must rest on what was current, so its one read is ordered as a lone one is.
pub fn errors_rest_on_current_reads(record: &Record) -> Finding {
    let has_failed = |call: &Call| call.answer == Answer::Failed && call.reads().next().is_some();
    let evidence = record.calls.iter().filter(|call| has_failed(call)).count();
    Finding { evidence, ..cycles(record, has_failed) }
}

/// Orders the calls that have a place, and the chosen readers of one key, which have none.
fn cycles(record: &Record, is_reader: impl Fn(&Call) -> bool) -> Finding {
    let is_ordered =
        |call: &&Call| call.committed() || call.checked_at.is_some() || is_reader(call);
    let mut calls: Vec<&Call> = record.calls.iter().filter(is_ordered).collect();
    calls.sort_by_key(|call| call.turn());
    let mut graph = Graph::new();
    for _ in &calls {
        graph.add_node(());
    }
    add_conflicts(&mut graph, &calls, &writers(record));
    add_real_time(&mut graph, &calls);
    let cycles = kosaraju_scc(&graph).into_iter().filter(|component| component.len() > 1);
    let violations = cycles.map(|cycle| {
        let members = cycle.iter().filter_map(|node| calls.get(node.index()));
        let members: Vec<String> = members.take(4).map(|call| describe(call)).collect();
        format!("a cycle through {}", members.join(", "))
    });
    Finding { evidence: calls.len(), violations: violations.collect() }
}

pub fn committed(record: &Record) -> impl Iterator<Item = &Call> {
    record.calls.iter().filter(|call| call.committed())
}

/// The stamp that committed each text under each key. A batch commits only its last.
pub type Writers<'a> = HashMap<(&'a String, &'a String), Stamp>;

pub fn writers(record: &Record) -> Writers<'_> {
    let mut calls: Vec<&Call> = committed(record).collect();
    calls.sort_by_key(|call| call.turn());
    let mut last = BTreeMap::new();
    for call in calls {
        for (key, write) in call.writes() {
            if let (Write::Put(text) | Write::Create(text), Some(stamp)) = (write, call.stamp) {
                last.insert((key, stamp), text);
            }
        }
    }
    last.into_iter().map(|((key, stamp), text)| ((key, text), stamp)).collect()
}

/// Runs all that committed on a map, in stamp order, and compares the reads of the `judged` calls.
pub fn replay(record: &Record, judged: impl Fn(&Call) -> bool) -> Finding {
    let place = |call: &Call| match call.purpose {
        Purpose::Snapshot(ts) | Purpose::Revisit(ts) if call.answer == Answer::Read => {
            Some(Stamp { ts, id: [0; 32] })
        }
        // After everything, whatever stamp it was given.
        Purpose::ReadBack if call.committed() => Some(Stamp { ts: u64::MAX, id: [0; 32] }),
        _ => call.place(),
    };
    let mut calls: Vec<&Call> = record.calls.iter().filter(|call| place(call).is_some()).collect();
    calls.sort_by_key(|call| (place(call), call.turn()));
    let mut state = HashMap::<&String, Held>::new();
    let mut finding = Finding::default();
    for call in calls {
        for (key, read) in call.reads().filter(|_| judged(call)) {
            let held = state.get(key).unwrap_or(&Held::Nothing);
            let violation = || format!("{} read {read:?} from {key}, not {held:?}", describe(call));
            finding.expect(read == held, violation);
        }
        for (key, write) in call.writes() {
            let held = state.entry(key).or_insert(Held::Nothing);
            *held = match (write, &*held) {
                (Write::Put(text) | Write::Create(text), _) => Held::Text(text.clone()),
                (Write::Delete, _) => Held::Nothing,
                (&Write::Add(amount), Held::Total(total)) => {
                    Held::total(total + i128::from(amount))
                }
                (&Write::Add(amount), _) => Held::total(amount.into()),
            };
        }
    }
    finding
}

/// Its first nodes are the calls, in order.
type Graph = DiGraph<(), ()>;

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Read,
    Add,
    Write,
}

fn uses(call: &Call) -> BTreeMap<&String, Use> {
    let mut uses: BTreeMap<_, _> = call.reads().map(|(key, _)| (key, Use::Read)).collect();
    for (key, write) in call.writes().filter(|_| call.answer != Answer::Failed) {
        let only_adds = matches!(write, Write::Add(_)) && !uses.contains_key(key);
        uses.insert(key, if only_adds { Use::Add } else { Use::Write });
    }
    uses
}

fn add_conflicts(graph: &mut Graph, calls: &[&Call], writers: &Writers) {
    let mut by_key = HashMap::<&String, Vec<_>>::new();
    for (index, call) in calls.iter().enumerate() {
        // A lone read has no stamp. Its place is just after the write that it saw.
        let place = match (call.place(), call.reads().next()) {
            (Some(stamp), _) => (Some(stamp), false),
            (None, Some((key, Held::Text(text)))) => (writers.get(&(key, text)).copied(), true),
            (None, _) => (None, true),
        };
        for (key, how) in uses(call) {
            by_key.entry(key).or_default().push((place, how, NodeIndex::new(index)));
        }
    }
    for mut users in by_key.into_values() {
        users.sort_by_key(|&(place, ..)| place);
        let commuting =
            users.chunk_by(|(_, one, _), (_, next, _)| one == next && *one != Use::Write);
        for (earlier, later) in commuting.clone().zip(commuting.skip(1)) {
            for &(.., from) in earlier {
                graph.extend_with_edges(later.iter().map(|&(.., to)| (from, to)));
            }
        }
    }
}

/// A chain with one node for each return stands for an edge between every such pair of calls.
fn add_real_time(graph: &mut Graph, calls: &[&Call]) {
    let returned = calls.iter().enumerate().filter(|(_, call)| call.answer != Answer::Unknown);
    let mut returns: Vec<_> = returned.map(|(index, call)| (call.span.end, index)).collect();
    returns.sort();
    let moments: Vec<NodeIndex> = returns.iter().map(|_| graph.add_node(())).collect();
    graph.extend_with_edges(moments.windows(2).map(|pair| (pair[0], pair[1])));
    for (&(_, index), &moment) in returns.iter().zip(&moments) {
        graph.add_edge(NodeIndex::new(index), moment, ());
    }
    for (index, call) in calls.iter().enumerate() {
        let before = returns.partition_point(|&(end, _)| end < call.span.start);
        if let Some(&moment) = moments[..before].last() {
            graph.add_edge(moment, NodeIndex::new(index), ());
        }
    }
}
