//! Checking what Harbor's rules promise, from what the members read back and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_harbor::account_key;
use ledgerline_protocol::Key;

use super::Breach;
use crate::facts::{Facts, Held, Reading};

fn segments(key: &Key) -> Vec<&str> {
    key.as_str().split('/').collect()
}

/// Each party's index must list each of its claims once, at the stage that the claim's status has.
pub(super) fn check_indexes(facts: &[Facts]) -> Vec<Breach> {
    let statuses: BTreeSet<_> = facts.iter().flat_map(|facts| &facts.books.statuses).collect();
    let mut surplus = BTreeMap::<(&str, &Key, &str), i32>::new();
    for (key, stage) in statuses {
        for party in &segments(key)[3..5] {
            *surplus.entry((party, key, stage)).or_default() -= 1;
        }
    }
    for (party, key, stage) in facts.iter().flat_map(|facts| &facts.books.listed) {
        *surplus.entry((party, key, stage)).or_default() += 1;
    }
    let wrong: BTreeSet<_> =
        surplus.iter().filter(|(_, it)| **it != 0).map(|(row, _)| row.1).collect();
    wrong.into_iter().map(|key| Breach::Index(key.clone())).collect()
}

/// Each account must have moved by exactly what the records of payments and links say.
pub(super) fn check_transfers(facts: &[Facts]) -> Vec<Breach> {
    let balances = |readings: fn(&Facts) -> &Vec<Reading>| -> BTreeMap<&Key, i128> {
        let accounts =
            facts.iter().flat_map(readings).filter(|it| segments(&it.key)[0] == "account");
        let total = |held| if let Held::Counter(total) = held { total } else { 0 };
        accounts.map(|reading| (&reading.key, total(reading.held))).collect()
    };
    let mut recorded = BTreeMap::<Key, i128>::new();
    let paid: BTreeSet<_> = facts.iter().flat_map(|facts| &facts.books.paid).collect();
    for (key, amount) in paid {
        let (["payment", _, _, to, from, _] | ["link", _, _, to, _, from, _]) = segments(key)[..]
        else {
            continue;
        };
        *recorded.entry(account_key(from)).or_default() -= i128::from(*amount);
        *recorded.entry(account_key(to)).or_default() += i128::from(*amount);
    }
    let before = balances(|facts| &facts.inherited);
    let check = |(key, after): (&Key, i128)| {
        let moved = after - before.get(key).unwrap_or(&0);
        let recorded = recorded.get(key).copied().unwrap_or_default();
        (moved != recorded).then(|| Breach::Unrecorded { key: key.clone(), moved, recorded })
    };
    balances(|facts| &facts.finals).into_iter().filter_map(check).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facts::Books;

    const STATUS: &str = "status/r0/p1/m5/m0/1";

    fn clean() -> Facts {
        let balance =
            |(key, total): (&str, _)| Reading { key: key.into(), held: Held::Counter(total) };
        let paid = [("payment/r0/p1/m5/m0/1", 70), ("link/r0/p1/m1/m5/m0/1", 2)];
        let books = Books {
            statuses: vec![(STATUS.into(), "paid".into()); 2],
            listed: ["m0", "m5"].map(|party| (party.into(), STATUS.into(), "paid".into())).into(),
            paid: paid.map(|(key, amount)| (key.into(), amount)).into(),
        };
        let inherited = [("account/m0", -5), ("account/m5", 5)].map(balance).into();
        let finals =
            [("account/m0", -77), ("account/m1", 2), ("account/m5", 75)].map(balance).into();
        Facts { books, inherited, finals, ..Facts::default() }
    }

    #[test]
    fn a_row_that_is_missing_or_stale_or_repeated_is_found() {
        assert_eq!(check_indexes(&[clean()]), []);
        let plants: [fn(&mut Books); 3] = [
            |books| drop(books.listed.pop()),
            |books| books.listed[0].2 = "approved".into(),
            |books| books.listed.push(books.listed[0].clone()),
        ];
        for plant in plants {
            let mut facts = clean();
            plant(&mut facts.books);
            assert_eq!(check_indexes(&[facts]), [Breach::Index(STATUS.into())]);
        }
    }

    #[test]
    fn a_payment_that_moved_no_money_is_found() {
        assert_eq!(check_transfers(&[clean()]), []);
        let mut facts = clean();
        facts.books.paid.push(("payment/r0/p1/m5/m0/2".into(), 1));
        let breach =
            |key: &str, moved, recorded| Breach::Unrecorded { key: key.into(), moved, recorded };
        assert_eq!(
            check_transfers(&[facts]),
            [breach("account/m0", -72, -73), breach("account/m5", 70, 71)]
        );
    }
}
