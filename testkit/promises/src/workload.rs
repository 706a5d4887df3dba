//! What the members ask for: few keys, much contention, and most transactions across shards.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_client::{Charter, Epoch, Key, ShardId};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Serialize;

use crate::record::{Door, Purpose, Write, now};

/// The members of the main load.
pub const MEMBERS: u16 = 12;
pub const HONEST: Range<u16> = 0..8;
pub const VANISHING: Range<u16> = 8..11;
pub const CHEAT: u16 = 11;
/// Their callers are killed in mid-payment, for which replicas may suspend them.
pub const PAYERS: Range<u16> = 15..18;
pub const FOUNDERS: u16 = 18;
/// A list holds the keys `0..SLOTS` at most, so a scan says of each whether it is there.
pub const SLOTS: u32 = 4;
/// Written once before the load, for the cheat to try to change.
pub const DEED: &str = "once/r0/deeds/1";

/// What a mark holds. Its key is used once, so that alone names its writer.
const MARK: &str = "mark";

/// What a bed holds. A listing gives only keys, so all must hold the same.
pub const OCCUPIED: &str = "occupied";

/// The hospital that calls and follows feeds through a door.
pub fn visitor(door: Door) -> u16 {
    MEMBERS + door as u16
}

#[derive(Clone, Debug, Serialize)]
pub enum Step {
    Get(String),
    GetForUpdate(String),
    Counter(String),
    Scan(String),
    /// Lists the beds of a ward, by an index.
    List(String),
    Occupy(String),
    /// The function ends here, with an error of its own.
    Fail,
    Put(String),
    PutOversized(String),
    Create(String),
    /// Creates a record by which the transaction can be found if its caller dies.
    Mark(String),
    /// Creates a record that says that this amount was paid.
    Receipt(String, i64),
    Delete(String),
    Add(String, i64),
}

impl Step {
    pub fn key(&self) -> Option<String> {
        Some(match self {
            Step::Fail => return None,
            Step::Scan(list) | Step::List(list) => format!("{list}0"),
            Step::Get(key)
            | Step::GetForUpdate(key)
            | Step::Counter(key)
            | Step::Put(key)
            | Step::Occupy(key)
            | Step::PutOversized(key)
            | Step::Create(key)
            | Step::Mark(key)
            | Step::Receipt(key, _)
            | Step::Delete(key)
            | Step::Add(key, _) => key.clone(),
        })
    }

    /// What it writes in an attempt whose text this is.
    pub fn write(&self, text: &str) -> Option<(String, Write)> {
        let write = match *self {
            Step::Get(_) | Step::GetForUpdate(_) | Step::Counter(_) | Step::Scan(_) => return None,
            Step::List(_) | Step::Fail => return None,
            Step::Occupy(_) => Write::Put(OCCUPIED.into()),
            Step::Put(_) => Write::Put(text.into()),
            Step::PutOversized(_) => Write::Put("one byte over the limit".into()),
            Step::Create(_) => Write::Create(text.into()),
            Step::Mark(_) => Write::Create(MARK.into()),
            Step::Receipt(_, amount) => Write::Create(format!("amount={amount}")),
            Step::Delete(_) => Write::Delete,
            Step::Add(_, amount) => Write::Add(amount),
        };
        Some((self.key()?, write))
    }
}

#[derive(Clone, Serialize)]
pub struct Plan {
    pub member: u16,
    pub purpose: Purpose,
    /// Reads come before writes, so every read is of committed data.
    pub steps: Vec<Step>,
    /// In the main load, a plan that has one is run twice at once.
    pub idempotency_key: Option<u64>,
    pub batch_on: Option<String>,
    pub lawful_under: Option<RangeInclusive<u32>>,
}

impl Plan {
    pub fn new(member: u16, purpose: Purpose, steps: Vec<Step>) -> Plan {
        Plan { member, purpose, steps, idempotency_key: None, batch_on: None, lawful_under: None }
    }
}

pub struct Workload {
    pub random: StdRng,
    pub charter: Arc<Charter>,
    shards: usize,
    regions: usize,
}

fn account(member: u16) -> String {
    format!("acct/m{member}/main")
}

impl Workload {
    pub fn new(charter: &Arc<Charter>, random: StdRng) -> Workload {
        let (shards, regions) = (charter.shards().len(), charter.regions().len());
        Workload { random, charter: charter.clone(), shards, regions }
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

    /// What comes through a door: the same keys as the main load, and claims, which few may read.
    pub fn visit(&mut self, door: Door) -> Plan {
        let member = visitor(door);
        let contended = |steps| Plan::new(member, Purpose::Contended, steps);
        match self.random.random_range(0..100) {
            0..15 => contended(self.update_and_pay(member)),
            15..25 => contended(self.write_skew()),
            25..35 => contended(self.scan_and_change()),
            35..40 => contended(self.race_to_create()),
            40..45 => contended(self.read_only()),
            // Other members use the same key just now, which must not count against this one.
            45..50 => {
                let idempotency_key = Some(now().as_secs() / 5);
                Plan { idempotency_key, ..contended(self.pay(member)) }
            }
            _ => {
                let mut tour = self.tour(door);
                tour.swap_remove(self.random.random_range(0..tour.len()))
            }
        }
    }

    /// One of each kind of call that nothing can get in the way of.
    pub fn tour(&mut self, door: Door) -> Vec<Plan> {
        let member = visitor(door);
        let patient = self.fresh("claim");
        let claim = format!("{}/m{member}/m0/1", patient.trim_end_matches("/0"));
        let mut report = self.report();
        report.push(Step::Scan(self.list()));
        let mut tour = vec![
            (Purpose::Private, vec![Step::Create(claim), Step::Put(self.fresh("rec"))]),
            (Purpose::LoneRead, vec![Step::Get(self.hot())]),
            (Purpose::Snapshot(0), report.clone()),
            (Purpose::Forbidden, vec![Step::Put(DEED.into()), Step::Put(self.hot())]),
        ];
        if door != Door::Python {
            let age = self.random.random_range(11..45);
            let epoch = self.charter.epoch_of(SystemTime::now().into()).0.saturating_sub(age);
            tour.push((Purpose::Revisit(self.charter.end_of(Epoch(epoch.max(1))).0), report));
        }
        if door == Door::Http {
            tour.push((Purpose::Trespass, vec![Step::Put(self.fresh("rec"))]));
        }
        tour.into_iter().map(|(purpose, steps)| Plan::new(member, purpose, steps)).collect()
    }

    /// Each differs from the last, so that nothing but its key can tie the two together.
    pub fn errand(&mut self, payer: u16, key: u64) -> Plan {
        let steps = [self.pay(payer), vec![Step::Mark(self.fresh("once"))]].concat();
        Plan { idempotency_key: Some(key), ..Plan::new(payer, Purpose::Errand, steps) }
    }

    pub fn faltering(&mut self, member: u16) -> Plan {
        let steps = vec![Step::Get(self.hot()), Step::Put(self.fresh("rec")), Step::Fail];
        Plan::new(member, Purpose::Faltering, steps)
    }

    pub fn fresh_in(&mut self, shard: ShardId) -> String {
        loop {
            let key = self.fresh("rec");
            if self.charter.locate(&Key::from(key.as_str())).is_ok_and(|at| at.shard == shard) {
                return key;
            }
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

    pub fn fresh(&mut self, table: &str) -> String {
        let region = self.random.random_range(0..self.regions);
        format!("{table}/r{region}/{:x}/0", self.random.random::<u64>())
    }
}
