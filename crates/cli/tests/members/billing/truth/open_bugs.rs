//! The draws that are left out, because they would meet an open bug. Delete each condition with its bug.

use super::bills::{Entry, Form, Part, Purpose};
use super::care::Service;
use super::contradictions::Flaw;
use super::history::History;

pub fn are_met_by(history: &History) -> bool {
    has_two_late_charges_for_a_day(history)
        || has_one_number_in_both_formats(history)
        || types_a_correction_of_a_fhir_claim(history)
        || types_a_room_without_its_date(history)
}

/// Bug 293: what the second release stored has no notes of deductibles, or of an account's plans.
pub fn are_met_by_stored(history: &History) -> bool {
    history.contradiction.flaw == Flaw::BothInsurers
        || (history.patient.deductible_dollars > 0 && !history.is_reversed_at_once)
}

fn has_pair(history: &History, is_such: impl Fn(&Entry, &Entry) -> bool) -> bool {
    history.entries.iter().any(|one| history.entries.iter().any(|other| is_such(one, other)))
}

/// Bug 304: the second is rejected.
fn has_two_late_charges_for_a_day(history: &History) -> bool {
    let day = |it: &Entry| {
        let is_late =
            (it.bill.part, it.form, it.purpose) == (Part::Late, Form::X12, Purpose::Original);
        is_late.then_some(it.services[0].day)
    };
    has_pair(history, |a, b| a.bill.id != b.bill.id && day(a).is_some() && day(a) == day(b))
}

/// An 835 gives such a correction the ledger's number, and not its account's.
fn has_one_number_in_both_formats(history: &History) -> bool {
    has_pair(history, |a, b| {
        let are_versions = a.bill.id == b.bill.id && a.purpose != Purpose::Void;
        are_versions && !a.bill.is_renamed && a.form != Form::Fhir && b.form == Form::Fhir
    })
}

/// An 835 puts the identifier's system before such a correction's account number.
fn types_a_correction_of_a_fhir_claim(history: &History) -> bool {
    history.entries.iter().enumerate().any(|(number, it)| {
        let mut earlier = history.entries[..number].iter().filter(|e| e.bill.id == it.bill.id);
        (it.form, it.purpose) == (Form::Typed, Purpose::Correction)
            && earlier.any(|it| it.form == Form::Fhir)
    })
}

/// The correction does not keep the room's nights.
fn types_a_room_without_its_date(history: &History) -> bool {
    let mut terse = history.entries.iter().filter(|it| it.form == Form::Typed && it.is_terse);
    terse.any(|it| it.purpose == Purpose::Correction && it.services.iter().any(Service::is_room))
}
