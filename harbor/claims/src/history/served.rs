//! Any claim as a Claim resource, however it was submitted.

use serde_json::{Value, json};

use crate::documents::fhir::content::content_of;
use crate::documents::fhir::elements::{as_code, concept, is_text, money};
use crate::documents::fhir::names::{KEYS, MEMBERS, PATIENTS, resource_id, value_in};
use crate::documents::fhir::parties::name_of_patient;
use crate::documents::fhir::resource::{Resource, shown_by};
use crate::documents::fhir::size;
use crate::model::lines::MODIFIERS;
use crate::{ClaimId, Line, Version};

const CLAIM_TYPE: &str = "http://terminology.hl7.org/CodeSystem/claim-type";
const OBSERVATION_VALUE: &str = "http://terminology.hl7.org/CodeSystem/v3-ObservationValue";
const PRIORITY: &str = "http://terminology.hl7.org/CodeSystem/processpriority";
const RELATIONSHIP: &str = "http://terminology.hl7.org/CodeSystem/ex-relatedclaimrelationship";

/// The resource that the hospital sent, if it did and that shows what the claim bills.
pub(super) fn sent(version: &Version) -> Option<Resource> {
    shown_by(&version.claim.record).ok().filter(|it| !names_others(it, &version.id))
}

/// Whether it calls a party by the ledger's name for someone else.
fn names_others(resource: &Resource, id: &ClaimId) -> bool {
    let parties = [
        (&resource.patient, PATIENTS, &name_of_patient(id)),
        (&resource.provider, MEMBERS, &id.provider),
        (&resource.insurer, MEMBERS, &id.payer),
    ];
    parties.into_iter().any(|(party, system, real)| {
        party.names().any(|name| value_in(system, &name).is_some_and(|name| name != real))
    })
}

/// It is the resource that was sent, or else one that is made from the claim's record. Its id, its
/// status and its last identifier are the ledger's.
///
/// What a hospital has sent may not be valid FHIR, so it is only for serving alone.
pub fn claim_resource(version: &Version) -> Value {
    let document = sent(version).and_then(|_| size::tree(&version.claim.record.document));
    stamped(document.filter(Value::is_object).unwrap_or_else(|| made_from(version)), version)
}

/// It is made from the claim's record, with those names in the resource that are well-formed. So it is
/// valid whatever the hospital has written, and cannot spoil a page of others' claims.
pub fn claim_summary(version: &Version) -> Value {
    let mut claim = made_from(version);
    let Some(sent) = sent(version) else { return stamped(claim, version) };
    for (field, value) in sent.names() {
        claim[field] = value;
    }
    for (place, item) in sent.item.iter().enumerate() {
        claim["item"][place]["sequence"] = item.sequence.get().into();
    }
    let mut claim = stamped(claim, version);
    claim["meta"]["tag"] = json!([{ "system": OBSERVATION_VALUE, "code": "SUBSETTED" }]);
    claim
}

fn stamped(mut claim: Value, version: &Version) -> Value {
    claim["id"] = resource_id(&version.id).into();
    claim["meta"] = json!({ "lastUpdated": version.changed() });
    claim["status"] = status(version).into();
    let own = claim["identifier"].as_array().cloned().unwrap_or_default();
    let key = json!({ "system": KEYS, "value": version.id.claim_key().as_str() });
    // The hospital could have put in the key of another claim, which would then seem to be paid.
    claim["identifier"] = own.into_iter().filter(|it| it["system"] != KEYS).chain([key]).collect();
    claim
}

pub(super) fn status(version: &Version) -> &'static str {
    if version.stage().is_void() { "cancelled" } else { "active" }
}

/// The ledger's identifiers for a claim's parties, by the fields of a Claim that name them.
pub(super) fn parties(id: &ClaimId) -> Value {
    json!({
        "patient": { "system": PATIENTS, "value": name_of_patient(id) },
        "provider": { "system": MEMBERS, "value": id.provider },
        "insurer": { "system": MEMBERS, "value": id.payer },
    })
}

fn made_from(version: &Version) -> Value {
    let (id, claim) = (&version.id, &version.claim.record);
    let parties = parties(id);
    let coverage =
        json!({ "identifier": { "system": KEYS, "value": id.coverage().coverage_key().as_str() } });
    // So that a secondary claim, corrected from this, is not taken for one that no plan has paid.
    let sequence = claim.place_in_order();
    let mut resource = json!({
        "resourceType": "Claim",
        "type": concept(CLAIM_TYPE, kind(&claim.document)),
        "use": "claim",
        "patient": { "identifier": parties["patient"] },
        "created": version.claim.time(),
        "insurer": { "identifier": parties["insurer"] },
        "provider": { "identifier": parties["provider"] },
        "priority": concept(PRIORITY, "normal"),
        "insurance": [{ "sequence": sequence, "focal": true, "coverage": coverage }],
        "item": claim.lines.iter().zip(1..).map(item).collect::<Value>(),
        "total": money(claim.billed(), None),
    });
    if let Some(reference) = claim.reference.as_deref().filter(|it| is_text(it)) {
        resource["identifier"] = json!([{ "value": reference }]);
    }
    if let Some(earlier) = version.replaces() {
        let claim = json!({ "reference": format!("Claim/{}", resource_id(&earlier)) });
        resource["related"] =
            json!([{ "claim": claim, "relationship": concept(RELATIONSHIP, "prior") }]);
    }
    resource
}

/// Only an 837P says that it is not a hospital's own.
fn kind(document: &[u8]) -> &'static str {
    if document.windows(5).any(|it| it == b"~SV1*") { "professional" } else { "institutional" }
}

fn item((line, sequence): (&Line, u32)) -> Value {
    let code = |code: &String| json!({ "coding": [{ "code": as_code(code) }] });
    let mut item = json!({
        "sequence": sequence,
        "productOrService": code(&line.procedure),
        "quantity": { "value": line.units },
        "net": money(line.billed, None),
    });
    if !line.modifiers.is_empty() {
        item["modifier"] = line.modifiers.iter().take(MODIFIERS).map(code).collect();
    }
    if let Some(date) = line.date.as_deref().filter(|date| crate::is_date(date)) {
        item["servicedDate"] = date.into();
    }
    item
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
