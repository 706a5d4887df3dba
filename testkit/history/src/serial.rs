//! Checks a run whose true outcomes and serial order are known, as they are in the simulator.
//!
//! Reads are checked by replaying that order. The order need not follow real time, because clocks
//! differ, so strictness is checked apart: conflicts and real time together must form no cycle.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::graph::{Graph, Node, Span};
use crate::{Anomaly, Dependency};

/// A transaction that committed.
#[derive(Clone, Debug, Default)]
pub struct Committed {
    pub id: u64,
    pub start_us: u64,
    /// When someone first knew that it had committed, if anyone did.
    pub end_us: Option<u64>,
    /// What it saw of the state before it.
    pub reads: Vec<Read>,
    pub writes: Vec<(String, Write)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Put,
    Delete,
    Add(i64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    Key(String, Held),
    /// Every record from `from` up to but not including `to`, in order, each with its writer.
    Range {
        from: String,
        to: Option<String>,
        rows: Vec<(String, u64)>,
    },
}

/// What a key holds. A counter at 0 passes for an absent one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Held {
    #[default]
    Absent,
    /// A record, by its writer's id.
    Record(u64),
    Counter(i128),
}

impl Held {
    fn total(self) -> Option<i128> {
        match self {
            Held::Absent => Some(0),
            Held::Record(_) => None,
            Held::Counter(total) => Some(total),
        }
    }

    fn matches(self, other: Held) -> bool {
        self == other || (self.total(), other.total()) == (Some(0), Some(0))
    }
}

/// Reads that must see exactly the first `after` transactions of the order, however old those are.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub id: u64,
    pub after: usize,
    pub reads: Vec<Read>,
}

/// Checks that `order` explains every read, and that it can be made to respect real time.
pub fn check_serial(order: &[Committed], snapshots: &[Snapshot]) -> Vec<Anomaly> {
    let mut replay = Replay::default();
    // Keys that are yet to be written are there from the start, so that scans conflict with them.
    for (key, _) in order.iter().flat_map(|transaction| &transaction.writes) {
        replay.keys.entry(key).or_default();
    }
    let mut snapshots = Vec::from_iter(snapshots);
    snapshots.sort_by_key(|snapshot| snapshot.after);
    let mut snapshots = snapshots.into_iter().peekable();
    for (done, transaction) in order.iter().enumerate() {
        while let Some(snapshot) = snapshots.next_if(|snapshot| snapshot.after == done) {
            replay.compare(snapshot.id, &snapshot.reads);
        }
        replay.compare(transaction.id, &transaction.reads);
        replay.apply(transaction);
    }
    snapshots.for_each(|snapshot| replay.compare(snapshot.id, &snapshot.reads));
    replay.anomalies.extend(replay.graph.cycles());
    replay.anomalies
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    Add,
    Write,
}

#[derive(Default)]
struct KeyState {
    held: Held,
    /// The latest run of accesses that commute with each other, and the junction after them.
    run: Option<(Access, Node)>,
    /// The junction after the run before that.
    previous_run: Option<Node>,
}

impl KeyState {
    /// Orders `node` after every earlier access that it conflicts with.
    fn access<'a>(&mut self, key: &'a str, access: Access, node: Node, graph: &mut Graph<'a>) {
        let junction = match self.run {
            Some((running, junction)) if running == access && access != Access::Write => junction,
            finished => {
                self.previous_run = finished.map(|(_, junction)| junction);
                self.run.insert((access, graph.junction())).1
            }
        };
        if let Some(previous) = self.previous_run {
            graph.lead(previous, node);
        }
        let reads = access == Access::Read;
        graph.order(
            node,
            junction,
            if reads { Dependency::Missed(key) } else { Dependency::Wrote(key) },
        );
    }
}

#[derive(Default)]
struct Replay<'a> {
    keys: BTreeMap<&'a str, KeyState>,
    graph: Graph<'a>,
    anomalies: Vec<Anomaly>,
}

impl<'a> Replay<'a> {
    /// The keys that `read` covers, of those that are ever written.
    fn covered(&self, read: &Read) -> Vec<(&'a str, Held)> {
        let (from, to) = match read {
            Read::Key(key, _) => (key, Bound::Included(key.as_str())),
            Read::Range { from, to: None, .. } => (from, Bound::Unbounded),
            Read::Range { from, to: Some(to), .. } => {
                (from, Bound::Excluded(to.max(from).as_str()))
            }
        };
        let keys = self.keys.range::<str, _>((Bound::Included(from.as_str()), to));
        keys.map(|(key, state)| (*key, state.held)).collect()
    }

    fn compare(&mut self, id: u64, reads: &[Read]) {
        for read in reads {
            let mut present = self.covered(read).into_iter();
            let difference = match read {
                Read::Key(key, seen) => {
                    let held = present.next().map_or(Held::Absent, |(_, held)| held);
                    (!held.matches(*seen)).then(|| format!("{key} was {held:?}, not {seen:?}"))
                }
                Read::Range { from, rows: seen, .. } => {
                    let rows = Vec::from_iter(present.filter_map(|(key, held)| match held {
                        Held::Record(writer) => Some((key.to_owned(), writer)),
                        _ => None,
                    }));
                    (rows != *seen).then(|| format!("from {from} were {rows:?}, not {seen:?}"))
                }
            };
            self.anomalies
                .extend(difference.map(|difference| Anomaly::WrongRead { id, difference }));
        }
    }

    fn apply(&mut self, transaction: &'a Committed) {
        let Committed { id, start_us, end_us, .. } = *transaction;
        let span = Span { start_us, end_us: end_us.unwrap_or(Span::OPEN) };
        let node = self.graph.transaction(id, span);
        let read = transaction.reads.iter().flat_map(|read| self.covered(read));
        let mut accesses = BTreeMap::from_iter(read.map(|(key, _)| (key, Access::Read)));
        for &(ref key, write) in &transaction.writes {
            let only_adds = matches!(write, Write::Add(_)) && !accesses.contains_key(key.as_str());
            accesses.insert(key, if only_adds { Access::Add } else { Access::Write });
            let state = self.keys.entry(key).or_default();
            state.held = match write {
                Write::Put => Held::Record(id),
                Write::Delete => Held::Absent,
                Write::Add(amount) => {
                    Held::Counter(state.held.total().unwrap_or(0) + i128::from(amount))
                }
            };
        }
        for (key, access) in accesses {
            self.keys.entry(key).or_default().access(key, access, node, &mut self.graph);
        }
    }
}
