//! Two plans pay no more than one service is worth, however and whenever the first comes to pay more of it.

use std::collections::BTreeSet;

use super::*;

const IN_DOUBT: &str = "less may be left";

fn to_first_plan(day: u8, account: &str, frequency: u8) -> String {
    made(&format!("2027010{day}*0900"), &scan(account, frequency, "", 1850))
}

/// It says that the first plan, whose id for the patient it gives, has denied the scan.
fn after_a_denial(account: &str, frequency: u8) -> String {
    let file = to_second_plan("20270106*0900", frequency, ["60054", "70000"]);
    file.replace("MI*Z~", "MI*W1001~")
        .replace("CLM*A", &format!("CLM*{account}"))
        .replacen("MI*W1001", "MI*Z9", 1)
}

fn denied(desk: &Desk, claim: String) -> String {
    desk.said(&format!("claim deny {claim} PR-96"));
    claim
}

#[test]
fn a_secondary_claim_that_its_primarys_correction_has_overtaken_is_held() {
    for (account, is_ruled) in [("A", true), ("A", false)] {
        let desk = with_second_insurer();
        denied(&desk, desk.bill("x12", to_first_plan(5, "A", 1)));
        let corrected = desk.bill("x12", to_first_plan(7, "A", 7));
        if is_ruled {
            desk.settle(&corrected);
        }
        let result = desk.submit("x12", after_a_denial(account, 1)).remove(0);
        assert!(result["doubts"].to_string().contains("leaves less"), "{result}");
        desk.refuses(
            &format!("claim adjudicate {} --as m1", result["claim"].as_str().unwrap()),
            IN_DOUBT,
        );
    }
}

#[test]
fn one_that_says_what_the_correction_leaves_is_paid() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    paid(&desk, &to_first_plan(4, "A", 1));
    let corrected = desk.bill("x12", made("20270105*0900", &scan("A", 7, "", 1800)));
    let secondary = desk.bill("x12", share_of_second_plan("20270106*0900", 1));
    desk.settle(&corrected);
    pay_as_second_plan(&desk, &secondary);
}

fn held_after_billing_anew(account: &str, frequency: u8) -> i64 {
    let desk = with_second_insurer();
    denied(&desk, desk.bill("x12", to_first_plan(5, "A", 1)));
    pay_as_second_plan(&desk, &desk.bill("x12", after_a_denial("A", 1)));
    paid(&desk, &to_first_plan(7, account, frequency));
    desk.balance()
}

#[test]
fn a_denied_service_that_is_billed_anew_reopens_its_secondary_claim() {
    assert_eq!(held_after_billing_anew("A", 5), 120_000);
}

#[test]
#[should_panic(expected = "bug 179:")]
fn also_under_a_new_number() {
    assert!(held_after_billing_anew("B", 1) == 120_000, "bug 179: nothing links them");
}

#[test]
fn a_second_such_service_leaves_the_firsts_secondary_claim() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    paid(&desk, &to_first_plan(5, "A", 1));
    let secondary = share_of_second_plan("20270106*0900", 1).replace("MI*Z~", "MI*W1001~");
    pay_as_second_plan(&desk, &desk.bill("x12", secondary));
    for other in [to_first_plan(7, "A", 5), to_first_plan(7, "B", 1)] {
        let claim = paid(&desk, &other);
        assert_eq!(desk.balance(), 216_000);
        desk.said(&format!("claim void {claim} --as m7"));
        assert_eq!(desk.balance(), 120_000);
    }
}

#[test]
#[should_panic(expected = "bug 179:")]
fn fhir_claims_are_linked_by_their_patient_service_and_day() {
    let desk = with_second_insurer();
    let known_as = |id| json!({ "region": "r0", "id": id });
    desk.list(json!({ "patients": { "m1|Patient/1": known_as("Z9"), "m0|Patient/1": known_as("W1001") } }));
    let [other, _] = [("E", "2027-01-03"), ("F", "2027-01-04")]
        .map(|(name, day)| denied(&desk, desk.bill("fhir", dated(name, day))));
    let (mut second, dollars) =
        (dated("S", "2027-01-04"), |it| json!({ "value": it, "currency": "USD" }));
    second["insurer"] = json!({ "reference": "Organization/3" });
    second["contained"] = json!([{
        "resourceType": "ClaimResponse", "id": "first", "insurer": { "reference": "Organization/2" },
        "payment": { "amount": dollars(0) },
        "total": [{ "category": { "coding": [{ "code": "deductible" }] }, "amount": dollars(1850) }],
    }]);
    second["insurance"] = json!([
        { "sequence": 1, "focal": false, "claimResponse": { "reference": "#first" } },
        { "sequence": 2, "focal": true },
    ]);
    pay_as_second_plan(&desk, &desk.bill("fhir", second));
    desk.said(&format!("claim void {other} --as m7"));
    assert_eq!(desk.balance(), 120_000);
    desk.settle(&desk.bill("fhir", replacing("F", dated("F2", "2027-01-04"))));
    assert!(desk.balance() == 120_000, "bug 179: nothing links them");
}

/// Both plans have one id for the patient. The first denies a typed `bill`, and pays its correction.
fn held_after_typing(bill: &str) -> i64 {
    let (desk, second) = (with_second_insurer(), CLAIM.replace("m0", "m1"));
    desk.said("claim enrol r0 W1001 --as m1");
    desk.said(&format!("claim submit {CLAIM} {bill} --as m7"));
    denied(&desk, CLAIM.into());
    desk.said(&format!("claim submit {second} {bill} --left 1850 --as m7"));
    pay_as_second_plan(&desk, &second);
    desk.said(&format!("claim correct {CLAIM} 2 --line 73721:LT=1850 --as m7"));
    desk.settle(&CLAIM.replace("m0/1", "m0/2"));
    desk.balance()
}

#[test]
#[should_panic(expected = "bug 179:")]
fn so_are_typed_claims() {
    let held = held_after_typing("--line 73721=1850,1,2027-01-04");
    assert!(held == 120_000, "bug 179: nothing links them");
}

#[test]
fn a_ruling_that_leaves_less_than_has_been_passed_on_is_held() {
    let desk = with_second_insurer();
    pay_in_two_shares(&desk);
    for (day, terms) in [(7, "20 --from 2027-01-01"), (8, "0 --from 2028-01-01")] {
        desk.said(&format!("claim enrol r0 W1001 --coinsurance {terms}"));
        paid(&desk, &made(&format!("2027010{day}*0900"), &scan("A", 7, "", 1800 + day)));
        assert_eq!(desk.balance(), 120_000);
    }
    desk.bill("x12", made("20270108*1000", &scan("A", 7, "", 1800)));
    let corrected = desk.bill("x12", to_first_plan(9, "A", 7));
    desk.said("claim enrol r0 W1001 --coinsurance 0 --from 2027-01-01");
    desk.refuses(
        &format!("claim adjudicate {corrected}"),
        "less than the next plan has been billed for",
    );
}

/// An older build wrote the notes of its claims' names, and no lists.
#[test]
fn a_typed_correction_finds_a_secondary_claim_that_is_on_no_list() {
    let insure = |desk: Desk| {
        let desk = add_second_insurer(desk);
        desk.said("claim enrol r0 W1001 --as m1");
        desk.list(json!({}));
        desk
    };
    let old = insure(Desk::open());
    let primary = old.bill("x12", to_first_plan(5, "A", 1));
    let secondary = old.bill("x12", to_second_plan("20270106*0900", 1, ["60054", "70000"]));
    old.said("claim contract m5 99213=1");
    let mut lines = exported(&old, &["claim", "status", "request"], "contract/m0/m5");
    let size = |line: &String| line.parse::<Value>().unwrap()["value"].to_string().len();
    let smallest = BTreeSet::from_iter(lines.iter().filter(|it| it.contains("/claim-")).map(size));
    // Those of arrivals, numbers and names are the shortest.
    let longest = *smallest.iter().nth(2).unwrap();
    lines.retain(|it| !it.contains("/claim-") || size(it) <= longest);
    let new = load(insure(old.founded_again()), "older", &lines);
    denied(&new, primary.clone());
    pay_as_second_plan(&new, &secondary);
    new.said(&format!("claim correct {primary} 1 --line 73721:LT=1850 --as m7"));
    assert_eq!(new.balance(), 0);
}

#[test]
fn a_service_that_the_main_bill_has_too_does_not_keep_a_late_charges_secondary_claim() {
    for frequency in [7, 8] {
        let desk = with_second_insurer();
        paid(&desk, &to_first_plan(4, "A", 1));
        let late = denied(&desk, desk.bill("x12", to_first_plan(5, "A", 5)));
        let secondary = desk.bill("x12", after_a_denial("A", 5));
        desk.said(&format!("claim adjudicate {secondary} --as m1"));
        desk.said(&format!("claim pay {secondary} --as m1"));
        desk.bill("x12", made("20270107*0900", &scan("A", frequency, number(&late), 1850)));
        assert_eq!(desk.balance(), 120_000);
    }
}

#[test]
fn nor_does_an_equal_line_that_was_paid() {
    let desk = with_second_insurer();
    let twice = |day, frequency| {
        let line = "~LX*2~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270104";
        made(day, &(scan("A", frequency, "", 1850).replace("A*1850", "A*3700") + line))
    };
    let primary = desk.bill("x12", twice("20270105*0900", 1));
    desk.said(&format!("claim adjudicate {primary} --deny 2=PR-96"));
    pay_as_second_plan(&desk, &desk.bill("x12", after_a_denial("A", 1)));
    paid(&desk, &twice("20270107*0900", 7));
    assert_eq!(desk.balance(), 240_000);
}

#[test]
fn a_secondary_claim_is_reopened_whatever_its_plan_calls_the_patient_or_the_hospital() {
    for (own, other) in [("LOVELL*ADA", "KING*AUGUSTA"), ("1234567893", "1245319599")] {
        let desk = with_second_insurer();
        desk.said("claim enrol r0 W1001 --as m1");
        desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0", "70000": "m1" } }));
        denied(&desk, desk.bill("x12", to_first_plan(5, "A", 1)));
        let secondary = to_second_plan("20270106*0900", 1, ["60054", "70000"]).replace(own, other);
        pay_as_second_plan(&desk, &desk.bill("x12", secondary.replace("*1850", "*1800")));
        paid(&desk, &to_first_plan(7, "A", 7));
        assert_eq!(desk.balance(), 120_000);
    }
}

#[test]
fn the_other_knee_is_no_denied_service_billed_anew() {
    let desk = with_second_insurer();
    let of = |side: &str, file: String| file.replace("73721", &format!("73721:{side}"));
    denied(&desk, desk.bill("x12", of("LT", to_first_plan(5, "A", 1))));
    desk.bill("x12", of("RT", to_first_plan(5, "B", 1)));
    pay_as_second_plan(&desk, &desk.bill("x12", of("LT", after_a_denial("S", 1))));
    desk.bill("x12", of("RT", to_first_plan(7, "C", 1)));
    desk.bill("x12", of("26", to_first_plan(7, "A", 5)));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_late_charge_that_has_not_been_passed_on_is_corrected_with_no_doubt() {
    let desk = with_second_insurer();
    pay_in_two_shares(&desk);
    let late = paid(&desk, &made("20270107*0900", &scan("A", 5, "", 100)));
    paid(&desk, &made("20270108*0900", &scan("A", 7, number(&late), 50)));
    assert_eq!(desk.balance(), 124_000);
}

#[test]
fn the_void_of_a_claim_that_was_turned_away_reopens_nothing() {
    let desk = with_second_insurer();
    let stray = desk.bill("x12", to_first_plan(5, "A", 1));
    desk.said(&format!("claim deny {stray} CO-22"));
    pay_as_second_plan(&desk, &desk.bill("x12", after_a_denial("A", 1)));
    desk.said(&format!("claim void {stray} --as m7"));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_small_late_charge_does_not_overtake_the_secondary_claim_for_a_denied_one() {
    let desk = with_second_insurer();
    denied(&desk, desk.bill("x12", to_first_plan(5, "A", 1)));
    desk.bill("x12", made("20270105*1000", &scan("A", 5, "", 50)));
    pay_as_second_plan(&desk, &desk.bill("x12", after_a_denial("A", 1)));
}
