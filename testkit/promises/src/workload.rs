//! What the members ask for: few keys, much contention, and most transactions across shards.

use std::ops::Range;

use ledgerline_client::Charter;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::record::{Purpose, now};

pub const MEMBERS: u16 = 12;
pub const HONEST: Range<u16> = 0..8;
pub const VANISHING: Range<u16> = 8..11;
pub const CHEAT: u16 = 11;
/// A list holds the keys `0..SLOTS` at most, so a scan says of each whether it is there.
pub const SLOTS: u32 = 4;
/// Written once before the load, for the cheat to try to change.
pub const DEED: &str = "once/r0/deeds/1";

#[derive(Clone)]
pub enum Step {
    Get(String),
    Counter(String),
    Scan(String),
    Put(String),
    PutOversized(String),
    Create(String),
    Delete(String),
    Add(String, i64),
}

impl Step {
    pub fn key(&self) -> String {
        match self {
            Step::Scan(list) => format!("{list}0"),
            Step::Get(key)
            | Step::Counter(key)
            | Step::Put(key)
            | Step::PutOversized(key)
            | Step::Create(key)
            | Step::Delete(key)
            | Step::Add(key, _) => key.clone(),
        }
    }
}

#[derive(Clone)]
pub struct Plan {
    pub member: u16,
    pub purpose: Purpose,
    /// Reads come before writes, so every read is of committed data.
    pub steps: Vec<Step>,
    /// A plan that has one is run twice at once.
    pub idempotency_key: Option<u64>,
}

impl Plan {
    pub fn new(member: u16, purpose: Purpose, steps: Vec<Step>) -> Plan {
        Plan { member, purpose, steps, idempotency_key: None }
    }
}

pub struct Workload {
    pub random: StdRng,
    shards: usize,
    regions: usize,
}

fn account(member: u16) -> String {
    format!("acct/m{member}/main")
}

impl Workload {
    pub fn new(charter: &Charter, random: StdRng) -> Workload {
        Workload { random, shards: charter.shards().len(), regions: charter.regions().len() }
    }

    pub fn next(&mut self) -> Plan {
        let member = self.random.random_range(HONEST);
        let contended = |steps| Plan::new(member, Purpose::Contended, steps);
        match self.random.random_range(0..100) {
            0..25 => contended(self.update_and_pay(member)),
            25..35 => contended(self.write_skew()),
            35..40 => contended(vec![Step::Put(self.hot()), Step::Put(self.slot())]),
            40..50 => contended(self.scan_and_change()),
            50..55 => contended(self.race_to_create()),
            55..60 => contended(self.read_only()),
            60..65 => {
                let idempotency_key = Some(self.random.random());
                Plan { idempotency_key, ..contended(self.pay(member)) }
            }
            65..80 => Plan::new(member, Purpose::Private, self.private()),
            80..94 => Plan::new(member, Purpose::LoneRead, vec![Step::Get(self.hot())]),
            94..96 => Plan::new(member, Purpose::Snapshot(0), self.report()),
            _ => Plan::new(CHEAT, Purpose::Forbidden, self.forbidden()),
        }
    }

    pub fn update_and_pay(&mut self, member: u16) -> Vec<Step> {
        let [one, other] = self.two_hot();
        let reads = vec![Step::Get(one.clone()), Step::Get(other.clone())];
        [reads, vec![Step::Put(one), Step::Put(other)], self.pay(member)].concat()
    }

    fn pay(&mut self, payer: u16) -> Vec<Step> {
        let payee = (payer + self.random.random_range(1..MEMBERS)) % MEMBERS;
        let amount = self.random.random_range(1..1_000_000);
        vec![Step::Add(account(payer), -amount), Step::Add(account(payee), amount)]
    }

    fn write_skew(&mut self) -> Vec<Step> {
        let [one, other] = self.two_hot();
        vec![Step::Get(one.clone()), Step::Get(other), Step::Put(one)]
    }

    fn scan_and_change(&mut self) -> Vec<Step> {
        let slot = self.slot();
        let change = if self.random.random() { Step::Put(slot) } else { Step::Delete(slot) };
        vec![Step::Scan(self.list()), change]
    }

    fn race_to_create(&mut self) -> Vec<Step> {
        let key = format!("once/r0/races/{}", now().as_millis() / 250);
        vec![Step::Create(key), Step::Put(self.hot())]
    }

    fn read_only(&mut self) -> Vec<Step> {
        let [one, other] = self.two_hot();
        let balance = Step::Counter(account(self.random.random_range(0..MEMBERS)));
        vec![Step::Get(one), Step::Get(other), balance]
    }

    fn private(&mut self) -> Vec<Step> {
        let (record, document) = (self.fresh("rec"), self.fresh("once"));
        vec![Step::Get(record.clone()), Step::Put(record), Step::Create(document)]
    }

    fn report(&mut self) -> Vec<Step> {
        let balances = (0..MEMBERS).map(|member| Step::Counter(account(member)));
        balances.chain(self.two_hot().map(Step::Get)).collect()
    }

    /// One broken rule, beside a lawful write that must fail with it.
    fn forbidden(&mut self) -> Vec<Step> {
        let transfer = |payer, debit: i64, payee, credit| {
            vec![Step::Add(account(payer), -debit), Step::Add(account(payee), credit)]
        };
        let too_much = 1_000_000_000_000_001;
        let mut steps = match self.random.random_range(0..9) {
            0 => transfer(0, 500, CHEAT, 500),
            1 => transfer(CHEAT, 1, 1, 500),
            2 => transfer(CHEAT, too_much, 1, too_much),
            3 => vec![Step::Add(account(CHEAT), 500)],
            4 => vec![Step::Put(DEED.into())],
            5 => vec![Step::Delete(DEED.into())],
            6 => vec![Step::Put(format!("contract/m0/m{CHEAT}"))],
            7 => vec![Step::Get("deductible/r0/patient/m0".into())],
            _ => vec![Step::PutOversized(self.fresh("rec"))],
        };
        steps.push(Step::Put(self.hot()));
        steps
    }

    /// Hot keys are never deleted, so what a lone read returns names one version.
    fn hot(&mut self) -> String {
        let bound = self.random.random_range(1..=8 * self.shards);
        let group = self.random.random_range(0..bound);
        format!("rec/r{}/hot{group}/0", group % self.regions)
    }

    fn two_hot(&mut self) -> [String; 2] {
        loop {
            let (one, other) = (self.hot(), self.hot());
            if one != other {
                return [one, other];
            }
        }
    }

    fn list(&mut self) -> String {
        let group = self.random.random_range(0..self.shards);
        format!("rec/r{}/list{group}/", group % self.regions)
    }

    fn slot(&mut self) -> String {
        format!("{}{}", self.list(), self.random.random_range(0..SLOTS))
    }

    fn fresh(&mut self, table: &str) -> String {
        let region = self.random.random_range(0..self.regions);
        format!("{table}/r{region}/{:x}/0", self.random.random::<u64>())
    }
}
