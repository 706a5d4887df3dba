//! What is promised of the ways in, beyond what is promised of every call.

use std::collections::BTreeMap;

use super::{Finding, describe};
use crate::record::{Answer, Call, Door, Purpose, Record};

/// Each door must also have given every kind of answer, or the other checks say nothing of it.
pub fn answers_are_documented(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for door in Door::ALL {
        let calls = || record.calls.iter().filter(|call| call.door == Some(door));
        for call in calls() {
            finding.expect(!matches!(call.answer, Answer::Garbled(_)), || describe(call));
        }
        let mut require = |what: &str, answer: Answer, is_one: fn(Purpose) -> bool| {
            if !calls().any(|call| is_one(call.purpose) && call.answer == answer) {
                finding.violations.push(format!("{door:?} never gave {what}"));
            }
        };
        require("a proof", Answer::Saved, |purpose| purpose == Purpose::Private);
        require("a value", Answer::Read, |purpose| purpose == Purpose::LoneRead);
        require("a snapshot", Answer::Read, |purpose| purpose.snapshot().is_some());
        require("a denial", Answer::Denied, |purpose| purpose == Purpose::Forbidden);
    }
    finding
}

/// That it also left no trace is shown by the replay, which leaves it out.
pub fn tokens_are_needed(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for call in record.calls.iter().filter(|call| call.purpose == Purpose::Trespass) {
        finding.expect(call.answer == Answer::Denied, || describe(call));
    }
    finding
}

/// Only the payments whose caller was killed count as evidence.
pub fn errands_pay_once(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for calls in requests(record).into_values().filter(|it| it[0].purpose == Purpose::Errand) {
        let paid = calls.iter().filter(|call| call.committed()).count();
        let told = calls.iter().any(|it| it.answer == Answer::Saved || it.answer.is_key_spent());
        finding.evidence += calls.iter().filter(|call| call.orphaned).count();
        if paid != 1 || !told {
            let told = if told { "" } else { ", and its payer was never told" };
            finding.violations.push(format!("{} was paid {paid} times{told}", describe(calls[0])));
        }
    }
    finding
}

/// The proof may be missing, but it may not be another's.
pub fn repeats_get_the_first_proof(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for calls in requests(record).into_values() {
        for repeat in calls.iter().filter(|call| call.repeats.is_some()) {
            let is_first = calls.iter().any(|it| it.committed() && it.stamp == repeat.repeats);
            finding.expect(is_first, || format!("{} got {:?}", describe(repeat), repeat.repeats));
        }
    }
    finding
}

/// Only the refusals of other content count as evidence.
pub fn keys_stand_for_one_request(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for calls in requests(record).into_values() {
        let Some(first) = calls.iter().find(|call| call.committed()) else { continue };
        for call in calls.iter().filter(|call| call.answer.is_key_spent()) {
            let is_refused = call.answer == Answer::KeyReused;
            finding.evidence += usize::from(is_refused);
            if is_refused == (call.request == first.request) {
                let (asked, saved) = (&call.request, &first.request);
                finding
                    .violations
                    .push(format!("{} asked {asked:?} after {saved:?}", describe(call)));
            }
        }
    }
    finding
}

pub fn summary(record: &Record) -> String {
    let [rust, python, http] =
        Door::ALL.map(|door| record.calls.iter().filter(|call| call.door == Some(door)).count());
    let orphans = || record.calls.iter().filter(|call| call.orphaned);
    let (killed, saved) = (orphans().count(), orphans().filter(|call| call.committed()).count());
    format!(
        "Through the doors: {rust} Rust, {python} Python, {http} HTTP. \
         {killed} callers were killed in mid-payment, and {saved} of those payments were saved."
    )
}

/// The calls under each member's each idempotency key.
fn requests(record: &Record) -> BTreeMap<(u16, u64), Vec<&Call>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for call in &record.calls {
        if let Some(key) = call.idempotency_key {
            requests.entry((call.member, key)).or_default().push(call);
        }
    }
    requests
}
