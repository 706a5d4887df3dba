//! The promises about changing the charter. The auditor's chain says when each version governed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Finding, describe};
use crate::record::{Answer, Call, Link, Purpose, Record};

/// Reads go by the replicas' clocks, which follow a median that can be a heartbeat or two old.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

/// Each link of the chain must be a proposal that had no flaw.
pub fn flawed_motions_fail(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for motion in &record.motions {
        let Some(flaw) = motion.flaw else { continue };
        finding.expect(motion.answer == Answer::Denied, || {
            format!("a proposal with {flaw} was {:?}", motion.answer)
        });
    }
    for link in chain(record).iter().skip(1) {
        if !record.motions.iter().any(|motion| motion.link == *link && motion.flaw.is_none()) {
            finding.violations.push(format!("version {} is no lawful proposal", link.version));
        }
    }
    finding
}

/// A rival that was told it had won is a second chain, if it is not in the auditor's.
pub fn chains_agree(record: &Record) -> Finding {
    let (chain, mut finding) = (chain(record), Finding::default());
    for other in record.chains.iter().skip(1) {
        finding.expect(other == chain, || {
            format!("a client's {} links are not the auditor's {}", other.len(), chain.len())
        });
    }
    for motion in
        record.motions.iter().filter(|it| it.answer == Answer::Saved && !chain.contains(&it.link))
    {
        finding
            .violations
            .push(format!("a version {} was saved, but is not in the chain", motion.link.version));
    }
    finding
}

/// A write goes by its timestamp, exactly. Every right must also have been of use while it held.
pub fn rights_hold(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let mut used = BTreeMap::new();
    for call in &record.calls {
        let Some(lawful) = &call.lawful_under else { continue };
        *used.entry((call.member, *lawful.start())).or_default() |= call.answer == Answer::Saved;
        let (first, last) = versions_met(record, call);
        if last < *lawful.start() || first > *lawful.end() {
            let worked = call.committed() || call.answer == Answer::Read;
            finding.expect(!worked, || format!("{} was under version {first}", describe(call)));
        }
    }
    for ((member, version), _) in used.into_iter().filter(|&(_, used): &(_, bool)| !used) {
        finding.violations.push(format!("m{member} could not use what version {version} gave it"));
    }
    finding
}

/// With the victim dead, a shard has its 5 replicas only if the successor is one of them.
pub fn successors_count(record: &Record) -> Finding {
    let calls = || record.calls.iter().filter(|call| call.purpose == Purpose::Succession);
    let mut finding = Finding::default();
    for shard in calls().flat_map(|call| &call.shards).collect::<BTreeSet<_>>() {
        let saved = calls().any(|call| call.shards.contains(shard) && call.answer == Answer::Saved);
        finding.expect(saved, || format!("shard {shard} saved nothing beside its successor"));
    }
    finding
}

/// The verifier is given the whole chain, in which keys that signed these have been retired.
pub fn old_proofs_verify(record: &Record) -> Finding {
    let (newest, mut finding) = (version_at(record, u64::MAX), Finding::default());
    for check in &record.offline_checks {
        let stamp = record.calls.iter().find(|call| call.id == check.call).and_then(|it| it.stamp);
        if stamp.is_some_and(|stamp| version_at(record, stamp.ts) < newest) {
            finding.expect(check.accepts_genuine, || format!("call {} is rejected", check.call));
        }
    }
    finding
}

fn chain(record: &Record) -> &[Link] {
    record.chains.first().map_or(&[], Vec::as_slice)
}

fn version_at(record: &Record, ts: u64) -> u32 {
    chain(record).iter().rfind(|link| link.begins <= ts).map_or(1, |link| link.version)
}

/// The first and the last version that can have governed a call.
fn versions_met(record: &Record, call: &Call) -> (u32, u32) {
    let at = |time| version_at(record, record.calendar.ts_at(time));
    match call.stamp.map(|stamp| version_at(record, stamp.ts)) {
        Some(version) => (version, version),
        None => (at(call.span.start.saturating_sub(CLOCK_SLACK)), at(call.span.end + CLOCK_SLACK)),
    }
}
