//! Shapes of real traffic that Harbor's workload lacks, drawn as traces.

use std::collections::BTreeSet;

use ledgerline_history::Operation::{Add, Get, Put, Update};
use ledgerline_history::{Load, Misbehave, Operation, Trace, Transaction};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Options;

const RECORDS: u32 = 50_000;
const RECORD_BYTES: usize = 200;
const DOCUMENT_BYTES: usize = 1_000;

const HOT_RECORD: &str = "rec/r0/hot/record";
const STALLED_RECORDS: u32 = 64;

/// What comes on top of the rate: updates a second of a much-read record, and of a contested one.
const RARE_UPDATES_PER_S: f64 = 2.0;
const CONTESTED_UPDATES_PER_S: f64 = 1_000.0;

/// Each shape is `even`, with one difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// Each reads a record and creates a document; half update a record, and a quarter pay.
    Even,
    /// One member sends half of all, and one account is in half of all payments.
    Skewed,
    /// Nine in ten only read.
    ReadMostly,
    /// Half read one record, which is updated twice a second.
    HotRead,
    /// One record gets 1,000 more updates a second, from all members.
    HotUpdate,
    /// A fifth read one of 64 records, on which 30% of the members stall.
    HotStalls,
}

struct Drawing {
    traffic: Traffic,
    random: Xoshiro256PlusPlus,
    members: u32,
    honest: u32,
    regions: u32,
}

/// The ids of the updates of the hot record, which are reported apart.
pub(crate) fn hot_updates(trace: &Trace) -> BTreeSet<u64> {
    let is_hot = |operation: &Operation| operation.writes() && operation.key() == HOT_RECORD;
    let updates = trace.transactions.iter().filter(|line| line.operations().any(is_hot));
    updates.map(|line| line.id).collect()
}

pub(crate) fn draw(traffic: Traffic, options: &Options, members: u32) -> Trace {
    let honest = if traffic == Traffic::HotStalls { members - members * 3 / 10 } else { members };
    let regions = u32::from(options.shards.min(4));
    let random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let mut drawing = Drawing { traffic, random, members, honest, regions };
    let extra_rate = match traffic {
        Traffic::HotRead => RARE_UPDATES_PER_S,
        Traffic::HotUpdate => CONTESTED_UPDATES_PER_S,
        Traffic::HotStalls => options.rate * f64::from(members - honest) / f64::from(honest),
        Traffic::Even | Traffic::Skewed | Traffic::ReadMostly => 0.0,
    };
    let rate = options.rate + extra_rate;
    let times = options.pulse().arrivals(&mut drawing.random, rate);

    let mut transactions = Vec::new();
    for (id, at_us) in (1..).zip(times) {
        let (member, operations, misbehave) = if !drawing.random.random_bool(extra_rate / rate) {
            let member = drawing.author();
            (member, drawing.ordinary(id, member), None)
        } else if traffic == Traffic::HotStalls {
            let how = Misbehave::ALL.choose(&mut drawing.random).copied();
            let stall = vec![Update(drawing.stalled_record(), RECORD_BYTES)];
            (drawing.random.random_range(honest..members), stall, how)
        } else {
            (drawing.author(), vec![Update(HOT_RECORD.into(), RECORD_BYTES)], None)
        };
        transactions.push(Transaction { id, at_us, member, steps: vec![operations], misbehave });
    }
    let read = transactions.iter().flat_map(Transaction::operations).filter(|it| it.reads());
    let keys = BTreeSet::from_iter(read.map(Operation::key));
    let loads = keys.into_iter().map(|key| Load { key: key.into(), size: RECORD_BYTES }).collect();
    Trace { name: format!("{traffic:?}"), members, regions, loads, transactions }
}

impl Drawing {
    fn is_skewed(&mut self) -> bool {
        self.traffic == Traffic::Skewed && self.random.random_bool(0.5)
    }

    fn author(&mut self) -> u32 {
        if self.is_skewed() { 0 } else { self.random.random_range(0..self.honest) }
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

    fn ordinary(&mut self, id: u64, member: u32) -> Vec<Operation> {
        let read = match self.traffic {
            Traffic::HotRead if self.random.random_bool(0.5) => HOT_RECORD.into(),
            Traffic::HotStalls if self.random.random_bool(0.2) => self.stalled_record(),
            _ => self.record("terms"),
        };
        if self.traffic == Traffic::ReadMostly && self.random.random_bool(0.9) {
            return vec![Get(read), Get(self.record("status"))];
        }
        let mut operations = vec![Get(read), Put(self.key("once", id, "document"), DOCUMENT_BYTES)];
        if self.random.random_bool(0.5) {
            operations.push(Update(self.record("status"), RECORD_BYTES));
        }
        if self.random.random_bool(0.25) {
            let payee = (member + self.random.random_range(1..self.members)) % self.members;
            let add = |member, amount| Add(format!("acct/m{member}/main"), amount);
            operations.extend([add(member, -100), add(payee, 100)]);
        }
        operations
    }
}
