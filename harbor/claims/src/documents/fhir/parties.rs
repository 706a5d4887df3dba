//! Who a Claim's patient, hospital and insurer are. Whatever else names one of them must name the same.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::Value;

use super::bundle::Entries;
use super::elements::Reference;
use super::flaw::Flaw;
use super::inventory::entries as list;
use super::names::{MEMBERS, PATIENTS, value_in};
use super::other_plans::Response;
use super::resource::Resource;
use crate::model::error::unnamed;
use crate::{ClaimId, Directory, Patient};

pub(crate) fn member(
    role: &'static str,
    reference: &Reference,
    directory: &Directory,
) -> Result<String, Flaw> {
    look_up(|name| member_named(name, directory), role, reference)
}

/// Where the Claim that was `sent`, its focal Coverage or its Encounters give another party or place than it is billed with.
pub(crate) fn objection(
    sent: &Value,
    entries: Entries,
    resource: &Resource,
    id: &ClaimId,
    directory: &Directory,
) -> Option<&'static str> {
    let own = Patient { region: id.region.clone(), id: id.patient.clone() };
    let is_other_patient = |it: Reference| match patient(&it, &id.payer, directory) {
        Ok(found) => found != own,
        Err(Flaw::Unlisted(_)) => is_another(&it, &resource.patient, directory),
        Err(_) => true,
    };
    let is_other = |it: Reference, (own, given): (&String, _)| match member("", &it, directory) {
        Ok(found) => found != *own,
        Err(Flaw::Unlisted(_)) => are_same("Organization/", &it, given) == Some(false),
        Err(_) => true,
    };
    let payee = party(&sent["payee"]["party"], sent, entries);
    if is_other(payee, (&id.provider, &resource.provider)) {
        return Some("its `payee` is not its provider, and no one else can be paid");
    }
    // A mother's claim may have her newborn's Encounter too.
    let visits = entries.encounters(sent);
    let subjects = visits.map(|(it, holder, beside)| party(&it["subject"], holder, beside));
    if subjects.map(is_other_patient).reduce(|all, next| all && next) == Some(true) {
        return Some("its Encounter is another patient's, unless the directory lists both as one");
    }

    let plans = Vec::from_iter(list(&sent["insurance"]));
    let focal = plans.iter().find(|it| it["focal"] == true || plans.len() == 1)?;
    let names = |plan: &Value| {
        Vec::from_iter(Reference::deserialize(&plan["coverage"]).unwrap_or_default().names())
    };
    let mut ruled = plans.iter().filter(|it| !it["claimResponse"].is_null());
    if ruled.any(|it| !names(it).is_empty() && names(it) == names(focal)) {
        return Some("an earlier plan has the focal plan's Coverage");
    }
    if entries.is_ambiguous(&focal["coverage"], sent) {
        return Some("its focal `coverage` refers to several different resources");
    }
    let (coverage, holder, beside) = entries.find(&focal["coverage"], sent)?;
    // An employer or the patient may be a `payor` beside the insurer.
    let payors = list(&coverage["payor"]).chain(coverage.get("insurer"));
    let payors = Vec::from_iter(payors.map(|it| party(it, holder, beside)));
    let is_insurer = |it| member("", it, directory).is_ok_and(|it| it == id.payer);
    if !payors.iter().any(is_insurer)
        && payors.iter().any(|it| is_other(it.clone(), (&id.payer, &resource.insurer)))
    {
        Some(
            "its focal Coverage's `payor` is not its insurer, unless the directory lists both as one",
        )
    } else if is_other_patient(party(&coverage["beneficiary"], holder, beside)) {
        Some("its focal Coverage is another patient's, unless the directory lists both as one")
    } else if coverage["order"].as_f64() > Some(resource.place.into()) {
        Some("its focal Coverage's `order` puts more plans before it than its `insurance` does")
    } else {
        None
    }
}

/// Every name that a `reference` gives, where `holder` contains what a `#` refers to.
pub(super) fn party(reference: &Value, holder: &Value, entries: Entries) -> Reference {
    let mut party = Reference::deserialize(reference).unwrap_or_default();
    party.reference = party.reference.and_then(|it| entries.name_for(it));
    let target = entries.find(reference, holder).map(|(it, ..)| it);
    party.aliases.extend(target.into_iter().flat_map(Reference::identifiers_of));
    party
}

/// What is listed for this insurer in particular counts before what is listed for any.
pub(crate) fn patient(
    reference: &Reference,
    payer: &str,
    directory: &Directory,
) -> Result<Patient, Flaw> {
    match look_up(|name| directory.patient_at(payer, name).cloned(), "patient", reference) {
        Err(Flaw::Unlisted(_)) => {
            look_up(|name| patient_named(name, payer, directory), "patient", reference)
        }
        found => found,
    }
}

pub(crate) fn name_of_patient(claim: &ClaimId) -> String {
    format!("{}/{}", claim.region, claim.patient)
}

/// The ids of the responses that are for another patient than the `claim`, as far as names alone tell. One that does
/// not give the ledger's name for its patient is for the patient of its Claim.
pub(crate) fn foreign_responses<'a>(resource: &'a Resource, claim: &ClaimId) -> Vec<&'a str> {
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
pub(crate) fn is_another(one: &Reference, other: &Reference, directory: &Directory) -> bool {
    let listed = |it: &Reference| {
        let payers = || directory.members.values().map(String::as_str).chain([""]);
        let at_any =
            |name: String| payers().filter_map(move |payer| patient_named(&name, payer, directory));
        Vec::from_iter(it.names().flat_map(at_any))
    };
    let (are_same, [listed, also]) = (are_same("Patient/", one, other), [one, other].map(listed));
    let is_same = are_same == Some(true) || listed.iter().any(|it| also.contains(it));
    !is_same && (are_same.is_some() || !(listed.is_empty() || also.is_empty()))
}

/// Whether two references to resources of a `kind` share a name. `None` if they have no names of one system.
fn are_same(kind: &str, one: &Reference, other: &Reference) -> Option<bool> {
    // A literal reference has no system, and may be on any server and of any version.
    let [names, others] = [one, other].map(|it| {
        let literal =
            it.reference.as_deref().and_then(|it| it.rsplit_once(kind)?.1.split('/').next());
        let identifiers = it.identifier.iter().chain(&it.aliases).filter(|it| it.system.is_some());
        let identifiers = identifiers.filter_map(|it| Some((it.system.clone(), it.token()?)));
        BTreeSet::from_iter(literal.map(|id| (None, id.to_owned())).into_iter().chain(identifiers))
    });
    let [systems, also] =
        [&names, &others].map(|it| BTreeSet::from_iter(it.iter().map(|it| &it.0)));
    (!systems.is_disjoint(&also)).then(|| !names.is_disjoint(&others))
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

impl Response {
    /// The claim that it rules on, if its insurer is a member. It fails if it does not name that claim.
    pub fn claim(
        &self,
        whole: &Value,
        entries: Entries,
        directory: &Directory,
    ) -> Result<Option<ClaimId>, String> {
        let named = self.named();
        match member("insurer", &party(&self.insurer, whole, entries), directory) {
            Ok(payer) if named.as_ref().is_none_or(|it| it.payer != payer) => Err(unnamed(&payer)),
            _ => Ok(named),
        }
    }
}
