//! The hospital's side: from a Claim resource to a [`Bill`].

use ledgerline_input::spelling::Spelling;
use ledgerline_x12::{Findings, PLACES};
use serde::Deserialize;
use serde_json::{Value, json};

use super::admission::add_stay;
use super::bundle::Entries;
use super::file::{content_of, replaces_another};
use super::parties::{foreign_responses, is_another, member, name_of_patient, objection, patient};
use super::procedure::procedure;
use super::resource::{Identifier, Reference, Resource};
use super::response::KEYS;
use super::served::{claim_named, claim_resource, claim_summary, number_in, resource_id};
use super::size;
use crate::bill::{Earlier, Purpose};
use crate::delivery::Entry;
use crate::notes::Name;
use crate::{Bill, ClaimId, Directory, LINES, Line, Patient, Submit, Version};

/// The systems of identifiers that need no directory: a name in the charter, and `REGION/PATIENT`.
pub(super) const MEMBERS: &str = "urn:ledgerline:member";
pub(super) const PATIENTS: &str = "urn:ledgerline:patient";

const UNTIMED: &str = "a correction's `created` needs a time, such as 2030-01-31T09:30:00-05:00, which puts it in \
    order among its claim's versions";

/// The most entries in a Bundle.
pub(super) const ENTRIES: usize = 2_000;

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
    #[error(
        "the revenue code of item {0} is not of the NUBC's system, and is not in the directory"
    )]
    UnlistedRevenue(u16),
    #[error("item {0} has codes for two procedures, unless the directory lists both as one")]
    TwoCodes(u16),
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
    #[error("entry {0} of the Bundle must be a Claim by itself, or else hold no Claim")]
    Misplaced(usize),
    #[error(
        "its request must be a POST or a PUT of its resource, with no query for a Claim, and no operation but $submit"
    )]
    Request,
    #[error("{0} is not supported")]
    Unsupported(String),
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
    #[error(
        "a `transaction` holds 50 Claims, or 45 with `id`s, and fewer with more identifiers: split it, or send it as \
         a `batch`"
    )]
    Transaction,
    #[error(
        "it is too large: a Claim may have about 70,000 JSON objects, with those that it takes from its Bundle"
    )]
    TooLarge,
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
    size::tree(document).is_some_and(|it| served.contains(&content(it)))
}

/// Whether two documents are exports of one Claim.
pub(crate) fn is_same(documents: [&[u8]; 2]) -> bool {
    let [one, other] = documents.map(|it| size::tree(it).map(content_of));
    one.is_some() && one == other
}

/// The `id` of the Claim that a document is.
pub(crate) fn id_of(document: &[u8]) -> Option<String> {
    Resource::read(document).ok()?.0.id
}

/// What the Claim that a document is calls its patient.
pub(crate) fn patient_of(document: &[u8]) -> Option<String> {
    Resource::read(document).ok()?.0.patient.names().next()
}

/// Whether a document is a Claim that says that it replaces another.
pub(crate) fn is_correction(document: &[u8]) -> bool {
    size::tree(document).is_some_and(|claim| !Resource::prior_of(&claim).is_empty())
}

/// The value of a claim's `reference`, if that is the name of the Claim that is its document.
pub(crate) fn without_system<'a>(reference: &'a str, document: &[u8]) -> Option<&'a str> {
    let resource = Resource::parse(document).ok()?;
    let system = resource.identifier.first().and_then(|it| it.system.as_deref());
    Some(system.and_then(|system| value_in(system, reference)).unwrap_or(reference))
}

/// The claim's document is the `text` as it was sent, unless it must be changed to stand alone. Its numbers keep
/// their `spelling`, which in FHIR gives their precision.
pub(super) fn map(
    sent: &Value,
    text: Option<&str>,
    spelling: Spelling,
    entries: Entries,
    entry: Entry,
    directory: &Directory,
) -> Result<Bill, Flaw> {
    let whole = entries.completed(sent);
    let mut said = whole.clone();
    entries.detach(&mut said);
    let mut document =
        text.filter(|_| said == *sent).map_or_else(|| spelling.write(&said), str::to_owned);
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

    let provider = member("provider", &resource.provider, directory)?;
    let payer = member("insurer", &resource.insurer, directory)?;
    let Patient { region, id: patient } = patient(&resource.patient, &payer, directory)?;
    let (mut lines, mut of_codes) = (Vec::new(), None);
    for item in &resource.item {
        let (procedure, objection) = procedure(directory, item)?;
        lines.push(item.line(procedure, &resource)?);
        of_codes = of_codes.or(objection);
    }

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
        document = spelling.write(&said);
    }
    let mut findings = resource.findings(Line::procedures(&lines));
    // Nor has it the Bundle, whose Encounter may tell which days the rooms have.
    if findings.rooms.iter().any(Option::is_some) && add_stay(&mut said, sent, entries) {
        document = spelling.write(&said);
        findings = Resource::read(document.as_bytes())?.0.findings(Line::procedures(&lines));
    }
    let Findings { doubts, refusal: found, .. } = findings;
    let refusal = refusal.or(is_anothers.then_some(Flaw::OtherPatient)).or(of_codes);
    let refusal = refusal.map(|flaw| flaw.to_string()).or(found);
    let refusal = refusal
        .or_else(|| objection(sent, entries, &resource, &claim, directory).map(String::from));
    let is_untimed = matches!(purpose, Purpose::Replace(_)) && entry.made.created.is_none();
    let refusal = refusal.or(is_untimed.then(|| UNTIMED.into()));
    let after =
        resource.responses.iter().filter_map(|it| it.claim(&said, entries, directory).transpose());
    let (after, refusal) = match Result::<Vec<_>, _>::from_iter(after) {
        Ok(all) => (Some(all).filter(|it| !it.is_empty()), refusal),
        Err(why) => (None, refusal.or(Some(why))),
    };
    let (reference, document) = (Some(reference), document.into_bytes());
    let submit = Submit { after, reference, document, ..Submit::new(claim, lines) };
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
pub(super) fn ids_for(name: &str, claim: &ClaimId) -> impl Iterator<Item = u64> + use<> {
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

pub(super) fn value_in<'a>(system: &str, token: &'a str) -> Option<&'a str> {
    token.strip_prefix(system)?.strip_prefix('|')
}
