//! The hospital's side: from a Claim resource to a [`Bill`].

use serde::de::IgnoredAny;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::bundle::Entries;
use super::resource::{Item, Reference, Resource};
use crate::bill::{Earlier, Name, Purpose};
use crate::{Bill, ClaimId, Directory, LINES, Line, Patient, Procedure, Submit};

/// The systems of identifiers that need no directory: a name in the charter, and `REGION/PATIENT`.
pub(super) const MEMBERS: &str = "urn:ledgerline:member";
pub(super) const PATIENTS: &str = "urn:ledgerline:patient";

/// The most entries in a Bundle, since each reference is looked for among them all.
const ENTRIES: usize = 2_000;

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
    #[error("a Bundle may have at most {ENTRIES} entries")]
    Entries,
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
    if value["entry"].get(ENTRIES).is_some() {
        return Err(Flaw::Entries);
    }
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
        look_up(|name| patient_named(name, directory), "patient", &resource.patient)?;
    let provider = look_up(|name| member_named(name, directory), "provider", &resource.provider)?;
    let payer = look_up(|name| member_named(name, directory), "insurer", &resource.insurer)?;
    let line = |item: &Item| item.line(procedure(directory, item)?);
    let lines: Vec<Line> = resource.item.iter().map(line).collect::<Result<_, _>>()?;
    let content = content_of(said, json!([region, patient, provider, payer, lines]));

    let reference = resource.name().ok_or(Flaw::Nameless)?;
    let (purpose, name) = (purpose(&resource, &reference)?, Name::of(&reference));
    let claim = ClaimId { region, patient, provider, payer, id: name.id() };
    let (reference, document) = (Some(reference), document.into_bytes());
    let submit = Submit { reference, document, ..Submit::new(claim, lines) };
    Ok(Bill { submit, name, content, purpose, alias: None })
}

fn purpose(resource: &Resource, own: &str) -> Result<Purpose, Flaw> {
    let prior = resource.prior()?;
    let ids = |names: Vec<String>| {
        names.iter().flat_map(|name| ids_for(name)).map(Earlier::Numbered).collect()
    };
    if resource.is_cancelled() {
        let served = resource.id.iter().map(|id| format!("Claim/{id}"));
        let names = [own.to_owned()].into_iter().chain(served).chain(prior);
        return Ok(Purpose::Void(ids(names.collect())));
    }
    Ok(if prior.is_empty() { Purpose::Original } else { Purpose::Replace(ids(prior)) })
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

pub(super) fn value_in<'a>(system: &str, token: &'a str) -> Option<&'a str> {
    token.strip_prefix(system)?.strip_prefix('|')
}

fn member_named(name: &str, directory: &Directory) -> Option<String> {
    directory.members.get(name).cloned().or_else(|| Some(value_in(MEMBERS, name)?.into()))
}

/// Whom a literal reference stands for, or an identifier as `system|value`.
pub fn patient_named(name: &str, directory: &Directory) -> Option<Patient> {
    let own = value_in(PATIENTS, name).and_then(|value| value.split_once('/'));
    let own = own.map(|(region, id)| Patient { region: region.into(), id: id.into() });
    directory.patients.get(name).cloned().or(own)
}

fn look_up<T: PartialEq>(
    find: impl Fn(&str) -> Option<T>,
    role: &'static str,
    reference: &Reference,
) -> Result<T, Flaw> {
    let mut found = reference.names().filter_map(|name| find(&name));
    let first = found.next().ok_or(Flaw::Unlisted(role))?;
    found.all(|other| other == first).then_some(first).ok_or(Flaw::Ambiguous(role))
}
