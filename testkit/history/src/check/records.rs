//! Records: who wrote what was read, and in which order each key's versions came.
//!
//! An update comes directly after the version that it read, so a key's versions fall into
//! *chains*, each started by the initial state or by a blind put. Chains do not interleave, and
//! are ordered among themselves by real time and by the final value.

use foldhash::HashMap;

use super::run::{Entry, Fate, KeyHistory, Run, Use};
use crate::graph::{Graph, Node, Span};
use crate::rules::Table;
use crate::{Anomaly, Dependency, Observer, Operation, Seen};

/// Bounds the edges for one chain. Only a history that is already full of anomalies has many
/// chains that each overlap this many others.
const OVERLAPPING_CHAINS: usize = 1_000;

fn puts(used: &Use) -> bool {
    matches!(used.operation, Operation::Put(..) | Operation::Update(..))
}

/// Checks that every value seen was committed, even by a reader that did not commit itself. That
/// also settles each unknown outcome whose write was seen.
pub(super) fn trace_values_to_writers(run: &mut Run, anomalies: &mut Vec<Anomaly>) {
    for key in run.keys.iter().filter(|key| key.table != Table::Account) {
        let reads = key.uses.iter().map(|used| (Some(used.entry), used.read));
        for (reader, seen) in reads.chain([(None, key.last)]) {
            let Some(Some(seen)) = seen.filter(|seen| *seen != initial(key)) else { continue };
            let (observer, end_us) = match reader.map(|index| &run.entries[index]) {
                Some(entry) => (Observer::Transaction(entry.id()), entry.reads_end_us()),
                None => (Observer::Final, Span::OPEN),
            };
            let writer = u64::try_from(seen)
                .ok()
                .and_then(|id| run.entry_by_id.get(&id).copied())
                .filter(|writer| Some(*writer) != reader && is_put_by(key, *writer))
                .map(|writer| &mut run.entries[writer])
                .filter(|writer| writer.span().start_us <= end_us);
            match writer {
                None => {
                    anomalies.push(Anomaly::ForgedRead { observer, key: key.name.into(), seen })
                }
                Some(writer) if writer.fate == Fate::NoEffect => {
                    let (key, writer) = (key.name.into(), writer.id());
                    anomalies.push(Anomaly::AbortedRead { observer, key, writer });
                }
                Some(writer) => writer.fate = Fate::Committed,
            }
        }
    }
}

fn initial(key: &KeyHistory) -> Seen {
    key.loaded.then_some(0)
}

fn is_put_by(key: &KeyHistory, entry: usize) -> bool {
    let found = key.uses.binary_search_by_key(&entry, |used| used.entry);
    found.is_ok_and(|index| puts(&key.uses[index]))
}

/// A committed transaction.
#[derive(Clone, Copy)]
struct User {
    id: u64,
    node: Node,
    span: Span,
}

#[derive(Default)]
struct Version {
    /// `None` for the initial state.
    writer: Option<User>,
    /// Those that read it and did not replace it.
    readers: Vec<User>,
    follows_another: bool,
    /// The update that replaced it.
    next: Option<usize>,
}

struct Chain {
    /// Its first writer; `None` for the chain that starts with the initial state.
    head: Option<Node>,
    /// Its last version.
    tail: usize,
    /// Comes after everyone who wrote or read in it.
    exit: Node,
    /// It had begun by this time.
    first_end_us: u64,
    /// It had not been replaced by this time.
    last_start_us: u64,
}

/// One key's committed versions. The first is the initial state.
struct Versions<'a> {
    key: &'a str,
    all: Vec<Version>,
    by_value: HashMap<Seen, usize>,
}

pub(super) fn order<'a>(
    key: &KeyHistory<'a>,
    entries: &[Entry],
    graph: &mut Graph<'a>,
    anomalies: &mut Vec<Anomaly>,
) {
    let versions = Versions::gather(key, entries, graph, anomalies);
    let last = key.last.and_then(|value| versions.by_value.get(&value).copied());
    let lost =
        |writer| Anomaly::LostWrite { observer: Observer::Final, key: key.name.into(), writer };
    if let Some(writer) = last.and_then(|last| versions.successor(last)) {
        anomalies.push(lost(writer.id));
    } else if key.loaded && key.last == Some(None) {
        anomalies.push(lost(0));
    }

    let updates = versions.all.iter().filter_map(|version| Some((version, version.next?)));
    for (version, next) in updates {
        let updater = versions.all[next].writer.expect("only the initial state has no writer");
        versions.precede(version, updater.node, graph);
    }
    versions.order_chains(last, graph);
}

impl<'a> Versions<'a> {
    /// Also orders each reader after the writer that it saw.
    fn gather(
        key: &KeyHistory<'a>,
        entries: &[Entry],
        graph: &mut Graph<'a>,
        anomalies: &mut Vec<Anomaly>,
    ) -> Versions<'a> {
        let committed = key.uses.iter().filter_map(|used| {
            let entry = &entries[used.entry];
            Some((used, User { id: entry.id(), node: entry.node?, span: entry.span() }))
        });
        let mut all = vec![Version::default()];
        let mut by_value = HashMap::from_iter([(initial(key), 0)]);
        let mut creator = key.loaded.then_some(0);
        for (_, writer) in committed.clone().filter(|(used, _)| puts(used)) {
            by_value.insert(Some(writer.id.into()), all.len());
            all.push(Version { writer: Some(writer), ..Version::default() });
            let first = *creator.get_or_insert(writer.id);
            if key.table == Table::WriteOnce && first != writer.id {
                let (key, second) = (key.name.into(), writer.id);
                anomalies.push(Anomaly::WrittenTwice { key, first, second });
            }
        }
        let mut versions = Versions { key: key.name, all, by_value };
        for (used, reader) in committed {
            let Some(seen) = used.read else { continue };
            anomalies.extend(versions.take_read(reader, seen, puts(used), graph));
        }
        versions
    }

    fn take_read(
        &mut self,
        reader: User,
        seen: Seen,
        updates: bool,
        graph: &mut Graph<'a>,
    ) -> Option<Anomaly> {
        let Some(&version) = self.by_value.get(&seen) else {
            // Any other value that no committed transaction wrote has been reported already.
            let (observer, key) = (Observer::Transaction(reader.id), self.key.into());
            return seen.is_none().then_some(Anomaly::LostWrite { observer, key, writer: 0 });
        };
        if !updates {
            self.all[version].readers.push(reader);
            let writer = self.all[version].writer?;
            graph.order(writer.node, reader.node, Dependency::Wrote(self.key));
            return None;
        }
        if let Some(rival) = self.all[version].next.and_then(|next| self.all[next].writer) {
            let key = self.key.into();
            return Some(Anomaly::LostUpdate { key, first: rival.id, second: reader.id });
        }
        let own = self.by_value[&Some(reader.id.into())];
        self.all[version].next = Some(own);
        self.all[own].follows_another = true;
        None
    }

    fn versions_from(&self, start: usize) -> impl Iterator<Item = usize> {
        // Updates that read each other in a ring have no start, so no caller enters such a ring.
        std::iter::successors(Some(start), |index| self.all[*index].next)
    }

    fn blind_puts(&self) -> impl Iterator<Item = usize> {
        (1..self.all.len()).filter(|index| !self.all[*index].follows_another)
    }

    /// A writer that certainly came after `version`.
    fn successor(&self, version: usize) -> Option<User> {
        let in_initial_chain = || self.versions_from(0).any(|index| index == version);
        let blind_put = || self.blind_puts().next().filter(|_| in_initial_chain());
        self.all[self.all[version].next.or_else(blind_put)?].writer
    }

    /// Puts the writer and the readers of `version` before `later`.
    fn precede(&self, version: &Version, later: Node, graph: &mut Graph<'a>) {
        if let Some(writer) = version.writer {
            graph.order(writer.node, later, Dependency::Wrote(self.key));
        }
        for reader in &version.readers {
            graph.order(reader.node, later, Dependency::Missed(self.key));
        }
    }

    fn chain(&self, start: usize, graph: &mut Graph<'a>) -> Chain {
        let head = self.all[start].writer.map(|writer| writer.node);
        let exit = graph.junction();
        let mut chain =
            Chain { head, tail: start, exit, first_end_us: Span::OPEN, last_start_us: 0 };
        for index in self.versions_from(start) {
            chain.tail = index;
            for user in self.all[index].writer.iter().chain(&self.all[index].readers) {
                chain.first_end_us = chain.first_end_us.min(user.span.end_us);
                chain.last_start_us = chain.last_start_us.max(user.span.start_us);
            }
        }
        self.precede(&self.all[chain.tail], exit, graph);
        chain
    }

    /// A chain that had begun while another had yet to be replaced comes before that other one.
    fn order_chains(&self, last: Option<usize>, graph: &mut Graph<'a>) {
        let mut chains: Vec<Chain> =
            self.blind_puts().map(|start| self.chain(start, graph)).collect();
        if chains.is_empty() {
            return;
        }
        let initial = self.chain(0, graph);
        chains.sort_by_key(|chain| chain.first_end_us);
        let timeline = graph.timeline(chains.len());
        for (position, chain) in chains.iter().enumerate() {
            let head = chain.head.expect("a blind put has a writer");
            graph.lead(initial.exit, head);
            graph.lead(chain.exit, timeline[position]);
            let earlier = match last == Some(chain.tail) {
                true => chains.len(),
                false => chains.partition_point(|other| other.first_end_us < chain.last_start_us),
            };
            // The timeline serves only up to the chain itself, which must not precede itself.
            if let Some(&moment) = timeline[..earlier.min(position)].last() {
                graph.lead(moment, head);
            }
            for other in chains[..earlier].iter().skip(position + 1).take(OVERLAPPING_CHAINS) {
                graph.lead(other.exit, head);
            }
        }
    }
}
