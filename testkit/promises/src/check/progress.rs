//! The promises about time.

use std::time::Duration;

use super::{Finding, describe, describe_feed};
use crate::record::{Answer, Call, Outage, ProcessorTime, Purpose, Record, Span};

/// "A few seconds": the client's timeout of 3, and slack for a busy machine.
const LIMIT: Duration = Duration::from_millis(5_500);
/// "A few seconds" behind: the 3 that a seal takes, and time for a follower to be restarted.
const LAG_LIMIT: Duration = Duration::from_secs(10);
/// The 6 that are promised, and time to close its files.
const STOP_LIMIT: Duration = Duration::from_secs(7);
/// The calls that may lose to a rival.
const OPPOSED: [Purpose; 5] =
    [Purpose::Contended, Purpose::Debit, Purpose::Tally, Purpose::Recall, Purpose::Turn];

/// A contended transaction may end in a conflict, but must end, and must know how.
pub fn transactions_end(record: &Record) -> Finding {
    let mut finding = judge(record, &OPPOSED, is_main);
    let hung = record.calls.iter().filter(|call| call.answer == Answer::Never);
    finding.violations.extend(hung.map(describe));
    finding
}

/// Without this, a cluster that aborted everything would pass.
pub fn unopposed_are_saved(record: &Record) -> Finding {
    judge(record, &[Purpose::Private], is_main)
}

/// Contended calls must end meanwhile too, which `transactions_end` judges.
pub fn four_go_on(record: &Record) -> Finding {
    judge(record, &[Purpose::Private], |record, call| {
        let began_in = |span: &Span| (span.start..span.end).contains(&call.span.start);
        is_main(record, call) && record.with_four.iter().any(began_in)
    })
}

/// The same two promises, for the calls through the doors and those while the charter changes.
pub fn the_rest_end_too(record: &Record) -> Finding {
    judge(record, &[Purpose::Contended, Purpose::Private], |record, call| !is_main(record, call))
}

/// A snapshot is a few seconds old, and can be read for about a minute.
pub fn snapshots_are_on_offer(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for call in &record.calls {
        let (oldest, ts) = match call.purpose {
            Purpose::Snapshot(ts) => (call.span.start.saturating_sub(LAG_LIMIT), ts),
            Purpose::Revisit(ts) => (record.calendar.time_of(ts), ts),
            _ => continue,
        };
        let span = Span { start: oldest.saturating_sub(LAG_LIMIT), end: call.span.end };
        // An old snapshot is lost to a replica that was away at its seal, and it takes three.
        let had_five = record.outages.iter().all(|it| it.span.overlap(span).is_zero());
        if is_calm(record, span) && (had_five || matches!(call.purpose, Purpose::Snapshot(_))) {
            let is_fresh = record.calendar.time_of(ts) >= oldest;
            finding.expect(call.answer == Answer::Read && is_fresh, || describe(call));
        }
    }
    finding
}

pub fn feeds_keep_up(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for feed in &record.feeds {
        for change in &feed.changes {
            let start = record.calendar.time_of(record.calendar.end_of(change.epoch));
            let due = Span { start, end: start + LAG_LIMIT };
            if feed.live.contains(due) && is_calm(record, due) {
                finding.expect(change.arrived <= due.end, || {
                    format!("{} got {change:?}, of {start:.1?}", describe_feed(feed))
                });
            }
        }
    }
    finding
}

/// One shard without a quorum can hold up the seals of every shard.
fn is_calm(record: &Record, span: Span) -> bool {
    let stalled: Duration = record.machine_stalls.iter().map(|stall| stall.overlap(span)).sum();
    let had_quorums = |it: &Outage| it.shards.is_empty() || it.span.overlap(span).is_zero();
    stalled < span.length() / 3 && record.outages.iter().all(had_quorums)
}

/// Whether it is of the main load, in the first act.
fn is_main(record: &Record, call: &Call) -> bool {
    call.door.is_none() && call.span.start < record.second_act
}

pub fn replicas_come_back(record: &Record) -> Finding {
    let mut finding = Finding { evidence: 0, violations: record.crashes.clone() };
    for recovery in &record.recoveries {
        finding.expect(recovery.missing.is_empty(), || {
            let (missing, waited) = (&recovery.missing, recovery.span.length());
            format!("{missing:?} did not serve within {waited:.0?} of {}", recovery.after)
        });
    }
    finding
}

pub fn replicas_stop(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for stop in &record.stops {
        finding
            .expect(stop.clean, || format!("{} failed or hung, {:.1?}", stop.replica, stop.span));
    }
    finding
}

pub fn stops_are_prompt(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for stop in &record.stops {
        let took = stop.span.length();
        finding.expect(took <= STOP_LIMIT, || format!("{} took {took:.1?}", stop.replica));
    }
    finding
}

pub fn summary(record: &Record) -> String {
    let calls = [Purpose::Contended, Purpose::Private].map(|purpose| promised(record, purpose));
    let calls: Vec<&Call> = calls.into_iter().flatten().collect();
    let mut lengths: Vec<Duration> = calls.iter().map(|call| call.span.length()).collect();
    lengths.sort();
    let percentile = |percent: usize| {
        lengths.get(lengths.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    };
    let [median, high, longest] = [50, 99, 100].map(percentile);
    let saved = calls.iter().filter(|it| matches!(it.answer, Answer::Saved | Answer::Read)).count();
    let recovery = record.recoveries.iter().map(|recovery| recovery.span.length()).max();
    let stalled: Duration = record.machine_stalls.iter().map(|stall| stall.length()).sum();
    let excused = calls.iter().filter(|call| is_excused(record, call)).count();
    let ProcessorTime { running, waiting } = record.processor;
    format!(
        "With a quorum: {saved} of {} saved; median {median:.1?}, 99% {high:.1?}, longest {longest:.1?}.\n\
         The longest recovery took {:.1?}. The machine stalled for {stalled:.1?}, which excuses {excused} calls.\n\
         The replicas ran for {running:.0?}, and waited {waiting:.0?} for a core.",
        calls.len(),
        recovery.unwrap_or_default(),
    )
}

fn judge(record: &Record, purposes: &[Purpose], chosen: fn(&Record, &Call) -> bool) -> Finding {
    let mut finding = Finding::default();
    let calls = purposes.iter().flat_map(|&purpose| promised(record, purpose));
    for call in calls.filter(|call| chosen(record, call) && !is_excused(record, call)) {
        finding.expect(ended_well(call), || describe(call));
    }
    finding
}

/// The calls that had four working replicas. A contended key can be held from a shard that its
/// user does not touch, so those need four in every shard.
fn promised(record: &Record, purpose: Purpose) -> impl Iterator<Item = &Call> {
    record.calls.iter().filter(move |call| {
        let mut met = record.outages.iter().filter(|it| !it.span.overlap(call.span).is_zero());
        call.purpose == purpose
            && met.all(|it| match purpose {
                Purpose::Private => it.shards.is_disjoint(&call.shards),
                _ => it.shards.is_empty(),
            })
    })
}

fn ended_well(call: &Call) -> bool {
    let decided = match call.answer {
        Answer::Saved => true,
        Answer::Conflict => OPPOSED.contains(&call.purpose),
        Answer::Denied => call.purpose == Purpose::Debit,
        Answer::Read => call.checked_at.is_some(),
        Answer::Taken(_) | Answer::AlreadySaved | Answer::KeyReused => {
            call.purpose == Purpose::Contended
        }
        _ => false,
    };
    decided && is_in_time(call)
}

/// Beside rivals, each request may use up its own timeout. Without them, all together have no cause to.
fn is_in_time(call: &Call) -> bool {
    match OPPOSED.contains(&call.purpose) {
        true => call.requests().all(|request| request.length() <= LIMIT),
        false => call.span.length() <= LIMIT,
    }
}

/// Only if the machine was measured to stand still for a second of the call, and a third of it.
fn is_excused(record: &Record, call: &Call) -> bool {
    let overlap = |stall: &Span| stall.overlap(call.span);
    let stalled: Duration = record.machine_stalls.iter().map(overlap).sum();
    !ended_well(call) && stalled >= Duration::from_secs(1).max(call.span.length() / 3)
}
