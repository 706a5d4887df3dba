//! The hospital's side: from a Claim resource to a [`Bill`].

use ledgerline_input::spelling::Spelling;
use ledgerline_x12::Findings;
use serde::Deserialize;
use serde_json::{Value, json};

use super::procedure::procedure;
use crate::accounts::delivery::{Earlier, Entry, Purpose};
use crate::documents::fhir::admission::add_stay;
use crate::documents::fhir::bundle::Entries;
use crate::documents::fhir::elements::{Identifier, Reference};
use crate::documents::fhir::flaw::Flaw;
use crate::documents::fhir::names::{PATIENTS, ids_for, served_as};
use crate::documents::fhir::parties::{
    foreign_responses, is_another, member, name_of_patient, objection, patient,
};
use crate::documents::fhir::purpose::replaces_another;
use crate::documents::fhir::resource::Resource;
use crate::store::notes::Name;
use crate::{Bill, ClaimId, Directory, Line, Patient, Submit};

const UNTIMED: &str = "a correction's `created` needs a time, such as 2030-01-31T09:30:00-05:00, which puts it in \
    order among its claim's versions";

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

/// A Claim that we have served has the ledger's key among its identifiers, and our id.
fn copy_of(resource: &Resource, like: &ClaimId) -> Option<ClaimId> {
    let names = resource.identifier.iter().filter_map(|it| it.token()).chain(resource.name());
    names.filter_map(|name| served_as(&name, like)).next()
}
