//! Seeded traces in which many transactions fight over few keys.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Load, Misbehave, Operation, Trace, Transaction};

/// What kind of trace to generate. The default suits the smallest cluster.
#[derive(Clone, Debug)]
pub struct Workload {
    pub transactions: u64,
    pub per_second: u64,
    /// At least 2. The last one sends the `misbehave` lines.
    pub members: u32,
    pub regions: u32,
    /// How many `rec/` keys there are. Half of them are loaded.
    pub records: u32,
    /// After every so many transactions, all move on to fresh keys. That bounds an exhaustive search.
    pub round: u64,
    /// Whether some writes of `rec/` keys read nothing first.
    pub blind_puts: bool,
    /// Whether there are transfers and reads of balances.
    pub accounts: bool,
    pub rule_breaking_percent: u32,
    pub misbehaving_percent: u32,
}

impl Default for Workload {
    fn default() -> Workload {
        Workload {
            transactions: 500,
            per_second: 200,
            members: 6,
            regions: 1,
            records: 24,
            round: u64::MAX,
            blind_puts: true,
            accounts: true,
            rule_breaking_percent: 0,
            misbehaving_percent: 0,
        }
    }
}

/// The same workload and seed always give the same trace.
pub fn generate(workload: &Workload, seed: u64) -> Trace {
    let mut generator = Generator { workload, random: ChaCha8Rng::seed_from_u64(seed), round: 0 };
    let mut loads = Vec::new();
    for round in 0..workload.transactions.div_ceil(workload.round) {
        generator.round = round;
        let loaded = (0..workload.records).step_by(2);
        loads.extend(loaded.map(|index| Load { key: generator.key("rec", index), size: 64 }));
    }
    let mut at_us = 0;
    let transactions = (1..=workload.transactions).map(|id| {
        at_us += generator.random.random_range(0..=2_000_000 / workload.per_second);
        generator.round = (id - 1) / workload.round;
        generator.transaction(id, at_us)
    });
    Trace {
        name: format!("contended-{seed}"),
        members: workload.members,
        regions: workload.regions,
        loads,
        transactions: transactions.collect(),
    }
}

struct Generator<'a> {
    workload: &'a Workload,
    random: ChaCha8Rng,
    round: u64,
}

impl Generator<'_> {
    fn chance(&mut self, percent: u32) -> bool {
        self.random.random_range(0..100) < percent
    }

    fn key(&self, table: &str, index: u32) -> String {
        let (region, group) = (index / 2 % self.workload.regions, index / 3);
        format!("{table}/r{region}/g{group}/round{}key{index}", self.round)
    }

    fn account(&self, member: u32) -> String {
        format!("acct/m{member}/round{}", self.round)
    }

    fn transfer(&self, debit: (u32, i64), credit: (u32, i64)) -> [Operation; 2] {
        [debit, credit].map(|(member, amount)| Operation::Add(self.account(member), amount))
    }

    fn transaction(&mut self, id: u64, at_us: u64) -> Transaction {
        let Workload { members, misbehaving_percent, rule_breaking_percent, .. } = *self.workload;
        let misbehave = Misbehave::ALL.choose(&mut self.random).copied();
        let misbehave = misbehave.filter(|_| self.chance(misbehaving_percent));
        let honest = members - u32::from(misbehaving_percent > 0);
        let member = misbehave.map_or(self.random.random_range(0..honest), |_| members - 1);
        let other = (member + self.random.random_range(1..members)) % members;

        let count = self.random.random_range(1..=3);
        let mut operations: Vec<Operation> = (0..count).map(|_| self.record_operation()).collect();
        if self.chance(10) {
            // Neighbours draw from the same few keys, so that creates race all through the trace.
            let index = (id / 16) as u32 + self.random.random_range(0..2);
            let key = self.key("once", index);
            operations.push(if self.chance(70) {
                Operation::Put(key, 32)
            } else {
                Operation::Get(key)
            });
        }
        if self.chance(rule_breaking_percent) {
            operations.extend(self.cheat(member, other));
        } else if self.workload.accounts && self.chance(30) {
            let amount = self.random.random_range(1..100_000);
            operations.extend(self.transfer((member, -amount), (other, amount)));
        } else if self.workload.accounts && self.chance(10) {
            operations.push(Operation::Get(self.account(other)));
        }
        operations.sort_by(|a, b| a.key().cmp(b.key()));
        operations.dedup_by(|a, b| a.key() == b.key());
        operations.shuffle(&mut self.random);
        let steps = operations.chunks(self.random.random_range(1..=4)).map(<[_]>::to_vec).collect();
        Transaction { id, at_us, member, steps, misbehave }
    }

    fn record_operation(&mut self) -> Operation {
        let index = self.random.random_range(0..self.workload.records);
        let (key, size) = (self.key("rec", index), self.random.random_range(16..256));
        match self.random.random_range(0..10) {
            0..5 => Operation::Get(key),
            5 if self.workload.blind_puts => Operation::Put(key, size),
            _ => Operation::Update(key, size),
        }
    }

    /// Steals, mints, or destroys money.
    fn cheat(&mut self, member: u32, victim: u32) -> [Operation; 2] {
        let amount = self.random.random_range(2..100_000);
        match self.random.random_range(0..3) {
            0 => self.transfer((victim, -amount), (member, amount)),
            1 => self.transfer((member, -1), (victim, amount)),
            _ => self.transfer((member, -amount), (victim, 1)),
        }
    }
}
