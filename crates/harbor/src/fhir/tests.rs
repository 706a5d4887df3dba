use std::time::SystemTime;

use serde_json::{Value, json};

use super::*;
use crate::bill::{Earlier, Purpose};
use crate::{
    Bill, ClaimId, Dated, Directory, LINES, LineRuling, Payment, Response, Stage, Status, Version,
};

fn bill(resource: &Value) -> Result<Bill, Flaw> {
    read(&resource.to_string(), &directory()).map(|mut bills| bills.remove(0))
}

fn dated<R>(record: R) -> Dated<R> {
    Dated { at: SystemTime::UNIX_EPOCH, record }
}

fn submitted(bill: Bill) -> Version {
    let status = dated(Status { stage: Stage::Submitted, note: Vec::new() });
    let (id, claim) = (bill.id().clone(), dated(bill.submit.under(1)));
    Version { id, claim, status, response: None, payment: None, refund: None, void: None }
}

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
        "procedures": { "urn:codes|exam": "1", "xray": "2" },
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
    bill(&claim)
}

#[test]
fn each_item_becomes_a_line_and_the_resource_is_the_document() {
    let submit = bill(&claim()).unwrap().submit;
    let lines =
        submit.lines.iter().map(|it| format!("{} {} {}", it.service(), it.units, it.billed));
    assert_eq!(Vec::from_iter(lines), ["1 1 13557", "2 6 330"]);
    assert_eq!(submit.document, claim().to_string().as_bytes());

    let cpt =
        json!({ "coding": [{ "system": "http://www.ama-assn.org/go/cpt", "code": "0001U" }] });
    let standard = changed("/item/0/productOrService", cpt).unwrap();
    assert_eq!(standard.submit.lines[0].procedure, "0001U");
    let modified = changed("/item/0/modifier", json!([{ "coding": [{ "code": "LT" }] }])).unwrap();
    assert_eq!(modified.submit.lines[0].service(), "1:LT");
}

#[test]
fn only_a_prior_claim_is_replaced_and_a_cancelled_one_is_voided() {
    let first = bill(&claim()).unwrap();
    let related = |code, claim| {
        let relationship = json!({ "coding": [{ "code": code }] });
        changed("/related", json!([{ "relationship": relationship, "claim": claim }])).unwrap()
    };
    let by_identifier = json!({ "identifier": claim()["identifier"][0] });
    let by_id = json!({ "reference": format!("Claim/{}", resource_id(first.id())) });
    for reference in [&by_identifier, &by_id] {
        let Purpose::Replace(ids) = related("prior", reference).purpose else { panic!() };
        assert!(ids.contains(&Earlier::Numbered(first.id().id)));
    }
    assert_eq!(related("associated", &by_id).purpose, Purpose::Original);
    let cancelled = changed("/status", json!("cancelled")).unwrap();
    assert_eq!(cancelled.purpose, Purpose::Void(vec![Earlier::Numbered(first.id().id)]));
}

#[test]
fn a_bundle_supplies_the_parties_and_its_urns_do_not_count_as_content() {
    let bundle = |urn: &str| {
        let mut claim = claim();
        claim["patient"] = json!({ "reference": urn });
        claim["insurance"] = json!([{ "focal": true, "coverage": { "reference": "Coverage/c" } }]);
        let payor = claim.as_object_mut().unwrap().remove("insurer");
        let identifiers = json!([{ "value": "unlisted" }, { "system": "urn:mrn", "value": "2" }]);
        json!({ "resourceType": "Bundle", "entry": [
            { "fullUrl": urn, "resource": { "resourceType": "Patient", "identifier": identifiers } },
            { "resource": { "resourceType": "Coverage", "id": "c", "payor": [payor] } },
            { "resource": claim },
        ] })
    };
    let [first, again] = ["urn:uuid:1", "urn:uuid:2"].map(|urn| bill(&bundle(urn)).unwrap());
    assert_eq!((&*first.id().patient, &*first.id().payer), ("bob", "m0"));
    assert_eq!(first.entry.known.name, again.entry.known.name);
    assert!(is_claim(&first.submit.document));
}

#[test]
fn nor_does_the_urn_of_a_resource_that_has_no_other_name() {
    let known_as = |urn: &str| {
        let mut claim = claim();
        claim["insurance"] = json!([{ "focal": true, "coverage": { "reference": urn } }]);
        let coverage = json!({ "fullUrl": urn, "resource": { "resourceType": "Coverage" } });
        let bundle =
            json!({ "resourceType": "Bundle", "entry": [coverage, { "resource": claim }] });
        bill(&bundle).unwrap().entry.known.name
    };
    assert_eq!(known_as("urn:uuid:1"), known_as("urn:uuid:2"));
}

#[test]
fn every_claim_has_an_id_that_fhir_allows() {
    for patient in ["ada", "a.b-c_é", &"x".repeat(90)] {
        let id = ClaimId { patient: patient.into(), ..bill(&claim()).unwrap().id().clone() };
        let text = resource_id(&id);
        assert!(
            text.len() <= 64
                && text.chars().all(|it| it.is_ascii_alphanumeric() || ".-".contains(it))
        );
        assert_eq!(number_in(&text), Some(id.id));
        assert_eq!(claim_named(&text), (patient.len() < 90).then_some(id));
    }
}

/// If ids changed between versions, a file that was submitted again would be billed twice.
#[test]
fn the_id_depends_on_the_identifier_alone_and_for_good() {
    let key = |bill: Result<Bill, Flaw>| bill.unwrap().id().claim_key().to_string();
    assert_eq!(key(changed("/id", json!("any"))), "claim/r0/p9/m5/m0/5888584075995039");
    assert_ne!(key(changed("/identifier/0/value", json!("2"))), key(changed("/id", json!("any"))));
}

#[test]
fn a_resource_whose_meaning_is_in_doubt_is_rejected() {
    let many: Value = (1..=LINES + 1)
        .map(|sequence| json!({ "sequence": sequence, "productOrService": {} }))
        .collect();
    for (pointer, value, expected) in [
        ("/resourceType", json!("Patient"), "it is a Patient"),
        ("/patient", json!(7), "not a FHIR Claim"),
        ("/status", json!("draft"), "asks for payment"),
        ("/use", json!("preauthorization"), "asks for payment"),
        ("/modifierExtension", json!([{}]), "modifierExtension"),
        ("/item/1/modifierExtension", json!([{}]), "modifierExtension"),
        ("/item", json!([]), "1 to 450 items"),
        ("/item", many, "1 to 450 items"),
        ("/item/1/sequence", json!(1), "sequence of its own"),
        ("/item/0/net/value", json!(135.575), "item 1 needs"),
        ("/item/0/net/value", json!(-0.01), "item 1 needs"),
        ("/item/0/net/value", json!(42_949_672.96), "item 1 needs"),
        ("/item/1/factor", json!(1e308), "item 4 needs"),
        ("/item/1/unitPrice", Value::Null, "item 4 needs"),
        ("/related", json!([{ "claim": { "reference": "Claim/1" } }]), "needs a relationship"),
        (
            "/related",
            json!([[{ "reference": "Claim/1" }, null, [[[null, "prior"]]]]]),
            "relationship",
        ),
        ("/item/0/quantity", json!({ "value": 0 }), "item 1 needs a quantity"),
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

#[test]
fn a_claim_has_few_plans_and_each_earlier_one_has_a_response_of_its_own() {
    let refusal = |responses: &[usize]| {
        let response = |id| {
            let payment = json!({ "amount": { "value": 0 } });
            json!({ "resourceType": "ClaimResponse", "id": format!("r{id}"), "payment": payment })
        };
        let plan = |id| json!({ "claimResponse": { "reference": format!("#r{id}") } });
        let mut claim = claim();
        claim["contained"] = (0..11).map(response).collect();
        claim["insurance"] = responses.iter().map(plan).chain([json!({ "focal": true })]).collect();
        bill(&claim).unwrap().refusal
    };
    assert_eq!(refusal(&Vec::from_iter(0..10)), None);
    assert!(refusal(&Vec::from_iter(0..11)).unwrap().contains("at most 11 plans"));
    assert!(refusal(&[0, 0]).unwrap().contains("each earlier"));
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
    let patient = |claim: Value| match bill(&claim) {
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
    let response = ClaimResponse::new(&submitted(bill(&containing(&["2"])).unwrap())).0;
    let identifier = json!({ "system": "urn:ledgerline:patient", "value": "r0/bob" });
    assert_eq!(response["patient"], json!({ "identifier": identifier }));
}

#[test]
fn json_and_ndjson_are_read_alike_and_a_fault_names_its_line() {
    let (claim, directory) = (claim(), directory());
    let read = |text: String| read_all(&text, &directory);
    assert_eq!(read(format!("{claim:#}")).unwrap().len(), 1);
    let bills = read(format!("{claim}\r\n\n{claim}\n")).unwrap();
    assert_eq!(bills[1].submit.document, claim.to_string().as_bytes());
    assert_eq!(read(format!("{claim}\n\n{{}}\n{claim}")).unwrap_err().line, 3);
    assert_eq!(read(format!("{claim}\n{{\"cut\": \"é")).unwrap_err().line, 2);
}

#[test]
fn a_line_that_is_cut_short_stops_no_other_unless_they_may_be_its_own() {
    let mapped = |start: &str| {
        let each = File::new(&format!("{start}\n{}\n", claim())).each(&directory());
        Vec::from_iter(each.iter().map(Result::is_ok))
    };
    for cut in [r#"{"id": "cu"#, r#"{"id": "cut""#, r#"{"id": "cut", "#, r#"{"id": 1"#] {
        assert_eq!(mapped(cut), [false, true], "{cut}");
    }
    let transaction = r#"{"resourceType": "Bundle", "type": "transaction", "entry": [{"resource":"#;
    assert_eq!(mapped(transaction), [false]);
}

#[test]
fn the_response_says_how_far_the_claim_has_got() {
    let mut version = submitted(bill(&claim()).unwrap());
    let queued = ClaimResponse::new(&version).0;
    assert_eq!((&queued["outcome"], &queued["payment"]), (&json!("queued"), &Value::Null));

    let approved = LineRuling { benefit: 707, coinsurance: 101, ..LineRuling::default() };
    let lines = vec![approved, LineRuling::denied("CO-97".parse().unwrap())];
    version.response = Some(dated(Response { lines, document: Vec::new() }));
    version.payment = Some(dated(Payment { amount: 707, note: Vec::new() }));
    let paid = ClaimResponse::new(&version).0;
    let totals = paid["total"].as_array().unwrap().iter().map(|it| &it["amount"]["value"]);
    assert_eq!(totals.map(Value::to_string).collect::<Vec<_>>(), ["138.87", "8.08", "7.07"]);
    assert_eq!(paid["payment"]["amount"]["value"], 7.07);
    assert_eq!(paid["item"][1]["itemSequence"], 4);
    assert_eq!(paid["item"][1]["adjudication"][3]["reason"]["coding"][0]["code"], "97");
}

#[test]
fn a_resource_that_shows_other_amounts_than_its_claim_bills_is_not_served() {
    let mut version = submitted(bill(&claim()).unwrap());
    version.claim.record.lines[0].billed = 99_900;
    assert_eq!(claim_resource(&version)["item"][0]["net"]["value"], 999.0);
}

#[test]
fn a_resource_cannot_pass_its_payment_off_as_that_of_another_claim_or_party() {
    let named =
        |system, value| json!({ "system": format!("urn:ledgerline:{system}"), "value": value });
    let answered = |field: &str, value: Value| {
        let (mut version, mut document) = (submitted(bill(&claim()).unwrap()), claim());
        document[field] = value;
        version.claim.record.document = document.to_string().into();
        ClaimResponse::new(&version).0
    };
    let response = answered("identifier", json!([named("key", "claim/r0/p9/m5/m0/1")]));
    assert_eq!(response["request"]["identifier"]["value"], "claim/r0/p9/m5/m0/5888584075995039");
    for (field, shown, system, [claimed, real]) in [
        ("provider", "requestor", "member", ["m6", "m5"]),
        ("insurer", "insurer", "member", ["m1", "m0"]),
        ("patient", "patient", "patient", ["r0/ada", "r0/p9"]),
    ] {
        let response = answered(field, json!({ "identifier": named(system, claimed) }));
        assert_eq!(response[shown]["identifier"], named(system, real));
    }
}
