//! Claims of every kind, and the rows that a mirror of them must have.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Mutex;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ledgerline_client::{Client, Options, Transaction};
use ledgerline_harbor::{
    Adjudicate, ClaimId, Coordinate, Correct, CoverageId, Dated, Denial, Line, Link, Record,
    Refund, Reverse, Source, Submit, Units, Version, Void, account_key,
};

use crate::common::databases::query;
use crate::common::{PATIENCE, TestCluster};
use crate::exchange::rule;
use crate::exchange::{Exchange, PROCEDURE, adjudicate, pay, save};

/// How many kinds of life there are. A claim's number decides which it has.
const LIVES: u64 = 8;

pub struct Office {
    pub exchange: Exchange,
    claims: Mutex<Vec<ClaimId>>,
}

fn bill(claim: ClaimId) -> Submit {
    let first = Line {
        modifiers: vec!["26".into(), "LT".into()],
        units: Units::try_from(2.5).unwrap(),
        date: Some("2027-01-05".into()),
        ..Line::new(PROCEDURE, 30_000 + claim.id as u32 % 1_000)
    };
    let reference = Some(format!("O'Neil \"{}\" \\ é", claim.id));
    Submit { reference, ..Submit::new(claim, vec![first, Line::new("J1100", 900)]) }
}

impl Office {
    pub async fn open(cluster: &TestCluster) -> Office {
        Office { exchange: Exchange::open(cluster).await, claims: Mutex::default() }
    }

    fn claim(&self, number: u64) -> ClaimId {
        self.exchange.claim(&format!("r{}", number / LIVES % 2), &format!("p{number}"), number)
    }

    /// Submits claims, and takes each as far as a ruling or a payment, or no further.
    pub async fn begin(&self, numbers: impl Iterator<Item = u64>) {
        let Exchange { insurer, hospital, .. } = &self.exchange;
        let begin = async |number| {
            let claim = self.claim(number);
            self.exchange.cover(&claim.coverage(), true, 5_000).await;
            save(hospital, bill(claim.clone())).await.unwrap();
            if number % LIVES > 0 {
                let denial = Denial { line: None, reason: "CO-50".parse().unwrap() };
                let denials = Vec::from_iter((number % LIVES == 1).then_some(denial));
                rule(insurer, Adjudicate { denials, ..adjudicate(&claim) }).await.unwrap();
            }
            if number % LIVES > 2 {
                save(insurer, pay(&claim)).await.unwrap();
            }
            self.claims.lock().unwrap().push(claim);
        };
        join_all(numbers.map(begin)).await;
    }

    /// Changes six in eight of the claims that have begun. A refund and a link leave the status as it was.
    pub async fn go_on(&self, numbers: impl Iterator<Item = u64>) {
        let Exchange { insurer, hospital, .. } = &self.exchange;
        let go_on = async |number| {
            let (claim, note) = (self.claim(number), Vec::new());
            match number % LIVES {
                2 => drop(save(insurer, pay(&claim)).await.unwrap()),
                3 => drop(save(hospital, Refund { claim, amount: 70, note }).await.unwrap()),
                1 | 4 => {
                    let with = bill(claim.numbered(u64::MAX - number));
                    self.claims.lock().unwrap().push(with.claim.clone());
                    save(hospital, Correct { replaces: number, with }).await.unwrap();
                }
                5 => {
                    save(hospital, Void { claim: claim.clone(), note }).await.unwrap();
                    save(insurer, Reverse { claim }).await.unwrap();
                }
                6 => {
                    let secondary = self.exchange.other_plan(&claim.region, &claim.patient).await;
                    self.exchange.cover(&secondary, true, 0).await;
                    save(insurer, Coordinate { claim, secondary, note }).await.unwrap();
                }
                _ => {}
            }
        };
        join_all(numbers.map(go_on)).await;
    }

    /// Every row of every table, from reads of each claim by its key. They use no index, feed or snapshot.
    pub async fn expected(&self, member: &Client) -> Expected {
        let Exchange { insurer, other_insurer, hospital, .. } = &self.exchange;
        let mut expected = Expected::new(member.name());
        let claims = self.claims.lock().unwrap().clone();
        let read = |id: ClaimId| async move {
            let (id, options) = (&id, Options { timeout: PATIENCE, ..Options::default() });
            let both = |reads: Transaction| async move {
                let link =
                    reads.dated(id.stored(reads.vault()).await?.link_key(other_insurer.name()));
                futures::try_join!(Version::read(&reads, id.clone()), link)
            };
            insurer.transact_with(options, both).await.unwrap().value
        };
        let mut stories = stream::iter(claims).map(read).buffered(16);
        while let Some((version, link)) = stories.next().await {
            if member.name() != other_insurer.name() {
                expected.add_claim(&version);
            }
            if let Some(Dated { at, record }) = link.filter(|_| member.name() != hospital.name()) {
                let record = Link::from_value(&record).unwrap();
                // Each insurer knows the patient by its own id, and by the other's pseudonym.
                let (mut id, payer) = (version.id, other_insurer.name().into());
                let mut plan = CoverageId { payer, ..id.coverage() };
                match member.name() == insurer.name() {
                    true => plan = plan.stored(other_insurer.vault()).await.unwrap(),
                    false => id = id.stored(insurer.vault()).await.unwrap(),
                }
                expected.add_link(&id, &plan, &Dated { at, record });
            }
        }
        let balance = crate::common::patiently(|| member.counter(account_key(member.name()))).await;
        expected.add(STATE, &[&member.name(), &1, &balance.unwrap()]);
        expected
    }
}

const STATE: &str = "(SELECT member, complete, balance_cents FROM mirror) AS state";

pub struct Expected {
    member: String,
    tables: BTreeMap<&'static str, Vec<String>>,
}

fn or_null(value: Option<impl Display>) -> String {
    value.map_or(String::new(), |value| value.to_string())
}

impl Expected {
    fn new(member: &str) -> Expected {
        let tables = ["claims", "lines", "rulings", "payments", "links", "unreadable", STATE];
        Expected { member: member.into(), tables: tables.map(|it| (it, Vec::new())).into() }
    }

    fn add(&mut self, table: &str, cells: &[&dyn Display]) {
        let row = Vec::from_iter(cells.iter().map(ToString::to_string)).join("|");
        self.tables.get_mut(table).unwrap().push(row);
    }

    #[rustfmt::skip]
    fn add_claim(&mut self, version: &Version) {
        let (id, claim, key) = (&version.id, &version.claim.record, version.id.claim_key());
        let [replaces, replaced_by] =
            [version.replaces(), version.replaced_by()].map(|id| or_null(id.map(|id| id.claim_key())));
        self.add("claims", &[
            &key, &id.region, &id.patient, &id.provider, &id.payer, &id.id, &or_null(claim.reference.as_ref()),
            &claim.billed(), &claim.offer, &version.claim.time(), &version.stage().word(), &version.status.time(),
            &claim.revision, &replaces, &replaced_by,
        ]);
        for ((line, ruling), number) in version.lines().zip(1..) {
            let ruled = ruling.map_or("||||".into(), |it| {
                let denial = or_null(it.denial.as_ref());
                format!("{}|{}|{}|{}|{denial}", it.benefit, it.deductible, it.coinsurance, it.adjustment)
            });
            let left = or_null(claim.left.as_ref().map(|left| left[number - 1]));
            let shares = version.reductions().remove(number - 1).into_iter().filter(|it| it.0.group().code() == "PR");
            let owed = or_null(ruling.map(|_| shares.map(|it| it.1).sum::<u32>()));
            let (modifiers, date) = (line.modifiers.join(":"), or_null(line.date.as_ref()));
            self.add("lines", &[&key, &number, &line.procedure, &modifiers, &line.units, &date, &line.billed, &ruled, &left, &owed]);
        }
        if let Some(response) = &version.response {
            let [insurer, _, adjustment] = response.record.ruling().amounts();
            let shares = version.reductions().concat().into_iter().filter(|it| it.0.group().code() == "PR");
            let patient: u32 = shares.map(|it| it.1).sum();
            let approved = u8::from(response.record.lines.iter().any(|line| line.denial.is_none()));
            self.add("rulings", &[&key, &response.time(), &approved, &insurer, &patient, &adjustment]);
        }
        let (out, back) = ([&*id.payer, &*id.provider], [&*id.provider, &*id.payer]);
        if let Some(it) = &version.payment {
            self.add_money(id.payment_key().as_str(), id, it.time(), out, it.record.amount);
        }
        if let Some(it) = &version.refund {
            self.add_money(id.refund_key().as_str(), id, it.time(), back, it.record.total);
        }
        if let Some(it) = version.void.as_ref().filter(|_| version.payment.is_some()) {
            self.add_money(id.void_key().as_str(), id, it.time(), back, it.record.returned);
        }
    }

    fn add_link(&mut self, id: &ClaimId, plan: &CoverageId, link: &Dated<Link>) {
        let (key, secondary, plan) = (id.link_key(&plan.payer), &*plan.payer, plan.digest());
        let (claim, balance) = (id.claim_key(), link.record.balance);
        self.add("links", &[&key, &claim, &id.payer, &secondary, &balance, &plan, &claim]);
        self.add_money(key.as_str(), id, link.time(), [&id.payer, secondary], link.record.fee);
    }

    fn add_money(
        &mut self,
        key: &str,
        id: &ClaimId,
        at: String,
        [from, to]: [&str; 2],
        cents: u32,
    ) {
        let kind = key.split_once('/').unwrap().0;
        let change = if to == self.member { i64::from(cents) } else { -i64::from(cents) };
        self.add("payments", &[&key, &id.claim_key(), &kind, &at, &from, &to, &cents, &change]);
    }

    /// The first way in which `database` is wrong.
    pub fn difference(&self, database: &str) -> Option<String> {
        self.tables.iter().find_map(|(table, expected)| {
            let found = match query(database, &format!("SELECT * FROM {table}")) {
                Ok(found) => found,
                Err(error) => return Some(error),
            };
            let missing = expected.iter().find(|row| !found.contains(row));
            let extra = found.iter().find(|row| !expected.contains(row));
            (missing.is_some() || found.len() != expected.len())
                .then(|| format!("{table} in {database} lacks {missing:?}, and has {extra:?}"))
        })
    }
}
