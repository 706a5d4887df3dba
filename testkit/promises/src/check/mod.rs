//! Judges a record against each promise. Nothing here knows the client library.

mod answers;
mod charter;
mod doors;
mod feeds;
mod history;
mod money;
mod progress;
mod reads;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use feeds::owed;

use crate::record::{Answer, Call, Feed, Record};

const VIOLATIONS_SHOWN: usize = 5;

type Check = fn(&Record) -> Finding;

/// A promise, what is counted as evidence for it, and its check.
type Promise = (&'static str, &'static str, Check);

const CORE: [Promise; 18] = [
    ("A proof has a quorum of every shard", "proofs", answers::proofs_have_quorums),
    ("A proof verifies offline, unless altered", "proofs", answers::proofs_verify_offline),
    ("Outcomes can be learned, and never change", "outcomes", answers::outcomes_are_final),
    ("Saved writes, and no others, survive", "keys read back", history::writes_survive),
    ("Transactions are serializable", "reads replayed", history::serializable),
    ("The serial order respects real time", "calls ordered", history::respects_real_time),
    ("Reads return only committed values", "values", history::reads_are_committed),
    ("A function's error rests on current reads", "errors", history::errors_rest_on_current_reads),
    ("Snapshots are exact", "reads replayed", history::snapshots_are_exact),
    ("Creates and idempotency keys work once", "calls", answers::at_most_once),
    ("No one exceeds its authority", "denials", answers::authority_holds),
    ("A minority answers nothing", "calls", answers::minorities_answer_nothing),
    ("With a quorum, transactions end in seconds", "calls", progress::transactions_end),
    ("With a quorum, unopposed ones are saved", "calls", progress::unopposed_are_saved),
    ("Four replicas go on beside a silent liar", "calls", progress::four_go_on),
    ("Replicas stay up, and come back", "recoveries", progress::replicas_come_back),
    ("A replica stops cleanly on SIGTERM", "stops", progress::replicas_stop),
    ("Records stay in their region", "disks", answers::records_stay_in_region),
];

const RACES: [Promise; 3] = [
    ("A batch is its calls, run in turn", "batched calls", history::batches_run_in_turn),
    ("No account passes its credit limit", "denials", money::credit_limits_hold),
    ("A payment's record matches its transfer", "denials", money::receipts_match_transfers),
];

const READS: [Promise; 3] = [
    ("A busy counter is read in real time", "paused reads", reads::counters_are_strict),
    ("Sealed records are read in real time", "sealed reads", reads::sealed_reads_are_strict),
    ("Updates in turn lose none", "updates", reads::turns_lose_no_update),
];

const DOORS: [Promise; 5] = [
    ("Every door answers, and as documented", "calls", doors::answers_are_documented),
    ("A gateway does nothing without its token", "denials", doors::tokens_are_needed),
    ("A payment outlives its caller, exactly once", "killed callers", doors::errands_pay_once),
    ("A repeat gets the first one's proof", "proofs", doors::repeats_get_the_first_proof),
    ("A reused key is told apart from a repeat", "reused keys", doors::keys_stand_for_one_request),
];

const FEEDS: [Promise; 5] = [
    ("A feed has every change once, and no other", "changes", feeds::feeds_are_exact),
    ("A feed is in order of epoch and key", "changes", feeds::feeds_are_ordered),
    ("A cursor outlives callers and replicas", "resumptions", feeds::cursors_resume),
    ("A feed withholds what may not be read", "changes withheld", feeds::feeds_leak_nothing),
    ("A read is as new as the feed", "reads", feeds::reads_follow_the_feed),
];

const CHARTER: [Promise; 5] = [
    ("Only a lawful proposal commits", "flawed proposals", charter::flawed_motions_fail),
    ("Everyone comes to hold the same chain", "chains", charter::chains_agree),
    ("Rights begin and end with their charter", "attempts without", charter::rights_hold),
    ("A successor takes the liar's place", "shards", charter::successors_count),
    ("A proof outlives its charter", "proofs", charter::old_proofs_verify),
];

/// A slow machine can break these, so they are judged only on request.
const TIMED: [Promise; 4] = [
    ("Doors and changes keep to seconds too", "calls", progress::the_rest_end_too),
    ("Snapshots are fresh, and stay readable", "snapshots", progress::snapshots_are_on_offer),
    ("Feeds are seconds behind", "changes", progress::feeds_keep_up),
    ("A stop takes at most 6 s", "stops", progress::stops_are_prompt),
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

pub fn all(record: &Record, timed: bool) -> Vec<(&'static str, &'static str, Finding)> {
    let promises =
        [&CORE[..], &RACES, &READS, &DOORS, &FEEDS, &CHARTER, if timed { &TIMED } else { &[] }]
            .concat();
    promises.into_iter().map(|(promise, unit, check)| (promise, unit, check(record))).collect()
}

pub fn report(record: &Record, findings: &[(&str, &str, Finding)]) -> String {
    let mut lines = vec![
        String::new(),
        answers_given(record),
        doors::summary(record),
        progress::summary(record),
    ];
    lines.push(format!("\n{:<44}{:>8}{:<18}verdict", "promise", "evidence", ""));
    for (promise, unit, finding) in findings {
        let verdict = match finding.violations.len() {
            0 if finding.kept() => "kept".into(),
            0 => "NO EVIDENCE".into(),
            count => format!("BROKEN {count} times"),
        };
        lines.push(format!("{promise:<44}{:>8} {unit:<17}{verdict}", finding.evidence));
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
            Answer::Garbled(_) => "Garbled".into(),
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
    let door = call.door.map(|door| format!(" through {door:?}")).unwrap_or_default();
    let (start, length) = (span.start, span.length());
    format!(
        "call {id} ({purpose:?} by m{member}{door} on {shards:?} at {start:.2?}: {answer:?} after {length:.2?})"
    )
}

fn describe_feed(Feed { door, member, prefix, .. }: &Feed) -> String {
    format!("m{member}'s feed of {prefix} through {door:?}")
}
