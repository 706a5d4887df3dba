//! Which Claim a document is, whichever export of it this may be.

use serde_json::Value;

use super::names::value_in;
use super::other_plans::Response;
use super::resource::Resource;
use super::size;
use crate::ClaimId;
use crate::store::notes::Name;

/// Whether a Harbor claim's document is a Claim resource.
pub fn is_claim(document: &[u8]) -> bool {
    Resource::parse(document).is_ok()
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

/// All that the Claim that a document is calls its patient. A reference has no server and no version.
pub(crate) fn names_of_patient(document: &[u8]) -> Vec<String> {
    let Ok((Resource { mut patient, .. }, _)) = Resource::read(document) else { return Vec::new() };
    let id =
        patient.reference.as_ref().and_then(|it| it.rsplit_once("Patient/")?.1.split('/').next());
    patient.reference = id.map(|id| format!("Patient/{id}")).or(patient.reference.clone());
    patient.names().collect()
}

/// Whether a document is a hospital's Claim or a physician's, if it is either.
pub(crate) fn is_institutional(document: &[u8]) -> Option<bool> {
    let kind = Resource::parse(document).ok()?.kind;
    let is_it = kind.has("institutional");
    (is_it != kind.has("professional")).then_some(is_it)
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

/// The claims that the earlier plans' responses name, if a document is a Claim.
pub(crate) fn claims_followed(document: &[u8]) -> Vec<ClaimId> {
    let responses = Resource::parse(document).map(|it| it.responses).unwrap_or_default();
    responses.iter().filter_map(Response::named).collect()
}

/// Leaves out what changes when a Claim is exported again: its layout, and a server's `id` and `meta`.
pub(crate) fn content_of(mut said: Value) -> Name {
    if let Some(fields) = said.as_object_mut() {
        fields.retain(|field, _| field != "id" && field != "meta");
    }
    said.sort_all_objects();
    respell_numbers(&mut said);
    Name::of(&said.to_string())
}

/// One program writes `5` where another has `5.0`.
fn respell_numbers(value: &mut Value) {
    match value {
        Value::Number(number) => *value = number.as_f64().into(),
        Value::Array(values) => values.iter_mut().for_each(respell_numbers),
        Value::Object(fields) => fields.values_mut().for_each(respell_numbers),
        _ => {}
    }
}
