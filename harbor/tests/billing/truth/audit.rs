//! Compares the clerks' books with each claim's history, the members' balances and the hospital's 835s.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;

use super::care::INSURERS;
use super::clerk::Clerk;
use super::office::Office;

/// Cents, by the insurer's name and the account's number.
type Accounts = BTreeMap<(String, String), i64>;

pub fn check_claims(office: &Office, clerk: &Clerk) {
    for page in clerk.books.values() {
        let story = office.answers(&format!("claim history {} --as m7", page.keys[0])).remove(0);
        let versions = story["versions"].as_array().unwrap_or_else(|| panic!("{story}"));
        let keys = Vec::from_iter(versions.iter().map(|it| it["claim"].as_str().unwrap()));
        let cents = |it: &Value| it["cents"].as_i64().unwrap_or(0);
        let standing = versions.iter().filter(|it| it["void"].is_null());
        let held: i64 = standing.map(|it| cents(&it["payment"]) - cents(&it["refund"])).sum();
        let patient = &clerk.history.patient;
        assert!(keys == page.keys && held == page.cents(), "{page:?}\n{story}\n{patient:?}");
    }
}

/// What the hospital has posted from one 835 after another.
#[derive(Default)]
pub struct Postings {
    accounts: Accounts,
    since: Option<String>,
}

impl Postings {
    /// Posts the next period. Each account, and each member's balance, must then be as in the books.
    pub fn check(&mut self, office: &Office, clerks: &[Clerk]) {
        let mut books = Accounts::new();
        for Clerk { history, books: pages, .. } in clerks {
            for page in pages.values() {
                let account = history.patient.accounts[page.bill.account].number.clone();
                let insurer = format!("m{}", page.bill.insurer);
                *books.entry((insurer, account)).or_default() += page.cents();
            }
        }
        self.post(office);
        let cents = |account| [&self.accounts, &books].map(|it| it.get(account).unwrap_or(&0));
        let all = books.keys().chain(self.accounts.keys()).map(|it| (it, cents(it)));
        let wrong = BTreeMap::from_iter(all.filter(|(_, [posted, due])| posted != due));
        assert!(wrong.is_empty(), "what the 835s have posted, and what is due: {wrong:?}");
        let balance = |member: &str| -> i64 {
            office.said(&format!("get account/{member} --as {member}")).trim().parse().unwrap()
        };
        for insurer in INSURERS.map(|it| format!("m{it}")) {
            let paid = books.iter().filter(|it| it.0.0 == insurer).map(|it| it.1);
            assert_eq!(-balance(&insurer), paid.sum::<i64>(), "what {insurer} has paid");
        }
        assert_eq!(balance("m7"), books.values().sum::<i64>());
    }

    fn post(&mut self, office: &Office) {
        if self.since.is_none() {
            office.desk.refuses("x12 remit out --as m7", "from before a lost shard");
        }
        let since = self.since.as_deref().unwrap_or("1970-01-01");
        let said = office.said(&format!("x12 remit out --since {since} --json --as m7"));
        self.since = said.parse::<Value>().unwrap()["next_since"].as_str().map(String::from);
        let text = fs::read_to_string(office.desk.folder.path().join("out")).unwrap();
        let mut insurer = "";
        for segment in text.lines() {
            match Vec::from_iter(segment.split('*'))[..] {
                ["GS", _, sender, ..] => insurer = sender,
                ["CLP", name, _, _, dollars, ..] => {
                    let account = name.split('-').next().unwrap();
                    let cents = (dollars.parse::<f64>().unwrap() * 100.0).round() as i64;
                    *self.accounts.entry((insurer.into(), account.into())).or_default() += cents;
                }
                _ => {}
            }
        }
    }
}
