//! Writes an entry as an 837, a FHIR Claim or a command.

mod fhir;
mod typed;
mod x12;

use serde_json::{Map, Value, json};

use super::bills::{Entry, Form};
use super::care::{Account, Patient, Service};
use super::contradictions::Flaw;
use super::day::Day;

/// Another patient, whom both insurers have enrolled.
pub const STRANGER: &str = "W1001";

/// An entry, and all else that its writer knows.
pub struct Draft<'a> {
    pub patient: &'a Patient,
    pub entry: &'a Entry,
    /// No other entry of its patient has it.
    pub number: usize,
    /// As RFC 3339 has it.
    pub made: String,
    /// The key of its bill's latest version in the ledger.
    pub key: Option<&'a str>,
    pub flaw: Option<Flaw>,
}

impl Draft<'_> {
    pub fn write(&self) -> String {
        match self.entry.form {
            Form::X12 => x12::write(self),
            Form::Fhir => fhir::write(self),
            Form::Typed => typed::write(self),
        }
    }

    fn account(&self) -> &Account {
        &self.patient.accounts[self.entry.bill.account]
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What the bill is called in this form: its account's number, and perhaps a `-` and its own.
    fn name(&self) -> String {
        let (Entry { bill, form, .. }, account) = (self.entry, &self.account().number);
        match [bill.form, *form] {
            _ if self.flaw.is_some_and(Flaw::is_within) => format!("{account}-NEW"),
            [first, own] if first != own && bill.is_renamed => {
                format!("{account}-{}{own:?}", bill.id)
            }
            forms if bill.is_alone || (forms == [Form::X12; 2] && !bill.is_apart) => {
                account.clone()
            }
            _ => format!("{account}-{}", bill.id),
        }
    }

    fn admission(&self) -> Option<Day> {
        match self.has(Flaw::RoomsBeforeTheAdmission) {
            true => Some(self.entry.bill.period.1),
            false => {
                (self.account().is_stay() && !self.entry.is_terse).then(|| self.account().came)
            }
        }
    }

    /// The date that a file gives a line. Rooms that all begin with the bill's period need none.
    fn date_of(&self, service: &Service) -> Option<Day> {
        let Entry { bill, services, is_terse, .. } = self.entry;
        let has_moved = services.iter().any(|it| it.is_room() && it.day != bill.period.0);
        (!service.is_room() || has_moved || !is_terse).then_some(service.day)
    }

    fn total(&self) -> i64 {
        let lines: i64 = self.entry.services.iter().map(|it| it.dollars).sum();
        lines + i64::from(self.has(Flaw::WrongTotal))
    }
}

/// The directory's `patients`.
pub fn directory<'a>(patients: impl Iterator<Item = &'a Patient>) -> Value {
    let mut names = vec![(fhir::reference(STRANGER), STRANGER)];
    for Patient { id, parent, .. } in patients {
        names.push((fhir::reference(id), id));
        names.extend(parent.as_ref().map(|parent| (x12::child_of(parent), id.as_str())));
    }
    let listed = names.into_iter().map(|(name, id)| (name, json!({ "region": "r0", "id": id })));
    json!({ "time_zone": "UTC", "patients": Map::from_iter(listed) })
}
