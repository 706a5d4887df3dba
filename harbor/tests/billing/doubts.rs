//! No interface saves a ruling that rests on a guess, until someone accepts that.

use serde_json::json;

use super::desk::{Desk, file, resource};

#[test]
fn a_ruling_that_is_in_doubt_is_shown_and_then_saved_only_if_that_is_accepted() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 100 --from 2021-01-01");
    let [shell, fhir, http, denied] = ["A", "B", "C", "D"].map(|name| {
        let mut claim = resource(name, 1200);
        claim["item"][0]["unitPrice"] = json!({ "value": 1 });
        desk.bill("fhir", claim)
    });
    let why = "is not applied. If that is accepted, insurer owes $1100.00, patient $100.00";
    let gateway = desk.gateway("m0");
    desk.refuses(&format!("claim adjudicate {shell}"), why);
    desk.refuses(&format!("fhir adjudicate {fhir}"), why);
    let answer = gateway.post("/harbor/adjudicate", &json!({ "claim": http }));
    assert!(answer.to_string().contains(why), "{answer}");
    let stages = || [&shell, &fhir, &http, &denied].map(|it| desk.latest(it)["stage"].clone());
    assert_eq!(stages(), ["submitted"; 4]);

    assert!(
        desk.said(&format!("claim adjudicate {shell} --accept-doubts")).contains("patient $100.00")
    );
    desk.said(&format!("fhir adjudicate {fhir} --accept-doubts"));
    gateway.post("/harbor/adjudicate", &json!({ "claim": http, "accept_doubts": true }));
    desk.said(&format!("claim deny {denied} CO-16"));
    assert_eq!(stages(), ["approved", "approved", "approved", "denied"]);
}

#[test]
fn a_full_fee_for_a_line_that_is_covered_in_part_is_in_doubt() {
    let desk = Desk::open();
    let claim =
        "CLM*A*3700***13:A:1**A*Y*Y~LX*1~SV2*0610*HC:73721*3700*UN*2**1000~DTP*472*D8*20270104";
    let claim = desk.bill("x12", file("B1", &[claim]).replace("005010X222A1", "005010X223A2"));
    desk.refuses(&format!("claim adjudicate {claim}"), "line 1's SV207");
}

/// Whatever becomes of the pending $300, the first plan has left these $200.
#[test]
fn a_stated_share_is_paid_beside_a_doubt_which_is_told_and_adds_nothing() {
    let desk = Desk::open();
    for (account, rest, is_in_doubt) in
        [("A", "CO*45*850", false), ("B", "CO*45*550~CAS*OA*133*300", true)]
    {
        let claim = format!(
            "CLM*{account}*1850***11:B:1*Y*A*Y*Y~SBR*P*18*******CI~CAS*PR*2*200~CAS*{rest}~AMT*D*800~\
             NM1*PR*2*ONE*****PI*1~LX*1~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270104"
        );
        let claim = desk.bill("x12", file(account, &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G"));
        let said = desk.said(&format!("claim adjudicate {claim}"));
        desk.said(&format!("claim void {claim} --as m7"));
        assert!(said.contains("insurer owes $200.00"), "{said}");
        assert_eq!(said.contains("does not say who owes it"), is_in_doubt, "{said}");
    }
}
