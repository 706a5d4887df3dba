//! A bill that cannot be true, by its own word or beside what has been billed. It must never be paid.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::bills::{Entry, Form, Part, Purpose};
use super::care::Patient;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Flaw {
    /// Another kind of bill has the nights of one that stands.
    NightsAgain,
    /// The other insurer is billed for the same care, in the same place.
    BothInsurers,
    /// An original comes again with another charge.
    ChangedCopy,
    MoreNightsThanTheStay,
    RoomsBeforeTheAdmission,
    TwoPatients,
    TwoPayees,
    WrongTotal,
}

use Flaw::*;

pub const FLAWS: [Flaw; 8] = [
    NightsAgain,
    BothInsurers,
    ChangedCopy,
    MoreNightsThanTheStay,
    RoomsBeforeTheAdmission,
    TwoPatients,
    TwoPayees,
    WrongTotal,
];

impl Flaw {
    /// Whether the document alone shows it. That is billed under a new number, so that nothing else is wrong with it.
    pub fn is_within(self) -> bool {
        !matches!(self, NightsAgain | BothInsurers | ChangedCopy)
    }

    fn suits(self, Entry { bill, services, .. }: &Entry) -> bool {
        // Of the forms, only an 837 says which account it is of.
        match self {
            NightsAgain => bill.form == Form::X12 && services[0].is_room(),
            BothInsurers => bill.form == Form::X12,
            ChangedCopy => bill.form != Form::Typed,
            MoreNightsThanTheStay => services[0].is_room(),
            RoomsBeforeTheAdmission => services[0].is_room() && services[0].units > 1,
            TwoPatients | TwoPayees | WrongTotal => true,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contradiction {
    pub flaw: Flaw,
    pub entry: Entry,
}

impl Contradiction {
    /// Spoils a copy of a bill that stands after all the `entries`. Seeds take the flaws in turn, as far as they suit.
    pub fn draw(seed: u64, patient: &Patient, entries: &[Entry], dice: &mut StdRng) -> Self {
        let mut standing = BTreeMap::from_iter(entries.iter().map(|it| (it.bill.id, it)));
        standing.retain(|_, it| it.purpose != Purpose::Void);
        let mut flaws = FLAWS.into_iter().skip(seed as usize % FLAWS.len());
        let suited =
            |flaw: Flaw| Some((flaw, *standing.values().filter(|it| flaw.suits(it)).choose(dice)?));
        let (flaw, model) = flaws.find_map(suited).unwrap();
        let form = match dice.random() {
            _ if !flaw.is_within() => model.bill.form,
            true => Form::X12,
            false => Form::Fhir,
        };
        let mut entry = Entry { purpose: Purpose::Original, form, ..model.clone() };
        match flaw {
            NightsAgain if entry.bill.part == Part::Whole => entry.bill.part = Part::Last,
            NightsAgain => entry.bill.part = Part::Whole,
            BothInsurers => entry.bill.insurer = 1 - patient.insurer,
            ChangedCopy => entry.services[0].dollars += 5,
            MoreNightsThanTheStay => entry.services[0].units += 2,
            // Each form has its own way to say these.
            RoomsBeforeTheAdmission | TwoPatients | TwoPayees | WrongTotal => {}
        }
        Contradiction { flaw, entry }
    }
}
