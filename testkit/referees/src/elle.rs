//! Translates a history into Elle's `rw-register` format, for the crate `adya`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use adya::{Opts, Valid, Workload};
use ledgerline_history::{History, Outcome, Record, Trace, Transaction};
use serde_json::{Value, json};

use crate::Verdict;

/// Checks the records of a history. Accounts are left out, as Elle's registers cannot add.
pub fn adya(trace: &Trace, history: &History) -> io::Result<Verdict> {
    let translated = adya::History::from_json(&translate(trace, history));
    let options = Opts {
        models: vec!["strict-serializable".into()],
        wfr_keys: true,
        linearizable_keys: true,
        ..Opts::default()
    };
    let report =
        adya::check(&translated.map_err(io::Error::other)?, Workload::RwRegister, &options);
    let found = report.anomaly_types.join(", ");
    match report.valid {
        Valid::True => Ok(Verdict::Valid),
        Valid::False => Ok(Verdict::Invalid(found)),
        Valid::Unknown => Err(io::Error::other(format!("adya gave no verdict: {found}"))),
    }
}

/// Places an event. Starts sort before ends of the same microsecond, which may have overlapped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Moment {
    Loading,
    Running { time_us: u64, ends: bool },
    ReadingBack,
}

fn is_record(key: &str) -> bool {
    !key.starts_with("acct/")
}

fn translate(trace: &Trace, history: &History) -> String {
    let mut events = Vec::new();
    let mut push = |from: Moment, to: Moment, ending: &str, steps: Vec<Value>| {
        // Each transaction is a process of its own, since a member runs many at once.
        let process = events.len();
        events.push((from, json!({"type": "invoke", "process": process, "value": steps})));
        events.push((to, json!({"type": ending, "process": process, "value": steps})));
    };
    let loads = trace.loads.iter().map(|load| json!(["w", load.key, 0]));
    push(Moment::Loading, Moment::Loading, "ok", loads.collect());

    // Elle draws no edge through an unknown outcome, so those that were seen go in as committed.
    let reads = history.records.iter().flat_map(|record| &record.reads);
    let seen: BTreeSet<i128> = reads
        .chain(history.finals.iter().map(|line| (&line.key, &line.value)))
        .filter_map(|(key, writer)| writer.filter(|_| is_record(key)))
        .collect();
    let asked = BTreeMap::from_iter(trace.transactions.iter().map(|line| (line.id, line)));
    for record in &history.records {
        let Some(transaction) = asked.get(&record.id) else { continue };
        let (ending, end_us) = match record.outcome {
            Outcome::Saved => ("ok", record.end_us),
            Outcome::Aborted | Outcome::Denied => ("fail", record.end_us),
            Outcome::Unknown if seen.contains(&record.id.into()) => ("ok", u64::MAX),
            Outcome::Unknown => ("info", u64::MAX),
        };
        let start = Moment::Running { time_us: record.start_us, ends: false };
        let end = Moment::Running { time_us: end_us, ends: true };
        push(start, end, ending, steps(transaction, record));
    }

    let finals = history.finals.iter().filter(|line| is_record(&line.key));
    let finals = finals.map(|line| json!(["r", line.key, line.value]));
    push(Moment::ReadingBack, Moment::ReadingBack, "ok", finals.collect());
    events.sort_by_key(|(moment, _)| *moment);
    events.iter().map(|(_, event)| format!("{event}\n")).collect()
}

fn steps(transaction: &Transaction, record: &Record) -> Vec<Value> {
    let mut steps = Vec::new();
    for operation in transaction.operations().filter(|operation| is_record(operation.key())) {
        let key = operation.key();
        if operation.writes() && key.starts_with("once/") {
            steps.push(json!(["r", key, null]));
        } else if let Some(seen) = record.reads.get(key) {
            steps.push(json!(["r", key, seen]));
        }
        if operation.writes() {
            steps.push(json!(["w", key, record.id]));
        }
    }
    steps
}
