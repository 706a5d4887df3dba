//! Judges a record against each promise. Nothing here knows the client library.

mod answers;
mod history;
mod progress;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use crate::record::{Answer, Call, Record};

const VIOLATIONS_SHOWN: usize = 5;

type Check = fn(&Record) -> Finding;

/// Each promise, what is counted as evidence for it, and its check.
const PROMISES: [(&str, &str, Check); 15] = [
    ("A proof has a quorum of every shard", "proofs", answers::proofs_have_quorums),
    ("A proof verifies offline, unless altered", "proofs", answers::proofs_verify_offline),
    ("Outcomes can be learned, and never change", "outcomes", answers::outcomes_are_final),
    ("Saved writes, and no others, survive", "keys read back", history::writes_survive),
    ("Transactions are serializable", "reads replayed", history::serializable),
    ("The serial order respects real time", "calls ordered", history::respects_real_time),
    ("Reads return only committed values", "values", history::reads_are_committed),
    ("Snapshots are exact", "reads replayed", history::snapshots_are_exact),
    ("Creates and idempotency keys work once", "calls", answers::at_most_once),
    ("No one exceeds its authority", "denials", answers::authority_holds),
    ("A minority answers nothing", "calls", answers::minorities_answer_nothing),
    ("With a quorum, transactions end in seconds", "calls", progress::transactions_end),
    ("With a quorum, unopposed ones are saved", "calls", progress::unopposed_are_saved),
    ("Replicas stay up, and come back", "recoveries", progress::replicas_come_back),
    ("Records stay in their region", "disks", answers::records_stay_in_region),
];

#[derive(Debug, Default)]
pub struct Finding {
    evidence: usize,
    violations: Vec<String>,
}

impl Finding {
    /// Counts one piece of evidence, for the promise or against it.
    fn expect(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        self.evidence += 1;
        if !holds {
            self.violations.push(violation());
        }
    }

    /// A promise without evidence has not been shown to be kept.
    pub fn kept(&self) -> bool {
        self.evidence > 0 && self.violations.is_empty()
    }
}

pub fn all(record: &Record) -> Vec<(&'static str, Finding)> {
    PROMISES.iter().map(|&(promise, _, check)| (promise, check(record))).collect()
}

pub fn report(record: &Record, findings: &[(&str, Finding)]) -> String {
    let mut lines = vec![String::new(), answers_given(record), progress::summary(record)];
    lines.push(format!("\n{:<44}{:>8}{:<17}verdict", "promise", "evidence", ""));
    for ((promise, finding), (_, unit, _)) in findings.iter().zip(PROMISES) {
        let verdict = match finding.violations.len() {
            0 if finding.kept() => "kept".into(),
            0 => "NO EVIDENCE".into(),
            count => format!("BROKEN {count} times"),
        };
        lines.push(format!("{promise:<44}{:>8} {unit:<16}{verdict}", finding.evidence));
        let shown = finding.violations.iter().take(VIOLATIONS_SHOWN);
        lines.extend(shown.map(|violation| format!("    {violation}")));
    }
    lines.join("\n") + "\n"
}

fn answers_given(record: &Record) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    for call in &record.calls {
        let name = match &call.answer {
            Answer::Taken(_) => "Taken".into(),
            Answer::Refused(_) => "Refused".into(),
            Answer::Unknown if call.committed() => "Unknown and committed".into(),
            other => format!("{other:?}"),
        };
        *counts.entry(name).or_default() += 1;
    }
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    format!("{} calls: {}.", record.calls.len(), counts.join(", "))
}

fn describe(call: &Call) -> String {
    let Call { id, member, purpose, shards, answer, span, .. } = call;
    let (start, length) = (span.start, span.length());
    format!(
        "call {id} ({purpose:?} by m{member} on {shards:?} at {start:.2?}: {answer:?} after {length:.2?})"
    )
}
