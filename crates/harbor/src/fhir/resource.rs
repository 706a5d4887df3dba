//! The parts of a FHIR Claim that Harbor reads. The rest passes through in the document.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Flaw;
use crate::lines::whole;
use crate::{Cents, LINES, Line, Procedure, Units, is_date};

/// The relationships by which one Claim takes the place of another.
pub(super) const REPLACING: [&str; 2] = ["prior", "replaces"];

/// How UCUM, X12 and people write the spans of time that are shorter than a day.
const TIMES: [&str; 14] = [
    "s", "sec", "second", "seconds", "min", "mins", "minute", "minutes", "mj", "h", "hr", "hrs",
    "hour", "hours",
];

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
    _kind: Concept,
    #[serde(default)]
    related: Vec<Related>,
    pub patient: Reference,
    pub provider: Reference,
    pub insurer: Reference,
    #[serde(default)]
    pub item: Vec<Item>,
    total: Option<Money>,
    modifier_extension: Option<IgnoredAny>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Item {
    pub sequence: NonZeroU16,
    pub product_or_service: Concept,
    #[serde(default)]
    modifier: Vec<Concept>,
    serviced_date: Option<String>,
    serviced_period: Option<Period>,
    quantity: Option<Quantity>,
    unit_price: Option<Money>,
    factor: Option<f64>,
    net: Option<Money>,
    modifier_extension: Option<IgnoredAny>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Identifier {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub system: Option<String>,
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

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Concept {
    #[serde(default)]
    coding: Vec<Coding>,
}

#[derive(Clone, Debug, Deserialize)]
struct Coding {
    system: Option<String>,
    code: String,
}

#[derive(Clone, Debug, Deserialize)]
struct Related {
    claim: Option<Reference>,
    reference: Option<Identifier>,
    relationship: Option<Concept>,
}

#[derive(Clone, Debug, Deserialize)]
struct Period {
    start: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
struct Quantity {
    value: f64,
    unit: Option<String>,
    code: Option<String>,
    comparator: Option<IgnoredAny>,
}

#[derive(Clone, Debug, Deserialize)]
struct Money {
    value: f64,
    currency: Option<String>,
}

impl Resource {
    /// Accepts only a request for payment, or to cancel one, whose meaning is certain.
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
        let contained = std::mem::take(&mut resource.contained);
        for (role, reference) in resource.parties() {
            reference.resolve(role, &contained)?;
        }
        resource.check().map(|()| resource)
    }

    pub fn parties(&mut self) -> [(&'static str, &mut Reference); 3] {
        let Resource { patient, provider, insurer, .. } = self;
        [("patient", patient), ("provider", provider), ("insurer", insurer)]
    }

    pub fn is_cancelled(&self) -> bool {
        self.status == "cancelled"
    }

    /// The hospital wrote both, and must not show one amount and be paid for another.
    pub fn bills(&self, lines: &[Line]) -> bool {
        let shown = self.item.iter().map(|item| item.billed().ok().zip(item.units().ok()));
        shown.eq(lines.iter().map(|line| Some((line.billed, line.units))))
    }

    /// The names of the claim that it replaces, if it replaces one.
    pub fn prior(&self) -> Result<Vec<String>, Flaw> {
        let mut names = Vec::new();
        for Related { claim, reference, relationship } in &self.related {
            let codings = relationship.as_ref().map(|it| &it.coding).filter(|it| !it.is_empty());
            if !codings.ok_or(Flaw::Related)?.iter().any(|it| REPLACING.contains(&&*it.code)) {
                continue;
            }
            let is_first = names.is_empty();
            names.extend(claim.iter().flat_map(Reference::names));
            names.extend(reference.as_ref().and_then(Identifier::token));
            if !is_first || names.is_empty() {
                return Err(Flaw::Related);
            }
        }
        Ok(names)
    }

    fn check(&self) -> Result<(), Flaw> {
        if (self.status != "active" && !self.is_cancelled()) || self.purpose != "claim" {
            return Err(Flaw::NotPayable);
        }
        let mut modifiers = self.item.iter().map(|item| &item.modifier_extension);
        if self.modifier_extension.is_some() || modifiers.any(Option::is_some) {
            return Err(Flaw::Modified);
        }
        let sequences: BTreeSet<_> = self.item.iter().map(|item| item.sequence).collect();
        let fewest = usize::from(!self.is_cancelled());
        if !(fewest..=LINES).contains(&self.item.len()) || sequences.len() != self.item.len() {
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
        name_of(self.identifier.first(), self.id.as_deref())
    }

    pub fn currencies(&self) -> impl Iterator<Item = &str> {
        let amounts = self.item.iter().flat_map(|item| [&item.net, &item.unit_price]);
        amounts.chain([&self.total]).flatten().filter_map(|money| money.currency.as_deref())
    }
}

impl Item {
    pub fn line(&self, procedure: Procedure) -> Result<Line, Flaw> {
        let modifiers = self.modifier.iter().map(|it| Some(it.coding.first()?.code.clone()));
        let modifiers =
            modifiers.collect::<Option<_>>().ok_or(Flaw::Modifier(self.sequence.get()))?;
        let start = self.serviced_period.as_ref().and_then(|period| period.start.as_ref());
        let date = self.serviced_date.as_ref().or(start).and_then(|time| time.get(..10));
        let date = date.filter(|date| is_date(date)).map(str::to_owned);
        Ok(Line { procedure, modifiers, units: self.units()?, billed: self.billed()?, date })
    }

    fn units(&self) -> Result<Units, Flaw> {
        if let Some(Quantity { unit, code, comparator, .. }) = &self.quantity {
            let is_time =
                |it: &String| TIMES.contains(&&*it.trim_matches([' ', '.']).to_lowercase());
            if unit.iter().chain(code).any(is_time) {
                return Err(Flaw::Measure(self.sequence.get()));
            }
            if comparator.is_some() {
                return Err(Flaw::Quantity(self.sequence.get()));
            }
        }
        let quantity = self.quantity.as_ref().map_or(1.0, |quantity| quantity.value);
        Units::try_from(quantity).map_err(|_| Flaw::Quantity(self.sequence.get()))
    }

    pub fn billed(&self) -> Result<Cents, Flaw> {
        let quantity = self.quantity.as_ref().map_or(1.0, |quantity| quantity.value);
        let product = |price: &Money| price.value * quantity * self.factor.unwrap_or(1.0);
        let net = self.net.as_ref().map(|net| net.value);
        let amount = net.or(self.unit_price.as_ref().map(product));
        amount.and_then(cents).ok_or(Flaw::Amount(self.sequence.get()))
    }
}

pub(super) fn name_of(identifier: Option<&Identifier>, id: Option<&str>) -> Option<String> {
    identifier.and_then(Identifier::token).or_else(|| id.map(|id| format!("Claim/{id}")))
}

fn cents(amount: f64) -> Option<Cents> {
    whole(amount * 100.0)
}

/// As FHIR's search spells it: `system|value`, or the value alone if there is no system.
fn token(system: Option<&str>, value: &str) -> String {
    system.map_or_else(|| value.to_owned(), |system| format!("{system}|{value}"))
}

impl Identifier {
    pub fn token(&self) -> Option<String> {
        Some(token(self.system.as_deref(), self.value.as_ref()?))
    }
}

impl Reference {
    pub fn identifiers_of(resource: &Value) -> Vec<Identifier> {
        Vec::deserialize(&resource["identifier"]).unwrap_or_default()
    }

    /// Turns a reference to a contained resource into one by identifier. The text `#patient-1` means
    /// nothing outside its own Claim: in the next one it is someone else.
    fn resolve(&mut self, role: &'static str, contained: &[Value]) -> Result<(), Flaw> {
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

impl Concept {
    pub fn code_in(&self, system: &str) -> Option<String> {
        let coding = self.coding.iter().find(|coding| coding.system.as_deref() == Some(system));
        coding.map(|coding| coding.code.clone())
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.coding.iter().map(|coding| token(coding.system.as_deref(), &coding.code))
    }
}
