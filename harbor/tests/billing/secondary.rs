//! Claims that another plan has ruled on first.

use ledgerline_client::{Options, Transaction};
use ledgerline_harbor::{ClaimId, Operation, Void};
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, resource};
use crate::common::PATIENCE;
use crate::common::tools::{repository, succeed, tool};

#[test]
fn secondary_a_fhir_claim_is_not_paid_in_full_by_both_plans() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W1001 --as m1");
    desk.settle(&desk.bill("fhir", resource("A", 1200)));
    assert_eq!(desk.balance(), 120_000);

    let mut second = resource("A-2", 1200);
    second["insurer"] = json!({ "reference": "Organization/3" });
    second["contained"] = json!([{
        "resourceType": "ClaimResponse", "id": "first",
        "payment": { "amount": { "value": 1200, "currency": "USD" } },
    }]);
    second["insurance"] = json!([
        { "sequence": 1, "focal": false, "coverage": { "reference": "Coverage/1" },
          "claimResponse": { "reference": "#first" } },
        { "sequence": 2, "focal": true, "coverage": { "reference": "Coverage/2" } },
    ]);
    for result in desk.submit("fhir", second) {
        let claim = result["claim"].as_str().unwrap();
        desk.run(&format!("fhir adjudicate {claim} --as m1"));
        desk.run(&format!("fhir pay {claim} --as m1"));
    }
    assert_eq!(desk.balance(), 120_000, "a bill of $1,200 has been paid twice");
}

/// The first plan allowed $1,000 of $1,850 and paid $800, so the patient owes $200.
#[test]
fn secondary_an_837_is_paid_no_more_than_the_first_plan_left_to_the_patient() {
    let desk = Desk::open();
    let claim = "CLM*A*1850***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*800~AMT*EAF*200~OI***Y***Y~\
        NM1*IL*1*LOVELL*ADA****MI*Z9~NM1*PR*2*ANOTHER PLAN*****PI*99999~\
        LX*1~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270104~\
        SVD*99999*800*HC:73721**1~CAS*CO*45*850~CAS*PR*2*200~DTP*573*D8*20270105";
    desk.settle(&desk.bill("x12", file("B1", &[claim]).replace("SBR*P*18*G", "SBR*S*18*G")));
    assert_eq!(desk.balance(), 20_000, "it has also paid what the hospital had written off");
}

fn with_a_second_plan() -> Desk {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=2000 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W1001 --as m1");
    desk
}

/// A Claim for $1,850 to `m1`, which refers to the first plan's ClaimResponse as `reference`.
fn to_the_second_plan(identifier: &str, reference: &str) -> Value {
    let mut claim = resource(identifier, 1850);
    claim["patient"] =
        json!({ "identifier": { "system": "urn:ledgerline:patient", "value": "r0/W1001" } });
    claim["insurer"] = json!({ "reference": "Organization/3" });
    claim["insurance"] = json!([
        { "sequence": 2, "focal": true },
        { "sequence": 1, "focal": false, "claimResponse": { "reference": reference } },
    ]);
    claim
}

#[test]
fn a_secondary_fhir_claim_is_paid_what_the_first_plans_response_leaves_to_the_patient() {
    let desk = with_a_second_plan();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let first = desk.bill("fhir", resource("A", 1850));
    desk.settle(&first);
    assert_eq!(desk.balance(), 96_000);

    let response: Value = serde_json::from_str(&desk.said(&format!("fhir show {first}"))).unwrap();
    let entries = json!([
        { "fullUrl": "urn:uuid:1", "resource": response },
        { "resource": to_the_second_plan("A-2", "urn:uuid:1") },
    ]);
    let second = desk.bill("fhir", json!({ "resourceType": "Bundle", "entry": entries }));
    desk.said(&format!("fhir adjudicate {second} --as m1"));
    desk.said(&format!("fhir pay {second} --as m1"));
    assert_eq!(desk.balance(), 120_000, "the rest was written off under the first contract");
    let found = desk.gateway("m1").get("/fhir/Claim");
    assert_eq!(found["entry"][0]["resource"]["insurance"][0]["sequence"], 2);
}

#[test]
fn a_secondary_claim_that_does_not_say_what_was_paid_can_be_denied_but_not_priced() {
    let desk = with_a_second_plan();
    let fhir = to_the_second_plan("A", "ClaimResponse/elsewhere");
    assert!(desk.submit("fhir", &fhir).iter().all(|it| it["result"] == "rejected"));

    let x12 = "NM1*85*2*H*****XX*1234567893~SBR*S~NM1*IL*1*LOVELL*ADA****MI*W1001~\
        NM1*PR*2*P*****PI*70000~CLM*A*1850***11:B:1~LX*1~SV1*HC:73721*1850*UN*1~";
    let unreadable = x12.replace("SBR*S", "SBR*P").replace("LX*1", "SBR*P~AMT*D*1,200~LX*1");
    for (id, document) in [fhir.to_string(), x12.into(), unreadable].iter().enumerate() {
        let claim = CLAIM.replace("m0/1", &format!("m1/{id}"));
        desk.said(&format!("claim submit {claim} --line 73721=1850 --document {document} --as m7"));
        let ruled = desk.run(&format!("claim adjudicate {claim} --as m1"));
        assert!(!ruled.status.success(), "{document}");
        desk.said(&format!("claim deny {claim} CO-16 --as m1"));
    }
}

#[test]
fn what_is_left_of_a_line_goes_to_that_line() {
    let desk = Desk::open();
    // The first plan has left $50 of the visit, and $200 of an injection that the second does not cover.
    let claim = "CLM*A*1600***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*1100~OI***Y***Y~\
        NM1*IL*1*LOVELL*ADA****MI*Z9~NM1*PR*2*ANOTHER PLAN*****PI*99999~\
        LX*1~SV1*HC:73721*1200*UN*1***1~SVD*99999*1000*HC:73721**1~CAS*CO*45*200~\
        LX*2~SV1*HC:99213*150*UN*1***1~SVD*99999*100*HC:99213**1~CAS*PR*2*50~\
        LX*3~SV1*HC:J1100*250*UN*1***1~SVD*99999*0*HC:J1100**1~CAS*CO*45*50~CAS*PR*1*200";
    let claim = desk.bill("x12", file("B1", &[claim]).replace("SBR*P*18*G", "SBR*S*18*G"));
    desk.settle(&claim);
    let owed = |line: usize| desk.latest(&claim)["lines"][line]["insurer_owes_cents"].clone();
    assert_eq!([0, 1, 2].map(owed), [0, 5_000, 0]);
}

#[test]
fn a_correction_that_leaves_out_the_first_plan_is_not_paid_in_full() {
    let desk = Desk::open();
    let claim = "CLM*A*1850***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*800~AMT*EAF*200~\
        LX*1~SV1*HC:73721*1850*UN*1***1";
    let claim = desk.bill("x12", file("B1", &[claim]).replace("SBR*P*18*G", "SBR*S*18*G"));
    desk.said(&format!(
        "claim correct {claim} 2 --line 73721:LT=1850 --after outside --left 200 --as m7"
    ));
    let again = "claim correct claim/r0/W1001/m7/m0/2 1 --line 73721:RT=1850 --as m7";
    desk.refuses(again, "must say what");
    desk.settle("claim/r0/W1001/m7/m0/2");
    assert_eq!(desk.balance(), 20_000);
}

/// Each document shows $1,850, and the claim bills $1,800.
#[test]
fn a_correction_by_hand_is_priced_after_a_faulty_document_only_if_that_showed_no_other_plan() {
    let desk = Desk::open();
    let x12 = |place: &str, plans: &str| {
        format!(
            "NM1*85*2*H*****XX*1234567893~SBR*{place}~NM1*IL*1*LOVELL*ADA****MI*W1001~\
             NM1*PR*2*P*****PI*60054~CLM*A*1850***11:B:1~{plans}LX*1~SV1*HC:73721*1850*UN*1~"
        )
    };
    let first = "SBR*P~AMT*D*800~AMT*EAF*200~";
    let fhir = to_the_second_plan("A", "ClaimResponse/elsewhere").to_string();
    let primary = resource("A", 1850).to_string();
    let documents = [x12("S", first), x12("S", ""), x12("P", first), fhir, x12("P", ""), primary];
    let is_priced = |(document, id): (String, u8)| {
        let claim = |id| CLAIM.replace("m0/1", &format!("m0/{id}"));
        let (faulty, next) = (claim(id), id + 10);
        desk.said(&format!(
            "claim submit {faulty} --line 73721=1800 --document {document} --as m7"
        ));
        desk.said(&format!("claim correct {faulty} {next} --line 73721=1850 --as m7"));
        desk.run(&format!("claim adjudicate {}", claim(next))).status.success()
    };
    let priced = Vec::from_iter(documents.into_iter().zip(1..).map(is_priced));
    assert_eq!(priced, [false, false, false, false, true, true]);
}

/// Each is of a bill for $1,850, of which the first plan has paid $800 and left $200.
#[test]
fn a_write_off_is_not_paid_however_the_earlier_responses_put_it() {
    let desk = with_a_second_plan();
    let response = |id: &str, amounts: &[(&str, u32)]| {
        let entry = |(code, value): &(&str, u32)| json!({ "category": { "coding": [{ "code": code }] }, "amount": { "value": value } });
        let items = json!([{ "itemSequence": 1, "adjudication": Value::from_iter(amounts.iter().map(entry)) }]);
        json!({ "resourceType": "ClaimResponse", "id": id, "item": items })
    };
    let first = |amounts: &[_]| response("first", &[&[("benefit", 800)], amounts].concat());
    let nothing = response("second", &[("eligible", 1850), ("benefit", 0), ("deductible", 1850)]);
    let cases = [
        vec![first(&[("deductible", 150), ("copay", 50)])],
        vec![first(&[("discount", 850), ("memberliability", 200)])],
        vec![first(&[("eligible", 1000), ("copay", 200)]), nothing],
        vec![first(&[("eligible", 1850), ("discount", 850), ("copay", 200)])],
    ];
    for (responses, count) in cases.into_iter().zip(1..) {
        let mut claim = resource(&format!("A{count}"), 1850);
        claim["item"][0]["servicedDate"] = format!("2027-01-0{count}").into();
        let plan = |it: &Value| json!({ "claimResponse": { "reference": format!("#{}", it["id"].as_str().unwrap()) } });
        claim["insurance"] = responses.iter().map(plan).chain([json!({ "focal": true })]).collect();
        claim["contained"] = responses.into();
        let claim = desk.bill("fhir", claim);
        desk.review(&claim);
        desk.settle(&claim);
        assert_eq!(desk.balance(), count * 20_000);
    }
    assert_eq!(desk.holds(), 2);
}

#[test]
fn a_claim_that_cannot_be_priced_stops_no_other_in_its_file_or_its_batch() {
    let desk = with_a_second_plan();
    let (mut minutes, mut for_another) = (resource("M", 60), resource("P", 60));
    minutes["item"][0]["quantity"] = json!({ "value": 60, "code": "min" });
    for_another["payee"] = json!({ "type": { "coding": [{ "code": "subscriber" }] } });
    let refused = [to_the_second_plan("S", "ClaimResponse/elsewhere"), minutes, for_another];
    let and = |good| refused.clone().into_iter().chain([resource(good, 100)]);
    assert_eq!(desk.submit("fhir", String::from_iter(and("A").map(|it| it.to_string()))).len(), 1);

    let entry = |it| json!({ "request": { "method": "POST", "url": "Claim" }, "resource": it });
    let entries = Value::from_iter(and("B").map(entry));
    let batch = json!({ "resourceType": "Bundle", "type": "batch", "entry": entries });
    let answer = desk.gateway("m7").post("/fhir", &batch);
    let statuses = [0, 1, 2, 3].map(|place| &answer["entry"][place]["response"]["status"]);
    assert_eq!(statuses, ["400", "400", "400", "201 Created"], "{answer}");
}

fn adjudication(amounts: &[(&str, u32)]) -> Value {
    let entry = |(code, value): &(&str, u32)| {
        let mut coding = json!({ "code": code });
        if code.len() == 2 {
            coding["system"] = "https://x12.org/codes/claim-adjustment-group-codes".into();
        }
        json!({ "category": { "coding": [coding] }, "amount": { "value": value } })
    };
    amounts.iter().map(entry).collect()
}

fn items(all: &[&[(&str, u32)]]) -> Value {
    let item =
        |(it, at): (&&[_], u8)| json!({ "itemSequence": at, "adjudication": adjudication(it) });
    all.iter().zip(1..).map(item).collect()
}

/// A Claim for a scan of $1,850 and a visit of $150, on which the first plan has given this `response`.
fn after(identifier: &str, mut response: Value) -> Value {
    let mut claim = resource(identifier, 1850);
    let mut visit = resource("", 150)["item"][0].to_string().replace("73721", "99213");
    visit = visit.replace(r#""sequence":1"#, r#""sequence":2"#);
    claim["item"].as_array_mut().unwrap().push(visit.parse().unwrap());
    (response["resourceType"], response["id"]) = ("ClaimResponse".into(), "first".into());
    claim["contained"] = json!([response]);
    claim["insurance"] = json!([{ "claimResponse": { "reference": "#first" } }, { "focal": true }]);
    claim
}

/// In each, the first plan has paid $800 of the scan and left $200, and has left nothing of the visit.
#[test]
fn a_write_off_is_not_paid_wherever_in_its_response_the_first_plan_puts_the_amounts() {
    let desk = Desk::open();
    let (paid, visit) = (("benefit", 800), &[("benefit", 100)][..]);
    let payment = json!({ "amount": { "value": 900 } });
    let rebundled = json!([{ "itemSequence": [1], "adjudication": adjudication(&[paid, ("eligible", 1000), ("copay", 200)]) }]);
    let responses = [
        json!({ "item": items(&[&[paid, ("memberliability", 200)], visit]) }),
        json!({ "item": items(&[&[paid, ("eligible", 1000), ("copay", 200)], &[("benefit", 0)]]) }),
        json!({ "item": items(&[&[paid, ("CO", 850), ("PR", 200)], visit]) }),
        json!({ "item": items(&[&[paid, ("CO", 850), ("copay", 200)], &[("benefit", 100), ("CO", 50)]]) }),
        json!({ "total": adjudication(&[("eligible", 2000), ("discount", 900), ("benefit", 900), ("copay", 200)]) }),
        json!({ "adjudication": adjudication(&[("memberliability", 200)]), "payment": payment }),
        json!({ "item": items(&[&[("benefit", 0)], visit]), "addItem": rebundled }),
    ];
    let owed = |(response, number): (Value, u8)| {
        let claim = desk.bill("fhir", after(&format!("A{number}"), response));
        desk.review(&claim);
        desk.settle(&claim);
        desk.latest(&claim)["payment"]["cents"].clone()
    };
    assert_eq!(Vec::from_iter(responses.into_iter().zip(1..).map(owed)), [20_000; 7]);
    assert_eq!(desk.holds(), 5);
}

#[test]
fn a_response_to_a_bill_with_other_items_says_nothing_of_what_is_left() {
    let desk = Desk::open();
    let shares = [&[("benefit", 800), ("PR", 200)][..], &[("benefit", 100), ("PR", 50)]];
    let mut claim = after("A", json!({ "item": items(&shares) }));
    claim["item"].as_array_mut().unwrap().pop();
    assert_eq!(desk.submit("fhir", claim), [Value::Null; 0], "the visit's $50 would be paid");
}

/// In each, the first plan has left $200 of the scan.
#[test]
fn an_items_write_off_or_payment_is_not_paid_because_of_what_another_item_says() {
    let desk = Desk::open();
    let discounted = &[("eligible", 1850), ("discount", 850), ("benefit", 800), ("copay", 200)][..];
    let totals = adjudication(&[("eligible", 2000), ("benefit", 900)]);
    let responses = [
        json!({ "item": items(&[discounted, &[("eligible", 100), ("benefit", 100)]]) }),
        // The visit is the patient's to pay, and this plan denies it too.
        json!({ "item": items(&[discounted, &[("eligible", 150), ("benefit", 0), ("deductible", 150)]]) }),
        // The payment is less what an earlier claim was overpaid by.
        json!({
            "item": items(&[&[("benefit", 800), ("CO", 850), ("PR", 200)], &[("CO", 150)]]),
            "payment": { "amount": { "value": 500 }, "adjustment": { "value": 300 } },
        }),
        json!({ "item": items(&[&[("benefit", 800), ("PR", 200)], &[("benefit", 100), ("CO", 50)]]), "total": totals }),
        json!({ "total": totals, "adjudication": adjudication(&[("memberliability", 200)]) }),
        json!({ "item": items(&[discounted, &[("benefit", 100)]]) }),
        // A deductible for the whole stay, which is of no one item.
        json!({
            "item": items(&[&[("eligible", 1000), ("benefit", 1000)], &[("benefit", 0), ("PR", 0)]]),
            "adjudication": adjudication(&[("PR", 200)]),
        }),
    ];
    let owed = |(response, number): (Value, u8)| {
        let claim = desk.bill("fhir", after(&format!("A{number}"), response));
        if number == 2 {
            desk.review(&format!("{claim} --deny 2=CO-96"));
        } else {
            desk.review(&claim);
        }
        desk.settle(&claim);
        desk.latest(&claim)["payment"]["cents"].clone()
    };
    assert_eq!(Vec::from_iter(responses.into_iter().zip(1..).map(owed)), [20_000; 7]);
    assert_eq!(desk.holds(), 3);
}

/// The first plan has left $200 of the scan, and all $150 of a visit that this plan denies.
#[test]
fn what_is_left_of_a_denied_line_is_not_paid_on_another_lines_write_off() {
    let desk = Desk::open();
    let x12 = |batch: &str, order: &str, plans: &str, [scan, visit]: [&str; 2]| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*800~NM1*PR*2*ONE*****PI*1~{plans}\
             LX*1~SV1*HC:73721*1850*UN*1***1~SVD*1*800*HC:73721**1~CAS*CO*45*850~CAS*PR*2*200~{scan}\
             LX*2~SV1*HC:99213*150*UN*1***1~{visit}SVD*1*0*HC:99213**1~CAS*PR*1*150"
        );
        file(batch, &[&claim]).replace("SBR*P*18*G", &format!("SBR*{order}*18*G"))
    };
    let second = "SBR*S*18*******CI~AMT*D*0~NM1*PR*2*TWO*****PI*2~";
    let turned_away =
        ["SVD*2*0*HC:73721**1~CAS*PR*204*1850~", "SVD*2*0*HC:99213**1~CAS*PR*204*150~"];

    let first = items(&[&[("benefit", 800), ("PR", 200)], &[("benefit", 0), ("PR", 150)]]);
    let mut fhir = after("F", json!({ "item": first }));
    let nothing = items(&[&[("benefit", 0), ("PR", 1850)], &[("benefit", 0), ("PR", 150)]]);
    let response = json!({ "resourceType": "ClaimResponse", "id": "second", "item": nothing });
    fhir["contained"].as_array_mut().unwrap().push(response);
    let plan = json!({ "claimResponse": { "reference": "#second" } });
    fhir["insurance"].as_array_mut().unwrap().insert(1, plan);

    let claims = [
        desk.bill("x12", x12("B1", "S", "", ["AMT*EAF*1050~", ""])),
        desk.bill("x12", x12("B2", "T", second, turned_away)),
        desk.bill("fhir", fhir),
    ];
    let owed = claims.map(|claim| {
        desk.review(&format!("{claim} --deny 2=CO-96"));
        desk.latest(&claim)["lines"][0]["insurer_owes_cents"].clone()
    });
    assert_eq!(owed, [20_000; 3]);
    let silent = desk.submit("x12", x12("B3", "T", second, ["", ""]));
    assert!(silent[0]["reason"].to_string().contains("plan 2: it does not say"), "{silent:?}");
    assert_eq!(desk.holds(), 3);
}

/// The first plan has left $150 of the visit, which the second settles. The second says that the patient owes
/// $150 of the scan, of which the first had left $100 or nothing.
#[test]
fn what_a_later_plan_adds_to_a_lines_share_is_not_paid_as_the_share_of_no_line() {
    let desk = Desk::open();
    let owed = |(batch, own, scan): (&str, &str, &str)| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~{own}AMT*D*800~NM1*PR*2*ONE*****PI*1~\
             SBR*S*18*******CI~AMT*D*20~NM1*PR*2*TWO*****PI*2~\
             LX*1~SV1*HC:73721*1850*UN*1***1~SVD*1*800*HC:73721**1~{scan}~\
             SVD*2*0*HC:73721**1~CAS*PR*1*150~CAS*OA*23*1700~\
             LX*2~SV1*HC:99213*150*UN*1***1~SVD*1*0*HC:99213**1~CAS*PR*1*150~\
             SVD*2*20*HC:99213**1~CAS*CO*45*130"
        );
        let claim = desk.bill("x12", file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*T*18*G"));
        desk.review(&claim);
        let lines = desk.latest(&claim)["lines"].clone();
        [0, 1].map(|line| lines[line]["insurer_owes_cents"].as_u64().unwrap())
    };
    let claims = [
        ("B1", "", "CAS*CO*45*950~CAS*PR*2*100"),
        ("B2", "", "CAS*CO*45*1050"),
        // A deductible for the whole claim may be of any line.
        ("B3", "CAS*PR*1*100~", "CAS*CO*45*900~CAS*PR*2*50"),
    ];
    assert_eq!(claims.map(owed), [[10_000, 0], [0, 0], [15_000, 0]]);
    assert_eq!(desk.holds(), 2);
}

/// The first plan leaves $350 and gives no share of the visit, which this plan denies. The scan has room for $200.
#[test]
fn what_is_left_of_no_one_line_is_not_paid_on_a_lines_write_off() {
    let desk = Desk::open();
    let x12 = |batch: &str, own: &str, share: &str| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~{own}~AMT*EAF*350~\
             LX*1~SV1*HC:73721*1850*UN*1***1~SVD*1*800*HC:73721**1~CAS*CO*45*850~{share}\
             LX*2~SV1*HC:99213*150*UN*1***1"
        );
        desk.bill("x12", file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G"))
    };
    let response = json!({
        "item": items(&[&[("benefit", 800), ("CO", 850), ("PR", 200)], &[("benefit", 0)]]),
        "total": adjudication(&[("PR", 350)]),
    });
    let claims = [
        x12("B1", "AMT*D*800", "CAS*PR*2*200~"),
        x12("B2", "AMT*D*800", ""),
        desk.bill("fhir", after("F", response)),
        // A deductible for the whole claim has come off the scan's payment.
        x12("B3", "CAS*PR*1*150~AMT*D*650", "CAS*PR*2*200~"),
    ];
    let owed = claims.map(|claim| {
        desk.said(&format!("claim adjudicate {claim} --deny 2=CO-96"));
        desk.latest(&claim)["lines"][0]["insurer_owes_cents"].clone()
    });
    assert_eq!(owed, [20_000, 20_000, 20_000, 35_000]);
}

/// Each has the dollars that are left of the scan. The rest is of the visit, which this plan denies.
#[test]
fn a_line_is_paid_what_the_plans_have_left_of_it_whether_or_not_they_show_a_write_off() {
    let desk = Desk::open();
    let x12 = |batch: &str, order: &str, plans: &str, [scan, visit]: [&str; 2]| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~{plans}~\
             LX*1~SV1*HC:73721*1850*UN*1***1~{scan}~LX*2~SV1*HC:99213*150*UN*1***1{visit}"
        );
        desk.bill("x12", file(batch, &[&claim]).replace("SBR*P*18*G", &format!("SBR*{order}*18*G")))
    };
    let alone = |batch, own, scan| x12(batch, "S", own, [scan, ""]);
    let first = "SVD*1*800~CAS*CO*45*850~CAS*PR*2*200";
    let two = "AMT*D*800~NM1*PR*2*ONE*****PI*1~SBR*S*18*******CI~AMT*D*150~NM1*PR*2*TWO*****PI*2";
    let settled = format!("{first}~SVD*2*150~CAS*CO*45*50~CAS*OA*23*1650");
    let fhir = |name, scan: &[_]| {
        let (item, total) = (items(&[scan, &[("benefit", 0)]]), adjudication(&[("PR", 350)]));
        desk.bill("fhir", after(name, json!({ "item": item, "total": total })))
    };
    let stay = json!({
        "item": items(&[&[("benefit", 1000), ("CO", 850)], &[("benefit", 0), ("CO", 150)]]),
        "adjudication": adjudication(&[("PR", 200)]), "payment": { "amount": { "value": 800 } },
    });
    let bundled =
        ["SVD*1*800~CAS*OA*94*-150~CAS*CO*45*1000~CAS*PR*2*200", "~SVD*1*0~CAS*OA*97*150"];
    let cases = [
        (alone("B1", "AMT*D*1650~AMT*EAF*350", "SVD*1*1650~CAS*PR*2*200"), 200),
        (alone("B2", "AMT*D*1650~AMT*EAF*350", "SVD*1*1650"), 200),
        (alone("B3", "AMT*D*800~AMT*EAF*350", "SVD*1*800~CAS*PI*45*850~CAS*PR*2*200"), 200),
        // What is left of the whole claim has come off no line's payment.
        (alone("B4", "CAS*PR*1*150~AMT*D*800", first), 200),
        // The second plan pays on the scan, and leaves the rest of both lines.
        (
            x12(
                "B5",
                "T",
                two,
                [&format!("{first}~SVD*2*150~CAS*PR*2*200"), "~SVD*1*0~CAS*PR*1*150"],
            ),
            50,
        ),
        // The visit is bundled into the scan.
        (x12("B6", "S", "AMT*D*800", bundled), 200),
        // The second plan settles the scan, and gives its share of the visit only in the total.
        (x12("B7", "T", &format!("{two}~AMT*EAF*150"), [&settled, "~SVD*1*0~CAS*PR*1*150"]), 0),
        (fhir("F1", &[("benefit", 1650)]), 200),
        (fhir("F2", &[("eligible", 1000), ("benefit", 800)]), 200),
        (fhir("F3", &[("benefit", 800), ("PR", 200)]), 200),
        // A deductible for the whole stay has come off the scan's benefit.
        (desk.bill("fhir", after("F4", stay)), 200),
    ];
    let owed = cases.each_ref().map(|(claim, _)| {
        desk.review(&format!("{claim} --deny 2=CO-96"));
        desk.latest(claim)["lines"][0]["insurer_owes_cents"].as_u64().unwrap() / 100
    });
    assert_eq!(owed, cases.map(|(_, owed)| owed));
    assert_eq!(desk.holds(), 2);
}

/// The first plan has left $150. The second has turned the visit away, and has put all of the scan down to the first.
#[test]
fn what_a_later_plan_has_turned_away_is_not_paid_on_a_line_that_was_settled() {
    let desk = Desk::open();
    let claim = "CLM*A*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*800~AMT*EAF*150~NM1*PR*2*ONE*****PI*1~\
        SBR*S*18*******CI~AMT*D*0~AMT*EAF*150~NM1*PR*2*TWO*****PI*2~\
        LX*1~SV1*HC:73721*1850*UN*1***1~SVD*2*0*HC:73721**1~CAS*OA*23*1850~\
        LX*2~SV1*HC:99213*150*UN*1***1~SVD*2*0*HC:99213**1~CAS*OA*109*150";
    let claim = desk.bill("x12", file("B1", &[claim]).replace("SBR*P*18*G", "SBR*T*18*G"));
    desk.said(&format!("claim adjudicate {claim} --deny 2=CO-96"));
    assert_eq!(desk.latest(&claim)["lines"][0]["insurer_owes_cents"], 0);
}

/// The first plan has bundled the visit into the scan as the guide says, and has left $200 of the two.
#[test]
fn a_bundle_is_paid_what_is_left_of_it_and_one_in_doubt_stops_no_other() {
    let desk = Desk::open();
    let claim = |account: &str, raised: &str| {
        format!(
            "CLM*{account}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*800~NM1*PR*2*ONE*****PI*1~\
             LX*1~SV1*HC:73721*1850*UN*1***1~SVD*1*800*HC:73721**1~CAS*OA*94*{raised}~CAS*CO*45*1000~\
             CAS*PR*2*200~LX*2~SV1*HC:99213*150*UN*1***1~SVD*1*0*HC:73721**0*1~CAS*CO*97*150"
        )
    };
    let text = file("B1", &[&claim("A", "-50"), &claim("B", "-150")]);
    let results = desk.submit("x12", text.replace("SBR*P*18*G", "SBR*S*18*G"));
    desk.settle(results[1]["claim"].as_str().unwrap());
    assert_eq!(desk.balance(), 20_000);
    assert!(results[0]["reason"].to_string().contains("contradict"), "{results:?}");

    desk.said("x12 remit out");
    let mut pyx12 = tool("python");
    pyx12.arg(repository().join("harbor/tests/check_x12.py"));
    assert_eq!(
        succeed(pyx12.args(["out", "in.999"].map(|it| desk.folder.path().join(it)))),
        "20000\n"
    );
}

/// An undated file that is older than today always has a doubt about its day.
fn doubts_more_than_its_day(desk: &Desk, claim: &str) -> bool {
    let is_of_day = |it: &Value| it.as_str().unwrap().starts_with("an undated line is priced");
    !desk.latest(claim)["doubts"].as_array().unwrap().iter().all(is_of_day)
}

/// The first plan gives only sums: a coinsurance of $200, and one line that it does not cover.
#[test]
fn what_a_plan_has_not_covered_of_the_whole_claim_is_not_paid_on_another_line() {
    let desk = Desk::open();
    let x12 = |batch: &str, uncovered: &str, code: &str| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~CAS*CO*45*850~CAS*PR*2*200~{uncovered}~\
             AMT*D*800~LX*1~SV1*HC:73721*1850*UN*1***1~LX*2~SV1*HC:{code}*150*UN*1***1"
        );
        desk.bill("x12", file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G"))
    };
    let fhir = |name, shares: &[_], reason: Value| {
        let mut total = adjudication(&[shares, &[("benefit", 800), ("CO", 850)]].concat());
        total[0]["reason"] = reason;
        desk.bill("fhir", after(name, json!({ "total": total })))
    };
    let (deny, reason) = (" --deny 2=CO-96", json!({ "coding": [{ "code": "96" }] }));
    let cases = [
        (x12("B1", "CAS*PR*96*150", "A9270"), "", 200, true),
        (x12("B2", "CAS*PR*204*150", "99213"), deny, 200, true),
        (x12("B3", "CAS*PI*96*150~AMT*EAF*350", "A9270"), "", 200, true),
        // This plan allows $60 of that line.
        (x12("B4", "CAS*PR*96*150", "00142"), "", 260, true),
        (x12("B5", "CAS*PR*96*150", "99213"), "", 350, false),
        (x12("B6", "CAS*PR*1*150", "A9270"), "", 350, false),
        (fhir("F1", &[("PR", 150), ("coinsurance", 200)], reason), deny, 200, true),
        (
            fhir("F2", &[("noncovered", 150), ("memberliability", 350)], Value::Null),
            deny,
            200,
            true,
        ),
    ];
    for (number, (claim, deny, dollars, is_in_doubt)) in cases.into_iter().enumerate() {
        let said = desk.review(&format!("{claim}{deny}"));
        assert_eq!(desk.holds(), usize::from(is_in_doubt));
        assert!(
            said.contains(&format!("insurer owes ${dollars}.00, patient $0.00")),
            "{number}: {said}"
        );
        assert_eq!(said.contains("no plan covers"), is_in_doubt, "{number}: {said}");
        assert_eq!(doubts_more_than_its_day(&desk, &claim), is_in_doubt, "{number}");
    }
}

#[test]
fn a_share_with_no_line_and_no_reason_is_a_doubt_beside_a_line_that_is_not_covered() {
    let desk = Desk::open();
    let x12 = |batch: &str, share: &str, code: &str| {
        let claim = format!(
            "CLM*{batch}*2000***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~{share}~\
             LX*1~SV1*HC:73721*1850*UN*1***1~LX*2~SV1*HC:{code}*150*UN*1***1"
        );
        desk.bill("x12", file(batch, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G"))
    };
    let total = adjudication(&[("benefit", 800), ("CO", 850), ("memberliability", 350)]);
    for (claim, deny, is_in_doubt) in [
        (x12("B1", "AMT*D*800~AMT*EAF*350", "A9270"), "", true),
        (x12("B2", "AMT*D*800~AMT*EAF*350", "00142"), "", false),
        (x12("B3", "CAS*CO*45*850~CAS*PR*1*350~AMT*D*800", "A9270"), "", false),
        (desk.bill("fhir", after("F", json!({ "total": total }))), " --deny 2=CO-96", true),
    ] {
        let said = desk.review(&format!("{claim}{deny}"));
        assert_eq!(desk.holds(), usize::from(is_in_doubt));
        assert!(said.contains("insurer owes $350.00, patient $0.00"), "{said}");
        assert_eq!(said.contains("in doubt: $150.00 counts as left"), is_in_doubt, "{said}");
        assert_eq!(doubts_more_than_its_day(&desk, &claim), is_in_doubt);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_bundle_cancels_a_primary_and_then_its_secondary() {
    let desk = with_a_second_plan();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let primary = resource("A", 1850);
    let first = desk.bill("fhir", &primary);
    desk.settle(&first);
    let mut secondary = to_the_second_plan("A-2", "#r");
    let mut response: Value = desk.said(&format!("fhir show {first}")).parse().unwrap();
    response["id"] = "r".into();
    secondary["contained"] = json!([response]);
    let second = desk.bill("fhir", &secondary);
    desk.said(&format!("fhir adjudicate {second} --as m1"));
    desk.said(&format!("fhir pay {second} --as m1"));

    // A program's own transaction runs in the order that it is given.
    let voids = &[&first, &second].map(|it| Void {
        claim: ClaimId::from_key(&it.as_str().into()).unwrap(),
        note: Vec::new(),
    });
    let work = |transaction: Transaction| async move {
        voids[0].run(&transaction).await?;
        voids[1].run(&transaction).await
    };
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let refused = desk.cluster.client(7).await.transact_with(options, work).await;
    assert!(refused.unwrap_err().to_string().contains("later plan before the one"));

    let entries = [primary, secondary].map(|mut it| {
        it["status"] = "cancelled".into();
        json!({ "resource": it, "request": { "method": "POST", "url": "Claim" } })
    });
    let bundle = json!({ "resourceType": "Bundle", "type": "transaction", "entry": entries });
    let said = desk.submit("fhir", bundle);
    let said = Value::from_iter(said.iter().map(|it| json!([it["result"], it["claim"]])));
    assert_eq!(said, json!([["voided", first], ["voided", second]]));
    assert_eq!(desk.balance(), 0);
}

#[test]
fn a_secondary_837_may_copy_the_advice_that_follows_any_refund() {
    let desk = with_a_second_plan();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let first = desk.bill("x12", file("B1", &[&super::desk::scan("A", 1, "", 1850)]));
    desk.settle(&first);
    desk.said(&format!("claim refund {first} 20 --as m7"));
    desk.said(&format!("claim refund {first} 10 --as m7"));
    let secondary = |frequency: u8, refunded: u32| {
        let (paid, number) = (960 - refunded, first.rsplit('/').next().unwrap());
        let claim = format!(
            "CLM*A*1850***11:B:{frequency}*Y*A*Y*Y~SBR*P*18*******CI~AMT*D*{paid}~OI***Y***Y~\
             NM1*IL*1*LOVELL*ADA****MI*W1001~NM1*PR*2*PLAN*****PI*60054~REF*F8*{number}~\
             LX*1~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270104~SVD*60054*{paid}*HC:73721**1~\
             CAS*CO*45*650~CAS*PR*2*240~CAS*OA*129*{refunded}~DTP*573*D8*20270105"
        );
        let sent = file(&format!("S{refunded}"), &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G");
        desk.submit("x12", sent.replacen("PI*60054", "PI*70000", 1)).remove(0)
    };
    assert!(secondary(1, 25)["reason"].to_string().contains("has paid another amount"));
    assert_eq!(secondary(1, 20)["result"], "submitted");
    let corrected = secondary(7, 30);
    let said =
        desk.said(&format!("claim adjudicate {} --as m1", corrected["claim"].as_str().unwrap()));
    assert!(said.contains("insurer owes $240.00"), "{said}");
}
