//! Two plans pay no more than one service is worth, however and whenever the first comes to pay more of it.

use ledgerline_client::Level;

use super::*;
use crate::exchange::harbor_plan;

const SECOND: &str = "claim/r0/Z9/m7/m1/1";
const SCAN: &str = "--line 73721=1850,1,2027-01-04 --reference A";
const PASSED_ON: &str = "m1 has been billed for it";

fn to_first_plan(day: u8, account: &str, frequency: u8) -> String {
    made(&format!("2027010{day}*0900"), &scan(account, frequency, "", 1850))
}

fn denied(desk: &Desk, claim: String) -> String {
    desk.said(&format!("claim deny {claim} PR-96"));
    claim
}

/// It says that the first plan has paid $960, and left $240.
fn share_of_second_plan(time: &str, frequency: u8, primary: &str) -> String {
    to_second_plan(time, frequency, primary)
        .replace("CAS*PR*96*1850", "CAS*PR*2*240")
        .replace("AMT*D*0", "CAS*CO*45*650")
        .replace("OI***Y***Y", "AMT*D*960")
}

#[track_caller]
fn pay_as_second_plan(desk: &Desk, claim: &str) {
    desk.said(&format!("claim adjudicate {claim} --as m1"));
    desk.said(&format!("claim pay {claim} --as m1"));
}

/// The first plan pays $960 for a scan, and the second the other $240. Gives both claims.
fn pay_in_two_shares(desk: &Desk) -> [String; 2] {
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let primary = paid(desk, &to_first_plan(5, "A", 1));
    let secondary = desk.bill("x12", share_of_second_plan("20270106*0900", 1, &primary));
    pay_as_second_plan(desk, &secondary);
    assert_eq!(desk.balance(), 120_000);
    [primary, secondary]
}

/// The first plan denies a scan, and the second pays it under another account number. Gives both claims.
fn pay_after_a_denial(desk: &Desk) -> [String; 2] {
    let primary = denied(desk, desk.bill("x12", to_first_plan(5, "A", 1)));
    let secondary = to_second_plan("20270106*0900", 1, &primary).replace("CLM*A", "CLM*S");
    let secondary = desk.bill("x12", secondary);
    pay_as_second_plan(desk, &secondary);
    assert_eq!(desk.balance(), 120_000);
    [primary, secondary]
}

#[test]
fn two_plans_pay_no_more_than_is_allowed_after_the_primary_claim_is_corrected() {
    let desk = with_second_insurer();
    let [_, secondary] = pay_after_a_denial(&desk);
    let result = desk.submit("x12", to_first_plan(7, "A", 7)).remove(0);
    assert!(result["doubts"][0].to_string().contains("to m1 rests on"), "{result}");
    desk.settle(result["claim"].as_str().unwrap());
    assert_eq!(desk.balance(), 120_000);

    // Not even an insurer that accepts the doubt pays again.
    let copy = desk.latest(&secondary)["claim"].as_str().unwrap().to_owned();
    desk.refuses(&format!("claim adjudicate {copy} --as m1"), "less may be left");
    desk.said(&format!("claim adjudicate {copy} --accept-doubts --as m1"));
    desk.said(&format!("claim pay {copy} --as m1"));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_reopened_claim_is_paid_again_once_it_names_the_new_ruling() {
    let desk = with_second_insurer();
    let [primary, _] = pay_in_two_shares(&desk);
    let corrected = paid(&desk, &made("20270107*0900", &scan("A", 7, "", 1800)));
    assert_eq!(desk.balance(), 96_000);
    let again = desk.submit("x12", share_of_second_plan("20270106*0900", 1, &primary));
    assert_eq!(again[0]["result"], "repeated");
    rejects(&desk, &share_of_second_plan("20270108*0900", 7, &primary), "corrected or voided");
    let replacement = share_of_second_plan("20270108*1000", 7, &corrected);
    pay_as_second_plan(&desk, &desk.bill("x12", replacement));
    assert_eq!(desk.balance(), 120_000);

    desk.said("claim enrol r0 W1001 --coinsurance 0 --from 2027-01-01");
    paid(&desk, &to_first_plan(9, "A", 7));
    assert_eq!(desk.balance(), 120_000, "the first plan has changed its terms");
}

#[test]
fn a_secondary_claim_is_refused_unless_it_names_a_ruling_that_stands_and_has_its_figures() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --coinsurance 20 --from 2027-01-01");
    let primary = desk.bill("x12", to_first_plan(5, "A", 1));
    let sound = share_of_second_plan("20270106*0900", 1, &primary);
    rejects(&desk, &sound, "has not been ruled on");
    desk.settle(&primary);
    let unnamed = sound.replace("REF*F8", "REF*G1");
    for (file, why) in [
        (unnamed.clone(), "must name that claim"),
        (unnamed.replace("60054", "60055"), "must name that claim"),
        (sound.replace(number(&primary), "7"), "is not there"),
        (to_second_plan("20270106*0900", 1, &primary), "has paid another amount"),
        (sound.replace("2*240", "2*290").replace("45*650", "45*600"), "another amount"),
        (sound.replace("2*240", "2*190").replace("45*650", "45*700"), "another amount"),
        (sound.replace("20270104", "20270103"), "services and days"),
    ] {
        rejects(&desk, &file, why);
    }
    let typed = format!("claim submit {SECOND} {SCAN} --as m7 --left");
    desk.refuses(&format!("{typed} 240"), "--after");
    desk.refuses(&format!("{typed} 240 --after 1"), "nor `outside`");
    for left in [239, 241] {
        desk.refuses(&format!("{typed} {left} --after {primary}"), "another amount");
    }
    pay_as_second_plan(&desk, &desk.bill("x12", sound));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_denied_service_is_not_billed_anew_in_any_form_while_a_secondary_claim_rests_on_it() {
    let desk = with_second_insurer();
    let other = desk.bill("x12", to_first_plan(4, "C", 1).replace("20270104", "20270103"));
    let [primary, secondary] = pay_after_a_denial(&desk);
    for (account, frequency) in [("A", 5), ("B", 1), ("C", 7)] {
        rejects(&desk, &to_first_plan(7, account, frequency), PASSED_ON);
    }
    desk.refuses(&format!("claim submit {CLAIM} {SCAN} --as m7"), PASSED_ON);
    desk.refuses(&format!("claim correct {other} 2 {SCAN} --as m7"), PASSED_ON);
    assert!(desk.submit("fhir", dated("F", "2027-01-04")).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", PASSED_ON);
    // Nor to another insurer as the first.
    rejects(&desk, &to_first_plan(7, "A", 1).replace("60054", "70000"), PASSED_ON);

    for (account, other) in [("D", "73721:26"), ("E", "73721:76")] {
        desk.bill("x12", to_first_plan(7, account, 1).replace("73721", other));
    }
    desk.bill("fhir", dated("G", "2027-01-02"));

    // Once it has been billed anew, no claim can rest on the denial.
    desk.said(&format!("claim void {secondary} --as m7"));
    desk.bill("x12", to_first_plan(8, "B", 1));
    let late = to_second_plan("20270109*0900", 1, &primary).replace("CLM*A", "CLM*T");
    rejects(&desk, &late, "another claim still bills");
}

#[test]
fn a_fhir_claim_names_the_first_plans_by_its_responses_identifier() {
    let desk = with_second_insurer();
    let known_as = |id| json!({ "region": "r0", "id": id });
    desk.list(json!({ "patients": { "m1|Patient/1": known_as("Z9"), "m0|Patient/1": known_as("W1001") } }));
    let [other, primary] = [("E", "2027-01-03"), ("F", "2027-01-04")]
        .map(|(name, day)| denied(&desk, desk.bill("fhir", dated(name, day))));
    let mut response: Value = desk.said(&format!("fhir show {primary} --as m7")).parse().unwrap();
    response["id"] = "first".into();
    let mut second = dated("S", "2027-01-04");
    second["insurer"] = json!({ "reference": "Organization/3" });
    second["contained"] = json!([response]);
    second["insurance"] = json!([
        { "sequence": 1, "focal": false, "claimResponse": { "reference": "#first" } },
        { "sequence": 2, "focal": true },
    ]);
    let mut unnamed = second.clone();
    unnamed["contained"][0]["identifier"] = json!([]);
    assert!(desk.submit("fhir", unnamed).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", "must name that claim");

    pay_as_second_plan(&desk, &desk.bill("fhir", second));
    desk.said(&format!("claim void {other} --as m7"));
    assert_eq!(desk.balance(), 120_000);
    desk.settle(&desk.bill("fhir", replacing("F", dated("F2", "2027-01-04"))));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_typed_claim_names_it_in_the_shell_and_over_http() {
    let desk = with_second_insurer();
    desk.said(&format!("claim submit {CLAIM} {SCAN} --as m7"));
    denied(&desk, CLAIM.into());
    let line = json!({ "procedure": "73721", "billed_cents": 185_000, "date": "2027-01-04" });
    let mut asked =
        json!({ "claim": SECOND, "lines": [line], "left_cents": [185_000], "reference": "A" });
    let gateway = desk.gateway("m7");
    let answer = gateway.post("/harbor/submit", &asked).to_string();
    assert!(answer.contains("what it comes after"), "{answer}");
    asked["after"] = CLAIM.into();
    gateway.post("/harbor/submit", &asked);
    pay_as_second_plan(&desk, SECOND);

    desk.said(&format!("claim correct {CLAIM} 2 {SCAN} --as m7"));
    let corrected = denied(&desk, CLAIM.replace("m0/1", "m0/2"));
    assert_eq!(desk.balance(), 0);
    desk.said(&format!("claim correct {SECOND} 2 {SCAN} --left 1850 --after {corrected} --as m7"));
    let second = SECOND.replace("m1/1", "m1/2");
    pay_as_second_plan(&desk, &second);
    let said = desk.said(&format!("claim void {corrected} --as m7"));
    assert!(said.contains("has given back any payment") && desk.balance() == 0, "{said}");
    desk.said(&format!("claim void {second} --as m7"));
    desk.refuses(&format!("claim void {second} --as m7"), "has been voided or corrected");
}

#[test]
fn a_primary_claim_stands_while_its_secondary_cannot_be_reopened() {
    let desk = with_second_insurer();
    let [primary, secondary] = pay_after_a_denial(&desk);
    let stored = desk.said(&format!("claim disclose {primary} --as m7"));
    let stored = stored.split_whitespace().find(|it| it.starts_with("claim/")).unwrap();
    let output = desk.run(&format!("claim void {stored} --keyring none --as m7"));
    assert_eq!(desk.latest(&primary)["stage"] == "voided", desk.balance() == 0, "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("locked"), "{output:?}");

    let mut latest = secondary;
    for id in 1..=ledgerline_harbor::REVISIONS {
        desk.said(&format!(
            "claim correct {latest} {id} {SCAN} --left 1850 --after {primary} --as m7"
        ));
        latest = SECOND.replace("m1/1", &format!("m1/{id}"));
    }
    desk.refuses(&format!("claim void {primary} --as m7"), "void that one first");
    rejects(&desk, &to_first_plan(7, "A", 7), "void that one first");
    desk.said(&format!("claim void {latest} --as m7"));
    paid(&desk, &to_first_plan(7, "A", 7));
}

#[test]
fn a_late_charges_secondary_claim_follows_only_that_late_charge() {
    for frequency in [7, 8] {
        let desk = with_second_insurer();
        paid(&desk, &to_first_plan(4, "A", 1).replace("D8*20270104", "D8*20270103"));
        let late = denied(&desk, desk.bill("x12", to_first_plan(5, "A", 5)));
        pay_as_second_plan(&desk, &desk.bill("x12", to_second_plan("20270106*0900", 5, &late)));
        desk.bill("x12", made("20270107*0900", &scan("A", frequency, number(&late), 1850)));
        assert_eq!(desk.balance(), 120_000);
    }
}

#[test]
fn other_bills_of_the_account_leave_the_main_bills_secondary_claim() {
    let desk = with_second_insurer();
    pay_in_two_shares(&desk);
    let repeat = |time, frequency, original: &str, dollars| {
        made(time, &scan("A", frequency, original, dollars).replace("73721", "73721:76"))
    };
    let late = paid(&desk, &repeat("20270107*0900", 5, "", 100));
    let late = paid(&desk, &repeat("20270108*0900", 7, number(&late), 50));
    assert_eq!(desk.balance(), 124_000);
    desk.said(&format!("claim void {late} --as m7"));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_secondary_claim_may_bill_only_the_line_that_was_denied() {
    let desk = with_second_insurer();
    let twice = |day, frequency| {
        let line = "~LX*2~SV1*HC:73721:76*1850*UN*1***1~DTP*472*D8*20270104";
        made(day, &(scan("A", frequency, "", 1850).replace("A*1850", "A*3700") + line))
    };
    let primary = desk.bill("x12", twice("20270105*0900", 1));
    desk.said(&format!("claim adjudicate {primary} --deny 2=PR-96"));
    let secondary = to_second_plan("20270106*0900", 1, &primary).replace("73721", "73721:76");
    pay_as_second_plan(&desk, &desk.bill("x12", secondary));
    paid(&desk, &twice("20270107*0900", 7));
    assert_eq!(desk.balance(), 240_000);
}

#[test]
fn the_void_of_a_claim_that_was_turned_away_reopens_nothing() {
    let desk = with_second_insurer();
    let stray = desk.bill("x12", to_first_plan(5, "A", 1));
    desk.said(&format!("claim deny {stray} CO-22"));
    let after_an_outsider = to_second_plan("20270106*0900", 1, "X").replace("60054", "99999");
    pay_as_second_plan(&desk, &desk.bill("x12", after_an_outsider));
    desk.said(&format!("claim void {stray} --as m7"));
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn no_claim_follows_a_members_until_the_charter_has_the_table_for_the_link() {
    let mut plan = harbor_plan(1, 8);
    plan.tables.retain(|it| it.name() != "passed");
    let desk = add_second_insurer(Desk::open_under(&plan));
    let primary = denied(&desk, desk.bill("x12", to_first_plan(5, "A", 1)));
    rejects(&desk, &to_second_plan("20270106*0900", 1, &primary), "must be amended");
    paid(&desk, &to_first_plan(7, "A", 7));
}

/// A claim that says `outside` has no link, like one that an earlier release has stored.
#[tokio::test(flavor = "multi_thread")]
async fn the_upgrade_links_stored_secondary_claims_and_lists_those_that_are_outdated() {
    let cluster = crate::common::TestCluster::at_level(&harbor_plan(1, 8), Level::FIRST);
    let mut desk = add_second_insurer(Desk::open_on(cluster));
    desk.said("claim enrol r0 W1001 --as m1");
    let [sound, outdated] = [1, 2].map(|day| {
        let bill = format!("--line 73721=1850,1,2027-01-0{day} --as m7 --reference");
        let [first, second] = ["m0", "m1"].map(|it| format!("claim/r0/W1001/m7/{it}/{day}"));
        desk.said(&format!("claim submit {first} {bill} P{day}"));
        denied(&desk, first.clone());
        desk.said(&format!("claim submit {second} {bill} S{day} --left 1850 --after outside"));
        pay_as_second_plan(&desk, &second);
        [first, second]
    });
    desk.said(&format!("claim correct {} 3 --line 73721=1850 --as m7", outdated[0]));

    let turned_away = desk.bill("x12", to_first_plan(5, "A", 1));
    desk.said(&format!("claim deny {turned_away} CO-27"));
    let unlinked = to_second_plan("20270106*0900", 1, "X").replace("60054", "99999");
    pay_as_second_plan(&desk, &desk.bill("x12", unlinked));
    desk.cluster.leave_first_level().await;
    for primary in [&sound[0], &turned_away] {
        desk.refuses(&format!("claim void {primary} --as m7"), "claim upgrade");
    }
    // Nor could a new claim yet be compared with the stored ones.
    desk.refuses(&format!("claim submit {SECOND}9 {SCAN} --as m7"), "claim upgrade");

    let said = desk.said("claim upgrade --as m7");
    // It follows nothing, and so both it and the correction may be paid in full.
    let listed = Vec::from_iter(said.lines().filter_map(|it| Some(it.split_once("  ")?.0)));
    assert_eq!(listed, [&outdated[1], "claim/r0/W1001/m7/m0/3", &outdated[1]], "{said}");
    for (primary, balance) in [(&sound[0], 240_000), (&turned_away, 120_000)] {
        desk.said(&format!("claim void {primary} --as m7"));
        assert_eq!(desk.balance(), balance);
    }
}

#[test]
fn no_claim_passes_over_a_members_claim_for_the_care_of_its_account() {
    let desk = with_second_insurer();
    let unnamed = |payer| format!("a claim to the member {payer}, so it must name that claim");
    desk.said(&format!("claim submit {CLAIM} {SCAN} --as m7"));
    denied(&desk, CLAIM.into());
    let second = format!("claim submit {SECOND} {SCAN} --left 1850 --as m7 --after");
    desk.refuses(&format!("{second} outside"), &unnamed("m0"));
    let unlisted = to_second_plan("20270106*0900", 1, "X").replace("60054", "99999");
    rejects(&desk, &unlisted, &unnamed("m0"));
    desk.said(&format!("{second} {CLAIM}"));
    pay_as_second_plan(&desk, SECOND);
    let corrected = format!("claim correct {SECOND} 2 {SCAN} --left 1850 --after outside --as m7");
    desk.refuses(&corrected, &unnamed("m0"));

    desk.said("claim enrol r0 T3");
    let third = format!("claim submit claim/r0/T3/m7/m0/3 {SCAN} --place 3 --as m7");
    desk.refuses(&format!("{third} --left 1850 --after {CLAIM}"), &unnamed("m1"));
    desk.said(&format!("{third} --left 0 --after {SECOND}"));
}

#[test]
fn nor_does_a_claim_whose_response_has_lost_all_that_names_the_first_plan() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    desk.list(json!({}));
    let primary = denied(&desk, desk.bill("fhir", dated("F", "2027-01-04")));
    let mut response: Value = desk.said(&format!("fhir show {primary} --as m7")).parse().unwrap();
    let unnamed = ["identifier", "insurer", "request", "requestor"];
    response.as_object_mut().unwrap().retain(|field, _| !unnamed.contains(&&**field));
    response["id"] = "first".into();
    let mut second = dated("S", "2027-01-04");
    second["insurer"] = json!({ "reference": "Organization/3" });
    second["contained"] = json!([response]);
    second["insurance"] =
        json!([{ "claimResponse": { "reference": "#first" } }, { "focal": true }]);
    assert!(desk.submit("fhir", second).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", "must name that claim");
}

#[test]
fn a_primary_claim_is_held_if_it_comes_after_a_secondary_that_followed_an_outsider() {
    let desk = with_second_insurer();
    desk.said(&format!("claim submit {SECOND} {SCAN} --left 1850 --after outside --as m7"));
    pay_as_second_plan(&desk, SECOND);
    desk.said(&format!("claim submit {CLAIM} {SCAN} --as m7"));
    assert!(is_held(&desk, CLAIM));
}
