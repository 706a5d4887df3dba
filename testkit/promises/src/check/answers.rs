//! The promises that are judged one answer at a time.

use std::collections::HashMap;

use super::{Finding, describe};
use crate::record::{Answer, Call, Purpose, Record, Ruling, Signed, Write};

const QUORUM: u32 = 4;

pub fn proofs_have_quorums(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for call in record.calls.iter().filter(|call| call.answer == Answer::Saved) {
        let has_quorum = |shard: &u16| {
            let mut shares = call.proof.iter().filter(|(signer, _)| signer == shard);
            shares.any(|(_, signed)| matches!(signed, Signed::Seal | Signed::Replicas(QUORUM..)))
        };
        let violation = || format!("{} has only {:?}", describe(call), call.proof);
        finding.expect(call.shards.iter().all(has_quorum), violation);
    }
    let unproved = |call: &&Call| call.answer == Answer::Read && call.writes().next().is_some();
    let unproved = record.calls.iter().filter(unproved);
    finding.violations.extend(unproved.map(|call| format!("{} wrote unproved", describe(call))));
    finding
}

pub fn proofs_verify_offline(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for check in &record.offline_checks {
        let call = check.call;
        finding.expect(check.accepts_genuine && !check.accepts_altered, || {
            let what = if check.accepts_genuine { "passes when altered" } else { "is rejected" };
            format!("the proof of call {call} {what}")
        });
    }
    finding
}

pub fn outcomes_are_final(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let asked = |call: &&Call| call.stamp.is_some() && call.purpose != Purpose::ReadBack;
    for call in record.calls.iter().filter(asked) {
        let outcome = if call.committed() { Ruling::Committed } else { Ruling::Aborted };
        let agree = !call.rulings.is_empty() && call.rulings.iter().all(|&said| said == outcome);
        finding.expect(agree, || format!("{} was later {:?}", describe(call), call.rulings));
    }
    finding
}

/// One winner at most, and whoever is told that it lost did lose to someone.
pub fn at_most_once(record: &Record) -> Finding {
    let prizes = |call: &Call| -> Vec<String> {
        let created = call.writes().filter(|(_, write)| matches!(write, Write::Create(_)));
        let request =
            call.idempotency_key.map(|key| format!("m{}'s idempotency key {key}", call.member));
        created.map(|(key, _)| key.clone()).chain(request).collect()
    };
    let mut finding = Finding::default();
    let mut winners = HashMap::new();
    for call in record.calls.iter().filter(|call| call.committed()) {
        for prize in prizes(call) {
            let rival = winners.insert(prize.clone(), call.id);
            finding.expect(rival.is_none(), || format!("{} won {prize} again", describe(call)));
        }
    }
    for call in record.calls.iter().filter(|call| call.purpose != Purpose::Forbidden) {
        if matches!(call.answer, Answer::Taken(_)) || call.answer.is_key_spent() {
            let lost = prizes(call).iter().any(|prize| winners.contains_key(prize));
            finding.expect(lost, || format!("{} lost to no one", describe(call)));
        }
    }
    finding
}

/// That a denied transaction also left no trace is shown by the replay, which leaves it out.
pub fn authority_holds(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for call in record.calls.iter().filter(|call| call.purpose == Purpose::Forbidden) {
        if call.committed() || call.answer == Answer::Denied {
            let writes: Vec<_> = call.writes().collect();
            finding.expect(!call.committed(), || format!("{} wrote {writes:?}", describe(call)));
        }
    }
    finding
}

/// Snapshots are left out, because 2 replicas may serve them.
pub fn minorities_answer_nothing(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for outage in &record.outages {
        let Some(dark) = outage.dark else { continue };
        let exposed = record.calls.iter().filter(|call| {
            (dark.start..dark.end).contains(&call.span.start)
                && !call.shards.is_disjoint(&outage.shards)
                && call.purpose.snapshot().is_none()
        });
        for call in exposed {
            let served = matches!(call.answer, Answer::Saved | Answer::Read);
            finding.expect(!(served && dark.contains(call.span)), || describe(call));
        }
    }
    finding
}

/// A disk counts as evidence only if the search finds its own region's keys on it.
pub fn records_stay_in_region(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for disk in record.disks.iter().filter(|disk| !disk.regions_found.is_empty()) {
        finding.expect(disk.regions_found.iter().all(|found| *found == disk.region), || {
            format!("{} in {} holds keys of {:?}", disk.replica, disk.region, disk.regions_found)
        });
    }
    finding
}
