//! The hospital's side: from a Claim resource to a [`Bill`].

use ledgerline_x12::PLACES;
use serde::Deserialize;
use serde_json::{Value, json};

use super::bundle::Entries;
use super::file::{content_of, replaces_another};
use super::resource::{Concept, Identifier, Item, Reference, Resource};
use super::response::KEYS;
use super::served::{claim_named, claim_resource, claim_summary, number_in, resource_id};
use crate::bill::{Earlier, Purpose};
use crate::delivery::Entry;
use crate::notes::Name;
use crate::{Bill, ClaimId, Directory, LINES, Line, Patient, Procedure, Submit, Version};

/// The systems of identifiers that need no directory: a name in the charter, and `REGION/PATIENT`.
pub(super) const MEMBERS: &str = "urn:ledgerline:member";
pub(super) const PATIENTS: &str = "urn:ledgerline:patient";

/// The most entries in a Bundle, since each reference is looked for among them all.
pub(super) const ENTRIES: usize = 2_000;

/// A code of one of these is a procedure as it stands.
const STANDARD_SYSTEMS: [&str; 5] = [
    "http://www.ama-assn.org/go/cpt",
    "https://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "http://www.cms.gov/Medicare/Coding/HCPCSReleaseCodeSets",
    "https://www.nubc.org/CodeSystem/RevenueCodes",
    "http://www.ada.org/cdt",
];

/// The ends of the systems by which FHIR says that there is no code.
const NO_CODE: [&str; 2] = ["/data-absent-reason", "/v3-NullFlavor"];

/// What is wrong with a resource. Only [`Flaw::Json`] can quote a patient's data.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("not a FHIR Claim: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it is a {0}, not a Claim or a Bundle with Claims")]
    OtherResource(String),
    #[error("there is none: the file is empty")]
    Empty,
    #[error("not a FHIR Claim: it is not UTF-8 text: save it in that encoding")]
    Encoding,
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
    #[error("item {0} must be counted exactly, and in units or days, since a fee is for a unit")]
    Measure(u16),
    #[error("item {0} has a modifier without a code")]
    Modifier(u16),
    #[error(
        "each `related` needs a relationship, and only one may be `prior`, which must name a claim"
    )]
    Related,
    #[error(
        "entry {0} of the Bundle must be a Claim by itself, to be POSTed or PUT, or else hold no Claim"
    )]
    Misplaced(usize),
    #[error(
        "its `insurance` must have at most {PLACES} plans, of which exactly one is `focal`, and that one has no `claimResponse`"
    )]
    Focal,
    #[error(
        "it is to a secondary plan, so each earlier `insurance` needs a `claimResponse`, contained or in \
         its Bundle, that is complete, says what was paid, and has no item that the Claim lacks"
    )]
    Secondary,
    #[error("item {0} needs dates such as 2030-01-31, of which the first is not after the last")]
    Date(u16),
    #[error(
        "an earlier plan's response is for another patient, unless the directory lists both as one"
    )]
    OtherPatient,
    #[error("an earlier plan's response {0}, so what it has left is in doubt")]
    InDoubt(&'static str),
    #[error("its `payee` is not its provider, and no one else can be paid")]
    Payee,
    #[error("a Bundle may have at most {ENTRIES} entries")]
    Entries,
    #[error("entry {0} of the Bundle: {1}")]
    Entry(usize, Box<Flaw>),
}

/// Whether a Harbor claim's document is a Claim resource.
pub fn is_claim(document: &[u8]) -> bool {
    Resource::parse(document).is_ok()
}

/// Whether a document is a Claim that is served for this version, alone or in a search, whatever its `status`.
pub(crate) fn is_copy(document: &[u8], version: &Version) -> bool {
    let content = |mut claim: Value| {
        claim.as_object_mut()?.remove("status");
        Some(content_of(claim))
    };
    let served = [claim_resource(version), claim_summary(version)].map(content);
    serde_json::from_slice(document).is_ok_and(|it| served.contains(&content(it)))
}

/// Whether two documents are exports of one Claim.
pub(crate) fn is_same(documents: [&[u8]; 2]) -> bool {
    let [one, other] = documents.map(|it| serde_json::from_slice(it).ok().map(content_of));
    one.is_some() && one == other
}

/// The `id` of the Claim that a document is.
pub(crate) fn id_of(document: &[u8]) -> Option<String> {
    Resource::read(document).ok()?.0.id
}

/// Whether a document is a Claim that says that it replaces another.
pub(crate) fn is_correction(document: &[u8]) -> bool {
    serde_json::from_slice(document).is_ok_and(|claim| !Resource::prior_of(&claim).is_empty())
}

/// The value of a claim's `reference`, if that is the name of the Claim that is its document.
pub(crate) fn without_system<'a>(reference: &'a str, document: &[u8]) -> Option<&'a str> {
    let resource = Resource::parse(document).ok()?;
    let system = resource.identifier.first().and_then(|it| it.system.as_deref());
    Some(system.and_then(|system| value_in(system, reference)).unwrap_or(reference))
}

/// The claim's document is the `text` as it was sent, unless it must be changed to stand alone.
pub(super) fn map(
    sent: &Value,
    text: Option<&str>,
    entries: Entries,
    entry: Entry,
    directory: &Directory,
) -> Result<Bill, Flaw> {
    let whole = entries.completed(sent);
    let mut said = whole.clone();
    entries.detach(&mut said);
    let mut document =
        text.filter(|_| said == *sent).map_or_else(|| said.to_string(), str::to_owned);
    let (mut resource, refusal) = Resource::read(document.as_bytes())?;
    for (role, reference) in resource.parties() {
        let Some(target) = entries.target(&whole[role]) else { continue };
        // One that was given beside a `urn:` has been replaced with it.
        let given = Identifier::deserialize(&whole[role]["identifier"]).ok();
        reference.aliases.extend(Reference::identifiers_of(target).into_iter().chain(given));
    }
    let of_plans = resource.responses.iter().flat_map(|it| it.currencies());
    if let Some(other) =
        resource.currencies().chain(of_plans).find(|found| *found != directory.currency)
    {
        return Err(Flaw::Currency(other.to_owned()));
    }

    let provider = look_up(|name| member_named(name, directory), "provider", &resource.provider)?;
    let payer = look_up(|name| member_named(name, directory), "insurer", &resource.insurer)?;
    let Patient { region, id: patient } = patient(&resource.patient, &payer, directory)?;
    let line = |item: &Item| item.line(procedure(directory, item)?, &resource);
    let lines: Vec<Line> = resource.item.iter().map(line).collect::<Result<_, _>>()?;

    let reference = resource.name().ok_or(Flaw::Nameless)?;
    let name = Name::of(&reference);
    let claim = ClaimId { region, patient, provider, payer, id: name.id() };
    let (purpose, copy_of) = (purpose(&resource, &reference, &claim)?, copy_of(&resource, &claim));
    // serde also reads an array as an object, and such a Claim has arrived as an original.
    if matches!(purpose, Purpose::Replace(_)) && !replaces_another(sent) {
        return Err(Flaw::Related);
    }
    let edition = entry.edition(&format!("{} {}", sent["id"], sent["meta"]), &purpose);
    let aliases = resource.other_names().map(|name| Name::of(&name)).collect();
    let mut patients = resource.responses.iter().filter_map(|it| it.patient.as_ref());
    let is_anothers = patients.any(|it| is_another(it, &resource.patient, directory));
    // The insurer has no directory, so the document must say by itself that the patient is the same.
    for id in foreign_responses(&resource, &claim) {
        let contained = said["contained"].as_array_mut().into_iter().flatten();
        let own = json!({ "identifier": { "system": PATIENTS, "value": name_of_patient(&claim) } });
        contained.filter(|it| it["id"] == id).for_each(|it| it["patient"] = own.clone());
        document = said.to_string();
    }
    let refusal = refusal.or(is_anothers.then_some(Flaw::OtherPatient));
    let refusal = refusal.map(|flaw| flaw.to_string()).or_else(|| resource.flaw());
    let refusal = refusal.or_else(|| {
        let is_undated = !resource.is_cancelled() && lines.iter().any(|it| it.date.is_none());
        let kind = is_undated.then(|| entries.dating(sent))??;
        Some(format!("its {kind} dates the care, so each line needs its day of service"))
    });
    let doubts = resource.findings.doubts;
    let (reference, document) = (Some(reference), document.into_bytes());
    let submit = Submit { reference, document, ..Submit::new(claim, lines) };
    Ok(Bill {
        submit,
        purpose,
        entry,
        name,
        shares: None,
        aliases,
        edition,
        refusal,
        doubts,
        copy_of,
    })
}

fn purpose(resource: &Resource, own: &str, claim: &ClaimId) -> Result<Purpose, Flaw> {
    let prior = resource.prior()?;
    if resource.is_cancelled() {
        // A correction that was never sent may have kept the `id` of the claim that it was made from.
        let is_in_doubt = !prior.is_empty() && served_as(own, claim).is_none();
        let by_id = resource.id.iter().flat_map(|id| ids_for(&format!("Claim/{id}"), claim));
        let by_id = by_id.map(if is_in_doubt { Earlier::Namesake } else { Earlier::Numbered });
        return Ok(Purpose::Void(
            ids_for(own, claim).map(Earlier::Numbered).chain(by_id).collect(),
        ));
    }
    let ids = prior.iter().flat_map(|name| ids_for(name, claim)).map(Earlier::Numbered);
    Ok(if prior.is_empty() { Purpose::Original } else { Purpose::Replace(ids.collect()) })
}

/// The id that a Claim of this name was given, and the one that we serve under this name, if that
/// is between the same parties as `claim`.
fn ids_for(name: &str, claim: &ClaimId) -> impl Iterator<Item = u64> + use<> {
    let served = served_as(name, claim).filter(|served| served.numbered(claim.id) == *claim);
    [Name::of(name).id()].into_iter().chain(served.map(|served| served.id))
}

/// The claim that we serve under this identifier or reference. A digest is tried against `like`.
fn served_as(name: &str, like: &ClaimId) -> Option<ClaimId> {
    if let Some(key) = value_in(KEYS, name) {
        return ClaimId::from_key(&key.into());
    }
    let (_, id) = name.rsplit_once("Claim/")?;
    claim_named(id).or(Some(like.numbered(number_in(id)?)).filter(|it| resource_id(it) == id))
}

/// As `Claim/ID`, if it is the ledger's key for a claim, or a reference with any server or version.
pub(super) fn plain_reference(name: &str) -> Option<String> {
    let id = match value_in(KEYS, name) {
        Some(key) => resource_id(&ClaimId::from_key(&key.into())?),
        None => name.rsplit_once("Claim/")?.1.split('/').next()?.to_owned(),
    };
    Some(format!("Claim/{id}"))
}

/// A Claim that we have served has the ledger's key among its identifiers, and our id.
fn copy_of(resource: &Resource, like: &ClaimId) -> Option<ClaimId> {
    let names = resource.identifier.iter().filter_map(|it| it.token()).chain(resource.name());
    names.filter_map(|name| served_as(&name, like)).next()
}

/// What is listed for this insurer in particular counts before what is listed for any.
fn patient(reference: &Reference, payer: &str, directory: &Directory) -> Result<Patient, Flaw> {
    match look_up(|name| directory.patient_at(payer, name).cloned(), "patient", reference) {
        Err(Flaw::Unlisted(_)) => {
            look_up(|name| patient_named(name, payer, directory), "patient", reference)
        }
        found => found,
    }
}

fn name_of_patient(claim: &ClaimId) -> String {
    format!("{}/{}", claim.region, claim.patient)
}

/// The ids of the responses that are for another patient than the `claim`, as far as names alone tell. One that does
/// not give the ledger's name for its patient is for the patient of its Claim.
fn foreign_responses<'a>(resource: &'a Resource, claim: &ClaimId) -> Vec<&'a str> {
    let (own, unlisted) = (name_of_patient(claim), Directory::default());
    let is_own =
        |it: &Reference| it.names().filter_map(|it| Some(value_in(PATIENTS, &it)? == own)).max();
    let foreign = resource.responses.iter().filter(|response| {
        let patient = response.patient.as_ref().unwrap_or(&resource.patient);
        let is_unlike = is_another(patient, &resource.patient, &unlisted);
        is_own(patient).or(is_unlike.then_some(false)).or(is_own(&resource.patient)) == Some(false)
    });
    foreign.map(|response| response.id.as_str()).collect()
}

/// The hospital and the insurer both make this check, whichever way the document has come.
pub(crate) fn check_patient(document: &[u8], claim: &ClaimId) -> Result<(), crate::Error> {
    match Resource::parse(document) {
        Ok(it) if !foreign_responses(&it, claim).is_empty() => {
            Err(crate::Error::Document(Flaw::OtherPatient.to_string()))
        }
        _ => Ok(()),
    }
}

/// Whether two references are known to be to different patients. Each insurer may have its own name for one, so
/// only names of the same kind, or that the directory lists, can tell.
fn is_another(one: &Reference, other: &Reference, directory: &Directory) -> bool {
    // A literal reference has no system, and may be on any server and of any version.
    let names = |it: &Reference| {
        let literal =
            it.reference.as_deref().and_then(|it| it.rsplit_once("Patient/")?.1.split('/').next());
        let identifiers = it.identifier.iter().chain(&it.aliases).filter(|it| it.system.is_some());
        let identifiers = identifiers.filter_map(|it| Some((it.system.clone(), it.token()?)));
        Vec::from_iter(literal.map(|id| (None, id.to_owned())).into_iter().chain(identifiers))
    };
    let listed = |it: &Reference| {
        let payers = || directory.members.values().map(String::as_str).chain([""]);
        let at_any =
            |name: String| payers().filter_map(move |payer| patient_named(&name, payer, directory));
        Vec::from_iter(it.names().flat_map(at_any))
    };
    let ([names, others], [listed, also]) = ([one, other].map(names), [one, other].map(listed));
    let is_same =
        names.iter().any(|it| others.contains(it)) || listed.iter().any(|it| also.contains(it));
    let is_alike = names.iter().any(|(system, _)| others.iter().any(|it| it.0 == *system));
    !is_same && (is_alike || !(listed.is_empty() || also.is_empty()))
}

/// As in an 837, an item is priced by its revenue code only if it has no other.
fn procedure(directory: &Directory, item: &Item) -> Result<Procedure, Flaw> {
    let listed =
        |it: &Concept| it.names().find_map(|name| directory.procedures.get(&name).cloned());
    let (service, revenue) = (&item.product_or_service, &item.revenue);
    let standard =
        STANDARD_SYSTEMS.iter().find_map(|system| service.code_where(|it| it == Some(system)));
    let is_code =
        |system: Option<&str>| system.is_none_or(|it| !NO_CODE.iter().any(|end| it.ends_with(end)));
    let code = match service.code_where(is_code) {
        Some(_) => standard.map(String::from),
        None => listed(revenue).or(revenue.code_where(is_code).map(String::from)),
    };
    listed(service).or(code).ok_or(Flaw::UnlistedCode(item.sequence.get()))
}

pub(super) fn value_in<'a>(system: &str, token: &'a str) -> Option<&'a str> {
    token.strip_prefix(system)?.strip_prefix('|')
}

fn member_named(name: &str, directory: &Directory) -> Option<String> {
    directory.members.get(name).cloned().or_else(|| Some(value_in(MEMBERS, name)?.into()))
}

/// Whom a literal reference stands for, or an identifier as `system|value`, at this insurer.
pub fn patient_named(name: &str, payer: &str, directory: &Directory) -> Option<Patient> {
    let own = value_in(PATIENTS, name).and_then(|value| value.split_once('/'));
    let own = own.map(|(region, id)| Patient { region: region.into(), id: id.into() });
    directory.patient_at(payer, name).or(directory.patients.get(name)).cloned().or(own)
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
