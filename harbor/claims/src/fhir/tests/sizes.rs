//! No Claim takes memory out of proportion to what was sent.

use super::*;

#[test]
fn a_claim_of_very_many_small_objects_is_neither_mapped_nor_read() {
    let mut dense = claim();
    dense["extension"] = vec![json!({ "": 0 }); 100_000].into();
    assert!(matches!(bill(&dense), Err(Flaw::TooLarge)));
    assert!(matches!(Resource::parse(dense.to_string().as_bytes()), Err(Flaw::TooLarge)));
}

#[test]
fn the_densest_fhir_that_can_be_stored_is_read() {
    let entry = json!({ "category": { "coding": [{ "code": "PR" }] }, "amount": { "value": 1 } });
    let mut full = claim();
    full["extension"] = vec![entry.clone(); (1 << 20) / (entry.to_string().len() + 1)].into();
    assert!(is_claim(&bill(&full).unwrap().submit.document));
}

#[test]
fn a_bundle_cannot_have_one_entry_copied_without_end() {
    let long = "x".repeat(1 << 20);
    let shared = json!({ "fullUrl": "urn:uuid:1", "resource": {
        "resourceType": "ClaimResponse", "identifier": [{ "value": long }],
    } });
    let (to_it, mut secondary, mut referring) =
        (json!({ "reference": "urn:uuid:1" }), claim(), claim());
    secondary["insurance"] = json!([{ "claimResponse": to_it }, { "focal": true }]);
    referring["extension"] = vec![to_it; 100].into();
    let mapped = |claim: &Value, count| {
        let entries = [vec![shared.clone()], vec![json!({ "resource": claim }); count]].concat();
        bill(&json!({ "resourceType": "Bundle", "entry": entries }))
    };
    assert!(mapped(&secondary, 2).is_ok());
    assert!(matches!(mapped(&secondary, 100), Err(Flaw::TooLarge)));
    assert!(matches!(mapped(&referring, 1), Err(Flaw::TooLarge)));
}
