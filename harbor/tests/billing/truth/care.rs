//! What really happened to a patient, and what the patient's plan says that it is worth.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::day::Day;

pub const INSURERS: [usize; 2] = [0, 1];

/// Each has its own fees and its own deductible.
pub const YEARS: [i16; 2] = [2023, 2024];

const WARDS: [&str; 2] = ["0120", "0200"];
pub const NURSERY: &str = "0170";
const PROCEDURES: [&str; 3] = ["99213", "73721", "80053"];

/// No patient has this, so it is billed only by mistake.
pub const NEVER_DONE: &str = "71046";

pub fn codes() -> impl Iterator<Item = &'static str> {
    [NEVER_DONE].into_iter().chain(PROCEDURES).chain([NURSERY]).chain(WARDS)
}

/// In dollars. It differs with each argument, so the wrong one shows.
pub fn fee(insurer: usize, year: i16, code: &str) -> i64 {
    let rank = codes().position(|it| it == code).unwrap();
    (100 + 200 * rank + 30 * insurer) as i64 + 10 * i64::from(year - YEARS[0])
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub code: String,
    /// Of a room, the first night.
    pub day: Day,
    pub units: i64,
    pub dollars: i64,
}

impl Service {
    /// Its charge may be above the fee, or below.
    pub fn draw(code: &str, day: Day, units: i64, dice: &mut StdRng) -> Service {
        let dollars = units * (fee(0, day.year, code) + 10 * dice.random_range(-5..10));
        Service { code: code.into(), day, units, dollars }
    }

    pub fn is_room(&self) -> bool {
        self.code.starts_with('0')
    }

    pub fn last_day(&self) -> Day {
        if self.is_room() { self.day + (self.units - 1) } else { self.day }
    }

    /// What an earlier plan leaves to the patient, in dollars. It pays the rest.
    pub fn left(&self) -> i64 {
        self.dollars * if self.is_room() { 1 } else { 4 } / 5
    }
}

/// A visit of one day, or a stay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub number: String,
    pub came: Day,
    pub left: Day,
    /// A stay has one for each room that the patient had, which is its first service.
    pub spells: Vec<Vec<Service>>,
}

impl Account {
    fn draw(number: String, month: i8, dice: &mut StdRng) -> Account {
        let came = Day::new(*YEARS.choose(dice).unwrap(), month, dice.random_range(20..=28));
        let mut account = Account { number, came, left: came, spells: Vec::new() };
        if dice.random_bool(0.35) {
            account.spells.push(procedures(came, 1, dice));
            return account;
        }
        let has_baby = dice.random_bool(0.2);
        for _ in 0..dice.random_range(1..=3) {
            let (first, nights) = (account.left, dice.random_range(1..=4));
            let mut spell = vec![Service::draw(WARDS.choose(dice).unwrap(), first, nights, dice)];
            spell.extend(has_baby.then(|| Service::draw(NURSERY, first, nights, dice)));
            spell.extend(procedures(first, nights, dice));
            account.spells.push(spell);
            account.left = first + nights;
        }
        account
    }

    /// On its day.
    pub fn times_done(&self, Service { code, day, .. }: &Service) -> usize {
        self.spells.iter().flatten().filter(|it| (&it.code, &it.day) == (code, day)).count()
    }

    pub fn is_stay(&self) -> bool {
        self.came < self.left
    }
}

/// One may be done twice in a day.
fn procedures(first: Day, days: i64, dice: &mut StdRng) -> Vec<Service> {
    let mut all = Vec::new();
    for _ in 0..dice.random_range(1..=2) {
        let (day, units) = (first + dice.random_range(0..days), dice.random_range(1..=2));
        let service = Service::draw(PROCEDURES.choose(dice).unwrap(), day, units, dice);
        all.extend(vec![service; 1 + usize::from(dice.random_bool(0.2))]);
    }
    all
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Patient {
    pub id: String,
    /// The member id of a parent, whose plan it is.
    pub parent: Option<String>,
    /// The one that should pay. The other has enrolled the patient too, and would pay if it were billed.
    pub insurer: usize,
    /// Whether a plan outside the exchange pays first.
    pub has_earlier_plan: bool,
    pub deductible_dollars: i64,
    pub coinsurance_percent: i64,
    /// Whether each year's cover has no day to spare, before the care or after it.
    pub is_barely_covered: bool,
    pub accounts: Vec<Account>,
}

/// In cents.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Worth {
    pub benefit: i64,
    pub deductible: i64,
}

impl Patient {
    pub fn draw(seed: u64, dice: &mut StdRng) -> Patient {
        let months = [2, 5, 8].into_iter().take(dice.random_range(1..=3));
        Patient {
            accounts: months.map(|it| Account::draw(format!("A{seed}M{it}"), it, dice)).collect(),
            id: format!("P{seed}"),
            parent: dice.random_bool(0.3).then(|| format!("S{seed}")),
            insurer: *INSURERS.choose(dice).unwrap(),
            has_earlier_plan: dice.random_bool(0.25),
            deductible_dollars: *[0, 200, 2500].choose(dice).unwrap(),
            coinsurance_percent: *[0, 10, 30].choose(dice).unwrap(),
            is_barely_covered: dice.random_bool(0.4),
        }
    }

    /// The first day and the last.
    pub fn cover(&self, year: i16) -> (Day, Day) {
        let care = self.accounts.iter().flat_map(|it| it.spells.iter().flatten());
        let care = care.filter(|it| self.is_barely_covered && it.day.year == year);
        let days = care.clone().map(|it| it.day).min().zip(care.map(Service::last_day).max());
        days.unwrap_or((Day::new(year, 1, 1), Day::new(year, 12, 31)))
    }

    /// Of `services`, once so many cents of their year's deductible have been `met`.
    pub fn worth(&self, insurer: usize, services: &[Service], met: i64) -> Worth {
        let mut worth = Worth::default();
        for it in services {
            let allowed = 100 * it.dollars.min(it.units * fee(insurer, it.day.year, &it.code));
            let deductible = allowed.min(100 * self.deductible_dollars - met - worth.deductible);
            let alone = (allowed - deductible) * (100 - self.coinsurance_percent) / 100;
            worth.benefit += if self.has_earlier_plan { alone.min(100 * it.left()) } else { alone };
            worth.deductible += deductible;
        }
        worth
    }
}
