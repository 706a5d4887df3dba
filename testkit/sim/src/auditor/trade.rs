//! The rules of the [trade tables](crate::trade_tables), stated apart from the code that enforces them.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Terms, Write};

use super::Case;
use crate::{CREDIT_LIMIT, trace};

#[derive(Default)]
struct Books {
    purses: BTreeMap<String, i128>,
    /// Each bill's serial, and the row that should stand for it.
    bills: BTreeMap<String, (i128, String)>,
    rows: BTreeSet<String>,
}

/// Replays the committed transactions in their serial order.
pub(super) fn check_trade(committed: &[&Case], terms: &Terms) {
    let mut books = Books::default();
    for case in committed {
        books.apply(case, terms);
        let stamp = trace::stamp(case.header.stamp());
        for (member, balance) in &books.purses {
            assert!(*balance >= -CREDIT_LIMIT, "{stamp} took the purse of {member} to {balance}");
        }
        let expected: BTreeSet<_> = books.bills.values().map(|(_, row)| row).collect();
        assert!(books.rows.iter().eq(expected), "{stamp} left an index unlike its table");
    }
}

impl Books {
    fn apply(&mut self, case: &Case, terms: &Terms) {
        let (stamp, mut owed, mut moved) = (trace::stamp(case.header.stamp()), 0, 0);
        let writes =
            || case.parts.iter().flat_map(|(at, part)| part.writes().map(move |it| (at.0, it)));
        for (shard, (key, write)) in writes() {
            match (key.as_str().split_once('/').unwrap_or_default(), write) {
                (("purse", member), Write::Add(amount)) => {
                    *self.purses.entry(member.into()).or_default() += i128::from(*amount);
                    moved += if member == "m7" { i128::from(*amount) } else { 0 };
                }
                (("bill", rest), Write::Put(value)) => {
                    let text = String::from_utf8_lossy(value);
                    let [_, payer, _, amount, _, serial] =
                        Vec::from_iter(text.split([' ', '=']))[..]
                    else {
                        panic!("{stamp} committed a malformed bill")
                    };
                    let length = char::from(b'A' + serial.len() as u8);
                    let splits = terms.splits.iter();
                    let ancestor =
                        splits.rfold(shard, |at, it| if it.child == at { it.parent } else { at });
                    let row = format!("{ancestor}/{payer}/{length}{serial}/{rest}");
                    let is_beside =
                        writes().any(|(at, it)| at == shard && it.0.as_str().ends_with(&row));
                    assert!(is_beside, "{stamp} put the row of {key} in another shard");
                    let [amount, serial] =
                        [amount, serial].map(|it| it.parse::<i128>().expect("a number"));
                    let before = self.bills.insert(rest.into(), (serial, row)).map_or(0, |it| it.0);
                    assert_eq!(serial, before + 1, "{stamp} did not count on from {key}");
                    owed += amount;
                }
                (("bill.by_payer", row), Write::Put(_)) => _ = self.rows.insert(row.into()),
                (("bill.by_payer", row), Write::Delete) => _ = self.rows.remove(row),
                _ => {}
            }
        }
        assert!(owed == 0 || owed == moved, "{stamp} recorded {owed} and moved {moved}");
    }
}
