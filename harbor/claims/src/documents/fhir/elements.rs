//! FHIR's data types, as far as Harbor reads and writes them.

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};

use super::flaw::Flaw;
use crate::Cents;
use crate::model::lines::whole;

/// The most that is shown of a hospital's own names: the bytes of each, and the entries of a list.
const NAME_BYTES: usize = 1_024;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Identifier {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub system: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
}

impl Identifier {
    pub fn is_valid(&self) -> bool {
        is_system(&self.system) && self.value.as_deref().is_some_and(is_text)
    }

    pub fn token(&self) -> Option<String> {
        Some(token(self.system.as_deref(), self.value.as_ref()?))
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Reference {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identifier: Option<Identifier>,
    /// The other identifiers of a contained resource.
    #[serde(skip)]
    pub aliases: Vec<Identifier>,
}

impl Reference {
    pub fn is_valid(&self) -> bool {
        (self.reference.is_some() || self.identifier.is_some())
            && self.reference.as_deref().is_none_or(is_text)
            && self.identifier.as_ref().is_none_or(Identifier::is_valid)
    }

    pub fn identifiers_of(resource: &Value) -> Vec<Identifier> {
        Vec::deserialize(&resource["identifier"]).unwrap_or_default()
    }

    /// Turns a reference to a contained resource into one by identifier. The text `#patient-1` means
    /// nothing outside its own Claim: in the next one it is someone else.
    pub fn resolve(&mut self, role: &'static str, contained: &[Value]) -> Result<(), Flaw> {
        let Some(id) = self.reference.as_ref().and_then(|it| it.strip_prefix('#')) else {
            return Ok(());
        };
        let [target] = contained.iter().filter(|it| it["id"] == id).collect::<Vec<_>>()[..] else {
            return Err(Flaw::Contained(role));
        };
        let all = self.identifier.take().into_iter().chain(Reference::identifiers_of(target));
        let mut usable = all.filter(|identifier| identifier.value.is_some());
        let identifier = Some(usable.next().ok_or(Flaw::Contained(role))?);
        *self = Reference { reference: None, identifier, aliases: usable.collect() };
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        let identifiers = self.identifier.iter().chain(&self.aliases);
        self.reference.clone().into_iter().chain(identifiers.filter_map(Identifier::token))
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Concept {
    #[serde(default, deserialize_with = "with_codes")]
    pub coding: Vec<Coding>,
}

impl Concept {
    pub fn has(&self, code: &str) -> bool {
        self.coding.iter().any(|coding| coding.code == code)
    }

    pub fn code_where(&self, is_wanted: impl Fn(Option<&str>) -> bool) -> Option<&str> {
        Some(self.codings().find(|(system, _)| is_wanted(*system))?.1)
    }

    /// The system and the code of each.
    pub fn codings(&self) -> impl Iterator<Item = (Option<&str>, &str)> {
        self.coding.iter().map(|coding| (coding.system.as_deref(), coding.code.as_str()))
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.codings().map(|(system, code)| token(system, code))
    }
}

/// The ends of the systems by which FHIR says that there is no code.
const NO_CODE: [&str; 2] = ["/data-absent-reason", "/v3-NullFlavor"];

pub(crate) fn is_code(system: Option<&str>) -> bool {
    system.is_none_or(|it| !NO_CODE.iter().any(|end| it.ends_with(end)))
}

/// A coding may have only a `display`, which says nothing to us.
fn with_codes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Coding>, D::Error> {
    let all = Vec::<Coding>::deserialize(deserializer)?;
    Ok(all.into_iter().filter(|coding| !coding.code.is_empty()).collect())
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Coding {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub system: Option<String>,
    #[serde(default)]
    pub code: String,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Money {
    pub value: f64,
    pub currency: Option<String>,
}

impl Money {
    pub fn signed_cents(&self) -> Option<i64> {
        cents(self.value.abs()).map(|size| i64::from(size) * self.value.signum() as i64)
    }
}

pub(super) fn cents(amount: f64) -> Option<Cents> {
    whole(amount * 100.0)
}

/// As FHIR's search spells it: `system|value`, or the value alone if there is no system.
fn token(system: Option<&str>, value: &str) -> String {
    system.map_or_else(|| value.to_owned(), |system| format!("{system}|{value}"))
}

/// Whether it will do as FHIR's `string`, and as its `code`: words, with one space between them.
pub(crate) fn is_text(text: &str) -> bool {
    let is_plain = |it: char| !it.is_control() && !it.is_whitespace();
    text.len() <= NAME_BYTES
        && text.split(' ').all(|word| !word.is_empty() && word.chars().all(is_plain))
}

pub(super) fn is_system(system: &Option<String>) -> bool {
    system.as_deref().is_none_or(|uri| is_text(uri) && !uri.contains(' '))
}

/// No rule holds the other party's codes to FHIR's form.
pub(crate) fn as_code(text: &str) -> &str {
    if is_text(text) { text } else { "unknown" }
}

pub(crate) fn concept(system: &str, code: &str) -> Value {
    json!({ "coding": [{ "system": system, "code": code }] })
}

/// It has at most 10 digits, so the double nearest to it prints as exactly that decimal.
pub(crate) fn money(cents: Cents, currency: Option<&str>) -> Value {
    let value = f64::from(cents) / 100.0;
    currency.map_or(json!({ "value": value }), |code| json!({ "value": value, "currency": code }))
}
