//! Each check is shown to catch a violation that is planted in an otherwise clean run.

use ledgerline_protocol::Timestamp;

use super::*;
use crate::facts::{Call, Commit};
use crate::rig::charter_of;

const STATUS: &str = "status/r0/p1/m5/m0/1";
const PAYMENT: &str = "payment/r0/p1/m5/m0/1";
const PAYER: &str = "account/m0";
const PROVIDER: &str = "account/m5";

fn record(contents: Fingerprint) -> Held {
    Held::Record { contents, label: None }
}

fn reading(key: &str, held: Held) -> Reading {
    Reading { key: key.into(), held }
}

fn commit(ts: u64, reads: &[(&str, Held)], writes: &[(&str, Change)]) -> Commit {
    Commit {
        author: 0,
        stamp: Stamp { ts: Timestamp(ts), ..Stamp::default() },
        reads: reads.iter().map(|(key, held)| reading(key, *held)).collect(),
        writes: writes.iter().map(|(key, change)| ((*key).into(), *change)).collect(),
    }
}

fn payment(ts: u64, reads: &[(&str, Held)], contents: Fingerprint) -> Commit {
    let (status, payment) = (Change::Put(contents), Change::Put(contents + 1));
    let money = [(PAYER, Change::Add(-70)), (PROVIDER, Change::Add(70))];
    commit(ts, reads, &[[(STATUS, status), (PAYMENT, payment)], money].concat())
}

/// One claim, submitted in one generator and adjudicated and paid in another, on top of balances
/// from an earlier run.
struct Run {
    hospital: Facts,
    insurer: Facts,
}

impl Run {
    fn clean() -> Run {
        let hospital = Facts {
            inherited: vec![reading(PROVIDER, Held::Counter(5))],
            commits: vec![commit(10, &[], &[(STATUS, Change::Put(1))])],
            finals: vec![reading(STATUS, record(3)), reading(PROVIDER, Held::Counter(75))],
            ..Facts::default()
        };
        let insurer = Facts {
            inherited: vec![reading(PAYER, Held::Counter(-5))],
            commits: vec![
                payment(30, &[(STATUS, record(2))], 3),
                commit(20, &[(STATUS, record(1))], &[(STATUS, Change::Put(2))]),
            ],
            stray_reads: vec![reading(STATUS, Held::Absent), reading(STATUS, record(1))],
            finals: vec![reading(PAYMENT, record(4)), reading(PAYER, Held::Counter(-75))],
            ..Facts::default()
        };
        Run { hospital, insurer }
    }

    fn ends_with(&mut self, key: &str, held: Held) {
        let mut finals = self.hospital.finals.iter_mut().chain(&mut self.insurer.finals);
        finals.find(|reading| reading.key.as_str() == key).unwrap().held = held;
    }
}

#[track_caller]
fn check(plant: impl FnOnce(&mut Run), expected: &[Breach]) {
    let mut run = Run::clean();
    plant(&mut run);
    let found = check_history(&charter_of(1, 8), &[run.hospital, run.insurer]);
    let same = found.len() == expected.len() && expected.iter().all(|one| found.contains(one));
    assert!(same, "found {found:?}");
}

fn balance(key: &str, expected: i128, found: i128) -> Breach {
    Breach::Balance { key: key.into(), expected, found }
}

#[test]
fn a_clean_run_passes() {
    check(|_| {}, &[]);
}

#[test]
fn minted_money_is_caught_even_if_a_saved_transaction_minted_it() {
    let mint = |run: &mut Run| {
        run.hospital.commits.push(commit(40, &[], &[(PROVIDER, Change::Add(1))]));
        run.ends_with(PROVIDER, Held::Counter(76));
    };
    check(mint, &[Breach::Money { table: "account".into(), total: 1 }]);
}

#[test]
fn a_transfer_that_was_applied_twice_is_caught_though_it_sums_to_0() {
    let repeat = |run: &mut Run| {
        run.ends_with(PAYER, Held::Counter(-145));
        run.ends_with(PROVIDER, Held::Counter(145));
    };
    check(repeat, &[balance(PAYER, -75, -145), balance(PROVIDER, 75, 145)]);
}

#[test]
fn accounts_that_have_vanished_are_caught() {
    let vanish =
        |run: &mut Run| [PAYER, PROVIDER].iter().for_each(|k| run.ends_with(k, Held::Absent));
    check(vanish, &[Breach::Lost(PAYER.into()), Breach::Lost(PROVIDER.into())]);
}

#[test]
fn a_claim_paid_twice_is_caught_though_all_else_agrees() {
    let pay_again = |run: &mut Run| {
        run.insurer.commits.push(payment(40, &[], 5));
        run.ends_with(STATUS, record(5));
        run.ends_with(PAYMENT, record(6));
        run.ends_with(PAYER, Held::Counter(-145));
        run.ends_with(PROVIDER, Held::Counter(145));
    };
    check(pay_again, &[Breach::CreatedTwice(PAYMENT.into())]);
}

#[test]
fn a_saved_write_that_is_missing_or_reversed_is_caught() {
    check(|run| run.ends_with(PAYMENT, Held::Absent), &[Breach::Lost(PAYMENT.into())]);
    check(|run| run.ends_with(STATUS, record(2)), &[Breach::Lost(STATUS.into())]);
}

#[test]
fn a_value_that_no_one_committed_is_caught_wherever_it_was_seen() {
    let uncommitted = [Breach::Uncommitted(STATUS.into())];
    check(|run| run.insurer.stray_reads.push(reading(STATUS, record(99))), &uncommitted);
    check(|run| run.insurer.commits[0].reads[0].held = record(99), &uncommitted);
    check(|run| run.ends_with(STATUS, record(99)), &uncommitted);
}

#[test]
fn a_stale_read_is_caught_if_its_transaction_committed() {
    check(
        |run| run.insurer.commits[0].reads[0].held = record(1),
        &[Breach::OutOfOrder(STATUS.into())],
    );
    let early = commit(40, &[(PAYER, Held::Counter(-5))], &[]);
    check(|run| run.insurer.commits.push(early), &[Breach::OutOfOrder(PAYER.into())]);
}

/// Makes the adjudication a batch of two calls, with a status between them that is never stored.
fn batch(run: &mut Run) -> &mut [Call] {
    let stamp = run.insurer.commits[1].stamp;
    let call = |turn, reads, inherited, contents| Call {
        stamp,
        turn,
        reads,
        inherited,
        writes: vec![(STATUS.into(), Change::Put(contents))],
    };
    let status = |contents| vec![reading(STATUS, record(contents))];
    run.insurer.calls = vec![call(8, vec![], status(50), 2), call(7, status(1), vec![], 50)];
    &mut run.insurer.calls
}

#[test]
fn each_call_of_a_batch_is_checked() {
    check(|run| _ = batch(run), &[]);
    let out_of_turn = [Breach::OutOfTurn(STATUS.into())];
    check(|run| batch(run)[0].inherited[0].held = record(1), &out_of_turn);
    let misses_a_write = |run: &mut Run| {
        let call = &mut batch(run)[0];
        (call.reads, call.inherited) = (vec![reading(STATUS, record(1))], vec![]);
    };
    check(misses_a_write, &out_of_turn);
    let write = (PAYMENT.into(), Change::Put(9));
    check(|run| batch(run)[1].writes.push(write), &[Breach::LeftOut(PAYMENT.into())]);
    let leaks = |run: &mut Run| {
        batch(run);
        run.insurer.stray_reads.push(reading(STATUS, record(50)));
    };
    check(leaks, &[Breach::Uncommitted(STATUS.into())]);
}

#[test]
fn a_write_that_was_never_read_back_does_not_pass() {
    check(|run| drop(run.insurer.finals.remove(0)), &[Breach::Unread(PAYMENT.into())]);
}

#[test]
fn an_account_that_passes_its_limit_is_found_even_if_it_comes_back() {
    let plant = |run: &mut Run| {
        for (ts, amount) in [(11, 6), (12, -6)] {
            let money = [(PAYER, Change::Add(amount)), (PROVIDER, Change::Add(-amount))];
            run.hospital.commits.push(commit(ts, &[], &money));
        }
    };
    check(plant, &[Breach::Overdrawn { key: PROVIDER.into(), balance: -1 }]);
}
