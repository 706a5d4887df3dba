//! The promises of a table's rules about money, for the tables in `tables.toml`.

use std::collections::{BTreeMap, HashMap};

use super::history::committed;
use super::{Finding, describe};
use crate::record::{Answer, Call, Purpose, Record, Write};

const CREDIT: i64 = 1_000;

/// No purse is past its limit anywhere in the serial order, and no debit is denied that would have
/// fitted beside all the others. Only denials count as evidence, for they show that it was reached.
pub fn credit_limits_hold(record: &Record) -> Finding {
    let mut calls: Vec<&Call> = committed(record).collect();
    calls.sort_by_key(|call| call.stamp);
    let mut finding = Finding::default();
    let (mut balances, mut spent) = (HashMap::<_, i64>::new(), HashMap::<_, i64>::new());
    for call in calls {
        for (purse, amount) in moved(call) {
            *spent.entry(purse.clone()).or_default() -= amount.min(0);
            let balance = balances.entry(purse.clone()).or_default();
            *balance += amount;
            if *balance < -CREDIT {
                finding.violations.push(format!("{} left {purse} at {balance}", describe(call)));
            }
        }
    }
    let denied = |call: &&Call| call.purpose == Purpose::Debit && call.answer == Answer::Denied;
    for call in record.calls.iter().filter(denied) {
        let is_over = |(purse, amount)| spent.get(&purse).unwrap_or(&0) - amount > CREDIT;
        let mut debits = moved(call).into_iter().filter(|&(_, amount)| amount < 0);
        finding.expect(debits.any(is_over), || format!("{} had the credit", describe(call)));
    }
    finding
}

/// Only the denials of receipts without their transfers count as evidence.
pub fn receipts_match_transfers(record: &Record) -> Finding {
    let denied = |call: &&Call| call.purpose == Purpose::Unbacked && call.answer == Answer::Denied;
    let unbacked = committed(record).filter(|call| stated(call) != moved(call));
    let violations = unbacked
        .map(|call| format!("{} stated {:?}, not {:?}", describe(call), stated(call), moved(call)));
    Finding {
        evidence: record.calls.iter().filter(denied).count(),
        violations: violations.collect(),
    }
}

/// What it adds to each purse.
fn moved(call: &Call) -> BTreeMap<String, i64> {
    let mut nets = BTreeMap::new();
    for (key, write) in call.writes().filter(|(key, _)| key.starts_with("purse/")) {
        if let Write::Add(amount) = write {
            *nets.entry(key.clone()).or_default() += amount;
        }
    }
    nets
}

/// What its receipts say that it adds to each purse.
fn stated(call: &Call) -> BTreeMap<String, i64> {
    let mut nets = BTreeMap::new();
    for (key, write) in call.writes() {
        if let ["receipt", payer, payee, race, _] = key.split('/').collect::<Vec<_>>()[..]
            && let Write::Create(text) = write
            && let Some(Ok(amount)) = text.strip_prefix("amount=").map(str::parse::<i64>)
        {
            *nets.entry(format!("purse/{payer}/{race}")).or_default() -= amount;
            *nets.entry(format!("purse/{payee}/{race}")).or_default() += amount;
        }
    }
    nets
}
