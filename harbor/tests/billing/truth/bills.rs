//! How an honest hospital bills an account: in one piece or several, with mistakes that it later puts right.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::care::{Account, NEVER_DONE, Patient, Service};
use super::day::Day;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    X12,
    Fhir,
    Typed,
}

const FORMS: [Form; 3] = [Form::X12, Form::Fhir, Form::Typed];

/// Which part of its account a bill is for, with X12's code for that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Whole = 1,
    First = 2,
    Middle = 3,
    Last = 4,
    Late = 5,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Original,
    Correction,
    Void,
}

/// What all the versions of a bill have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bill {
    /// No other bill of its patient has it.
    pub id: usize,
    pub account: usize,
    pub insurer: usize,
    pub part: Part,
    pub period: (Day, Day),
    /// That of its original.
    pub form: Form,
    /// Whether it is its account's only bill to this insurer.
    pub is_alone: bool,
    /// Whether it has another name in each form.
    pub is_renamed: bool,
    /// Whether it is a late charge that may be taken for a repeat. See [`mark_lookalikes`].
    #[serde(default)]
    pub is_a_lookalike: bool,
    /// Whether it has been, and so now goes under a number of its own.
    #[serde(default)]
    pub is_apart: bool,
}

/// One thing that the hospital says of a bill.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub bill: Bill,
    pub purpose: Purpose,
    pub form: Form,
    pub services: Vec<Service>,
    /// Whether the insurer denies it, if it rules on it. It denies only mistakes.
    pub is_denied: bool,
    /// Whether it leaves out what goes without saying, such as the date of a room that lasts the whole period.
    pub is_terse: bool,
}

/// The entries of an account, in threads. Each thread has an order, and none depends on another.
pub fn draw(patient: &Patient, account: usize, dice: &mut StdRng) -> Vec<Vec<Entry>> {
    let pieces = pieces(patient, account, dice);
    let account = &patient.accounts[account];
    let mut threads =
        Vec::from_iter(pieces.iter().map(|(bill, care)| versions(account, *bill, care, dice)));
    let (bill, care) = &pieces[pieces.len() - 1];
    if bill.is_alone && dice.random_bool(0.4) {
        // It first went to the wrong insurer.
        let stray = Bill { id: bill.id + 1, insurer: 1 - bill.insurer, ..*bill };
        threads[0].splice(..0, voided(versions(account, stray, care, dice), dice));
    } else if bill.part == Part::Late && pieces[0].0.part == Part::Whole && dice.random_bool(0.5) {
        // The late charge is withdrawn, and the main bill takes it in.
        let late = voided(threads.pop().unwrap(), dice);
        let mut whole = threads[0].last().unwrap().clone();
        whole.services.extend(care.iter().cloned());
        threads[0].extend(late);
        threads[0].push(Entry { purpose: Purpose::Correction, is_terse: false, ..whole });
    }
    threads
}

/// Marks each late charge that no one could tell, in an 837, from care that is billed twice.
/// The `entries` are in the order in which they were made.
///
/// One kind is a day's further late charge with the code or the charge of an earlier one, as a mended copy would have.
/// Another is older than a bill with the same service, as it would be if that bill had been made again to include it.
/// The third has a twin that is withdrawn for the main bill to take in, which then seems to restate both.
pub fn mark_lookalikes(entries: &mut [Entry]) {
    let originals =
        entries.iter().filter(|it| (it.purpose, it.form) == (Purpose::Original, Form::X12));
    let bills = Vec::from_iter(originals.map(|it| it.bill).enumerate());
    for (turn, late) in bills.iter().filter(|it| it.1.part == Part::Late) {
        let care =
            |id| entries.iter().filter(move |it| it.bill.id == id).flat_map(|it| &it.services);
        let is_a_lookalike = bills.iter().any(|(other_turn, other)| {
            let is_withdrawn = other.id != late.id
                && entries.iter().any(|it| (it.bill.id, it.purpose) == (other.id, Purpose::Void));
            let is_alike = |a: &Service, b: &Service| match other.part {
                Part::Late if is_withdrawn && a.code == b.code => true,
                Part::Late => other_turn < turn && (a.code == b.code || a.dollars == b.dollars),
                _ => other_turn > turn && a.code == b.code,
            };
            care(late.id).any(|a| care(other.id).any(|b| a.day == b.day && is_alike(a, b)))
        });
        let own = entries.iter_mut().filter(|it| it.bill.id == late.id);
        own.for_each(|it| it.bill.is_a_lookalike = is_a_lookalike);
    }
}

/// Puts each service on exactly one bill.
fn pieces(patient: &Patient, account: usize, dice: &mut StdRng) -> Vec<(Bill, Vec<Service>)> {
    let care = &patient.accounts[account];
    let (mut spells, whole) = (care.spells.clone(), (care.came, care.left));
    let mut late = Vec::new();
    for spell in spells.iter_mut().filter(|_| care.is_stay()) {
        let missed = spell.extract_if(.., |it| !it.is_room() && dice.random_bool(0.2));
        late.extend(missed.map(|it| (Part::Late, whole, vec![it])));
    }
    let interim = |spell: &Vec<Service>| {
        let (first, next) = (spell[0].day, spell[0].day + spell[0].units);
        let (part, last) = match first == care.came {
            _ if next == care.left => (Part::Last, next),
            true => (Part::First, spell[0].last_day()),
            false => (Part::Middle, spell[0].last_day()),
        };
        (part, (first, last), spell.clone())
    };
    let mut all = match spells.len() > 1 && dice.random_bool(0.6) {
        true => spells.iter().map(interim).collect(),
        false => vec![(Part::Whole, whole, spells.concat())],
    };
    all.extend(late);
    let form = if dice.random_bool(0.3) { Form::X12 } else { *FORMS.choose(dice).unwrap() };
    let (insurer, is_alone) = (patient.insurer, all.len() == 1);
    let is_renamed = dice.random_bool(0.7);
    let bill = |((part, period, care), id)| {
        (
            Bill {
                id,
                account,
                insurer,
                part,
                period,
                form,
                is_alone,
                is_renamed,
                is_a_lookalike: false,
                is_apart: false,
            },
            care,
        )
    };
    all.into_iter().zip(100 * account..).map(bill).collect()
}

/// An original and its corrections, of which only the last tells the `truth`.
fn versions(account: &Account, bill: Bill, truth: &[Service], dice: &mut StdRng) -> Vec<Entry> {
    // If it was done twice, no one could tell the correction that adds it from one that repeats a late charge.
    let may_be_forgotten = |it: &Service| !it.is_room() && account.times_done(it) == 1;
    let mut all = Vec::<Entry>::new();
    for to_come in (0..=dice.random_range(0..=2)).rev() {
        let mut services = truth.to_vec();
        services[0].dollars -= 35 * to_come;
        match dice.random_range(0..4) {
            _ if to_come == 0 => {}
            0 => services.push(Service::draw(NEVER_DONE, truth[0].day, 1, dice)),
            1 => drop(services.pop_if(|it| truth.len() > 1 && may_be_forgotten(it))),
            _ => {}
        }
        let (purpose, form) = match dice.random() {
            _ if all.is_empty() => (Purpose::Original, bill.form),
            true => (Purpose::Correction, bill.form),
            false => (Purpose::Correction, *FORMS.choose(dice).unwrap()),
        };
        // A person leaves the dates out only if each code has one line, which every version has had.
        let is_single = |it: &Service| services.iter().filter(|s| s.code == it.code).count() == 1;
        let has_known_days = purpose == Purpose::Correction
            && services.iter().all(is_single)
            && all.iter().all(|it| it.services.len() == services.len());
        let is_terse = dice.random() && (form != Form::Typed || has_known_days);
        let is_denied = to_come > 0 && dice.random_bool(0.25);
        all.push(Entry { bill, purpose, form, services, is_denied, is_terse });
    }
    all
}

fn voided(mut versions: Vec<Entry>, dice: &mut StdRng) -> Vec<Entry> {
    let last = versions.last().unwrap().clone();
    // A FHIR server can cancel only a claim whose versions are its own.
    let form = match versions.iter().all(|it| it.form == Form::Fhir) {
        _ if dice.random_bool(0.25) => Form::Typed,
        true => Form::Fhir,
        false => Form::X12,
    };
    versions.push(Entry { purpose: Purpose::Void, form, ..last });
    versions
}
