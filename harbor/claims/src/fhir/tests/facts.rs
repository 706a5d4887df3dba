//! A Claim has one purpose, one of each party, and one procedure and one set of days for each item.

use super::*;
use crate::documents::shown::Shown;

const CPT: &str = "http://www.ama-assn.org/go/cpt";
const REVENUE: &str = "https://www.nubc.org/CodeSystem/RevenueCodes";
const BILL_TYPES: &str = "https://www.nubc.org/CodeSystem/TypeOfBill";

fn with(mut claim: Value, fields: Value) -> Value {
    claim.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    claim
}

/// Whether it is refused. Had an earlier release stored it, it could still be priced.
#[track_caller]
fn is_refused(bill: Result<Bill, Flaw>) -> bool {
    let bill = bill.unwrap();
    assert_eq!(Shown::read(&bill.submit.draft()).unwrap().flaw, None);
    bill.refusal.is_some()
}

fn timed() -> Value {
    with(claim(), json!({ "created": "2027-01-06T09:30:00Z" }))
}

fn related(codes: &[&str]) -> Value {
    let coding = Value::from_iter(codes.iter().map(|code| json!({ "code": code })));
    json!([{ "claim": { "reference": "Claim/1" }, "relationship": { "coding": coding } }])
}

#[test]
fn a_type_of_bill_counts_wherever_it_is_given() {
    let told =
        |code| json!([{ "category": concept("urn:any", "typeofbill"), "valueString": code }]);
    for (code, expected) in [("0131", false), ("0138", true), ("137", true), ("0130", true)] {
        for (pointer, value) in [
            ("/subType", concept(BILL_TYPES, code)),
            ("/subType", concept("urn:ours", &format!("{code:0>4}"))),
            ("/type", concept(BILL_TYPES, code)),
            ("/supportingInfo", told(code)),
        ] {
            assert_eq!(is_refused(changed(pointer, value)), expected, "{pointer} {code}");
        }
    }
    for (own, expected) in [("emergency", false), ("100", false), ("137", true), ("138", true)] {
        assert_eq!(is_refused(changed("/subType", concept("urn:ours", own))), expected, "{own}");
    }
    let fields = json!({ "subType": concept(BILL_TYPES, "0137"), "related": related(&["prior"]) });
    let correction = with(timed(), fields);
    assert!(!is_refused(bill(&correction)));
    assert!(is_refused(bill(&with(correction, json!({ "supportingInfo": told("0131") })))));
}

#[test]
fn a_late_charge_or_a_later_interim_bill_does_not_replace_the_bill_before_it() {
    for code in ["0135", "0113", "0114"] {
        let refused = |relationship| {
            let fields = json!({ "subType": concept(BILL_TYPES, code), "related": related(&[relationship]) });
            is_refused(bill(&with(timed(), fields)))
        };
        assert_eq!(["prior", "associated"].map(refused), [true, false], "{code}");
    }
}

#[test]
fn a_relationship_must_be_one_that_is_understood_and_test_data_is_not_billed() {
    let refused = |codes| is_refused(bill(&with(timed(), json!({ "related": related(codes) }))));
    assert_eq!([&["prior"][..], &["associated"], &["ours", "replaces"]].map(refused), [false; 3]);
    assert_eq!(
        [&["Prior"][..], &["replacement"], &["prior", "associated"]].map(refused),
        [true; 3]
    );
    assert!(is_refused(changed("/meta", json!({ "security": [{ "code": "HTEST" }] }))));
}

#[test]
fn the_focal_coverage_must_agree_with_its_claim_whether_contained_or_bundled() {
    let named = |system, value| json!({ "identifier": { "system": system, "value": value } });
    let (own, employer) = (named("urn:payers", "77"), json!({ "reference": "Organization/9" }));
    for (fields, expected) in [
        (json!({ "payor": [own], "beneficiary": { "reference": "Patient/1" }, "order": 1 }), false),
        (json!({ "payor": [employer, own], "subscriber": named("urn:mrn", "2") }), false),
        (
            json!({ "payor": [{ "display": "Mutual" }], "beneficiary": named("urn:its", "Z") }),
            false,
        ),
        (json!({ "payor": [named("urn:ledgerline:member", "m1")] }), true),
        (json!({ "payor": [named("urn:payers", "78")] }), true),
        (json!({ "beneficiary": named("urn:mrn", "2") }), true),
        (json!({ "beneficiary": { "reference": "Patient/2" } }), true),
        (json!({ "order": 2 }), true),
    ] {
        let coverage = with(json!({ "resourceType": "Coverage", "id": "c" }), fields);
        let under = |reference| {
            let plan = json!({ "focal": true, "coverage": { "reference": reference } });
            with(claim(), json!({ "insurance": [plan] }))
        };
        let contained = bill(&with(under("#c"), json!({ "contained": [coverage] })));
        let beside =
            bundled(&under("Coverage/c"), &[(format!("{OWN}Coverage/c"), coverage.clone())]);
        assert_eq!([contained, beside].map(is_refused), [expected; 2], "{coverage}");
        let twice = |fields| {
            let both = [with(coverage.clone(), fields), coverage.clone()];
            is_refused(bundled(
                &under("Coverage/c"),
                &both.map(|it| (format!("{OWN}Coverage/c"), it)),
            ))
        };
        assert_eq!([json!({}), json!({ "order": 3 })].map(twice), [expected, true]);
    }
}

#[test]
fn a_plan_is_not_its_own_secondary_and_a_visit_is_the_patients_own() {
    let refused = |first: &str| {
        let mut claim = after(json!({ "total": entries(&[("benefit", 100), ("PR", 50)]) }));
        claim["insurance"][0]["coverage"] = json!({ "reference": first });
        claim["insurance"][1]["coverage"] = json!({ "reference": "Coverage/2" });
        is_refused(bill(&claim))
    };
    assert_eq!(["Coverage/1", "Coverage/2"].map(refused), [false, true]);
    let refused = |subject: &str| {
        let visit =
            json!({ "resourceType": "Encounter", "id": "e", "subject": { "reference": subject } });
        let mut claim = with(claim(), json!({ "contained": [visit] }));
        claim["item"][0]["encounter"] = json!([{ "reference": "#e" }]);
        is_refused(bill(&claim))
    };
    assert_eq!(["Patient/1", "Patient/2"].map(refused), [false, true]);
}

#[test]
fn an_items_codes_give_one_procedure_in_any_order() {
    for (field, mut codes, expected) in [
        ("productOrService", vec![(CPT, "73721"), (CPT, "80053")], None),
        ("productOrService", vec![(CPT, "73721"), (CPT, "73721")], Some("73721")),
        (
            "productOrService",
            vec![(CPT, "73721"), (REVENUE, "0610"), ("urn:ours", "9")],
            Some("73721"),
        ),
        ("productOrService", vec![(CPT, "73721"), ("urn:codes", "exam")], Some("1")),
        ("revenue", vec![("urn:departments", "0120")], None),
        ("revenue", vec![("urn:departments", "0120"), (REVENUE, "0610")], Some("0610")),
        ("revenue", vec![(REVENUE, "0120"), (REVENUE, "0200")], None),
        ("revenue", vec![("urn:codes", "exam")], Some("1")),
    ] {
        for _ in 0..2 {
            codes.reverse();
            let mut claim = claim();
            let coding =
                codes.iter().map(|(system, code)| json!({ "system": system, "code": code }));
            claim["item"][0]["productOrService"] = json!({ "text": "A service" });
            claim["item"][0][field] = json!({ "coding": Value::from_iter(coding) });
            let Bill { refusal, submit, .. } = bill(&claim).unwrap();
            assert_eq!(
                refusal.is_none().then_some(&*submit.lines[0].procedure),
                expected,
                "{codes:?}"
            );
        }
    }
}

/// For two days of a room.
fn stay(fields: Value) -> Value {
    let item = json!({
        "sequence": 1, "productOrService": concept(REVENUE, "0120"), "quantity": { "value": 2 },
        "net": { "value": 9 }, "encounter": [{ "reference": "#e" }, { "reference": "Encounter/e" }],
    });
    with(with(claim(), json!({ "item": [item], "total": null })), fields)
}

fn january(first: u8, last: u8) -> Value {
    json!({ "start": format!("2027-01-{first:02}"), "end": format!("2027-01-{last:02}") })
}

/// The days by which the insurer prices the first line.
#[track_caller]
fn days(bill: Result<Bill, Flaw>) -> Value {
    let bill = bill.unwrap();
    let claim = bill.submit.draft();
    assert_eq!((bill.refusal, claim.doubts()), (None, vec![]));
    let (first, last) = Shown::read(&claim).unwrap().days[0].unwrap();
    json!({ "start": first, "end": last })
}

#[test]
fn a_room_lies_within_the_admission_wherever_that_is_given() {
    let told =
        |code, period| json!([{ "category": concept("urn:any", code), "timingPeriod": period }]);
    let billed = |fields| with(stay(json!({ "billablePeriod": january(7, 12) })), fields);
    for (period, is_too_short) in [(january(10, 12), false), (january(11, 12), true)] {
        let visit = json!({ "resourceType": "Encounter", "id": "e", "class": { "code": "IMP" }, "period": period });
        for bill in [
            bill(&billed(json!({ "supportingInfo": told("admissionperiod", period.clone()) }))),
            bill(&billed(json!({ "supportingInfo": told("hospitalized", period.clone()) }))),
            bill(&billed(json!({ "contained": [visit] }))),
            bundled(&billed(json!({})), &[(format!("{OWN}Encounter/e"), visit)]),
        ] {
            match is_too_short {
                true => assert!(is_refused(bill)),
                false => assert_eq!(days(bill), january(10, 11)),
            }
        }
    }
    // The stay before, from which the patient has been transferred, says nothing of this one.
    let before = told("hospitalized", january(3, 10));
    let fields = json!({ "billablePeriod": january(10, 12), "supportingInfo": before });
    assert_eq!(days(bill(&stay(fields))), january(10, 11));
}

#[test]
fn a_rooms_days_are_counted_under_any_code_and_need_a_start() {
    let mut own = stay(json!({ "billablePeriod": { "start": "2027-01-10" } }));
    own["item"][0]["productOrService"] = concept("urn:codes", "ward");
    let mut directory = directory();
    directory.procedures.insert("urn:codes|ward".into(), "0120".into());
    assert_eq!(
        days(read(&own.to_string(), &directory).map(|mut it| it.remove(0))),
        january(10, 11)
    );
    assert!(is_refused(bill(&stay(json!({ "billablePeriod": { "end": "2027-01-12" } })))));
}

#[test]
fn an_items_count_and_charge_must_agree_with_what_else_it_says() {
    let refused =
        |unit| is_refused(changed("/item/0/quantity", json!({ "value": 30, "unit": unit })));
    assert_eq!(["{minutes}", "mg/mL", "{visits}", "n/a"].map(refused), [true, true, false, false]);
    let parts = |last| json!([{ "net": { "value": 100 } }, { "net": { "value": last } }]);
    for (pointer, value, doubts) in [
        ("/item/0/factor", json!(0), 1),
        ("/item/0/factor", json!(0.5), 0),
        ("/item/0/detail", parts(5.0), 1),
        ("/item/0/detail", parts(35.57), 0),
        ("/item/0/detail", json!([{ "net": { "value": 1 } }, { "sequence": 2 }]), 0),
    ] {
        assert_eq!(changed(pointer, value.clone()).unwrap().doubts.len(), doubts, "{value}");
    }
}
