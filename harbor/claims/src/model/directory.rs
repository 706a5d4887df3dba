//! What a hospital's own references and codes mean on the exchange.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, de};

use super::codes::has_modifier;
use crate::{Procedure, Zone};

/// For FHIR, each table is keyed by a literal reference (`Organization/1`), or by an identifier or a
/// code with its system (`http://hl7.org/fhir/sid/us-npi|1234567893`). For X12, by the bare identifier.
///
/// Nothing is guessed. Every hospital has a `Patient/1`, and a guess would bill for the wrong one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Directory {
    /// The one that the exchange's cents are of. A claim that names another is rejected.
    pub currency: String,
    /// Hospitals and insurers, by their names in the charter.
    pub members: BTreeMap<String, String>,
    /// A key that begins with an insurer's name and `|` is for the claims to that insurer.
    pub patients: BTreeMap<String, Patient>,
    /// If given, an X12 subscriber who is not listed is enrolled here, under their member id.
    pub region: Option<String>,
    /// That of the billing system's times which name none.
    pub time_zone: Option<Zone>,
    /// Codes that are not CPT, HCPCS or revenue codes, or that the contract knows by another name.
    #[serde(deserialize_with = "without_modifiers")]
    pub procedures: BTreeMap<String, Procedure>,
    /// What an 835 says of each member, by its name in the charter.
    pub organizations: BTreeMap<String, Organization>,
}

/// A line is looked up by its bare code, so a key with a modifier would never apply.
fn without_modifiers<'a, D: Deserializer<'a>>(
    source: D,
) -> Result<BTreeMap<String, Procedure>, D::Error> {
    let all = BTreeMap::<String, Procedure>::deserialize(source)?;
    match all.keys().find(|key| has_modifier(key)) {
        Some(key) => Err(de::Error::custom(format!(
            "{key} has a modifier, and `procedures` maps only bare codes"
        ))),
        None => Ok(all),
    }
}

/// What is not given is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Organization {
    pub name: String,
    /// A hospital's NPI, or an insurer's payer id.
    pub id: String,
    pub tax_id: String,
    pub street: String,
    pub city: String,
    pub state: String,
    pub postal_code: String,
    pub country: String,
}

/// A patient as the insurer enrolled them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Patient {
    pub region: String,
    pub id: String,
}

impl Default for Directory {
    fn default() -> Directory {
        let (members, patients, procedures, organizations) = Default::default();
        Directory {
            currency: "USD".into(),
            members,
            patients,
            region: None,
            time_zone: None,
            procedures,
            organizations,
        }
    }
}

impl Directory {
    pub fn from_json(text: &str) -> Result<Directory, serde_json::Error> {
        ledgerline_input::json::parse(text)
    }

    /// Whom `key` stands for at this insurer in particular.
    pub(crate) fn patient_at(&self, insurer: &str, key: &str) -> Option<&Patient> {
        self.patients.get(&format!("{insurer}|{key}"))
    }
}
