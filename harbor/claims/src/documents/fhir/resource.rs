//! The parts of a FHIR Claim that Harbor reads. The `inventory` lists what else it may hold.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use ledgerline_x12::{Charge, Effect, Extent, Findings, Remainder, Remark, Room};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::admission::{admission, stay};
use super::bundle::Entries;
use super::elements::{Coding, Concept, Identifier, Money, Reference, cents, is_system, is_text};
use super::flaw::Flaw;
use super::inventory::{CLAIM, RESPONSE, entries, of_codes};
use super::other_plans::{Insurance, Response, responses};
use super::purpose::REPLACING;
use super::times::of_times;
use super::{purpose, size};
use crate::{Cents, Claim, Day, LINES, Line, Procedure, Units};

const UCUM: &str = "http://unitsofmeasure.org";

/// How X12 and people write measures, in the singular.
const MEASURES: &str = "s sec second min minute mj h hr hour wk week mo month \
    ml cc l milliliter millilitre liter litre ug mcg mg g kg microgram milligram gram iu";

const NAMES: usize = 16;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Resource {
    pub id: Option<String>,
    #[serde(default)]
    pub identifier: Vec<Identifier>,
    #[serde(default)]
    contained: Vec<Value>,
    status: String,
    #[serde(rename = "use")]
    purpose: String,
    #[serde(rename = "type")]
    pub(super) kind: Concept,
    #[serde(default)]
    related: Vec<Related>,
    pub patient: Reference,
    pub provider: Reference,
    pub insurer: Reference,
    payee: Option<Payee>,
    /// Or else that of the admission.
    billable_period: Option<Period>,
    #[serde(default)]
    supporting_info: Value,
    #[serde(default)]
    insurance: Vec<Insurance>,
    #[serde(default)]
    pub item: Vec<Item>,
    total: Option<Money>,
    modifier_extension: Option<IgnoredAny>,
    /// The place of its focal plan, from 1, and what the earlier ones have left.
    #[serde(skip)]
    pub place: u8,
    #[serde(skip)]
    pub remainder: Option<Remainder>,
    /// When the patient was admitted and discharged, as far as it says.
    #[serde(skip)]
    admission: [Option<String>; 2],
    /// What else it says, for [`Resource::findings`].
    #[serde(skip)]
    remarks: Vec<Remark>,
    #[serde(skip)]
    pub responses: Vec<Response>,
}

#[derive(Clone, Debug, Deserialize)]
struct Payee {
    #[serde(rename = "type")]
    kind: Concept,
    party: Option<Reference>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Item {
    pub sequence: NonZeroU16,
    #[serde(default)]
    pub product_or_service: Concept,
    #[serde(default)]
    pub revenue: Concept,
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

#[derive(Clone, Debug, Deserialize)]
struct Related {
    claim: Option<Reference>,
    reference: Option<Identifier>,
    relationship: Option<Concept>,
}

#[derive(Clone, Debug, Deserialize)]
struct Period {
    start: Option<String>,
    end: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
struct Quantity {
    value: f64,
    unit: Option<String>,
    system: Option<String>,
    code: Option<String>,
    comparator: Option<IgnoredAny>,
}

impl Period {
    fn ends(&self) -> [Option<&str>; 2] {
        [self.start.as_deref(), self.end.as_deref()]
    }
}

/// Whether a claim's document says that it is a Claim resource, sound or not.
pub(crate) fn passes_for_claim(document: &[u8]) -> bool {
    let text = document.strip_prefix(BYTE_ORDER_MARK).unwrap_or(document).trim_ascii_start();
    if !text.starts_with(b"{") {
        return false;
    }
    let has = |word: &[u8]| memchr::memmem::find(text, word).is_some();
    (has(b"\"resourceType\"") && has(b"\"Claim\""))
        || match size::tree(text) {
            Some(tree) => tree["resourceType"] == "Claim",
            None => type_of(text).is_ok_and(|it| it == "Claim"),
        }
}

fn type_of(document: &[u8]) -> serde_json::Result<String> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Any {
        resource_type: String,
    }
    serde_json::from_slice(document).map(|Any { resource_type }| resource_type)
}

/// Whether it has any `insurance` but a first one, however unsound the rest of it is.
pub(crate) fn shows_other_plan(document: &[u8]) -> bool {
    let text = document.strip_prefix(BYTE_ORDER_MARK).unwrap_or(document);
    let claim = size::tree(text).unwrap_or_default();
    let (first, second) = (&claim["insurance"][0], &claim["insurance"][1]);
    !second.is_null() || !first["claimResponse"].is_null() || first["sequence"].as_u64() > Some(1)
}

/// The resource that is a claim's document, if that asks for what the claim bills. The reason why
/// not names no patient.
pub(crate) fn shown_by(claim: &Claim) -> Result<Resource, String> {
    match Resource::parse(&claim.document) {
        Ok(resource) if resource.is_cancelled() => Err(Flaw::NotPayable.to_string()),
        Ok(resource) if resource.bills(&claim.lines) => Ok(resource),
        Ok(_) => Err("it shows other amounts or units than the claim bills".into()),
        Err(Flaw::Json(_) | Flaw::OtherResource(_)) => Err("it is not a sound FHIR Claim".into()),
        Err(flaw) => Err(flaw.to_string()),
    }
}

impl Resource {
    /// Accepts only a request for payment, or to cancel one, whose meaning is certain.
    pub fn parse(document: &[u8]) -> Result<Resource, Flaw> {
        let (resource, refusal) = Resource::read(document)?;
        refusal.map_or(Ok(resource), Err)
    }

    /// Also accepts a sound request that cannot be priced, and says why not.
    pub fn read(document: &[u8]) -> Result<(Resource, Option<Flaw>), Flaw> {
        let resource_type = type_of(document)?;
        if resource_type != "Claim" {
            return Err(Flaw::OtherResource(resource_type));
        }
        size::check(document)?;
        let mut resource: Resource = serde_json::from_slice(document)?;
        let contained = std::mem::take(&mut resource.contained);
        if resource.period() == [None; 2] {
            resource.billable_period =
                admission(&resource.supporting_info).and_then(|it| Period::deserialize(it).ok());
        }
        for (role, reference) in resource.parties() {
            reference.resolve(role, &contained)?;
        }
        resource.check()?;
        let priced =
            if resource.is_cancelled() { Ok(()) } else { resource.price(document, &contained) };
        Ok((resource, priced.err()))
    }

    fn price(&mut self, document: &[u8], contained: &[Value]) -> Result<(), Flaw> {
        let is_measured = |item: &&Item| item.quantity.as_ref().is_some_and(|it| !it.is_count());
        if let Some(item) = self.item.iter().find(is_measured) {
            return Err(Flaw::Measure(item.sequence.get()));
        }
        self.check_payee(contained)?;
        let responses = responses(self.currencies().next(), &self.insurance, contained)?;
        let charges = self.item.iter().map(Item::billed).collect::<Result<Vec<_>, _>>()?;
        let wide = Vec::from_iter(charges.iter().copied().map(i64::from));
        let sequences = Vec::from_iter(self.item.iter().map(|it| it.sequence.get()));
        let reports = responses
            .iter()
            .map(|it| it.report(&sequences, &wide))
            .collect::<Result<Vec<_>, _>>()?;
        self.remainder = (!reports.is_empty()).then(|| Remainder::after(&charges, &reports));
        (self.place, self.responses) = (1 + reports.len() as u8, responses);
        let whole = serde_json::from_slice(document)?;
        let mut remarks = self.remarks(&whole, contained);
        for (response, report) in self.responses.iter().zip(&reports) {
            remarks.extend(response.remarks(report, wide.iter().sum()));
        }
        self.remarks = remarks;
        self.admission = stay(&whole, Entries::default()).map(|it| it.map(str::to_owned));
        // The patient of an interim bill is still there at its end.
        self.admission[1].take_if(
            |_| matches!(purpose::facility(&whole), Some((_, it)) if it == "2" || it == "3"),
        );
        Ok(())
    }

    /// Its items' days, and what is amiss with it, once they have been given these `procedures`.
    pub fn findings<'a>(&self, procedures: impl IntoIterator<Item = &'a str>) -> Findings {
        if self.is_cancelled() {
            return Findings::default();
        }
        let lines = self.item.iter().map(|item| {
            let units = item.units().map_or(0, Units::thousandths);
            Charge {
                room: item.room(),
                units,
                payable_units: if item.billed().is_ok_and(|it| it > 0) { units } else { 0 },
                is_in_days: item.quantity.as_ref().is_some_and(Quantity::is_in_days),
                days: item.times(self),
            }
        });
        let admission = self.admission.each_ref().map(Option::as_deref);
        let extent = Extent { period: self.period(), admission, lines: lines.collect() };
        let found = Findings::new(&self.remarks, self.remainder.as_ref(), extent, procedures);
        match self.check_days().map_err(|flaw| Some(flaw.to_string())) {
            Ok(()) => found,
            Err(flaw) => Findings { refusal: flaw.clone(), flaw, ..found },
        }
    }

    fn remarks(&self, whole: &Value, contained: &[Value]) -> Vec<Remark> {
        let mut remarks = Vec::from_iter(CLAIM.remark(whole));
        for response in &self.responses {
            let sent = contained.iter().find(|it| it["id"] == response.id);
            remarks.extend(sent.and_then(|it| RESPONSE.remark(it)));
        }
        let is_correction = self.prior().is_ok_and(|names| !names.is_empty());
        remarks.extend(of_codes(whole));
        remarks.extend(purpose::remarks(whole, is_correction));
        remarks.extend(of_times(whole).filter(|_| is_correction));
        for Item { sequence, .. } in self.item.iter().filter(|it| it.has_two_dates()) {
            let name = format!("item {sequence}'s servicedPeriod");
            remarks.push(Remark::new(&name, Effect::Refused("is not its servicedDate")));
        }
        for Item { sequence, .. } in self.item.iter().filter(|it| it.has_two_charges()) {
            let name = format!("item {sequence}'s unitPrice, which does not come to its net,");
            remarks.push(Remark::new(&name, Effect::Doubt));
        }
        for (item, sent) in self.item.iter().zip(entries(&whole["item"])) {
            let named =
                |part, effect| Remark::new(&format!("item {}'s {part}", item.sequence), effect);
            if item.quantity.as_ref().is_some_and(Quantity::hides_a_measure) {
                remarks.push(named(
                    "quantity",
                    Effect::Objection("is a measure, and a fee is for a unit"),
                ));
            }
            if item.is_above_its_parts(sent) {
                remarks.push(named(
                    "factor or detail, which comes to less than its net,",
                    Effect::Doubt,
                ));
            }
        }
        remarks
    }

    fn check_payee(&self, contained: &[Value]) -> Result<(), Flaw> {
        let Some(Payee { kind, mut party }) = self.payee.clone() else { return Ok(()) };
        party.iter_mut().try_for_each(|party| party.resolve("payee", contained))?;
        let provider = BTreeSet::from_iter(self.provider.names());
        let is_named = party.is_none_or(|party| party.names().any(|it| provider.contains(&it)));
        (kind.has("provider") && is_named).then_some(()).ok_or(Flaw::Payee)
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

    fn period(&self) -> [Option<&str>; 2] {
        self.billable_period.as_ref().map_or([None; 2], Period::ends)
    }

    /// Every date that an item goes by must be a day, since its price and its cover depend on that.
    pub fn check_days(&self) -> Result<(), Flaw> {
        let is_wrong = |item: &&Item| match item.times(self).map(|time| time.map(day_of)) {
            [Some(None), _] | [_, Some(None)] => true,
            [Some(first), Some(last)] => first > last,
            _ => false,
        };
        self.item.iter().find(is_wrong).map_or(Ok(()), |item| Err(Flaw::Date(item.sequence.get())))
    }

    /// The names of the claim that it replaces, if it replaces one.
    pub fn prior(&self) -> Result<Vec<String>, Flaw> {
        Resource::prior_among(&self.related)
    }

    /// The same of a Claim that may have any flaw.
    pub fn prior_of(claim: &Value) -> Vec<String> {
        let related = Vec::deserialize(&claim["related"]).unwrap_or_default();
        Resource::prior_among(&related).unwrap_or_default()
    }

    /// The first few names of the Claims that a Claim stands beside.
    pub(super) fn associates_of(claim: &Value) -> Vec<String> {
        let mut related: Vec<Related> = Vec::deserialize(&claim["related"]).unwrap_or_default();
        related.retain(|it| {
            it.relationship.as_ref().is_some_and(|it| it.has(super::purpose::ASSOCIATED))
        });
        related.iter().flat_map(Related::names).take(NAMES).collect()
    }

    fn prior_among(related: &[Related]) -> Result<Vec<String>, Flaw> {
        let mut names = Vec::new();
        for entry @ Related { relationship, .. } in related {
            let codings = relationship.as_ref().map(|it| &it.coding).filter(|it| !it.is_empty());
            if !codings.ok_or(Flaw::Related)?.iter().any(|it| REPLACING.contains(&&*it.code)) {
                continue;
            }
            let is_first = names.is_empty();
            names.extend(entry.names());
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

    /// What its name would be without its first identifiers.
    pub fn other_names(&self) -> impl Iterator<Item = String> {
        let identifiers = self.identifier.iter().skip(1).take(NAMES).filter_map(Identifier::token);
        identifiers.chain(name_of(None, self.id.as_deref()))
    }

    /// The fields that name it, its type and its parties, as far as they are valid FHIR. A contained
    /// party is named by its identifier.
    pub fn names(&self) -> impl Iterator<Item = (&'static str, Value)> {
        let identifiers = self.identifier.iter().filter(|it| it.is_valid()).take(NAMES);
        let is_valid = |it: &&Coding| is_system(&it.system) && is_text(&it.code);
        let codings = Vec::from_iter(self.kind.coding.iter().filter(is_valid).take(NAMES));
        let party = |party: &Reference| party.is_valid().then(|| json!(party));
        let all = [
            ("identifier", Some(json!(Vec::from_iter(identifiers)))),
            ("type", (!codings.is_empty()).then(|| json!({ "coding": codings }))),
            ("patient", party(&self.patient)),
            ("provider", party(&self.provider)),
            ("insurer", party(&self.insurer)),
        ];
        all.into_iter().filter_map(|(field, value)| Some((field, value?)))
    }

    pub fn currencies(&self) -> impl Iterator<Item = &str> {
        let amounts = self.item.iter().flat_map(|item| [&item.net, &item.unit_price]);
        amounts.chain([&self.total]).flatten().filter_map(|money| money.currency.as_deref())
    }
}

impl Item {
    pub fn line(&self, procedure: Procedure, claim: &Resource) -> Result<Line, Flaw> {
        let modifiers = self.modifier.iter().map(|it| Some(it.coding.first()?.code.clone()));
        let modifiers =
            modifiers.collect::<Option<_>>().ok_or(Flaw::Modifier(self.sequence.get()))?;
        let date =
            self.times(claim).into_iter().flatten().next().and_then(day_of).map(String::from);
        Ok(Line { procedure, modifiers, units: self.units()?, billed: self.billed()?, date })
    }

    /// When it began and ended. If it does not say, it has the period that its `claim` bills.
    fn times<'a>(&'a self, claim: &'a Resource) -> [Option<&'a str>; 2] {
        let [first, last] = claim.period();
        match self.serviced_period.as_ref().map_or([None; 2], Period::ends) {
            _ if self.serviced_date.is_some() => [self.serviced_date.as_deref(); 2],
            [None, None] => [first, last],
            [None, end] if first <= end => [first, end],
            own => own,
        }
    }

    /// A room may be named by its `productOrService` alone.
    fn room(&self) -> Option<Room> {
        let by_revenue = self.revenue.codings().find_map(|(_, code)| Room::of(code));
        by_revenue.or(self.product_or_service.codings().find_map(|(_, code)| Room::named(code)))
    }

    /// Whether it has both of FHIR's forms of a date, and they differ.
    fn has_two_dates(&self) -> bool {
        let mut ends = self.serviced_period.iter().flat_map(Period::ends).flatten();
        self.serviced_date.as_ref().is_some_and(|date| ends.any(|it| day_of(it) != day_of(date)))
    }

    fn count(&self) -> f64 {
        self.quantity.as_ref().map_or(1.0, |quantity| quantity.value)
    }

    fn units(&self) -> Result<Units, Flaw> {
        Units::try_from(self.count()).map_err(|_| Flaw::Quantity(self.sequence.get()))
    }

    fn product(&self) -> Option<f64> {
        Some(self.unit_price.as_ref()?.value * self.count() * self.factor.unwrap_or(1.0))
    }

    /// A price for each unit may have been rounded to the cent.
    fn has_two_charges(&self) -> bool {
        let both = self.net.as_ref().zip(self.product());
        both.is_some_and(|(net, product)| {
            (net.value - product).abs() * 100.0 > self.count().max(1.0)
        })
    }

    /// Whether it bills more than a `factor` of 0 leaves, or than all its details, as it was `sent`, come to.
    fn is_above_its_parts(&self, sent: &Value) -> bool {
        let tax = |it: &Value| it["tax"]["value"].as_f64().unwrap_or(0.0);
        let details =
            entries(&sent["detail"]).map(|it| Some(it["net"]["value"].as_f64()? + tax(it)));
        let each = details.reduce(|sum, next| Some(sum? + next?)).flatten();
        let most = each
            .map(|it| it * self.count().max(1.0) * self.factor.unwrap_or(1.0).max(1.0) + tax(sent));
        let most = self.factor.filter(|it| *it == 0.0 && self.unit_price.is_none()).or(most);
        most.zip(self.billed().ok())
            .is_some_and(|(most, billed)| most * 100.0 + 0.5 < billed.into())
    }

    pub fn billed(&self) -> Result<Cents, Flaw> {
        let amount = self.net.as_ref().map(|net| net.value).or(self.product());
        amount.and_then(cents).ok_or(Flaw::Amount(self.sequence.get()))
    }
}

/// Of FHIR's `date` or `dateTime`, in the time zone in which it is given.
fn day_of(time: &str) -> Option<Day> {
    time.split('T').next()?.parse().ok()
}

fn is_measure(text: &str) -> bool {
    let text = text.to_lowercase().replace("(s)", "");
    let word = text.trim_matches([' ', '.']);
    MEASURES.split(' ').any(|it| word == it || word.strip_suffix('s') == Some(it))
}

impl Quantity {
    fn is_in_days(&self) -> bool {
        let word = self.code.as_ref().or(self.unit.as_ref()).map(|it| it.to_lowercase());
        word.is_some_and(|it| {
            ["d", "da", "day", "days"].contains(&it.split(['{', '(']).next().unwrap_or_default())
        })
    }

    /// Whether it names a measure in braces, as `{minutes}` does, or in a ratio, as `mg/mL` does.
    fn hides_a_measure(&self) -> bool {
        let mut words = self.unit.iter().chain(&self.code).flat_map(|it| it.split(['{', '}', '/']));
        words.any(is_measure)
    }

    /// Whether a fee for each unit can be multiplied by it. In UCUM, what is only counted is in braces.
    fn is_count(&self) -> bool {
        let is_counted = |code: &str| {
            let unit =
                code.strip_suffix('}').and_then(|it| it.split_once('{')).map_or(code, |it| it.0);
            ["", "1", "d", "[arb'U]"].contains(&unit)
        };
        let ucum = self.code.as_deref().filter(|_| self.system.as_deref() == Some(UCUM));
        self.comparator.is_none()
            && ucum.is_none_or(is_counted)
            && !self.unit.iter().chain(&self.code).any(|it| is_measure(it))
    }
}

pub(crate) fn name_of(identifier: Option<&Identifier>, id: Option<&str>) -> Option<String> {
    identifier.and_then(Identifier::token).or_else(|| id.map(|id| format!("Claim/{id}")))
}

impl Related {
    fn names(&self) -> impl Iterator<Item = String> {
        let own = self.reference.as_ref().and_then(Identifier::token);
        self.claim.iter().flat_map(Reference::names).chain(own)
    }
}
