//! Two insurers do not both pay for one service as the plan in the same place.

use serde_json::{Value, json};

use super::desk::{Desk, file, replacing, resource, scan};
use super::duplicates::hold_on;

/// The insurer `m1` calls the patient `Z9`.
fn with_two_insurers() -> Desk {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 99213=150 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 Z9 --as m1");
    let known_as = |id| json!({ "region": "r0", "id": id });
    let patients = json!({ "m1|Patient/1": known_as("Z9"), "Patient/1": known_as("W1001") });
    desk.list(json!({ "patients": patients }));
    desk
}

#[track_caller]
pub fn is_held(desk: &Desk, claim: &str) -> bool {
    hold_on(desk, claim).is_some_and(|why| why.contains("billed another insurer"))
}

fn bill(claim: &str, account: &str, code: &str, day: u8) -> String {
    format!(
        "claim submit {claim} --reference {account} --line {code}=1850,1,2027-01-0{day} --as m7"
    )
}

#[test]
fn a_claim_is_held_if_another_insurer_has_its_account_day_and_code() {
    let desk = with_two_insurers();
    let (first, second) = ("claim/r0/W1001/m7/m0/1", |id| format!("claim/r0/Z9/m7/m1/{id}"));
    desk.said(&bill(first, "A", "73721", 4));
    let others = [("A", "73721:LT", 4), ("A", "99213", 4), ("A", "73721", 3), ("B", "73721", 2)];
    let held = (1..).zip(others).map(|(id, (account, code, day))| {
        desk.said(&bill(&second(id), account, code, day));
        is_held(&desk, &second(id))
    });
    assert_eq!(Vec::from_iter(held), [true, false, false, false]);
    desk.said(&format!("claim correct {} 5 --line 73721=9,1,2027-01-04 --as m7", second(2)));
    assert!(is_held(&desk, &second(5)));
    let sent = file("B1", &[&scan("A", 1, "", 1850)]).replace("60054", "70000");
    assert!(is_held(&desk, &desk.bill("x12", sent.replace("W1001", "Z9"))));

    desk.said(&format!("claim deny {first} CO-22"));
    desk.said(&bill(&second(6), "A", "73721", 4));
    assert_eq!(hold_on(&desk, &second(6)), None);
}

#[test]
fn under_one_member_id_it_is_refused_until_the_other_is_void() {
    let desk = with_two_insurers();
    desk.said("claim enrol r0 W1001 --as m1");
    let [first, second] = ["m0", "m1"].map(|it| format!("claim/r0/W1001/m7/{it}/1"));
    desk.said(&bill(&first, "A", "73721", 4));
    desk.refuses(&bill(&second, "A", "73721", 4), "m0 is billed");
    let padded = ["submit", &second, "--reference", "A ", "--line", "73721=1850,1,2027-01-04"];
    let output = desk.command("claim --as m7").args(padded).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("m0 is billed"), "{output:?}");
    desk.said(&format!("claim void {first} --as m7"));
    desk.said(&bill(&second, "A", "73721", 4));
    assert_eq!(hold_on(&desk, &second), None);
}

#[test]
fn claims_with_two_identifiers_are_linked_by_their_patient() {
    let desk = with_two_insurers();
    let to = |insurer: &str, identifier, day: &str| {
        let mut claim = resource(identifier, 1850);
        claim["insurer"]["reference"] = insurer.into();
        claim["item"][0]["servicedDate"] = day.into();
        desk.bill("fhir", claim)
    };
    let first = to("Organization/2", "A", "2027-01-04");
    assert!(is_held(&desk, &to("Organization/3", "B", "2027-01-04")));
    assert_eq!(hold_on(&desk, &to("Organization/3", "C", "2027-01-03")), None);
    desk.said(&format!("claim void {first} --as m7"));
    assert_eq!(hold_on(&desk, &to("Organization/3", "D", "2027-01-04")), None);
}

#[test]
fn a_typed_claim_needs_an_account() {
    let desk = Desk::open();
    let words = ["submit", super::desk::CLAIM, "--line", "73721=1", "--as", "m7"];
    for account in [&[][..], &["--reference", " "]] {
        let output = desk.command("claim").args(words).args(account).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("account number"), "{said}");
    }
}

/// A Claim to one of two insurers, with an item for each code, from its first day to its last.
fn claim_to(insurer: usize, identifier: &str, items: &[(&str, &str, &str)]) -> Value {
    let mut claim = resource(identifier, 1850);
    claim["insurer"]["reference"] = ["Organization/2", "Organization/3"][insurer].into();
    let item = |(at, (code, start, end)): (u8, &(&str, &str, &str))| {
        let mut item = claim["item"][0].clone();
        item.as_object_mut().unwrap().remove("servicedDate");
        item["productOrService"]["coding"][0]["code"] = json!(code);
        item["servicedPeriod"] = json!({ "start": start, "end": end });
        item["sequence"] = at.into();
        item
    };
    claim["item"] = (1..).zip(items).map(item).collect();
    claim
}

const VISIT: (&str, &str, &str) = ("99213", "2027-01-02", "2027-01-02");
const SCAN: (&str, &str, &str) = ("73721", "2027-01-03", "2027-01-03");

#[test]
fn they_are_linked_even_if_one_also_has_an_earlier_day() {
    let desk = with_two_insurers();
    let long = desk.bill("fhir", claim_to(0, "A", &[VISIT, SCAN]));
    let other_care = desk.bill("fhir", claim_to(1, "B", &[("99213", SCAN.1, SCAN.2)]));
    assert_eq!(hold_on(&desk, &other_care), None);
    assert!(is_held(&desk, &desk.bill("fhir", claim_to(1, "C", &[SCAN]))));
    desk.said(&format!("claim void {long} --as m7"));
    assert_eq!(hold_on(&desk, &desk.bill("fhir", claim_to(1, "D", &[SCAN]))), None);
    assert!(is_held(&desk, &desk.bill("fhir", claim_to(0, "E", &[VISIT, SCAN]))));
}

#[test]
fn they_are_linked_by_each_day_of_a_period_as_it_has_been_corrected() {
    let desk = with_two_insurers();
    let scan_on =
        |identifier, day| desk.bill("fhir", claim_to(1, identifier, &[("73721", day, day)]));
    desk.bill("fhir", claim_to(0, "A", &[("73721", "2027-01-01", "2027-01-03")]));
    assert!(is_held(&desk, &scan_on("B", "2027-01-02")));
    desk.bill("fhir", replacing("A", claim_to(0, "C", &[("73721", "2027-01-04", "2027-01-06")])));
    assert_eq!(hold_on(&desk, &scan_on("D", "2027-01-03")), None);
    assert!(is_held(&desk, &scan_on("E", "2027-01-05")));
}

#[test]
fn a_claim_has_as_many_months_as_a_transaction_holds() {
    let desk = with_two_insurers();
    let since = |insurer, identifier, day| claim_to(insurer, identifier, &[("73721", day, SCAN.2)]);
    // Each goes by its identifier, its patient and its member id, and these have 66 months.
    desk.bill("fhir", since(0, "A", "2021-08-01"));
    assert!(is_held(
        &desk,
        &desk.bill("fhir", claim_to(1, "B", &[("73721", "2023-05-06", "2023-05-06")]))
    ));
    assert!(desk.submit("fhir", since(0, "C", "2021-07-31")).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", "can be at most 200");
}
