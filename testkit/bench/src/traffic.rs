//! Shapes of real traffic that Harbor's workload lacks, drawn as traces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use ledgerline_history::Operation::{Add, Get, Put, Update};
use ledgerline_history::{Load, Misbehave, Operation, Trace, Transaction};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Options;
use crate::faults::{FaultKind, REGION_LOST_AFTER};
use crate::job::Apart;

const RECORDS: u32 = 50_000;
const RECORD_BYTES: usize = 200;
const DOCUMENT_BYTES: usize = 1_000;

pub(crate) const HOT_RECORD: &str = "rec/r0/hot/record";
const BUSY_ACCOUNT: &str = "acct/m0/busy";
const STALLED_RECORDS: u32 = 64;

/// What comes on top of the rate: updates a second of a much-read record, and of a contested one.
const RARE_UPDATES_PER_S: f64 = 2.0;
const CONTESTED_UPDATES_PER_S: f64 = 1_000.0;

/// What stallers add to the readers of a much-read record, as a share of the rate.
const STALLED_READS: f64 = 0.06;

/// Reads a second of the account that everyone pays.
const BALANCE_READS_PER_S: f64 = 10.0;

/// Warm records, and how many of them are stranded.
const WARM_RECORDS: u64 = 300;
const STRANDED_RECORDS: u64 = 15;

/// Updates a second that each of the records which a tenth of the members stall on gets from the rest.
const SHARED_UPDATES_PER_S: f64 = 3.0;

const LARGE_DOCUMENT_BYTES: usize = 10_000;

/// The share of large documents that go to the first region.
const CROWDED_SHARE: f64 = 0.6;

/// One second in so many is a burst, at so many times the mean rate.
const BURST_EVERY_S: u64 = 5;
const BURST: f64 = 3.0;

static ZIPF: LazyLock<WeightedIndex<f64>> = LazyLock::new(|| {
    let weights = (1..=1_000_000).map(|rank| f64::from(rank).powf(-0.9));
    WeightedIndex::new(weights).expect("the weights are positive")
});

/// A part-timer stalls on one transaction in so many.
const PART_TIME: u32 = 3;

/// Each shape up to `bursts` is a variation on `even`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// Each reads a record and creates a document; half update a record, and a quarter pay.
    Even,
    /// One member sends half of all, and one account is in half of all payments.
    Skewed,
    /// One member sends all.
    OneMember,
    /// Nine in ten only read.
    ReadMostly,
    /// Half read one record, which is updated twice a second.
    HotRead,
    /// As `hot-read`, while 10% of the members add 6% to the traffic by reading it and stalling.
    HotReadStalls,
    /// One record gets 1,000 more updates a second, from all members.
    HotUpdate,
    /// A fifth read one of 64 records, on which 30% of the members stall.
    HotStalls,
    /// Updated records are so few that each changes three times a second. On them, 10% of the members
    /// stall in every way, and try to take others' money.
    WarmStalls,
    /// Documents are of 10 KB, 60% go to one region, and one second in five has three times the mean rate.
    Bursts,
    /// One member updates one record, and there is nothing else.
    OneRecord,
    /// Each reads two records, and writes nothing.
    ReadOnly,
    /// Each pays the same account, and does nothing else.
    OneAccount,
    /// As `one-account`, while its owner reads the balance ten times a second.
    Balance,
    /// Each updates two of a million records, which follow Zipf 0.9.
    Zipf,
    /// As `zipf`, while 30% of the members stall on one transaction in three.
    ZipfStalls,
    /// Each updates two of 300 records, or two new ones. None uses the last region.
    Warm,
    /// As `warm`, while 15 of the records are held by transactions that need the last region.
    Stranded,
}

impl Traffic {
    pub(crate) fn check(self, options: &Options) -> Result<()> {
        let spares_a_region = matches!(self, Traffic::Warm | Traffic::Stranded);
        ensure!(!spares_a_region || options.shards > 1, "this traffic needs at least 2 shards");
        let can_strand = self != Traffic::Stranded || options.faults == [FaultKind::LoseRegion];
        ensure!(can_strand, "keys are stranded only with --faults lose-region");
        Ok(())
    }

    /// How many of so many members are honest.
    fn honest(self, members: u32) -> u32 {
        match self {
            Traffic::HotStalls | Traffic::ZipfStalls => members - members * 3 / 10,
            Traffic::HotReadStalls | Traffic::WarmStalls | Traffic::Warm | Traffic::Stranded => {
                members - members.div_ceil(10)
            }
            _ => members,
        }
    }
}

struct Drawing {
    traffic: Traffic,
    random: Xoshiro256PlusPlus,
    members: u32,
    honest: u32,
    regions: u32,
    /// How many records take the updates of `warm-stalls`.
    shared_records: u32,
}

/// The transactions that are reported apart, by their ids.
pub(crate) fn apart(traffic: Traffic, trace: &Trace) -> BTreeMap<u64, Apart> {
    let why = |operation: &Operation| match operation.key() {
        HOT_RECORD if operation.writes() && traffic != Traffic::OneRecord => Some(Apart::HotRecord),
        BUSY_ACCOUNT if operation.reads() => Some(Apart::BalanceRead),
        key => key.ends_with("-stranded").then_some(Apart::Stranded),
    };
    let apart = |line: &Transaction| Some((line.id, line.operations().find_map(why)?));
    trace.transactions.iter().filter_map(apart).collect()
}

pub(crate) fn updates_hot_record(steps: &[Vec<Operation>]) -> bool {
    steps.iter().flatten().any(|operation| matches!(operation, Update(key, _) if key == HOT_RECORD))
}

pub(crate) fn draw(traffic: Traffic, options: &Options, members: u32) -> Trace {
    let honest = traffic.honest(members);
    let regions = u32::from(options.shards.min(4));
    let random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let shared_records = (options.rate / 2.0 / SHARED_UPDATES_PER_S).ceil() as u32;
    let mut drawing = Drawing { traffic, random, members, honest, regions, shared_records };
    let extra_rate = match traffic {
        Traffic::HotRead => RARE_UPDATES_PER_S,
        Traffic::HotReadStalls => RARE_UPDATES_PER_S + options.rate * STALLED_READS,
        Traffic::Balance => BALANCE_READS_PER_S,
        Traffic::HotUpdate => CONTESTED_UPDATES_PER_S,
        Traffic::HotStalls | Traffic::WarmStalls | Traffic::ZipfStalls => {
            options.rate * f64::from(members - honest) / f64::from(honest)
        }
        _ => 0.0,
    };
    let rate = options.rate + extra_rate;
    let times = drawing.arrivals(options, rate);

    let mut transactions = Vec::new();
    for (id, at_us) in (1..).zip(times) {
        let (member, operations, misbehave) = if !drawing.random.random_bool(extra_rate / rate) {
            let member = drawing.author();
            (member, drawing.ordinary(id, member), None)
        } else if traffic == Traffic::Balance {
            (0, vec![Get(BUSY_ACCOUNT.into())], None)
        } else if traffic == Traffic::HotStalls {
            let how = Misbehave::ALL.choose(&mut drawing.random).copied();
            let stall = vec![Update(drawing.stalled_record(), RECORD_BYTES)];
            (drawing.random.random_range(honest..members), stall, how)
        } else if traffic == Traffic::WarmStalls {
            drawing.mischief()
        } else if traffic == Traffic::HotReadStalls
            && !drawing.random.random_bool(RARE_UPDATES_PER_S / extra_rate)
        {
            let how = Misbehave::ALL.choose(&mut drawing.random).copied();
            let stall = vec![
                Get(HOT_RECORD.into()),
                Put(drawing.key("once", id, "document"), RECORD_BYTES),
            ];
            (drawing.random.random_range(honest..members), stall, how)
        } else if traffic == Traffic::ZipfStalls {
            let member = drawing.random.random_range(honest..members);
            let stalls = drawing.random.random_ratio(1, PART_TIME);
            let how = Misbehave::ALL.choose(&mut drawing.random).copied().filter(|_| stalls);
            (member, drawing.ordinary(id, member), how)
        } else {
            (drawing.author(), vec![Update(HOT_RECORD.into(), RECORD_BYTES)], None)
        };
        transactions.push(Transaction { id, at_us, member, steps: vec![operations], misbehave });
    }
    if traffic == Traffic::Stranded {
        let at_us = options.pulse().duration_us / REGION_LOST_AFTER + 500_000;
        transactions.extend(drawing.strandings(transactions.len() as u64 + 1, at_us));
        transactions.sort_by_key(|line| line.at_us);
    }
    let read = transactions.iter().flat_map(Transaction::operations).filter(|it| it.reads());
    let read = read
        .filter(|operation| !operation.key().ends_with("/new") && operation.key() != BUSY_ACCOUNT);
    let keys = BTreeSet::from_iter(read.map(Operation::key));
    let loads = keys.into_iter().map(|key| Load { key: key.into(), size: RECORD_BYTES }).collect();
    Trace { name: format!("{traffic:?}"), members, regions, loads, transactions }
}

fn payment(payer: u32, payee: u32) -> [Operation; 2] {
    [(payer, -100), (payee, 100)]
        .map(|(member, amount)| Add(format!("acct/m{member}/main"), amount))
}

impl Drawing {
    fn arrivals(&mut self, options: &Options, rate: f64) -> Vec<u64> {
        if self.traffic != Traffic::Bursts {
            return options.pulse().arrivals(&mut self.random, rate);
        }
        let lull = (BURST_EVERY_S as f64 - BURST) / (BURST_EVERY_S - 1) as f64;
        let mut times = options.pulse().arrivals(&mut self.random, rate * BURST);
        times.retain(|us| {
            us / 1_000_000 % BURST_EVERY_S == 2 || self.random.random_bool(lull / BURST)
        });
        times
    }

    /// A hostile member's update of a shared record. It stalls, or else it breaks the rules.
    fn mischief(&mut self) -> (u32, Vec<Operation>, Option<Misbehave>) {
        let member = self.random.random_range(self.honest..self.members);
        let how = Misbehave::ALL.get(self.random.random_range(0..=Misbehave::ALL.len())).copied();
        let mut operations = vec![Update(self.updated_record(), RECORD_BYTES)];
        if how.is_none() {
            operations.extend(payment(self.author(), member));
        }
        (member, operations, how)
    }

    fn updated_record(&mut self) -> String {
        if self.traffic != Traffic::WarmStalls {
            return self.record("status");
        }
        let number = self.random.random_range(0..self.shared_records);
        self.key("rec", number.into(), "status")
    }

    fn document(&mut self, id: u64) -> Operation {
        if self.traffic != Traffic::Bursts {
            return Put(self.key("once", id, "document"), DOCUMENT_BYTES);
        }
        let is_crowded = self.regions == 1 || self.random.random_bool(CROWDED_SHARE);
        let region = if is_crowded { 0 } else { self.random.random_range(1..self.regions) };
        Put(format!("once/r{region}/g{id}/document"), LARGE_DOCUMENT_BYTES)
    }

    fn is_skewed(&mut self) -> bool {
        self.traffic == Traffic::Skewed && self.random.random_bool(0.5)
    }

    fn author(&mut self) -> u32 {
        if matches!(self.traffic, Traffic::OneRecord | Traffic::OneMember) || self.is_skewed() {
            0
        } else {
            self.random.random_range(0..self.honest)
        }
    }

    fn key(&self, table: &str, number: u64, name: &str) -> String {
        format!("{table}/r{}/g{number}/{name}", number % u64::from(self.regions))
    }

    fn record(&mut self, name: &str) -> String {
        let number = self.random.random_range(0..RECORDS);
        self.key("rec", number.into(), name)
    }

    fn stalled_record(&mut self) -> String {
        let number = self.random.random_range(0..STALLED_RECORDS);
        self.key("rec", number.into(), "stalled")
    }

    /// In any region but the last. Those that may be stranded are all in the first.
    fn warm_record(&self, number: u64, name: &str) -> String {
        match number {
            ..STRANDED_RECORDS => format!("rec/r0/g0/{number}-stranded"),
            _ => format!("rec/r{}/g{number}/{name}", number % u64::from(self.regions - 1)),
        }
    }

    /// Blind writes that no one can decide while the last region is lost. Each record gets several,
    /// in case one meets a conflict.
    fn strandings(&mut self, first_id: u64, at_us: u64) -> Vec<Transaction> {
        let stranding = |turn: u64| {
            let afar = format!("rec/r{}/g{turn}/afar", self.regions - 1);
            let keys = [self.warm_record(turn % STRANDED_RECORDS, ""), afar];
            Transaction {
                id: first_id + turn,
                at_us: at_us + turn * 5_000,
                member: self.honest + turn as u32 % (self.members - self.honest),
                steps: vec![keys.map(|key| Put(key, RECORD_BYTES)).into()],
                misbehave: Some(Misbehave::StallEarly),
            }
        };
        (0..3 * STRANDED_RECORDS).map(stranding).collect()
    }

    fn two_updates(&mut self, mut key: impl FnMut(&mut Drawing) -> String) -> Vec<Operation> {
        let mut keys = BTreeSet::new();
        while keys.len() < 2 {
            keys.insert(key(self));
        }
        keys.into_iter().map(|key| Update(key, RECORD_BYTES)).collect()
    }

    fn ordinary(&mut self, id: u64, member: u32) -> Vec<Operation> {
        let read = match self.traffic {
            Traffic::Zipf | Traffic::ZipfStalls => {
                return self.two_updates(|it| {
                    let rank = it.random.sample(&*ZIPF);
                    it.key("rec", rank as u64, "zipf")
                });
            }
            Traffic::Warm | Traffic::Stranded => {
                let (numbers, name) = match self.random.random_ratio(1, 4) {
                    true => (WARM_RECORDS..u64::MAX, "new"),
                    false => (0..WARM_RECORDS, "warm"),
                };
                return self.two_updates(|it| {
                    let number = it.random.random_range(numbers.clone());
                    it.warm_record(number, name)
                });
            }
            Traffic::OneRecord => return vec![Update(HOT_RECORD.into(), RECORD_BYTES)],
            Traffic::OneAccount | Traffic::Balance => {
                return vec![Add(format!("acct/m{member}/main"), -1), Add(BUSY_ACCOUNT.into(), 1)];
            }
            Traffic::HotRead | Traffic::HotReadStalls if self.random.random_bool(0.5) => {
                HOT_RECORD.into()
            }
            Traffic::HotStalls if self.random.random_bool(0.2) => self.stalled_record(),
            _ => self.record("terms"),
        };
        if self.traffic == Traffic::ReadOnly
            || self.traffic == Traffic::ReadMostly && self.random.random_bool(0.9)
        {
            return vec![Get(read), Get(self.record("status"))];
        }
        let mut operations = vec![Get(read), self.document(id)];
        if self.random.random_bool(0.5) {
            operations.push(Update(self.updated_record(), RECORD_BYTES));
        }
        if self.random.random_bool(0.25) {
            let payee = (member + self.random.random_range(1..self.members)) % self.members;
            operations.extend(payment(member, payee));
        }
        operations
    }
}
