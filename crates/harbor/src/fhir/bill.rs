//! The hospital's side: from a Claim resource to a [`Bill`].

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::bundle::Entries;
use super::resource::{Item, Reference, Resource};
use crate::bill::{Name, Purpose};
use crate::{Bill, ClaimId, Directory, LINES, Line, Patient, Procedure, Submit};

/// A code of one of these is a procedure as it stands.
const STANDARD_SYSTEMS: [&str; 5] = [
    "http://www.ama-assn.org/go/cpt",
    "https://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "http://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "https://www.nubc.org/CodeSystem/RevenueCodes",
    "http://www.ada.org/cdt",
];

/// What is wrong with a resource. Only [`Flaw::Json`] can quote a patient's data.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("not a FHIR Claim: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it is a {0}, not a Claim or a Bundle with Claims")]
    OtherResource(String),
    #[error("only a Claim whose use is `claim`, and whose status is `active`, asks for payment")]
    NotPayable,
    #[error("it has a modifierExtension, which may change what it means")]
    Modified,
    #[error("it needs 1 to {LINES} items, each with a sequence of its own")]
    Items,
    #[error("item {0} needs a net or a unitPrice that comes to whole cents, from 0 to 42949672.95")]
    Amount(u16),
    #[error("its total is not the sum of its items")]
    Total,
    #[error("it has an amount in {0}, which is not the directory's currency")]
    Currency(String),
    #[error("it needs an identifier or an id, so that it cannot be billed twice")]
    Nameless,
    #[error("its {0} is not in the directory")]
    Unlisted(&'static str),
    #[error("its {0} has identifiers that stand for more than one in the directory")]
    Ambiguous(&'static str),
    #[error("its {0} must refer to exactly one contained resource, which has an identifier")]
    Contained(&'static str),
    #[error("the productOrService of item {0} is not in the directory")]
    UnlistedCode(u16),
    #[error("item {0} needs a quantity above 0, with at most three decimal places")]
    Quantity(u16),
    #[error("item {0} has a modifier without a code")]
    Modifier(u16),
    #[error(
        "each `related` needs a relationship, and only one may be `prior`, which must name a claim"
    )]
    Related,
    #[error("entry {0} of the Bundle: {1}")]
    Entry(usize, Box<Flaw>),
}

#[derive(Debug, thiserror::Error)]
#[error("the resource at line {line}: {flaw}")]
pub struct Rejected {
    pub line: usize,
    pub flaw: Flaw,
}

/// Whether a Harbor claim's document is a Claim resource.
pub fn is_claim(document: &[u8]) -> bool {
    Resource::parse(document).is_ok()
}

/// Maps every Claim in JSON or NDJSON text, or else says which is the first that is wrong.
pub fn read_all(text: &str, directory: &Directory) -> Result<Vec<Bill>, Rejected> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    let (mut bills, mut end) = (Vec::new(), 0);
    while let Some(value) = values.next() {
        let start = text.len() - text[end..].trim_ascii_start().len();
        end = values.byte_offset();
        let found = value.map_err(Flaw::from).and_then(|_| read(&text[start..end], directory));
        let line = || text[..start].matches('\n').count() + 1;
        bills.extend(found.map_err(|flaw| Rejected { line: line(), flaw })?);
    }
    Ok(bills)
}

/// Maps one Claim, or all the Claims in one Bundle.
pub fn read(document: &str, directory: &Directory) -> Result<Vec<Bill>, Flaw> {
    let value: Value = serde_json::from_str(document)?;
    if value["resourceType"] != "Bundle" {
        return Ok(vec![map(&value, Some(document), Entries::default(), directory)?]);
    }
    let entries = Entries::of(&value);
    let entry = |(place, claim)| {
        map(claim, None, entries, directory).map_err(|flaw| Flaw::Entry(place + 1, flaw.into()))
    };
    let bills: Vec<Bill> = entries.claims().map(entry).collect::<Result<_, _>>()?;
    if bills.is_empty() {
        Err(Flaw::OtherResource("Bundle without Claims".into()))
    } else {
        Ok(bills)
    }
}

/// The claim's document is the `text` as it was sent, unless it must be changed to stand alone.
fn map(
    sent: &Value,
    text: Option<&str>,
    entries: Entries,
    directory: &Directory,
) -> Result<Bill, Flaw> {
    let mut whole = sent.clone();
    if let (None, Some(payor)) = (sent.get("insurer"), entries.payor(sent)) {
        whole["insurer"] = payor.clone();
    }
    let mut said = whole.clone();
    entries.detach(&mut said);
    let document = text.filter(|_| said == *sent).map_or_else(|| said.to_string(), str::to_owned);
    let mut resource = Resource::parse(document.as_bytes())?;
    for (role, reference) in resource.parties() {
        reference
            .aliases
            .extend(entries.target(&whole[role]).into_iter().flat_map(Reference::identifiers_of));
    }
    if let Some(other) = resource.currencies().find(|found| *found != directory.currency) {
        return Err(Flaw::Currency(other.to_owned()));
    }

    let Patient { region, id: patient } =
        look_up(&directory.patients, "patient", &resource.patient)?;
    let provider = look_up(&directory.members, "provider", &resource.provider)?;
    let payer = look_up(&directory.members, "insurer", &resource.insurer)?;
    let line = |item: &Item| item.line(procedure(directory, item)?);
    let lines: Vec<Line> = resource.item.iter().map(line).collect::<Result<_, _>>()?;
    let content = content_of(said, json!([region, patient, provider, payer, lines]));

    let reference = resource.name().ok_or(Flaw::Nameless)?;
    let (purpose, name) = purpose(&resource, &reference, content)?;
    let claim = ClaimId { region, patient, provider, payer, id: name.id() };
    let (reference, document) = (Some(reference), document.into_bytes());
    let submit = Submit { reference, document, ..Submit::new(claim, lines) };
    Ok(Bill { submit, name, content, purpose })
}

/// What it asks for, and the name under which it is saved once.
fn purpose(resource: &Resource, own: &str, content: [u8; 32]) -> Result<(Purpose, Name), Flaw> {
    let prior = resource.prior()?;
    let ids = |names: Vec<String>| names.iter().flat_map(|name| ids_for(name)).collect();
    if resource.is_cancelled() {
        let served = resource.id.iter().map(|id| format!("Claim/{id}"));
        let names = [own.to_owned()].into_iter().chain(served).chain(prior);
        return Ok((Purpose::Void(ids(names.collect())), Name::of(own)));
    }
    if prior.is_empty() {
        return Ok((Purpose::Original, Name::of(own)));
    }
    // A correction that keeps the identifier of the first Claim is told from it by what it says.
    let keeps_name = prior.iter().any(|name| name == own);
    let name = if keeps_name { format!("{own}|{}", hex::encode(content)) } else { own.into() };
    Ok((Purpose::Replace(ids(prior)), Name::of(&name)))
}

/// The id that a Claim of this name was given, and the one at the end of an id that we have served.
fn ids_for(name: &str) -> impl Iterator<Item = u64> + use<> {
    let served = name.rsplit_once("Claim/").and_then(|(_, id)| super::served::number_in(id));
    [Name::of(name).id()].into_iter().chain(served)
}

/// Leaves out what changes when a Claim is exported again: its layout, and a server's `id` and `meta`.
fn content_of(mut said: Value, mapped: Value) -> [u8; 32] {
    if let Some(fields) = said.as_object_mut() {
        fields.retain(|field, _| field != "id" && field != "meta");
    }
    let mut content = json!([said, mapped]);
    content.sort_all_objects();
    Sha256::digest(content.to_string()).into()
}

fn procedure(directory: &Directory, item: &Item) -> Result<Procedure, Flaw> {
    let service = &item.product_or_service;
    let listed = service.names().find_map(|name| directory.procedures.get(&name).cloned());
    let standard = || STANDARD_SYSTEMS.iter().find_map(|system| service.code_in(system));
    listed.or_else(standard).ok_or(Flaw::UnlistedCode(item.sequence.get()))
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
