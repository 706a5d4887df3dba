//! The promises of the ways to read that take no lock. The history's checks cover these calls too,
//! but here each way must show evidence of its own.

use std::collections::HashMap;
use std::time::Duration;

use super::history::{committed, replay, writers};
use super::{Finding, describe};
use crate::record::{Answer, Call, Held, Purpose, Record, Write};

/// After two stale checks, a reader leaves its counters to a pause.
const ATTEMPTS_WITH_A_PAUSE: usize = 3;
/// A reader of sealed records takes their time for its own, which no other reader does.
const LONG_AGO: Duration = Duration::from_secs(1);

/// Uses no stamp: each add is another bit, so a total names its adds. Those must have committed,
/// and begun before the read ended. They must include all that was saved, or seen by another
/// reader, before the read or any of them began. And of two totals, one must include the other.
pub fn counters_are_strict(record: &Record) -> Finding {
    let mut adds = HashMap::<&String, Vec<(&Call, i128)>>::new();
    for call in committed(record) {
        for (key, write) in call.writes() {
            if let &Write::Add(amount) = write {
                adds.entry(key).or_default().push((call, amount.into()));
            }
        }
    }
    let mut totals = HashMap::<&String, Vec<(&Call, i128)>>::new();
    for call in answered(record, Purpose::Tally) {
        // The first is the payee's, and the replay judges the payers'.
        if let Some((key, held)) = call.reads().next() {
            let total = if let Held::Total(total) = held { *total } else { 0 };
            totals.entry(key).or_default().push((call, total));
        }
    }
    let paused =
        answered(record, Purpose::Tally).filter(|it| it.attempts.len() >= ATTEMPTS_WITH_A_PAUSE);
    let mut finding = Finding { evidence: paused.count(), violations: Vec::new() };
    for (key, totals) in &totals {
        let adds = adds.get(key).map_or(&[][..], Vec::as_slice);
        for &(reader, total) in totals {
            let seen = adds.iter().filter(|(_, bit)| total & bit != 0);
            let began = seen.fold(reader.span.start, |at, (add, _)| at.max(add.span.start));
            let is_earlier = |it: &Call| it.answer != Answer::Unknown && it.span.end < began;
            let least = union(adds, is_earlier) | union(totals, is_earlier);
            let most = union(adds, |add| add.span.start < reader.span.end);
            let is_nested = totals.iter().all(|&(_, it)| [it, total].contains(&(it & total)));
            if least & !total != 0 || total & !most != 0 || !is_nested {
                let read = format!("{} read {total:#x} from {key}", describe(reader));
                finding.violations.push(format!("{read}, given {least:#x} to {most:#x}"));
            }
        }
    }
    finding
}

fn union(bits: &[(&Call, i128)], chosen: impl Fn(&Call) -> bool) -> i128 {
    bits.iter().filter(|(call, _)| chosen(call)).fold(0, |all, (_, bits)| all | bits)
}

/// No record is older than one that was saved, or read, before its reader began.
pub fn sealed_reads_are_strict(record: &Record) -> Finding {
    let writers = writers(record);
    let version = |key: &String, held: &Held| match held {
        Held::Text(text) => writers.get(&(key, text)).copied(),
        _ => None,
    };
    let mut known = HashMap::<&String, Vec<_>>::new();
    for call in record.calls.iter().filter(|call| call.answer == Answer::Saved) {
        for (key, _) in call.writes() {
            known.entry(key).or_default().push((call.span.end, call.stamp));
        }
    }
    for call in answered(record, Purpose::Recall) {
        for (key, held) in call.reads() {
            known.entry(key).or_default().push((call.span.end, version(key, held)));
        }
    }
    let mut finding = Finding::default();
    for call in answered(record, Purpose::Recall) {
        let is_old = |ts| record.calendar.time_of(ts) + LONG_AGO < call.span.start;
        finding.evidence += usize::from(call.checked_at.is_some_and(is_old));
        for (key, held) in call.reads() {
            let mut earlier = known[key].iter().filter(|(end, _)| *end < call.span.start);
            if earlier.any(|(_, stamp)| *stamp > version(key, held)) {
                finding.violations.push(format!("{} read {held:?} from {key}", describe(call)));
            }
        }
    }
    finding
}

pub fn turns_lose_no_update(record: &Record) -> Finding {
    replay(record, |call| call.purpose == Purpose::Turn)
}

fn answered(record: &Record, purpose: Purpose) -> impl Iterator<Item = &Call> {
    record.calls.iter().filter(move |call| call.purpose == purpose && call.answer == Answer::Read)
}
