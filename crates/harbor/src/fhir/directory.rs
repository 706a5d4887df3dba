//! What a hospital's own references and codes mean on the exchange.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Flaw;
use super::resource::{Item, Reference};
use crate::Procedure;

/// Each table is keyed by a literal reference (`Organization/1`), or by an identifier or a code
/// with its system (`http://hl7.org/fhir/sid/us-npi|1234567893`).
///
/// Nothing is guessed. Every hospital has a `Patient/1`, and a guess would bill for the wrong one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// The one that the exchange's cents are of. A Claim that names another is rejected.
    pub currency: String,
    /// Hospitals and insurers, by their names in the charter.
    pub members: BTreeMap<String, String>,
    pub patients: BTreeMap<String, Patient>,
    pub procedures: BTreeMap<String, Procedure>,
}

/// A patient as the insurer enrolled them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Patient {
    pub region: String,
    pub id: String,
}

impl Directory {
    pub fn from_json(text: &str) -> Result<Directory, serde_json::Error> {
        serde_json::from_str(text)
    }

    pub(super) fn member(&self, role: &'static str, reference: &Reference) -> Result<String, Flaw> {
        look_up(&self.members, role, reference)
    }

    pub(super) fn patient(&self, reference: &Reference) -> Result<Patient, Flaw> {
        look_up(&self.patients, "patient", reference)
    }

    pub(super) fn procedure(&self, item: &Item) -> Result<Procedure, Flaw> {
        let found = item.product_or_service.names().find_map(|name| self.procedures.get(&name));
        found.copied().ok_or(Flaw::UnlistedCode(item.sequence.get()))
    }
}

fn look_up<T: Clone + PartialEq>(
    table: &BTreeMap<String, T>,
    role: &'static str,
    reference: &Reference,
) -> Result<T, Flaw> {
    let mut found = reference.names().filter_map(|name| table.get(&name));
    let first = found.next().ok_or(Flaw::Unlisted(role))?;
    found.all(|other| other == first).then(|| first.clone()).ok_or(Flaw::Ambiguous(role))
}
