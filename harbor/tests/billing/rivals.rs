//! Two insurers do not both pay for one service as the plan in the same place.

use serde_json::json;

use super::desk::{Desk, file, resource, scan};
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

#[test]
#[should_panic(expected = "bug 499:")]
fn they_are_linked_even_if_one_also_has_an_earlier_day() {
    let desk = with_two_insurers();
    let (mut first, mut second) = (resource("A", 1850), resource("B", 1850));
    let mut earlier = first["item"][0].clone();
    (earlier["sequence"], earlier["servicedDate"]) = (2.into(), "2027-01-02".into());
    first["item"].as_array_mut().unwrap().push(earlier);
    second["insurer"]["reference"] = "Organization/3".into();
    desk.bill("fhir", first);
    assert!(is_held(&desk, &desk.bill("fhir", second)), "bug 499: both pay as the primary");
}
