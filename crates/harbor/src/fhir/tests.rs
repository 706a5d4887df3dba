use std::time::SystemTime;

use serde_json::{Value, json};

use super::resource::Resource;
use super::response::Line;
use super::*;
use crate::{Cents, Ruling};

fn directory() -> Directory {
    let directory = json!({
        "currency": "USD",
        "members": { "Organization/1": "m5", "urn:payers|77": "m0" },
        "patients": {
            "Patient/1": { "region": "r0", "id": "p9" },
            "#patient-1": { "region": "r0", "id": "anyone" },
            "urn:mrn|1": { "region": "r0", "id": "ada" },
            "urn:mrn|2": { "region": "r0", "id": "bob" },
        },
        "procedures": { "urn:codes|exam": 1, "xray": 2 },
    });
    Directory::from_json(&directory.to_string()).unwrap()
}

fn claim() -> Value {
    json!({
        "resourceType": "Claim",
        "identifier": [{ "system": "urn:claims", "value": "1" }],
        "status": "active",
        "use": "claim",
        "type": { "coding": [{ "code": "professional" }] },
        "patient": { "reference": "Patient/1" },
        "provider": { "reference": "Organization/1" },
        "insurer": { "identifier": { "system": "urn:payers", "value": "77" } },
        "item": [
            {
                "sequence": 1,
                "productOrService": { "coding": [{ "system": "urn:codes", "code": "exam" }] },
                "net": { "value": 135.57, "currency": "USD" },
            },
            {
                "sequence": 4,
                "productOrService": { "coding": [{ "code": "other" }, { "code": "xray" }] },
                "unitPrice": { "value": 1.1 },
                "quantity": { "value": 6 },
                "factor": 0.5,
            },
        ],
        "total": { "value": 138.87 },
    })
}

fn changed(pointer: &str, value: Value) -> Result<Bill, Flaw> {
    let (mut claim, (parent, field)) = (claim(), pointer.rsplit_once('/').unwrap());
    claim.pointer_mut(parent).unwrap()[field] = value;
    Bill::new(&claim.to_string(), &directory())
}

#[test]
fn each_item_becomes_a_line_and_the_first_holds_the_resource() {
    let document = claim().to_string();
    let bill = Bill::new(&document, &directory()).unwrap();
    let [first, second] = &bill.lines[..] else { panic!("{bill:?}") };
    assert_eq!((first.procedure, first.billed), (1, 13_557));
    assert_eq!((second.procedure, second.billed), (2, 330));
    assert_eq!((&first.document[..], &second.document[..]), (document.as_bytes(), &[][..]));
    assert_eq!(second.claim.id, first.claim.id + 1);
}

/// If ids changed between versions, a file that was submitted again would be billed twice.
#[test]
fn the_id_depends_on_the_identifier_alone_and_for_good() {
    let key = |bill: Result<Bill, Flaw>| bill.unwrap().id().claim_key().to_string();
    assert_eq!(key(changed("/id", json!("any"))), "claim/r0/p9/m5/m0/5888584075994880");
    assert_ne!(key(changed("/identifier/0/value", json!("2"))), key(changed("/id", json!("any"))));
}

#[test]
fn a_resource_whose_meaning_is_in_doubt_is_rejected() {
    let many: Value = (1..=ITEMS + 1)
        .map(|sequence| json!({ "sequence": sequence, "productOrService": {} }))
        .collect();
    for (pointer, value, expected) in [
        ("/resourceType", json!("Bundle"), "it is a Bundle"),
        ("/patient", json!(7), "not a FHIR Claim"),
        ("/status", json!("cancelled"), "asks for payment"),
        ("/use", json!("preauthorization"), "asks for payment"),
        ("/modifierExtension", json!([{}]), "modifierExtension"),
        ("/item/1/modifierExtension", json!([{}]), "modifierExtension"),
        ("/item", json!([]), "1 to 200 items"),
        ("/item", many, "1 to 200 items"),
        ("/item/1/sequence", json!(1), "sequence of its own"),
        ("/item/0/net/value", json!(135.575), "item 1 needs"),
        ("/item/0/net/value", json!(-0.01), "item 1 needs"),
        ("/item/0/net/value", json!(42_949_672.96), "item 1 needs"),
        ("/item/1/factor", json!(1e308), "item 4 needs"),
        ("/item/1/unitPrice", Value::Null, "item 4 needs"),
        ("/total/value", json!(138.88), "not the sum"),
        ("/total/currency", json!("EUR"), "in EUR"),
        ("/identifier", json!([]), "billed twice"),
        ("/patient/reference", json!("Patient/2"), "its patient is not"),
        ("/insurer/identifier/system", json!("urn:other"), "its insurer is not"),
        ("/item/1/productOrService/coding/1/system", json!("urn:other"), "item 4 is not"),
    ] {
        let message = changed(pointer, value).expect_err(pointer).to_string();
        assert!(message.contains(expected), "{pointer}: {message}");
    }
}

/// A Claim for a contained patient, who has these medical record numbers.
fn containing(numbers: &[&str]) -> Value {
    let identifiers: Value =
        numbers.iter().map(|number| json!({ "system": "urn:mrn", "value": number })).collect();
    let mut claim = claim();
    claim["patient"] = json!({ "reference": "#patient-1" });
    claim["contained"] = json!([
        { "resourceType": "Device", "id": "other", "identifier": { "value": "not a list" } },
        { "resourceType": "Patient", "id": "patient-1", "identifier": identifiers },
    ]);
    claim
}

#[test]
fn contained_patients_are_told_apart_by_their_identifiers_or_refused() {
    let patient = |claim: Value| match Bill::new(&claim.to_string(), &directory()) {
        Ok(bill) => bill.id().patient.clone(),
        Err(flaw) => flaw.to_string(),
    };
    assert_eq!(patient(containing(&["1"])), "ada");
    assert_eq!(patient(containing(&["unlisted", "2"])), "bob");
    assert!(patient(containing(&["3"])).contains("not in the directory"));
    assert!(patient(containing(&["1", "2"])).contains("more than one"));
    assert!(patient(containing(&[])).contains("contained"));
    for id in ["patient-1", "patient-2"] {
        // Both resources have the id, or neither has.
        let mut claim = containing(&["1"]);
        (claim["contained"][0]["id"], claim["contained"][1]["id"]) = (json!(id), json!(id));
        assert!(patient(claim).contains("contained"));
    }
}

#[test]
fn a_response_names_a_contained_patient_by_identifier() {
    let document = containing(&["2"]).to_string();
    let resource = Resource::parse(document.as_bytes()).unwrap();
    let bill = Bill::new(&document, &directory()).unwrap();
    let response = ClaimResponse::new(bill.id(), &resource, &[], SystemTime::UNIX_EPOCH).0;
    assert_eq!(response["patient"], json!({ "identifier": { "system": "urn:mrn", "value": "2" } }));
}

#[test]
fn json_and_ndjson_are_read_alike_and_a_fault_names_its_line() {
    let (claim, directory) = (claim(), directory());
    let read = |text: String| Bill::read_all(&text, &directory);
    assert_eq!(read(format!("{claim:#}")).unwrap().len(), 1);
    let bills = read(format!("{claim}\r\n\n{claim}\n")).unwrap();
    assert_eq!(bills[1].lines[0].document, claim.to_string().as_bytes());
    assert_eq!(read(format!("{claim}\n\n{{}}\n{claim}")).unwrap_err().line, 3);
    assert_eq!(read(format!("{claim}\n{{\"cut\": \"é")).unwrap_err().line, 2);
}

#[test]
fn the_response_says_how_far_the_lines_have_got() {
    let resource = Resource::parse(claim().to_string().as_bytes()).unwrap();
    let bill = Bill::new(&claim().to_string(), &directory()).unwrap();
    let respond = |states: [(Option<Ruling>, Option<Cents>); 2]| {
        let lines = states.map(|(ruling, paid)| Line { billed: 1_010, ruling, paid, refunded: 0 });
        ClaimResponse::new(bill.id(), &resource, &lines, SystemTime::UNIX_EPOCH).0
    };
    let approved = Some(Ruling::Approved { insurer_owes: 707, patient_owes: 101, adjustment: 0 });

    let queued = respond([(None, None); 2]);
    assert_eq!((&queued["outcome"], &queued["payment"]), (&json!("queued"), &Value::Null));
    assert_eq!(respond([(approved, None), (None, None)])["outcome"], "partial");
    let short = respond([(approved, Some(706)), (Some(Ruling::Denied), None)]);
    assert_eq!(short["payment"]["type"]["coding"][0]["code"], "partial");

    let paid = respond([(approved, Some(707)), (Some(Ruling::Denied), None)]);
    let totals = paid["total"].as_array().unwrap().iter().map(|it| &it["amount"]["value"]);
    assert_eq!(totals.map(Value::to_string).collect::<Vec<_>>(), ["20.2", "8.08", "7.07"]);
    assert_eq!(paid["payment"]["type"]["coding"][0]["code"], "complete");
    assert_eq!(paid["item"][1]["itemSequence"], 4);
}
