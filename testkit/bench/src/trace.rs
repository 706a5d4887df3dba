//! From a trace to a job, and from what the generators saw to a history.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};
use ledgerline_adversary::Misbehaviour;
use ledgerline_history::{self as history, FORGED, History, Misbehave, Operation, Seen, Trace};
use ledgerline_protocol::{Charter, Key, limits};

use crate::facts::{Ending, Facts, Held, Outcome};
use crate::job::{Arrival, Job, Load, Member, Work};

/// How many members share the loading, so that no one's budget holds it up.
const LOADERS: usize = 32;

/// Keys in a row that go to one loader. Neighbours in a trace often share a shard.
const LOAD_RUN: usize = 64;

/// A transaction that is too large ends as denied, but its values have to be made first.
const MOST_BYTES: usize = 16 * limits::PART_BYTES;

/// Whether a key is in one of the two trace tables whose values name their writer.
pub(crate) fn holds_bytes(key: &str) -> bool {
    key.starts_with("rec/") || key.starts_with("once/")
}

pub(crate) fn read(path: &Path) -> Result<Trace> {
    let read = || Ok::<_, anyhow::Error>(Trace::read(BufReader::new(File::open(path)?))?);
    read().with_context(|| format!("cannot read the trace {}", path.display()))
}

/// `reused` says that the cluster may hold something already.
pub(crate) fn job(trace: &Trace, charter: &Charter, speed: f64, reused: bool) -> Result<Job> {
    check(trace, charter)?;
    let misbehaving = trace.transactions.iter().filter(|line| line.misbehave.is_some());
    let hostile: HashSet<u32> = misbehaving.map(|line| line.member).collect();
    let honest = (0..trace.members).filter(|member| !hostile.contains(member));
    let mut helpers: Vec<Member> = honest.take(LOADERS).map(|member| member as Member).collect();
    if helpers.is_empty() {
        helpers.push(0);
    }
    let helper = |place: usize| helpers[place / LOAD_RUN % helpers.len()];
    let shared_out = |keys: Vec<&str>| -> Vec<(Member, String)> {
        keys.into_iter().enumerate().map(|(place, key)| (helper(place), key.into())).collect()
    };

    let mut loaded = HashSet::default();
    let loads = trace.loads.iter().filter(|load| loaded.insert(load.key.as_str())).enumerate();
    let loads = loads.map(|(place, load)| {
        (helper(place), Load::Trace { key: load.key.clone(), size: load.size })
    });
    let arrivals = trace.transactions.iter().map(|line| Arrival {
        id: line.id,
        due_us: (line.at_us as f64 / speed) as u64,
        member: line.member as Member,
        work: Work::Trace(line.steps.clone()),
        misbehave: line.misbehave.map(misbehaviour),
    });
    let loaded_keys = trace.loads.iter().map(|load| load.key.as_str());
    let watched: BTreeSet<&str> = loaded_keys.chain(trace.written_keys()).collect();
    let sizes = trace.transactions.iter().flat_map(|line| line.operations().filter_map(size));
    Ok(Job {
        inherited: shared_out(if reused { all_keys(trace) } else { Vec::new() }),
        watched: shared_out(Vec::from_iter(watched)),
        largest_bytes: sizes.chain(trace.loads.iter().map(|load| load.size)).max().unwrap_or(0),
        loads: loads.collect(),
        arrivals: arrivals.collect(),
        ..Job::default()
    })
}

fn size(operation: &Operation) -> Option<usize> {
    match operation {
        Operation::Put(_, size) | Operation::Update(_, size) => Some(*size),
        Operation::Get(_) | Operation::Add(..) => None,
    }
}

fn all_keys(trace: &Trace) -> Vec<&str> {
    let used = trace.transactions.iter().flat_map(|line| line.operations().map(Operation::key));
    let loaded = trace.loads.iter().map(|load| load.key.as_str());
    Vec::from_iter(used.chain(loaded).collect::<HashSet<_>>())
}

/// Refuses what could not even be sent. A write that merely breaks the rules is for the replicas.
fn check(trace: &Trace, charter: &Charter) -> Result<()> {
    let members = charter.terms().members.len();
    ensure!(
        trace.members as usize <= members,
        "the trace has {} members, and the cluster only {members}",
        trace.members
    );
    let regions = charter.regions().len();
    let check_key = |key: &str| {
        let known = holds_bytes(key) || key.starts_with("acct/");
        ensure!(known, "`{key}` is not in `rec/`, `once/` or `acct/`");
        charter
            .locate(&key.into())
            .map(drop)
            .with_context(|| format!("`{key}` has no shard in this cluster of {regions} regions"))
    };
    for load in &trace.loads {
        check_key(&load.key).context("a `load` line of the trace is wrong")?;
        ensure!(load.size <= limits::VALUE_BYTES, "the trace loads over 1 MiB into {}", load.key);
    }
    for line in &trace.transactions {
        let context = || format!("transaction {} of the trace is wrong", line.id);
        for operation in line.operations() {
            check_key(operation.key()).with_context(context)?;
        }
        let bytes = line.operations().filter_map(size).fold(0, usize::saturating_add);
        ensure!(bytes <= MOST_BYTES, "{}: it writes too much to send", context());
    }
    Ok(())
}

/// A history tells what happened to keys that began empty.
pub(crate) fn check_untouched(facts: &[Facts]) -> Result<()> {
    for reading in facts.iter().flat_map(|facts| &facts.inherited) {
        let empty = matches!(reading.held, Held::Absent | Held::Counter(0));
        ensure!(empty, "a trace needs its keys empty, and this cluster holds {}", reading.key);
    }
    Ok(())
}

fn misbehaviour(misbehave: Misbehave) -> Misbehaviour {
    match misbehave {
        Misbehave::StallEarly => Misbehaviour::StallEarly,
        Misbehave::StallLate => Misbehaviour::StallLate,
        Misbehave::Partial => Misbehaviour::Partial,
        Misbehave::Equivocate => Misbehaviour::Equivocate,
    }
}

/// A key that could not be read back has no line.
pub(crate) fn history(trace: &Trace, facts: &[Facts]) -> History {
    let finals = facts.iter().flat_map(|facts| &facts.finals);
    let finals: HashMap<&str, _> = finals.map(|reading| (reading.key.as_str(), reading)).collect();
    let last = |key: &str| {
        let reading = finals.get(key)?;
        Some(history::Final { key: key.into(), value: seen(&reading.key, reading.held) })
    };
    let mut records: Vec<_> = facts.iter().flat_map(|facts| &facts.endings).map(record).collect();
    records.sort_unstable_by_key(|record| (record.due_us, record.id));
    let finals = trace.written_keys().into_iter().filter_map(last).collect();
    History { records, finals }
}

fn record(ending: &Ending) -> history::Record {
    let Ending { id, due_us, start_us, end_us, attempts, .. } = *ending;
    let outcome = match ending.outcome {
        Outcome::Saved { .. } => history::Outcome::Saved,
        Outcome::Conflict | Outcome::Unavailable | Outcome::Orphaned => history::Outcome::Aborted,
        Outcome::Denied => history::Outcome::Denied,
        Outcome::Unknown => history::Outcome::Unknown,
    };
    let reads = ending.reads.iter().map(|read| (read.key.to_string(), seen(&read.key, read.held)));
    history::Record { id, due_us, start_us, end_us, outcome, attempts, reads: reads.collect() }
}

fn seen(key: &Key, held: Held) -> Seen {
    match held {
        Held::Absent if holds_bytes(key.as_str()) => None,
        Held::Absent => Some(0),
        Held::Record { label, .. } => Some(label.map_or(FORGED, i128::from)),
        Held::Counter(total) => Some(total),
    }
}
