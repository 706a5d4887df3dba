//! The parts of a FHIR Claim that Harbor reads. The rest passes through in the document.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Flaw, ITEMS};
use crate::Cents;

/// Far above the error of multiplying three doubles below `Cents::MAX`, and far below a cent.
const ROUNDING_CENTS: f64 = 1e-4;

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Resource {
    pub id: Option<String>,
    #[serde(default)]
    pub identifier: Vec<Identifier>,
    #[serde(default)]
    contained: Vec<Value>,
    status: String,
    #[serde(rename = "use")]
    purpose: String,
    #[serde(rename = "type")]
    pub kind: Concept,
    pub patient: Reference,
    pub provider: Reference,
    pub insurer: Reference,
    pub item: Vec<Item>,
    total: Option<Money>,
    modifier_extension: Option<IgnoredAny>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Item {
    pub sequence: NonZeroU16,
    pub product_or_service: Concept,
    quantity: Option<Quantity>,
    unit_price: Option<Money>,
    factor: Option<f64>,
    net: Option<Money>,
    modifier_extension: Option<IgnoredAny>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Identifier {
    #[serde(skip_serializing_if = "Option::is_none")]
    system: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(super) struct Reference {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identifier: Option<Identifier>,
    /// The other identifiers of a contained resource.
    #[serde(skip)]
    pub aliases: Vec<Identifier>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Concept {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    coding: Vec<Coding>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
struct Coding {
    #[serde(skip_serializing_if = "Option::is_none")]
    system: Option<String>,
    code: String,
}

#[derive(Clone, Debug, Deserialize)]
struct Quantity {
    value: f64,
}

#[derive(Clone, Debug, Deserialize)]
struct Money {
    value: f64,
    currency: Option<String>,
}

impl Resource {
    /// Accepts only a request for payment whose meaning is certain.
    pub fn parse(document: &[u8]) -> Result<Resource, Flaw> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Any {
            resource_type: String,
        }
        let Any { resource_type } = serde_json::from_slice(document)?;
        if resource_type != "Claim" {
            return Err(Flaw::OtherResource(resource_type));
        }
        let mut resource: Resource = serde_json::from_slice(document)?;
        resource.patient.resolve("patient", &resource.contained)?;
        resource.provider.resolve("provider", &resource.contained)?;
        resource.insurer.resolve("insurer", &resource.contained)?;
        resource.check().map(|()| resource)
    }

    fn check(&self) -> Result<(), Flaw> {
        if self.status != "active" || self.purpose != "claim" {
            return Err(Flaw::NotPayable);
        }
        let mut modifiers = self.item.iter().map(|item| &item.modifier_extension);
        if self.modifier_extension.is_some() || modifiers.any(Option::is_some) {
            return Err(Flaw::Modified);
        }
        let sequences: BTreeSet<_> = self.item.iter().map(|item| item.sequence).collect();
        if !(1..=ITEMS).contains(&self.item.len()) || sequences.len() != self.item.len() {
            return Err(Flaw::Items);
        }
        let sum = self.item.iter().map(|item| item.billed().map(u64::from));
        let sum = sum.sum::<Result<u64, Flaw>>()?;
        match &self.total {
            Some(total) if cents(total.value).map(u64::from) != Some(sum) => Err(Flaw::Total),
            _ => Ok(()),
        }
    }

    /// What the hospital calls it: its business identifier, or failing that its id on a server.
    pub fn name(&self) -> Option<String> {
        let by_id = || self.id.as_ref().map(|id| format!("Claim/{id}"));
        self.identifier.first().and_then(Identifier::token).or_else(by_id)
    }

    pub fn currencies(&self) -> impl Iterator<Item = &str> {
        let amounts = self.item.iter().flat_map(|item| [&item.net, &item.unit_price]);
        amounts.chain([&self.total]).flatten().filter_map(|money| money.currency.as_deref())
    }
}

impl Item {
    pub fn billed(&self) -> Result<Cents, Flaw> {
        let quantity = self.quantity.as_ref().map_or(1.0, |quantity| quantity.value);
        let product = |price: &Money| price.value * quantity * self.factor.unwrap_or(1.0);
        let net = self.net.as_ref().map(|net| net.value);
        let amount = net.or(self.unit_price.as_ref().map(product));
        amount.and_then(cents).ok_or(Flaw::Amount(self.sequence.get()))
    }
}

/// `None` unless it is a whole number of cents: money is never rounded on someone's behalf.
fn cents(amount: f64) -> Option<Cents> {
    let whole = (amount * 100.0).round();
    let is_whole = (amount * 100.0 - whole).abs() < ROUNDING_CENTS;
    (is_whole && (0.0..=Cents::MAX.into()).contains(&whole)).then_some(whole as Cents)
}

/// As FHIR's search spells it: `system|value`, or the value alone if there is no system.
fn token(system: Option<&str>, value: &str) -> String {
    system.map_or_else(|| value.to_owned(), |system| format!("{system}|{value}"))
}

impl Identifier {
    fn token(&self) -> Option<String> {
        Some(token(self.system.as_deref(), self.value.as_ref()?))
    }
}

impl Reference {
    /// Turns a reference to a contained resource into one by identifier. The text `#patient-1` means
    /// nothing outside its own Claim: in the next one it is someone else.
    fn resolve(&mut self, role: &'static str, contained: &[Value]) -> Result<(), Flaw> {
        let Some(id) = self.reference.as_ref().and_then(|it| it.strip_prefix('#')) else {
            return Ok(());
        };
        let [target] = contained.iter().filter(|it| it["id"] == id).collect::<Vec<_>>()[..] else {
            return Err(Flaw::Contained(role));
        };
        let own = Option::<Vec<Identifier>>::deserialize(&target["identifier"])?;
        let all = self.identifier.take().into_iter().chain(own.unwrap_or_default());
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

impl Concept {
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.coding.iter().map(|coding| token(coding.system.as_deref(), &coding.code))
    }
}
