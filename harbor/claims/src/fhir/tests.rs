mod facts;
mod sizes;

use std::time::SystemTime;

use serde_json::{Value, json};

use super::*;
use crate::accounts::delivery::{Earlier, Purpose};
use crate::documents::fhir::elements::concept;
use crate::documents::fhir::resource::Resource;
use crate::history::response;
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
    let (id, claim) = (bill.id().clone(), dated(bill.submit.draft()));
    Version {
        id,
        claim,
        status,
        response: None,
        payment: None,
        refund: None,
        void: None,
        unopened: Default::default(),
    }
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
            let total = entries(&[("benefit", 0), ("PR", 10)]);
            json!({ "resourceType": "ClaimResponse", "id": format!("r{id}"), "total": total })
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
    version.response = Some(dated(Response { lines, ..Response::default() }));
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

fn entries(amounts: &[(&str, u32)]) -> Value {
    let entry = |(code, value): &(&str, u32)| {
        let system = if code.len() == 2 { response::GROUPS } else { "urn:other" };
        json!({ "category": concept(system, code), "amount": { "value": value } })
    };
    amounts.iter().map(entry).collect()
}

fn ruling(sequence: Value, amounts: &[(&str, u32)]) -> Value {
    json!({ "itemSequence": sequence, "adjudication": entries(amounts) })
}

/// A Claim for $100 and $50, with the first plan's `response`.
fn after(mut response: Value) -> Value {
    let mut claim = claim();
    (claim["item"][0]["net"], claim["item"][1]["net"]) =
        (json!({ "value": 100 }), json!({ "value": 50 }));
    claim["total"]["value"] = 150.into();
    (response["resourceType"], response["id"]) = ("ClaimResponse".into(), "first".into());
    claim["contained"] = json!([response]);
    claim["insurance"] = json!([{ "claimResponse": { "reference": "#first" } }, { "focal": true }]);
    claim
}

/// The dollars that are left of each line, unless it is refused.
fn left_after(response: &Value) -> Option<[u32; 2]> {
    let claim = after(response.clone()).to_string();
    let mut remainder =
        Resource::parse(claim.as_bytes()).ok()?.remainder.filter(|it| it.flaw.is_none())?;
    Some([(0, 10_000), (1, 5_000)].map(|(place, charge)| remainder.take(place, charge) / 100))
}

#[test]
fn what_is_left_goes_to_the_items_that_a_response_says_it_is_of() {
    let settled = ruling(json!(1), &[("benefit", 60), ("CO", 40)]);
    let recoded = [("benefit", 30), ("PR", 20)];
    let shares = json!([
        ruling(json!(1), &[("benefit", 60), ("PR", 20)]),
        ruling(json!(4), &[("benefit", 30), ("PR", 0)]),
    ]);
    let responses = [
        json!({ "item": [settled], "addItem": [ruling(json!([4]), &recoded)] }),
        json!({ "item": [settled], "addItem": [ruling(json!([]), &recoded)] }),
        // The payment is less a fee, and the share of the whole is the sum of the items'.
        json!({ "item": shares, "adjudication": entries(&[("PR", 20)]), "payment": { "amount": { "value": 88 } } }),
        json!({
            "item": [ruling(json!(1), &[("eligible", 60), ("benefit", 60)]), ruling(json!(4), &[("eligible", 0), ("benefit", 0)])],
            "adjudication": entries(&[("deductible", 20)]), "total": entries(&[("benefit", 40)]),
        }),
    ];
    assert_eq!(
        responses.each_ref().map(left_after),
        [[0, 20], [0, 20], [20, 0], [20, 0]].map(Some)
    );
}

#[test]
fn interest_that_a_plan_has_added_to_its_payment_does_not_come_off_the_patients_share() {
    let items = json!([
        ruling(json!(1), &[("benefit", 60), ("CO", 20), ("PR", 20)]),
        ruling(json!(4), &[("benefit", 30), ("CO", 20), ("PR", 0)]),
    ]);
    let total = entries(&[("benefit", 90), ("CO", 40), ("PR", 20)]);
    let payment = |by: i32| json!({ "amount": { "value": 92 }, "adjustment": { "value": by } });
    let responses = [
        json!({ "item": items, "payment": payment(2) }),
        json!({ "total": total, "payment": payment(-2) }),
        json!({ "total": total, "payment": payment(1) }),
    ];
    assert_eq!(responses.each_ref().map(left_after), [[20, 0]; 3].map(Some));
}

#[test]
fn a_response_whose_figures_conflict_or_are_not_understood_is_refused() {
    let (first, second) =
        (|amounts: &[_]| ruling(json!(1), amounts), |amounts: &[_]| ruling(json!(4), amounts));
    let (left, settled) = ([("benefit", 60), ("PR", 20)], second(&[("benefit", 50), ("PR", 0)]));
    let mut detailed = first(&[("benefit", 60)]);
    detailed["detail"] = json!([{ "adjudication": entries(&left) }]);
    let offset = json!({ "amount": { "value": 80 }, "adjustment": { "value": 30 } });
    let responses = [
        json!({ "item": [first(&left), first(&left)] }),
        json!({ "item": [first(&left), settled], "addItem": [ruling(json!([9]), &[("benefit", 0), ("PR", 10)])] }),
        json!({ "item": [first(&left), settled], "addItem": [ruling(json!([]), &[("benefit", 0), ("PR", 10)])] }),
        json!({ "item": [first(&[("benefit", 0), ("CO", 100)]), settled], "addItem": [ruling(json!([1]), &left)] }),
        json!({ "item": [first(&[("benefit", 60), ("PR", 100)]), second(&[("benefit", 0), ("PR", 50)])] }),
        json!({ "item": [first(&[("benefit", 60), ("CO", 20), ("memberliability", 40)]), settled] }),
        json!({ "item": [first(&[("benefit", 10), ("PR", 20)]), second(&[("submitted", 100), ("benefit", 0), ("PR", 50)])] }),
        json!({ "item": [detailed, settled] }),
        json!({ "item": [first(&[("benefit", 60), ("eligible", 0), ("copay", 20)]), settled] }),
        json!({
            "item": [first(&[("benefit", 60), ("CO", 20), ("memberliability", 40)])],
            "total": entries(&[("benefit", 60), ("PR", 20)]),
        }),
        json!({ "payment": offset }),
        json!({ "total": entries(&[("benefit", 90), ("memberliability", 20), ("memberliability", 20)]) }),
        json!({ "total": entries(&[("benefit", 90), ("contractual", 40), ("patientpay", 20)]) }),
        json!({ "total": entries(&[("submitted", 300), ("benefit", 90), ("PR", 40)]) }),
        json!({ "total": entries(&[("benefit", 90), ("CO", 40), ("CO", 40), ("PR", 20)]) }),
        json!({ "total": entries(&left), "modifierExtension": [{}] }),
    ];
    let priced =
        responses.iter().zip(1..).filter_map(|(it, number)| Some((number, left_after(it)?)));
    assert_eq!(Vec::from_iter(priced), []);
}

#[test]
fn a_share_is_only_what_a_response_names() {
    let whole = |amounts: &[_]| json!({ "total": entries(amounts) });
    let settled = ruling(json!(4), &[("benefit", 0), ("CO", 50)]);
    let item = |amounts: &[_]| json!({ "item": [ruling(json!(1), amounts), settled] });
    let (eligible, paid, share) = (("eligible", 100), ("benefit", 78), ("coinsurance", 20));
    let cases: [(&[_], _); 13] = [
        (&[eligible, ("benefit", 90), share], None),
        (&[eligible, paid], None),
        (&[eligible, paid, share], Some(20)),
        (&[eligible, ("benefit", 90), share, ("CO", 50)], None),
        (&[paid, ("PR", 22), ("memberliability", 20)], None),
        (&[eligible, paid, ("withheld", 2)], None),
        (&[("benefit", 0), ("paidtopatient", 80)], None),
        (&[paid, ("noncovered", 10)], None),
        (&[("benefit", 10), ("priorpayerpaid", 70)], None),
        (&[eligible, ("benefit", 80), share], Some(20)),
        (&[eligible, paid, ("memberliability", 20), ("withheld", 2)], Some(20)),
        (&[("eligible", 90), ("noncovered", 10), paid, ("paidtoprovider", 78)], None),
        (&[eligible, ("copay", 10), ("eligpercent", 0), ("benefit", 72)], Some(10)),
    ];
    let left = |response| left_after(&response).map(|[first, second]| first + second);
    let found = cases.map(|(amounts, _)| [whole(amounts), item(amounts)].map(left));
    assert_eq!(found, cases.map(|(_, dollars)| [dollars; 2]));
    assert_eq!(left(item(&[eligible, paid, share, ("CO", 2)])), Some(20));

    let mut apart = [item(&[eligible, paid]), item(&[paid, share]), item(&[paid, ("PR", 20)])];
    (apart[0]["total"], apart[1]["total"]) = (entries(&[share]), entries(&[eligible, paid]));
    apart[0]["item"][1] = ruling(json!(4), &[("eligible", 0), ("benefit", 0)]);
    apart[2]["item"][0]["adjudication"][1]["reason"] = json!({ "coding": [{ "code": "100" }] });
    assert_eq!(apart.map(left), [Some(20), Some(20), None]);
}

#[test]
fn a_percentage_names_the_coinsurance_if_the_benefit_is_just_that() {
    let left = |(percent, benefit): (f64, u32)| {
        let mut total = entries(&[("eligible", 100), ("copay", 10), ("benefit", benefit)]);
        let rate = json!({ "category": concept("urn:other", "eligpercent"), "value": percent });
        total.as_array_mut().unwrap().push(rate);
        left_after(&json!({ "total": total })).unwrap()[0]
    };
    let cases = [(80.0, 72), (0.8, 72), (80.0, 62), (80.0, 0), (0.0, 0)];
    assert_eq!(cases.map(left), [28, 28, 10, 10, 10]);
}

#[test]
fn cost_sharing_that_the_group_repeats_counts_once() {
    let rate = json!({ "category": concept("urn:other", "eligpercent"), "value": 80 });
    let named = |category| entries(&[(category, 20)])[0].clone();
    for (reason, again) in [("3", rate), ("66", named("deductible")), ("248", named("coinsurance"))]
    {
        let mut total = entries(&[("PR", 20), ("eligible", 100), ("benefit", 80)]);
        total[0]["reason"] = concept(response::REASONS, reason);
        total.as_array_mut().unwrap().push(again);
        assert_eq!(left_after(&json!({ "total": total })), Some([20, 0]), "{reason}");
        total[3] = named(if reason == "3" { "coinsurance" } else { "copay" });
        assert_eq!(left_after(&json!({ "total": total })), None, "{reason}");
    }
}

#[test]
fn no_other_amount_brings_back_what_a_spending_account_has_paid() {
    let with_account = |amounts: &[_]| {
        let mut list = entries(&[&[("OA", 0)], amounts].concat());
        list[0]["reason"] = concept(response::REASONS, "187");
        list[0]["amount"]["value"] = json!(-15);
        list
    };
    let left = |first: Value, header: Value, total: Value| {
        let first = json!({ "itemSequence": 1, "adjudication": first });
        let items = [first, ruling(json!(4), &[("benefit", 50)])];
        left_after(&json!({ "item": items, "adjudication": header, "total": total }))
    };
    let (none, share) = (|| json!([]), ("deductible", 20));
    assert_eq!(left(with_account(&[share, ("benefit", 95)]), none(), none()), Some([5, 0]));
    assert_eq!(left(with_account(&[share, ("benefit", 80)]), none(), none()), None);
    let liable = with_account(&[("memberliability", 20), ("benefit", 80)]);
    assert_eq!(left(liable, none(), none()), None);
    assert_eq!(
        left(entries(&[share, ("benefit", 80)]), with_account(&[]), entries(&[share])),
        None
    );
}

#[test]
fn nothing_paid_to_the_patient_does_not_hide_the_payment() {
    let total = entries(&[("eligible", 100), ("copay", 0), ("paidtopatient", 0)]);
    let response = json!({ "total": total, "payment": { "amount": { "value": 100 } } });
    assert_eq!(left_after(&response), Some([0, 0]));
}

#[test]
fn shares_with_different_reasons_add_up_across_lists_if_the_claim_then_balances() {
    let owed = |reason, amounts: &[_]| {
        let mut list = entries(amounts);
        list[0]["reason"] = concept(response::REASONS, reason);
        list
    };
    let left = |(reason, dollars)| {
        let lists = [
            owed("2", &[("PR", 14), ("CO", 20), ("benefit", 56)]),
            owed("204", &[("PR", 50), ("benefit", 0)]),
        ];
        left_after(&json!({
            "item": [
                { "itemSequence": 1, "adjudication": lists[0] },
                { "itemSequence": 4, "adjudication": lists[1] },
            ],
            "adjudication": owed(reason, &[("PR", dollars)]),
        }))
    };
    assert_eq!([("1", 10), ("2", 14)].map(left), [Some([24, 50]), Some([14, 50])]);

    let first = owed("2", &[("PR", 16), ("eligible", 80), ("benefit", 64)]);
    let mut response = json!({
        "item": [{ "itemSequence": 1, "adjudication": first }, ruling(json!(4), &[("benefit", 50)])],
        "total": owed("45", &[("PR", 20)]),
    });
    assert_eq!(left_after(&response), Some([36, 0]));
    response["total"] = owed("187", &[("PR", 0)]);
    response["total"][0]["amount"]["value"] = json!(-10);
    assert_eq!(left_after(&response), None);
}

#[test]
fn a_denial_in_words_alone_is_not_paid() {
    let denied = ruling(json!(1), &[("eligible", 100), ("benefit", 0)]);
    let left = |second: &[_]| {
        left_after(
            &json!({ "disposition": "The exam is a duplicate.", "item": [denied, ruling(json!(4), second)] }),
        )
    };
    assert_eq!(left(&[("eligible", 50), ("benefit", 50)]), None);
    assert_eq!(left(&[("eligible", 50), ("benefit", 40), ("copay", 10)]), Some([0, 10]));
}

#[test]
fn what_was_paid_to_the_patient_is_not_left_wherever_the_response_says_so() {
    let because = |reason, amounts: &[_]| {
        let mut total = entries(amounts);
        total[0]["reason"] = concept(response::REASONS, reason);
        json!({ "total": total })
    };
    let (owed, sent) =
        ([("benefit", 64), ("memberliability", 80)], [("benefit", 64), ("paidtopatient", 64)]);
    let items = |first: &[_]| {
        json!([ruling(json!(1), first), ruling(json!(4), &[("benefit", 0), ("CO", 50)])])
    };
    let responses = [
        json!({ "item": items(&owed), "total": entries(&sent) }),
        json!({ "item": items(&sent), "total": entries(&owed) }),
        because("100", &[("OA", 64), ("benefit", 0), ("memberliability", 80)]),
        because("1", &[("PR", 16), ("benefit", 10), ("paidtopatient", 10)]),
        json!({
            "total": entries(&owed), "payment": { "amount": { "value": 64 } },
            "payeeType": { "coding": [{ "code": "subscriber" }] },
        }),
    ];
    assert_eq!(responses.each_ref().map(left_after), [Some([16, 0]); 5]);
}

#[test]
fn kinds_of_cost_sharing_in_different_lists_add_up_only_if_the_claim_then_balances() {
    let left = |(named, total): (&[_], _)| {
        let first = ruling(
            json!(1),
            &[&[("eligible", 100), ("benefit", 72), ("copay", 18)], named].concat(),
        );
        let second = ruling(json!(4), &[("eligible", 40), ("benefit", 40)]);
        left_after(&json!({ "item": [first, second], "total": entries(&[total]) }))
    };
    let cases = [(&[][..], ("deductible", 10)), (&[("deductible", 10)], ("copay", 28))];
    assert_eq!(cases.map(left), [Some([28, 0]); 2]);
}

#[test]
fn a_share_of_the_whole_claim_goes_beyond_an_items_price_last() {
    let response = json!({
        "item": [
            ruling(json!(1), &[("eligible", 60), ("benefit", 50), ("copay", 10)]),
            ruling(json!(4), &[("benefit", 0), ("copay", 0), ("noncovered", 50)]),
        ],
        "total": entries(&[("memberliability", 60)]),
    });
    assert_eq!(left_after(&response), Some([10, 50]));
}

#[test]
fn a_payment_that_falls_short_does_not_make_a_share_count_twice() {
    let items = json!([
        ruling(json!(1), &[("benefit", 60), ("PR", 20)]),
        ruling(json!(4), &[("benefit", 50), ("PR", 0)])
    ]);
    let left = |(paid, offset): (u32, u32)| {
        let payment = json!({ "amount": { "value": paid }, "adjustment": { "value": offset } });
        left_after(
            &json!({ "item": items, "adjudication": entries(&[("PR", 20)]), "payment": payment }),
        )
    };
    assert_eq!([(80, 30), (90, 20), (90, 0)].map(left), [Some([20, 0]); 3]);
}

#[test]
fn a_share_is_not_cut_down_for_a_rate_above_the_charges_or_for_want_of_a_contract() {
    let (nothing, paid) = (ruling(json!(1), &[("benefit", 0)]), ("benefit", 60));
    let packaged = ruling(json!(4), &[("eligible", 130), paid, ("coinsurance", 70)]);
    let mut balance = entries(&[("PR", 70), ("eligible", 80), paid, ("coinsurance", 20)]);
    balance[0]["reason"] = concept(response::REASONS, "45");
    let cases = [
        (json!({ "item": [nothing, packaged] }), 70),
        (
            json!({ "total": entries(&[("eligible", 160), ("benefit", 144), ("deductible", 16)]) }),
            16,
        ),
        (json!({ "total": entries(&[("benefit", 400), ("deductible", 100)]) }), 100),
        (
            json!({ "total": entries(&[("eligible", 80), paid, ("coinsurance", 20), ("memberliability", 90)]) }),
            90,
        ),
        (json!({ "total": balance }), 90),
        (
            json!({ "total": entries(&[paid, ("PI", 70), ("coinsurance", 20), ("memberliability", 90)]) }),
            90,
        ),
        (json!({ "total": entries(&[paid, ("PI", 70), ("coinsurance", 20)]) }), 20),
    ];
    let left = cases.each_ref().map(|it| left_after(&it.0).map(|[first, second]| first + second));
    assert_eq!(left, cases.map(|it| Some(it.1)));
}

#[test]
fn no_share_is_inferred_from_a_denial_or_from_a_payment_that_is_not_the_benefit() {
    let unpaid = |more: &[_], reason: Option<&str>| {
        let mut all = entries(&[more, &[("benefit", 0), ("eligible", 100)]].concat());
        reason.inspect(|code| all[0]["reason"] = concept(response::REASONS, code));
        json!({ "total": all })
    };
    let paying = |payment| json!({ "total": entries(&[("eligible", 100)]), "payment": payment });
    let (amount, mut failed) = (json!({ "value": 30 }), unpaid(&[], None));
    failed["error"] = json!([{}]);
    let refused = [
        unpaid(&[], Some("18")),
        unpaid(&[], Some("1")),
        unpaid(&[("paidtoprovider", 30), ("paidtopatient", 50)], None),
        unpaid(&[("denialreason", 0)], None),
        unpaid(&[("CO", 0)], Some("29")),
        unpaid(&[("noncovered", 100)], None),
        paying(json!({ "amount": amount, "adjustment": { "value": -50 } })),
        paying(json!({ "amount": amount, "type": { "coding": [{ "code": "partial" }] } })),
        failed,
        unpaid(&[("CO", 100)], Some("50")),
        unpaid(&[("noncovered", 50)], None),
        json!({
            "item": [ruling(json!(1), &[("eligible", 100), ("benefit", 0)]), ruling(json!(4), &[("benefit", 0)])],
            "adjudication": entries(&[("denialreason", 0)]),
        }),
        json!({
            "item": [ruling(json!(1), &[("eligible", 70), ("benefit", 50)]), ruling(json!(4), &[("eligible", 40), ("benefit", 0)])],
            "total": entries(&[("eligible", 110), ("benefit", 50), ("noncovered", 30)]),
        }),
    ];
    assert_eq!(refused.each_ref().map(left_after), [None; 13]);
    let priced = [
        unpaid(&[("unallocdeduct", 100)], None),
        unpaid(&[("paidtoprovider", 30), ("paidtopatient", 50), ("coinsurance", 20)], None),
        json!({
            "item": [ruling(json!(1), &[("benefit", 60), ("PI", 20), ("coinsurance", 20)]), ruling(json!(4), &[("benefit", 50)])],
            "total": entries(&[("memberliability", 40)]),
        }),
    ];
    assert_eq!(priced.each_ref().map(left_after), [[100, 0], [20, 0], [40, 0]].map(Some));
}

#[test]
fn a_later_plans_response_changes_nothing() {
    let mut claim = after(json!({ "total": entries(&[("benefit", 30), ("OA", 120)]) }));
    claim["insurance"].as_array_mut().unwrap().reverse();
    let resource = Resource::parse(claim.to_string().as_bytes()).unwrap();
    assert_eq!((resource.place, resource.remainder), (1, None));
    (claim["insurance"][0]["sequence"], claim["insurance"][1]["sequence"]) = (3.into(), 2.into());
    assert!(bill(&claim).unwrap().refusal.is_some(), "the first plan has not said what it paid");
}

#[test]
fn a_response_that_is_known_to_be_for_another_patient_is_refused() {
    let named = |system, value| json!({ "identifier": { "system": system, "value": value } });
    let own = |value| named("urn:ledgerline:patient", value);
    let cases = [
        (json!({ "reference": "https://payer.example/Patient/1/_history/2" }), true),
        (own("r0/p9"), true),
        (named("urn:payer:members", "Z9"), true),
        (json!({ "reference": "Patient/2" }), false),
        (own("r0/ada"), false),
        (named("urn:mrn", "2"), false),
    ];
    for (patient, is_priced) in cases {
        let claim = after(json!({ "patient": patient, "total": entries(&[("benefit", 150)]) }));
        assert_eq!(bill(&claim).unwrap().refusal.is_none(), is_priced, "{patient}");
    }
}

#[test]
fn a_date_that_is_no_day_is_refused_wherever_an_item_has_it_from() {
    let period = |start, end| json!({ "start": start, "end": end });
    for (pointer, value, is_day) in [
        ("/item/0/servicedDate", json!("2027-01-04"), true),
        ("/billablePeriod", period("2027-01-04T23:00:00-05:00", "2027-01-04"), true),
        ("/item/0/servicedDate", json!("01/04/2027"), false),
        ("/item/0/servicedDate", json!("2027-01"), false),
        ("/item/0/servicedDate", json!("2027-01-04 or so"), false),
        ("/item/0/servicedPeriod", period("2027-01-04", "2027-02-30"), false),
        ("/billablePeriod", period("2027-01-04", "2027-01-03"), false),
    ] {
        let refusal = changed(pointer, value.clone()).unwrap().refusal;
        assert_eq!(refusal.is_some_and(|it| it.contains("item 1 needs dates")), !is_day, "{value}");
    }
}

#[test]
fn a_room_is_priced_by_its_revenue_code_and_units_may_be_arbitrary() {
    let procedure = |service: Value| {
        let mut claim = claim();
        claim["item"][0]["productOrService"] = service;
        claim["item"][0]["revenue"] = json!({ "coding": [{ "code": "0120" }] });
        bill(&claim).ok().map(|bill| bill.submit.lines[0].procedure.clone())
    };
    let absent = "http://terminology.hl7.org/CodeSystem/data-absent-reason";
    let services = [
        concept(absent, "not-applicable"),
        json!({ "text": "Room" }),
        concept("urn:codes", "exam"),
        concept("urn:codes", "unlisted"),
    ];
    assert_eq!(
        services.map(procedure).each_ref().map(Option::as_deref),
        [Some("0120"), Some("0120"), Some("1"), None]
    );
    let is_counted = |code| {
        let quantity = json!({ "value": 1, "system": "http://unitsofmeasure.org", "code": code });
        changed("/item/0/quantity", quantity).unwrap().refusal.is_none()
    };
    assert_eq!(
        ["[arb'U]", "d{stay}", "{visit}", "min{timed}", "mL"].map(is_counted),
        [true, true, true, false, false]
    );
}

#[test]
fn what_a_response_says_is_not_its_plans_to_cover_is_not_written_off() {
    let denied = |reason: &str, dollars| {
        let mut entries = entries(&[("benefit", 0), ("CO", dollars)]);
        entries[1]["reason"] = json!({ "coding": [{ "code": reason }] });
        entries
    };
    let item = |sequence, entries| json!({ "itemSequence": sequence, "adjudication": entries });
    let (first, second) = (item(1, denied("27", 100)), item(4, denied("109", 50)));
    let ruled = ruling(json!(1), &[("benefit", 60), ("CO", 25), ("PR", 15)]);
    let cases = [
        (json!({ "total": denied("22", 150) }), Some([100, 50])),
        (json!({ "item": [first, second], "total": entries(&[("CO", 150)]) }), Some([100, 50])),
        (json!({ "total": denied("29", 150) }), Some([0, 0])),
        (json!({ "item": [ruled, second] }), Some([15, 0])),
        (json!({ "item": [item(1, denied("29", 100)), second] }), None),
        (
            json!({ "item": [ruled, ruling(json!(4), &[("benefit", 0), ("PR", 50)])] }),
            Some([15, 50]),
        ),
    ];
    assert_eq!(cases.each_ref().map(|it| left_after(&it.0)), cases.map(|it| it.1));
}

#[test]
fn a_response_passes_a_claim_on_only_if_it_says_nothing_but_that_the_claim_is_not_its_own() {
    let because = |codings: Value, amounts: &[_]| {
        let mut entries = entries(amounts);
        entries[0]["reason"] = json!({ "coding": codings });
        entries
    };
    let standard = |code| json!({ "system": response::REASONS, "code": code });
    let (all, nothing) = (("CO", 150), ("benefit", 0));
    let away = |beside| because(json!([standard("22")]), &[all, nothing, beside]);
    let late = json!([{ "system": "urn:payer:reasons", "code": "22" }, standard("29")]);
    let item = |sequence, entries| json!({ "itemSequence": sequence, "adjudication": entries });
    let above_fee = item(1, because(json!([standard("45")]), &[("CO", 40), nothing]));
    let ended = |amounts: &[_]| because(json!([standard("27")]), amounts);
    let ruled = ruling(json!(1), &[("benefit", 60), ("CO", 25), ("PR", 15)]);
    let cases = [
        (json!({ "total": away(("noncovered", 150)) }), Some([100, 50])),
        (json!({ "total": away(("priorpayerpaid", 90)) }), None),
        (json!({ "total": away(("paidtopatient", 90)) }), None),
        (json!({ "total": away(("discount", 40)) }), None),
        (
            json!({ "total": away(nothing).as_array().unwrap()[..2], "item": [above_fee] }),
            Some([60, 50]),
        ),
        (json!({ "total": because(late, &[all, nothing]) }), Some([0, 0])),
        // The reason is not on an amount in one of X12's groups.
        (json!({ "total": ended(&[nothing]) }), Some([100, 50])),
        (json!({ "total": ended(&[nothing, ("eligible", 0)]) }), Some([100, 50])),
        (json!({ "item": [ruled, item(4, ended(&[nothing]))] }), Some([15, 0])),
        (json!({ "item": [ruled, item(4, ended(&[nothing, ("PR", 50)]))] }), Some([15, 50])),
        (json!({ "item": [ruled, item(4, ended(&[("discount", 50), nothing]))] }), Some([15, 0])),
    ];
    assert_eq!(cases.each_ref().map(|it| left_after(&it.0)), cases.map(|it| it.1));
}

#[test]
fn neither_a_response_under_the_focal_plan_nor_a_modifier_inside_one_is_passed_over() {
    let mut item = ruling(json!(1), &[("benefit", 60), ("PR", 20)]);
    let mut focal = after(json!({ "item": [item] }));
    focal["insurance"] = json!([{ "focal": true, "claimResponse": { "reference": "#first" } }]);
    item["modifierExtension"] = json!([{ "url": "urn:reversed", "valueBoolean": true }]);
    let claims = [focal, after(json!({ "item": [item] }))];
    assert_eq!(claims.map(|it| bill(&it).unwrap().refusal.is_some()), [true; 2]);
}

#[test]
fn a_response_must_be_in_the_directorys_currency_even_if_its_claim_names_none() {
    let paid_in =
        |code| bill(&after(json!({ "payment": { "amount": { "value": 150, "currency": code } } })));
    assert_eq!(paid_in("USD").unwrap().refusal, None);
    assert!(paid_in("JPY").is_err_and(|flaw| flaw.to_string().contains("in JPY")));
}

const OWN: &str = "https://hospital.example/fhir/";
const OTHER: &str = "https://payer.example/fhir/";

/// Each of the `others` comes with its `fullUrl`.
fn bundled(claim: &Value, others: &[(String, Value)]) -> Result<Bill, Flaw> {
    let all = others.iter().cloned().chain([(format!("{OWN}Claim/1"), claim.clone())]);
    let all = all.map(|(url, resource)| json!({ "fullUrl": url, "resource": resource }));
    bill(&json!({ "resourceType": "Bundle", "entry": Value::from_iter(all) }))
}

#[test]
fn a_coverages_payor_is_not_looked_for_in_its_claim_or_on_another_server() {
    let insurer = |name| {
        let identifier = json!([{ "system": "urn:ledgerline:member", "value": name }]);
        json!([{ "resourceType": "Organization", "id": "1", "identifier": identifier }])
    };
    let mut claim = claim();
    claim.as_object_mut().unwrap().remove("insurer");
    claim["contained"] = insurer("m1");
    claim["insurance"] =
        json!([{ "focal": true, "coverage": { "reference": format!("{OTHER}Coverage/c") } }]);
    let payer = |payor| {
        let coverage = json!({ "resourceType": "Coverage", "contained": insurer("m2"), "payor": [{ "reference": payor }] });
        bundled(&claim, &[(format!("{OTHER}Coverage/c"), coverage)])
            .ok()
            .map(|it| it.id().payer.clone())
    };
    assert_eq!(["#1", "Organization/1"].map(payer), [Some("m2".into()), None]);
}

#[test]
fn a_reference_in_a_bundle_is_to_the_entry_of_its_own_server_and_version() {
    let patient = |url: &str, number: &str, version: &str| {
        let identifier = json!([{ "system": "urn:mrn", "value": number }]);
        let meta = json!({ "versionId": version });
        (
            url.to_owned(),
            json!({ "resourceType": "Patient", "id": "7", "meta": meta, "identifier": identifier }),
        )
    };
    let (own, other) = (format!("{OWN}Patient/7"), format!("{OTHER}Patient/7"));
    let (ada, bob, later) =
        (patient(&own, "1", "1"), patient(&other, "2", "1"), patient(&own, "2", "2"));
    let to = |reference: &str| json!({ "reference": reference });
    let contradictory =
        json!({ "reference": "urn:uuid:1", "identifier": { "system": "urn:mrn", "value": "2" } });
    let cases = [
        (to("Patient/7"), vec![bob.clone()], None),
        (to("Patient/7"), vec![bob.clone(), ada.clone()], Some("ada")),
        (to(&other), vec![bob, ada.clone()], Some("bob")),
        (to("Patient/7/_history/1"), vec![ada.clone(), later.clone()], Some("ada")),
        (to(&format!("{own}/_history/2")), vec![ada.clone(), later], Some("bob")),
        (to("Patient/7/_history/2"), vec![ada], None),
        (contradictory, vec![patient("urn:uuid:1", "1", "1")], None),
    ];
    let found = cases.each_ref().map(|(reference, others, _)| {
        let mut claim = claim();
        claim["patient"] = reference.clone();
        bundled(&claim, others).ok().map(|bill| bill.id().patient.clone())
    });
    assert_eq!(found, cases.map(|(.., expected)| expected.map(String::from)));
}

#[test]
fn a_response_in_the_bundle_may_be_named_with_its_version_but_serves_only_one_plan() {
    let is_priced = |references: &[&str]| {
        let response = json!({ "resourceType": "ClaimResponse", "id": "r", "total": entries(&[("benefit", 9), ("PR", 1)]) });
        let plan = |reference| json!({ "claimResponse": { "reference": reference } });
        let mut claim = claim();
        claim["insurance"] =
            references.iter().map(plan).chain([json!({ "focal": true })]).collect();
        bundled(&claim, &[(format!("{OWN}ClaimResponse/r"), response)]).unwrap().refusal.is_none()
    };
    assert_eq!(
        [&["ClaimResponse/r/_history/3"][..], &["ClaimResponse/r"; 2]].map(is_priced),
        [true, false]
    );
}

#[test]
fn a_response_in_the_bundle_keeps_the_patient_that_it_contains() {
    let is_priced = |number| {
        let (mut claim, mut response) = (containing(&["1"]), containing(&[number]));
        response = json!({
            "resourceType": "ClaimResponse", "id": "r", "total": entries(&[("benefit", 9), ("PR", 1)]),
            "patient": response["patient"], "contained": response["contained"],
        });
        claim["insurance"] =
            json!([{ "claimResponse": { "reference": "ClaimResponse/r" } }, { "focal": true }]);
        bundled(&claim, &[(format!("{OWN}ClaimResponse/r"), response)]).unwrap().refusal.is_none()
    };
    assert_eq!(["1", "2"].map(is_priced), [true, false]);
}

#[test]
fn a_coding_may_lack_its_code() {
    let words = json!({ "display": "An examination" });
    let coded = json!([words, { "system": "urn:codes", "code": "exam" }]);
    assert_eq!(
        changed("/item/0/productOrService/coding", coded).unwrap().submit.lines[0].procedure,
        "1"
    );
    let related =
        json!([{ "claim": { "reference": "Claim/1" }, "relationship": { "coding": [words] } }]);
    assert!(changed("/related", related).is_err(), "it may be a correction");
}

/// The plan has taken $2 off the whole Claim, as for sequestration, or $10 off its payment for another claim.
#[test]
fn the_items_shares_are_paid_beside_a_write_off_of_the_whole_claim() {
    let items =
        |first: &[_], second: &[_]| json!([ruling(json!(1), first), ruling(json!(4), second)]);
    let discounted = items(
        &[("benefit", 64), ("CO", 20), ("PR", 16)],
        &[("benefit", 32), ("CO", 10), ("PR", 8)],
    );
    let in_full = items(&[("benefit", 80), ("PR", 20)], &[("benefit", 40), ("PR", 10)]);
    let unshared = items(&[("benefit", 64)], &[("benefit", 32)]);
    let response = |items: &Value, own: &[_], total: &[_], paid: u32| {
        let payment = json!({ "amount": { "value": paid } });
        json!({ "item": items, "adjudication": entries(own), "total": entries(total), "payment": payment })
    };
    let cut = &[("CO", 2)];
    let cases = [
        (response(&discounted, cut, &[("benefit", 94)], 94), Some([16, 8])),
        (response(&discounted, cut, &[], 94), Some([16, 8])),
        (response(&discounted, &[], &[("CO", 30), ("PR", 24)], 86), Some([16, 8])),
        // The rest may be a deductible, but that is not said.
        (response(&discounted, cut, &[("benefit", 74)], 74), Some([16, 8])),
        (response(&unshared, cut, &[("eligible", 120), ("benefit", 94)], 94), None),
        (response(&in_full, cut, &[("benefit", 118)], 118), Some([20, 10])),
        (response(&in_full, cut, &[("benefit", 120)], 118), Some([20, 10])),
        (response(&discounted, cut, &[("benefit", 96), ("CO", 32), ("PR", 24)], 94), Some([16, 8])),
    ];
    assert_eq!(cases.each_ref().map(|it| left_after(&it.0)), cases.map(|it| it.1));
}

/// The plan has taken a deductible of $10 off the whole Claim, so $34 are left, and not the items' $24.
#[test]
fn a_share_that_only_the_total_gives_is_left_if_it_has_come_off_the_payment() {
    let items = json!([
        ruling(json!(1), &[("eligible", 80), ("benefit", 64), ("coinsurance", 16)]),
        ruling(json!(4), &[("eligible", 40), ("benefit", 32), ("coinsurance", 8)]),
    ]);
    let left = |own: &[_], total: &[_], paid: u32| {
        let (own, payment) = (entries(own), json!({ "amount": { "value": paid } }));
        left_after(
            &json!({ "item": items, "adjudication": own, "total": entries(total), "payment": payment }),
        )
    };
    let in_full = json!({
        "item": [ruling(json!(1), &[("benefit", 80), ("PR", 20)]), ruling(json!(4), &[("benefit", 40), ("PR", 10)])],
        "total": entries(&[("PR", 40)]), "payment": { "amount": { "value": 110 } },
    });
    let found = [
        left(&[("CO", 2)], &[("deductible", 10)], 84),
        left(&[], &[("CO", 30), ("deductible", 10)], 86),
        left(&[], &[("deductible", 10)], 86),
        left_after(&in_full),
    ];
    assert_eq!(found, [[26, 8], [26, 8], [26, 8], [30, 10]].map(Some));
    // All that is missing is the write-off.
    assert_eq!(left(&[("CO", 2)], &[("coinsurance", 24)], 94), Some([16, 8]));
}

/// $34 of the $120 that are eligible have not been paid. Beside the deductible, $24 may be a coinsurance or a denial.
#[test]
fn a_deductible_of_the_whole_claim_does_not_hide_the_rest_of_what_is_eligible() {
    let left = |named: &[_]| {
        let response = json!({
            "item": [ruling(json!(1), &[("benefit", 64), ("CO", 20)]), ruling(json!(4), &[("benefit", 32), ("CO", 10)])],
            "adjudication": entries(&[("deductible", 10)]),
            "total": entries(&[&[("eligible", 120), ("benefit", 86)], named].concat()),
        });
        let remainder =
            Resource::parse(after(response).to_string().as_bytes()).unwrap().remainder.unwrap();
        (remainder.cents(), remainder.doubts)
    };
    let doubt = "plan 1: $24.00 is neither paid, adjusted nor left to the patient";
    assert_eq!(left(&[]), (1_000, vec![doubt.into()]));
    assert_eq!(left(&[("memberliability", 34)]), (3_400, vec![]));
}

/// Of a secondary Claim that has a `value` put at a `pointer`.
fn verdict(pointer: &str, value: Value) -> String {
    let items = [
        ruling(json!(1), &[("benefit", 80), ("copay", 20)]),
        ruling(json!(4), &[("benefit", 50), ("noncovered", 5)]),
    ];
    let mut claim = after(json!({ "item": items, "payment": { "amount": { "value": 130 } } }));
    claim["item"][1]["unitPrice"] = Value::Null;
    let (parent, field) = pointer.rsplit_once('/').unwrap();
    claim.pointer_mut(parent).unwrap()[field] = value;
    let Bill { refusal, doubts, .. } = bill(&claim).unwrap();
    refusal.map_or_else(|| doubts.join("; "), |why| format!("refused: {why}"))
}

#[test]
fn a_field_that_is_not_listed_refuses_the_claim_by_its_path_and_an_extension_changes_nothing() {
    for (parent, path) in [
        ("", "Claim"),
        ("/item/1", "Claim.item"),
        ("/item/1/quantity", "Claim.item.quantity"),
        ("/item/0/net", "Claim.item.net"),
        ("/insurance/0", "Claim.insurance"),
        ("/contained/0", "ClaimResponse"),
        ("/contained/0/payment", "ClaimResponse.payment"),
        ("/contained/0/item/0", "ClaimResponse.item"),
        ("/contained/0/item/1/adjudication/0", "ClaimResponse.item.adjudication"),
    ] {
        let expected = format!("refused: {path}.day is not understood, and may change an amount");
        assert_eq!(verdict(&format!("{parent}/day"), json!("2015-01-01")), expected);
        assert_eq!(verdict(&format!("{parent}/extension"), json!([{ "url": "urn:any" }])), "");
    }
    let modified = json!([{ "modifierExtension": [{ "url": "urn:reversed" }] }]);
    for (pointer, value) in [("/implicitRules", json!("urn:any")), ("/item/0/detail", modified)] {
        assert!(verdict(pointer, value).starts_with("refused"), "{pointer}");
    }
}

#[test]
fn an_amount_or_a_code_that_is_not_applied_is_told() {
    let info = |list: &str, code, amount: u32| {
        let code = concept(&format!("https://www.nubc.org/CodeSystem/{list}"), code);
        json!([{ "code": code, "valueQuantity": { "value": amount } }])
    };
    let category = "/contained/0/item/1/adjudication/1/category";
    for (pointer, value, start) in [
        (category, concept("urn:other", "hra"), "an earlier plan's category `hra` may"),
        ("/contained/0/payment/amount/value", json!(150), "an earlier plan's payment above"),
        ("/item/0/unitPrice", json!({ "value": 25 }), "item 1's unitPrice"),
        ("/supportingInfo", info("ConditionCodes", "77", 0), "refused: condition code 77"),
        ("/supportingInfo", info("ValueCodes", "14", 131), "refused: value code 14"),
        ("/supportingInfo", info("ValueCodes", "12", 130), ""),
        ("/supportingInfo", info("TypeOfBill", "0110", 0), "refused: type of bill 0110"),
        ("/supportingInfo", info("TypeOfBill", "0137", 0), "refused"),
        ("/supportingInfo", info("TypeOfBill", "131", 0), ""),
        ("/supportingInfo", info("TypeOfBill", "013", 0), ""),
    ] {
        let found = verdict(pointer, value);
        assert!(
            found.starts_with(start) && found.is_empty() == start.is_empty(),
            "{start}: {found}"
        );
    }
}

#[test]
fn an_entry_has_one_meaning_however_it_is_coded() {
    let left = |field: &str, concept: Value| {
        let mut total = entries(&[("PR", 20), ("benefit", 60), ("deductible", 5)]);
        total[0][field] = concept;
        left_after(&json!({ "total": total })).unwrap()[0]
    };
    let both = json!({ "coding": [{ "code": "copay" }, { "code": "coinsurance" }] });
    assert_eq!(left("category", both), 25);
    let waived = json!({ "coding": [{ "code": "copay" }, { "code": "CO" }] });
    assert_eq!(left("category", waived), 5);
    assert_eq!(left("reason", concept(response::REASONS, "PR-100")), 5);
    assert_eq!(left("reason", concept("urn:X12ClaimAdjustmentReasonCodes", "100")), 5);
}

#[test]
fn a_share_that_is_given_twice_is_not_taken_for_a_rate_above_the_charges() {
    for again in ["copay", "coinsurance"] {
        let total = entries(&[("benefit", 120), ("copay", 30), (again, 30)]);
        assert_eq!(left_after(&json!({ "total": total })), None, "{again}");
    }
}

/// The dollars that a response leaves in all, and its doubts.
fn left_and_doubts(response: Value) -> (u32, String) {
    let mut claim = after(response);
    claim["item"][1]["unitPrice"] = Value::Null;
    let resource = Resource::parse(claim.to_string().as_bytes()).unwrap();
    let doubts = resource.findings([]).doubts.join("; ");
    (resource.remainder.unwrap().cents() / 100, doubts)
}

#[test]
fn an_unallocated_deductible_is_beside_the_other_if_the_claim_then_balances() {
    let left = |total: &[_], paid: u32| {
        let items = [
            ruling(json!(1), &[("eligible", 80), ("deductible", 10), ("benefit", 70)]),
            ruling(json!(4), &[("eligible", 40), ("benefit", 40)]),
        ];
        let payment = json!({ "amount": { "value": paid } });
        left_and_doubts(json!({ "item": items, "total": entries(total), "payment": payment }))
    };
    for (total, paid, expected) in [
        (&[("unallocdeduct", 10)][..], 100, 20),
        (&[("unallocdeduct", 10)], 110, 10),
        (&[("deductible", 10), ("unallocdeduct", 5), ("benefit", 105)], 105, 15),
        (&[("deductible", 15), ("unallocdeduct", 5), ("benefit", 105)], 105, 15),
    ] {
        assert_eq!(left(total, paid), (expected, String::new()), "{total:?}");
    }
    let (cautious, doubts) = left(&[("deductible", 10)], 100);
    assert!(cautious == 10 && doubts.starts_with("an earlier plan's payment below its benefit"));
}

#[test]
fn a_payment_above_the_bill_does_not_show_that_nothing_is_owed() {
    let doubts = |total: &[_]| {
        let items = [ruling(json!(1), &[("benefit", 110)]), ruling(json!(4), &[("benefit", 50)])];
        left_and_doubts(json!({ "item": items, "total": entries(total) })).1
    };
    assert!(doubts(&[]).starts_with("an earlier plan's payment above the bill"));
    assert!(doubts(&[("eligible", 170), ("copay", 0)]).contains("$10.00 is neither paid"));
    assert_eq!([doubts(&[("eligible", 160)]), doubts(&[("memberliability", 0)])], ["", ""]);
}

#[test]
fn a_correction_whose_time_cannot_be_read_is_refused() {
    let refusal = |is_correction: bool, field: &str, value: Value| {
        let mut claim = claim();
        claim[field] = value;
        claim["billablePeriod"] = json!({ "start": "2027-01-04" });
        if is_correction {
            let relationship = concept("urn:any", "prior");
            claim["related"] =
                json!([{ "claim": { "reference": "Claim/1" }, "relationship": relationship }]);
        }
        bill(&claim).unwrap().refusal
    };
    for time in ["01/06/2027", "20270106", "2027-01-06T09:30"] {
        assert!(refusal(true, "created", json!(time)).unwrap().starts_with("Claim.created"));
        assert!(refusal(true, "meta", json!({ "lastUpdated": time })).is_some());
        assert_eq!(refusal(false, "created", json!(time)), None);
    }
    assert!(refusal(true, "created", json!("2027-01-06")).unwrap().contains("needs a time"));
    for time in ["2027-01-06T09:30:00.1234567Z", "2027-01-06T09:30:00-05:00"] {
        assert_eq!(refusal(true, "created", json!(time)), None);
    }
}

#[test]
fn a_file_in_utf_16_is_refused_for_its_encoding() {
    let rejected = read_all("{\0}\0", &directory()).unwrap_err();
    assert!(matches!(rejected.flaw, Flaw::Encoding));
}

#[test]
fn an_undated_item_is_of_its_admission_and_of_no_other_date() {
    let period = json!({ "start": "2026-12-01", "end": "2026-12-04" });
    let info = |code| json!([{ "category": concept("urn:any", code), "timingPeriod": period }]);
    let admitted = changed("/supportingInfo", info("admissionperiod")).unwrap();
    assert_eq!(admitted.submit.lines[0].date.as_deref(), Some("2026-12-01"));
    assert_eq!((admitted.refusal, admitted.doubts), (None, vec![]));
    for (pointer, value) in [
        ("/supportingInfo", info("onset")),
        ("/supportingInfo", info("hospitalized")),
        ("/procedure", json!([{ "date": "2026-12-02" }])),
        ("/contained", json!([{ "resourceType": "Encounter", "period": period }])),
    ] {
        assert_eq!(changed(pointer, value).unwrap().submit.lines[0].date, None);
    }
}

#[test]
fn an_item_that_gives_only_its_end_begins_with_its_claim() {
    let mut claim = claim();
    claim["billablePeriod"] = json!({ "start": "2026-12-30", "end": "2027-01-02" });
    claim["item"][0]["servicedPeriod"] = json!({ "end": "2027-01-02" });
    assert_eq!(bill(&claim).unwrap().submit.lines[0].date.as_deref(), Some("2026-12-30"));
}

#[test]
fn an_item_with_two_different_dates_is_refused() {
    let mut claim = claim();
    claim["item"][0]["servicedDate"] = "2027-01-02".into();
    for (start, is_refused) in [("2026-12-30", true), ("2027-01-02T08:00:00Z", false)] {
        claim["item"][0]["servicedPeriod"] = json!({ "start": start });
        assert_eq!(bill(&claim).unwrap().refusal.is_some(), is_refused);
    }
}

#[test]
fn a_code_of_the_ub_04_counts_however_its_list_and_the_room_are_named() {
    let said = |category, system: &str, code, [field, value]: [Value; 2]| {
        let mut claim = claim();
        claim["item"][1]["productOrService"] =
            concept("https://www.nubc.org/CodeSystem/RevenueCodes", "0120");
        claim["billablePeriod"] = json!({ "start": "2026-12-01", "end": "2026-12-07" });
        claim["supportingInfo"] = json!([{
            "category": concept("urn:any", category),
            "code": concept(system, code),
            field.as_str().unwrap(): value,
        }]);
        let bill = bill(&claim).unwrap();
        (bill.refusal.is_some(), bill.doubts.len())
    };
    let days = |count| [json!("valueQuantity"), json!({ "value": count })];
    let nubc = |list| format!("https://www.nubc.org/CodeSystem/{list}");
    let leave = [json!("timingPeriod"), json!({ "start": "2026-12-02", "end": "2026-12-03" })];
    assert_eq!(said("info", &nubc("ValueCodes"), "80", days(6)), (false, 0));
    assert_eq!(said("info", &nubc("ValueCodes"), "80", days(5)), (true, 1));
    assert_eq!(said("info", &nubc("ValueCodes"), "80", days(0)), (false, 1));
    assert_eq!(said("value-code", "urn:ours", "80", days(5)), (true, 1));
    assert_eq!(said("info", "urn:oid:2.16.840.1.113883.6.301.6", "80", days(5)), (true, 1));
    assert_eq!(
        said("info", &nubc("ValueCodes"), "14", [json!("valueString"), json!("90")]),
        (false, 1)
    );
    assert_eq!(said("info", &nubc("OccurrenceSpanCodes"), "74", leave), (true, 1));
}
