//! The rules of the three tables that traces use, restated from their documentation.

use crate::{Operation, Rule, Trace, Transaction};

const VALUE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    Record,
    WriteOnce,
    Account,
}

impl Table {
    pub fn of(key: &str) -> Option<Table> {
        match (key.split('/').next()?, key.split('/').count()) {
            ("rec", 4) => Some(Table::Record),
            ("once", 4) => Some(Table::WriteOnce),
            ("acct", 3) => Some(Table::Account),
            _ => None,
        }
    }
}

/// The number in a key's second segment, which names a region (`r2`) or a member (`m17`).
fn number(key: &str, letter: char) -> Option<u32> {
    let digits = key.split('/').nth(1)?.strip_prefix(letter)?;
    digits.parse().ok().filter(|number: &u32| number.to_string() == digits)
}

impl Transaction {
    /// A rule that forbids this transaction whatever the state of the data.
    pub fn broken_rule(&self) -> Option<Rule> {
        let mut sum = 0;
        for operation in self.operations() {
            match (operation, Table::of(operation.key())) {
                (_, None) => return Some(Rule::UnknownKey),
                (Operation::Get(_), _) => {}
                (Operation::Add(key, amount), Some(Table::Account)) => {
                    if *amount < 0 && number(key, 'm') != Some(self.member) {
                        return Some(Rule::ForeignDebit);
                    }
                    sum += i128::from(*amount);
                }
                (Operation::Add(..), _) | (_, Some(Table::Account)) => {
                    return Some(Rule::WrongKind);
                }
                (Operation::Put(_, size) | Operation::Update(_, size), _) => {
                    if *size > VALUE_BYTES {
                        return Some(Rule::TooLarge);
                    }
                }
            }
        }
        (sum != 0).then_some(Rule::Unbalanced)
    }

    /// Whether it breaks no rule, and is so far inside every limit that only a taken `once/` key
    /// could get it denied. The formats leave the limits to the database.
    pub(crate) fn is_plainly_lawful(&self, trace: &Trace) -> bool {
        let plain = |operation: &Operation| {
            let modest = match operation {
                Operation::Get(_) => true,
                Operation::Put(_, size) | Operation::Update(_, size) => *size <= VALUE_BYTES / 16,
                Operation::Add(_, amount) => (1..=u32::MAX.into()).contains(&amount.unsigned_abs()),
            };
            modest && is_plain_key(operation.key(), trace)
        };
        self.broken_rule().is_none()
            && (1..=64).contains(&self.operations().count())
            && self.operations().all(plain)
    }
}

/// Whether every cluster that can run `trace` has a place for `key`.
pub(crate) fn is_plain_key(key: &str, trace: &Trace) -> bool {
    let placed = match Table::of(key) {
        None => false,
        Some(Table::Account) => number(key, 'm').is_some_and(|member| member < trace.members),
        Some(_) => number(key, 'r').is_some_and(|region| region < trace.regions),
    };
    let plain_segment = |segment: &str| {
        !segment.is_empty() && segment.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    placed && key.len() <= 128 && key.split('/').all(plain_segment)
}
