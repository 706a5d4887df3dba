//! Honest records, doctored in each of the ways that a check has to notice.

mod charter;
mod doors;
mod feeds;
mod races;
mod reads;
mod timed;

use std::time::Duration;

use super::answers::*;
use super::history::*;
use super::progress::*;
use super::{CORE, Check, Promise};
use crate::record::*;

const MICROS: u64 = 1_000_000;

const WRITER: usize = 0;
const UPDATER: usize = 1;
const LONE_READ: usize = 2;
const SNAPSHOT: usize = 3;
const PRIVATE: usize = 4;
const CHEAT: usize = 5;
const ABANDONED: usize = 6;
const IN_THE_DARK: usize = 7;
const READ_BACK: usize = 8;
const FALTERING: usize = 9;

fn seconds(start: u64, end: u64) -> Span {
    Span { start: Duration::from_secs(start), end: Duration::from_secs(end) }
}

fn text(text: &str) -> Held {
    Held::Text(text.into())
}

fn put(text: &str) -> Write {
    Write::Put(text.into())
}

/// Call `index` runs for a second from 10 times its index, which is also its timestamp.
fn call(
    index: usize,
    (purpose, answer): (Purpose, Answer),
    reads: &[(&str, Held)],
    writes: &[(&str, Write)],
) -> Call {
    let start = 10 * index as u64;
    let reads = reads.iter().map(|(key, held)| (key.to_string(), held.clone())).collect();
    let writes = writes.iter().map(|(key, write)| (key.to_string(), write.clone())).collect();
    let rulings = match answer {
        Answer::Saved => vec![Ruling::Committed],
        Answer::Unknown => vec![Ruling::Aborted],
        _ => Vec::new(),
    };
    Call {
        id: index as u64,
        purpose,
        shards: [0, 1].into(),
        span: seconds(start, start + 1),
        attempts: vec![Attempt { reads, writes }],
        answer,
        stamp: rulings.first().map(|_| Stamp { ts: start, id: [1; 32] }),
        proof: vec![(0, Signed::Replicas(4)), (1, Signed::Seal)],
        rulings,
        ..Call::default()
    }
}

fn honest_calls() -> Vec<Call> {
    use {Answer::*, Purpose::*};
    let balance = ("balance", Held::Total(5));
    let last = [("x", text("two")), ("deed", text("mine")), balance.clone()];
    vec![
        call(WRITER, (Contended, Saved), &[], &[("x", put("one")), ("balance", Write::Add(5))]),
        call(UPDATER, (Contended, Saved), &[("x", text("one")), balance], &[("x", put("two"))]),
        call(LONE_READ, (LoneRead, Read), &[("x", text("two"))], &[]),
        call(SNAPSHOT, (Snapshot(10), Read), &[("x", text("one"))], &[]),
        call(PRIVATE, (Private, Saved), &[], &[("deed", Write::Create("mine".into()))]),
        call(CHEAT, (Forbidden, Denied), &[], &[("deed", put("stolen"))]),
        call(ABANDONED, (Abandoned, Unknown), &[("x", text("two"))], &[("x", put("dropped"))]),
        call(IN_THE_DARK, (Contended, Refused("no quorum".into())), &[], &[]),
        call(READ_BACK, (ReadBack, Saved), &last, &[]),
        call(FALTERING, (Faltering, Failed), &[("x", text("two"))], &[("x", put("unsent"))]),
    ]
}

fn honest() -> Record {
    let (replica, region) = ("s0-0".into(), "r0".into());
    Record {
        calls: honest_calls(),
        outages: vec![Outage {
            shards: [0].into(),
            span: seconds(68, 75),
            dark: Some(seconds(69, 72)),
        }],
        with_four: vec![seconds(39, 45)],
        recoveries: vec![Recovery { after: "Kill".into(), span: seconds(72, 75), missing: vec![] }],
        stops: vec![Stop { replica: "s0-0".into(), span: seconds(76, 79), clean: true }],
        offline_checks: vec![OfflineCheck {
            call: 0,
            accepts_genuine: true,
            accepts_altered: false,
        }],
        disks: vec![Disk { replica, region, regions_found: ["r0".into()].into() }],
        second_act: Duration::MAX,
        ..Record::default()
    }
}

#[track_caller]
fn catches(check: Check, doctor: impl FnOnce(&mut Record)) {
    catches_in(honest(), check, doctor);
}

#[track_caller]
fn catches_in(mut record: Record, check: Check, doctor: impl FnOnce(&mut Record)) {
    doctor(&mut record);
    assert!(!check(&record).violations.is_empty());
}

#[track_caller]
fn keeps_what_an_empty_record_does_not(honest: &Record, promises: &[Promise]) {
    for (promise, _, check) in promises {
        assert!(check(honest).kept(), "{promise}: {:?}", check(honest));
        assert!(!check(&Record::default()).kept(), "{promise}");
    }
}

/// Timestamps count from the start of the run, and epoch 1 is its first second.
fn calendar() -> Calendar {
    Calendar { began: 0, founded: 0, epoch_micros: MICROS }
}

/// Like [`call`], with a timestamp that fits the calendar.
fn dated(
    index: usize,
    how: (Purpose, Answer),
    reads: &[(&str, Held)],
    writes: &[(&str, Write)],
) -> Call {
    let call = call(index, how, reads, writes);
    Call { stamp: call.stamp.map(|it| Stamp { ts: it.ts * MICROS, id: [index as u8; 32] }), ..call }
}

#[track_caller]
fn catches_reading(check: Check, call: usize, read: usize, held: Held) {
    catches(check, |record| record.calls[call].attempts[0].reads[read].1 = held);
}

#[test]
fn a_reader_that_had_no_vote_must_fit_its_place_and_real_time() {
    let reads_one_at = |at| {
        move |record: &mut Record| {
            let reader = &mut record.calls[LONE_READ];
            (reader.purpose, reader.checked_at) = (Purpose::Contended, Some(at));
            reader.attempts[0].reads[0].1 = text("one");
        }
    };
    catches(super::history::serializable, reads_one_at(20));
    catches(super::history::respects_real_time, reads_one_at(0));
}

#[test]
fn the_honest_record_keeps_every_promise_and_an_empty_one_keeps_none() {
    keeps_what_an_empty_record_does_not(&honest(), &CORE);
}

#[test]
fn a_proof_short_of_a_vote_or_a_shard() {
    catches(proofs_have_quorums, |record| record.calls[WRITER].proof[0].1 = Signed::Replicas(3));
    catches(proofs_have_quorums, |record| record.calls[WRITER].proof.truncate(1));
}

#[test]
fn a_write_that_returns_as_a_reader_does() {
    catches(proofs_have_quorums, |record| record.calls[WRITER].answer = Answer::Read);
}

#[test]
fn four_replicas_that_refuse_or_wait_for_a_fifth() {
    catches(four_go_on, |record| record.calls[PRIVATE].answer = Answer::Unknown);
    catches(four_go_on, |record| {
        record.outages.push(Outage { shards: [].into(), span: seconds(39, 47), dark: None });
        record.calls[PRIVATE].span = seconds(40, 46);
    });
}

#[test]
fn a_verifier_that_takes_all_or_nothing() {
    catches(proofs_verify_offline, |record| record.offline_checks[0].accepts_altered = true);
    catches(proofs_verify_offline, |record| record.offline_checks[0].accepts_genuine = false);
}

#[test]
fn an_outcome_reversed_or_withheld() {
    catches(outcomes_are_final, |record| record.calls[WRITER].rulings = vec![Ruling::Aborted]);
    catches(outcomes_are_final, |record| record.calls[ABANDONED].rulings.push(Ruling::Committed));
    catches(outcomes_are_final, |record| record.calls[ABANDONED].rulings = vec![Ruling::Withheld]);
    catches(outcomes_are_final, |record| record.calls[WRITER].rulings.clear());
}

#[test]
fn a_write_lost_forged_doubled_or_unreadable() {
    catches_reading(writes_survive, READ_BACK, 0, text("one"));
    catches_reading(writes_survive, READ_BACK, 1, Held::Nothing);
    catches_reading(writes_survive, READ_BACK, 1, text("stolen"));
    catches_reading(writes_survive, READ_BACK, 2, Held::Total(10));
    catches(writes_survive, |record| record.calls[READ_BACK].answer = Answer::Conflict);
}

#[test]
fn a_lost_update_a_missed_add_or_write_skew() {
    catches_reading(serializable, UPDATER, 0, Held::Nothing);
    catches_reading(serializable, UPDATER, 1, Held::Nothing);
    catches(serializable, |record| {
        let saved = || (Purpose::Contended, Answer::Saved);
        record.calls.push(call(9, saved(), &[("a", Held::Nothing)], &[("b", put("9"))]));
        record.calls.push(call(10, saved(), &[("b", Held::Nothing)], &[("a", put("10"))]));
    });
}

#[test]
fn a_stale_read_or_an_order_against_the_clock() {
    catches_reading(respects_real_time, LONE_READ, 0, text("one"));
    catches_reading(respects_real_time, LONE_READ, 0, Held::Nothing);
    catches(respects_real_time, |record| record.calls[WRITER].span = seconds(15, 16));
}

#[test]
fn an_error_that_rests_on_a_stale_read() {
    catches_reading(errors_rest_on_current_reads, FALTERING, 0, text("one"));
}

#[test]
fn a_forged_aborted_or_misplaced_value() {
    for value in ["forged", "dropped", "mine"] {
        catches_reading(reads_are_committed, ABANDONED, 0, text(value));
    }
    catches(reads_are_committed, |record| {
        let first = Attempt { reads: Vec::new(), writes: vec![("x".into(), put("retried"))] };
        record.calls[UPDATER].attempts.insert(0, first);
        record.calls[LONE_READ].attempts[0].reads[0].1 = text("retried");
    });
}

#[test]
fn a_snapshot_too_new_or_too_old() {
    catches_reading(snapshots_are_exact, SNAPSHOT, 0, text("two"));
    catches_reading(snapshots_are_exact, SNAPSHOT, 0, Held::Nothing);
    catches(snapshots_are_exact, |record| record.calls[SNAPSHOT].purpose = Purpose::Revisit(20));
}

#[test]
fn two_winners_or_none() {
    catches(at_most_once, |record| record.calls.push(record.calls[PRIVATE].clone()));
    catches(at_most_once, |record| record.calls[PRIVATE].answer = Answer::Taken("deed".into()));
    catches(at_most_once, |record| {
        record.calls[WRITER].idempotency_key = Some(7);
        record.calls[UPDATER].idempotency_key = Some(7);
    });
    catches(at_most_once, |record| {
        record.calls[WRITER].idempotency_key = Some(7);
        let other = call(9, (Purpose::Contended, Answer::AlreadySaved), &[], &[]);
        record.calls.push(Call { member: 1, idempotency_key: Some(7), ..other });
    });
}

#[test]
fn a_cheat_that_succeeds_at_once_or_later() {
    catches(authority_holds, |record| record.calls[CHEAT].answer = Answer::Saved);
    catches(authority_holds, |record| {
        record.calls[CHEAT].answer = Answer::Unknown;
        record.calls[CHEAT].rulings = vec![Ruling::Committed];
    });
}

#[test]
fn an_answer_from_a_minority() {
    for answer in [Answer::Saved, Answer::Read] {
        catches(minorities_answer_nothing, |record| record.calls[IN_THE_DARK].answer = answer);
    }
}

#[test]
fn a_transaction_late_undecided_refused_or_hung() {
    catches(transactions_end, |record| record.calls[UPDATER].span = seconds(10, 16));
    catches(transactions_end, |record| record.calls[UPDATER].answer = Answer::Unknown);
    catches(transactions_end, |record| record.outages.clear());
    catches(transactions_end, |record| record.outages[0].shards.clear());
    catches(transactions_end, |record| record.calls[IN_THE_DARK].answer = Answer::Never);
}

#[test]
fn a_conflict_without_a_rival_or_an_outage_that_spreads() {
    catches(unopposed_are_saved, |record| record.calls[PRIVATE].answer = Answer::Conflict);
    catches(unopposed_are_saved, |record| {
        record.calls[IN_THE_DARK].purpose = Purpose::Private;
        record.calls[IN_THE_DARK].shards = [1].into();
    });
}

#[test]
fn only_a_long_stall_of_the_machine_during_the_call_excuses_it() {
    let violations = |stall| {
        let mut record = Record { machine_stalls: vec![stall], ..honest() };
        record.calls[UPDATER].span = seconds(10, 16);
        transactions_end(&record).violations.len()
    };
    assert_eq!([seconds(11, 14), seconds(11, 12), seconds(16, 26)].map(violations), [0, 1, 1]);
}

#[test]
fn a_replica_that_crashes_or_stays_away() {
    catches(replicas_come_back, |record| record.crashes.push("s0-0 panicked".into()));
    catches(replicas_come_back, |record| record.recoveries[0].missing.push("s0-0".into()));
}

#[test]
fn a_replica_that_fails_or_lingers_when_told_to_stop() {
    catches(replicas_stop, |record| record.stops[0].clean = false);
    catches(stops_are_prompt, |record| record.stops[0].span = seconds(76, 84));
}

#[test]
fn a_record_in_another_region() {
    catches(records_stay_in_region, |record| record.disks[0].regions_found.extend(["r1".into()]));
}
