//! An account's care is paid once, however it is split into bills, and each entry acts on its own claim and version.

mod later;
mod once;

use std::time::{Duration, SystemTime};

use ledgerline_cluster::Plan;
use ledgerline_harbor::{ClaimId, Operation, Void, claims_tables, traces};
use ledgerline_protocol::MemberId;
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, replacing, resource, scan};
use super::duplicates::{hold_on, repeats};
use super::reloading::exported;
use super::rivals::is_held;
use crate::common::wire::{Wire, member_behind};
use crate::exchange::harbor_plan;

/// A line's segments, and its dollars.
type Charge = (String, u32);

fn room(nights: u32) -> Charge {
    (format!("SV2*0120**{}*DA*{nights}", 1500 * nights), 1500 * nights)
}

/// On a day of March.
fn service(code: &str, dollars: u32, day: u8) -> Charge {
    (format!("SV2*0610*HC:{code}*{dollars}*UN*1~DTP*472*D8*202603{day:02}"), dollars)
}

/// An 837I for these days of March, which was made at this hour of a later day.
fn stay(
    hour: u8,
    account: &str,
    frequency: &str,
    [first, last]: [u8; 2],
    lines: &[Charge],
) -> String {
    let total: u32 = lines.iter().map(|it| it.1).sum();
    let (frequency, original) = frequency
        .split_once(" of ")
        .map_or((frequency, String::new()), |(it, key)| (it, format!("~REF*F8*{}", number(key))));
    let mut claim = format!(
        "CLM*{account}*{total}***11:A:{frequency}**A*Y*Y~DTP*434*RD8*202603{first:02}-202603{last:02}{original}"
    );
    lines.iter().zip(1..).for_each(|(it, number)| claim += &format!("~LX*{number}~{}", it.0));
    made(&format!("20260401*{hour:02}00"), &claim).replace("005010X222A1", "005010X223A2")
}

fn made(time: &str, claim: &str) -> String {
    file("B1", &[claim]).replace("20270106*0930*CH", &format!("{time}*CH"))
}

fn number(key: &str) -> &str {
    key.rsplit('/').next().unwrap()
}

#[track_caller]
fn paid(desk: &Desk, file: &str) -> String {
    let claim = desk.bill("x12", file);
    desk.said(&format!("claim adjudicate {claim}"));
    desk.said(&format!("claim pay {claim}"));
    claim
}

#[track_caller]
fn rejects(desk: &Desk, file: &str, why: &str) {
    let results = desk.submit("x12", file);
    assert!(results[0]["reason"].to_string().contains(why), "{results:?}");
}

/// It is saved, and its insurer holds it because another is billed in its place.
#[track_caller]
fn holds(desk: &Desk, file: &str) {
    let claim = desk.bill("x12", file);
    assert!(is_held(desk, &claim), "both plans would pay as the first");
}

const TWICE: &str = "bills some of the same care";

#[test]
fn interim_bills_pay_each_night_and_each_service_once() {
    let desk = Desk::open();
    paid(&desk, &stay(1, "A", "2", [1, 5], &[room(5), service("99213", 150, 5)]));
    rejects(&desk, &stay(2, "A", "4", [1, 5], &[room(5)]), TWICE);
    rejects(&desk, &stay(2, "A", "1", [1, 11], &[room(10)]), TWICE);
    // One may begin on the day on which the last has ended.
    let second = paid(&desk, &stay(3, "A", "3", [6, 9], &[room(3), service("99213", 150, 9)]));
    paid(&desk, &stay(4, "A", "4", [9, 11], &[room(2), service("99213", 150, 9)]));
    rejects(&desk, &stay(5, "A", &format!("7 of {second}"), [6, 11], &[room(5)]), TWICE);
    desk.refuses(&format!("claim correct {second} 1 --line 0120=7500,5,2026-03-06 --as m7"), TWICE);
    paid(&desk, &stay(6, "A", &format!("7 of {second}"), [6, 9], &[room(3)]));
    assert_eq!(desk.balance(), 1_530_000);

    let (scan, visit) = (service("73721", 1200, 3), service("99213", 150, 2));
    let first = desk.bill("x12", stay(1, "B", "2", [1, 9], std::slice::from_ref(&scan)));
    let again = stay(2, "B", "2", [1, 9], &[visit, scan]);
    rejects(&desk, &again, TWICE);
    desk.said(&format!("claim deny {first} CO-16"));
    paid(&desk, &again);

    paid(&desk, &stay(2, "C", "1", [1, 3], &[room(2)]));
    rejects(&desk, &stay(1, "C", "2", [1, 2], &[room(2)]), TWICE);
    assert_eq!(desk.balance(), 1_530_000 + 135_000 + 300_000);
}

#[test]
fn a_late_charge_is_paid_once_and_replaces_only_itself() {
    let desk = Desk::open();
    let (visit, scan) = (|| service("99213", 150, 2), |code| service(code, 1200, 2));
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    let main = paid(&desk, &bill(1, "1", &[room(2), visit()]));
    let late = paid(&desk, &bill(2, "5", &[visit(), scan("73721")]));
    let (changed, whole) =
        ([visit(), scan("73721:LT")], [room(2), visit(), visit(), scan("73721")]);
    let in_part = [room(2), visit(), scan("73721")];
    rejects(&desk, &bill(3, &format!("7 of {main}"), &in_part), TWICE);
    paid(&desk, &bill(3, &format!("7 of {late}"), &changed));
    paid(&desk, &bill(4, &format!("7 of {main}"), &[visit(), room(2)]));
    assert_eq!(desk.balance(), 450_000);
    desk.bill("x12", bill(5, &format!("8 of {late}"), &changed));
    paid(&desk, &bill(6, &format!("7 of {main}"), &whole));
    assert_eq!(desk.balance(), 450_000);

    // The replacement has overtaken the late charge that it restates.
    let main = paid(&desk, &stay(1, "B", "1", [1, 3], &[room(2)]));
    paid(&desk, &stay(3, "B", &format!("7 of {main}"), [1, 3], &[room(2), scan("73721")]));
    rejects(&desk, &stay(2, "B", "5", [1, 3], &[scan("73721")]), TWICE);

    // One that restates all of a late charge takes its place.
    let before = desk.balance();
    let main = paid(&desk, &stay(1, "C", "1", [1, 3], &[room(2), visit()]));
    let late = paid(&desk, &stay(2, "C", "5", [1, 3], &[visit(), scan("73721")]));
    paid(&desk, &stay(3, "C", &format!("7 of {main}"), [1, 3], &whole));
    assert_eq!(desk.latest(&late)["stage"], "voided");
    assert_eq!(desk.balance() - before, 450_000);
    let grown = [service("00142", 9, 1), visit(), scan("73721")];
    rejects(&desk, &stay(4, "C", "5", [1, 3], &grown), TWICE);

    // A line that it had before restates nothing.
    let main = paid(&desk, &stay(1, "D", "1", [1, 3], &[room(2), visit()]));
    paid(&desk, &stay(2, "D", "5", [1, 3], &[visit()]));
    let more = [room(2), visit(), service("99213", 40, 2)];
    rejects(&desk, &stay(3, "D", &format!("7 of {main}"), [1, 3], &more), TWICE);
}

#[test]
fn late_charges_and_corrections_that_add_nothing_go_through() {
    let desk = Desk::open();
    let visit = |dollars, day| service("99213", dollars, day);
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    let main = paid(&desk, &bill(1, "1", &[visit(50, 1), visit(50, 2)]));
    paid(&desk, &bill(2, "5", &[visit(50, 2)]));
    rejects(&desk, &bill(3, "5", &[visit(40, 2)]), "a different claim");
    let raised = paid(&desk, &bill(4, &format!("7 of {main}"), &[visit(50, 1), visit(100, 2)]));
    assert_eq!(desk.balance(), 20_000);
    let lines = "--line 99213=50,1,2026-03-01 --line 99213=90,1,2026-03-02";
    desk.said(&format!("claim correct {raised} 1 {lines} --as m7"));
}

#[test]
fn a_days_second_late_charge_is_paid_and_only_once() {
    let desk = Desk::open();
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    paid(&desk, &bill(1, "1", &[service("99213", 50, 1)]));
    paid(&desk, &bill(2, "5", &[service("99213", 50, 2)]));
    let further = bill(3, "5", &[service("73721", 1200, 2), service("80053", 40, 2)]);
    assert_eq!(desk.submit("x12", &further)[0]["result"], "submitted");
    paid(&desk, &further);
    for dollars in [1100, 1200] {
        for hour in [3, 4] {
            rejects(&desk, &bill(hour, "5", &[service("73721", dollars, 2)]), "a different claim");
        }
    }
    // A copy with its code mended, and one that has gained or lost its first day.
    rejects(&desk, &bill(4, "5", &[service("00142", 50, 2)]), "a different claim");
    rejects(&desk, &bill(4, "5", &[service("00142", 9, 1), service("73721", 1100, 2)]), TWICE);
    paid(&desk, &bill(5, "5", &[service("00142", 9, 1), service("73721", 1200, 3)]));
    rejects(&desk, &bill(6, "5", &[service("73721", 1200, 3)]), TWICE);
    // Periods that only meet have charges of their own. The modifier keeps them from repeating the visits above.
    for days in [[1, 3], [3, 5]] {
        paid(&desk, &stay(1, "B", "5", days, &[("SV2*0510*HC:99213:25*50*UN*1".into(), 50)]));
    }
}

#[test]
fn a_claim_that_was_corrected_by_hand_can_still_be_edited_and_cancelled() {
    let (desk, mut original) = (Desk::open(), resource("A", 100));
    original["created"] = "2026-04-01T10:00:00Z".into();
    let (mut edited, mut cancelled) = (replacing("A", original.clone()), original.clone());
    edited["item"][0]["net"]["value"] = 300.into();
    (cancelled["item"], cancelled["status"]) = (edited["item"].clone(), "cancelled".into());
    for (id, version) in [(1, original), (2, edited)] {
        desk.said(&format!(
            "claim correct {} {id} --line 73721=200 --as m7",
            desk.bill("fhir", version)
        ));
    }
    assert_eq!(desk.latest(&desk.bill("fhir", cancelled))["stage"], "voided");
}

#[test]
fn a_night_is_paid_once_under_whichever_accounts_its_stays_come() {
    let desk = Desk::open();
    let first = stay(1, "A", "1", [1, 6], &[room(8)]).replace("20260301", "20260226");
    let first = paid(&desk, &first);
    let typed = |id, nights, day| {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.said(&format!("claim submit {claim} --line 0120=9000.00,{nights},2026-{day} --as m7"));
        claim
    };
    let later = desk.bill("x12", stay(1, "B", "1", [2, 6], &[room(4)]));
    for copy in [later, typed(1, 1, "02-27"), typed(2, 3, "03-05")] {
        assert_eq!(hold_on(&desk, &copy), repeats(1, &first));
    }
    // Nor is the night before it, or that of its discharge, one of its own.
    let again = desk.bill("x12", stay(1, "C", "1", [6, 8], &[room(2)]));
    for other in [again, typed(3, 2, "02-24"), typed(4, 1, "03-08")] {
        assert_eq!(hold_on(&desk, &other), None, "{other}");
    }
}

#[test]
fn a_place_is_taken_in_each_month_of_a_claim() {
    let desk = with_second_insurer();
    let first = |account, frequency| file("B1", &[&scan(account, frequency, "", 1850)]);
    let earlier = "~LX*2~SV1*HC:99213*150*UN*1***1~DTP*472*D8*20261230";
    desk.bill(
        "x12",
        file("B1", &[&(scan("A", 1, "", 1850).replace("A*1850", "A*2000") + earlier)]),
    );
    desk.bill("x12", first("B", 1).replace("D8*20270104", "D8*20261230"));
    desk.bill("x12", first("B", 7));
    for account in ["A", "B"] {
        holds(&desk, &first(account, 1).replace("60054", "70000"));
    }
    desk.bill("x12", stay(1, "C", "1", [1, 6], &[room(8)]).replace("20260301", "20260226"));
    desk.said("claim contract m7 0120=1500 --from 2026-01-01 --as m1");
    desk.said("claim accept m1 --as m7");
    holds(&desk, &stay(2, "C", "1", [1, 6], &[room(5)]).replace("60054", "70000"));
}

#[test]
fn one_file_can_move_a_night_from_a_later_bill_to_an_earlier_one() {
    let desk = Desk::open();
    let first = desk.bill("x12", stay(1, "A", "2", [1, 5], &[room(5)]));
    let last = desk.bill("x12", stay(1, "A", "4", [6, 9], &[room(3)]));
    let both = stay(2, "A", &format!("7 of {first}"), [1, 6], &[room(6)])
        + &stay(2, "A", &format!("7 of {last}"), [7, 9], &[room(2)]);
    let results = desk.submit("x12", both);
    assert_eq!([0, 1].map(|it| &results[it]["result"]), ["corrected"; 2], "{results:?}");

    // Neither a replacement nor an original outlives its own void.
    let whole = |frequency: &str| stay(3, "A", frequency, [1, 9], &[room(8)]);
    let [replacement, void, other] = [("7", &first), ("8", &first), ("8", &last)]
        .map(|(frequency, of)| whole(&format!("{frequency} of {of}")));
    let results = desk.submit("x12", [replacement, whole("1"), other, void, whole("8")].concat());
    let results = Vec::from_iter(results.iter().map(|it| &it["result"]));
    assert_eq!(results, ["rejected", "rejected", "voided", "voided", "rejected"]);
}

#[test]
fn a_denied_bill_is_not_corrected_beside_the_one_that_has_taken_its_place() {
    let (desk, scan) = (Desk::open(), || service("73721", 1200, 2));
    let interim = desk.bill("x12", stay(1, "A", "2", [1, 5], &[room(5)]));
    desk.said(&format!("claim deny {interim} CO-16"));
    paid(&desk, &stay(2, "A", "1", [1, 9], &[room(8)]));
    rejects(&desk, &stay(3, "A", &format!("7 of {interim}"), [1, 5], &[room(5)]), TWICE);
    desk.refuses(&format!("claim correct {interim} 1 --line 0120=7500,5 --as m7"), TWICE);

    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "B", frequency, [1, 3], lines);
    let main = paid(&desk, &bill(1, "1", &[room(2)]));
    let late = desk.bill("x12", bill(2, "5", &[scan()]));
    desk.said(&format!("claim deny {late} CO-16"));
    let whole = desk.bill("x12", bill(3, &format!("7 of {main}"), &[room(2), scan()]));
    rejects(&desk, &bill(4, &format!("7 of {late}"), &[scan()]), TWICE);
    desk.said(&format!("claim deny {whole} CO-16"));
    paid(&desk, &bill(5, &format!("7 of {late}"), &[scan()]));
    rejects(&desk, &bill(6, &format!("7 of {main}"), &[scan(), room(2)]), TWICE);
}

#[test]
fn a_stay_that_is_billed_anew_does_not_repeat_its_late_charge() {
    let (desk, visit) = (Desk::open(), || service("99213", 150, 2));
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    let interim = paid(&desk, &bill(1, "2", &[room(2), visit()]));
    paid(&desk, &bill(2, "5", &[visit()]));
    desk.said(&format!("claim void {interim} --as m7"));
    for hour in [2, 3] {
        rejects(&desk, &bill(hour, "1", &[room(2), visit(), visit()]), TWICE);
    }
    paid(&desk, &bill(4, "1", &[room(2), visit()]));
    assert_eq!(desk.balance(), 330_000);
}

#[test]
fn a_stay_that_is_billed_or_corrected_by_hand_keeps_its_nights() {
    let desk = Desk::open();
    for (id, frequency, days) in [(1, "2", [1, 3]), (2, "4", [4, 7])] {
        let claim = desk.bill("x12", stay(1, "A", frequency, days, &[room(3)]));
        let lines = format!("--line 0120=4000,3 --line 0250=9,1,2026-03-0{}", days[0]);
        desk.said(&format!("claim correct {claim} {id} {lines} --as m7"));
        assert_eq!(desk.latest(&claim)["lines"][0]["date"], format!("2026-03-0{}", days[0]));
    }
    rejects(&desk, &stay(2, "A", "1", [1, 7], &[room(6)]), TWICE);

    let typed = |id: u8, account| {
        let bill = format!("--line 0120=3000,2,2026-03-01 --reference {account}");
        format!("claim submit claim/r0/W1001/m7/m0/{id} {bill} --as m7")
    };
    desk.refuses(&typed(3, "A"), TWICE);
    desk.said(&typed(3, "B"));
    rejects(&desk, &stay(2, "B", "1", [1, 7], &[room(6)]), TWICE);
    let last = desk.bill("x12", stay(2, "B", "4", [3, 7], &[room(4)]));
    desk.bill("x12", stay(3, "B", "5", [1, 3], &[service("73721", 1200, 2)]));
    let whole = "--line 0120=3000,2 --line 73721=1200,1,2026-03-02";
    desk.refuses(&format!("claim correct claim/r0/W1001/m7/m0/3 4 {whole} --as m7"), TWICE);
    // Nothing says which of its nights are left.
    desk.refuses(&format!("claim correct {last} 4 --line 0120=3000,2 --as m7"), "needs its day");
}

#[test]
fn physicians_bill_and_correct_their_own_claim_under_the_account_of_a_stay() {
    let desk = Desk::open();
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    let theirs = |file: String| file.replace("1234567893", "1245319599");
    let hospitals = |hour, frequency: &str, nights| {
        stay(hour, "A", frequency, [1, 3], &[room(nights), service("73721", 1200, 2)])
    };
    let reading = |batch, frequency, dollars| {
        theirs(file(batch, &[&scan("A", frequency, "", dollars).replace("73721", "73721:26")]))
    };
    let main = paid(&desk, &hospitals(1, "1", 2));
    rejects(&desk, &theirs(hospitals(2, "1", 2)), "a different claim");
    rejects(&desk, &reading("B2", 1, 1100).replace("73721:26", "73721:LT"), "a different claim");
    paid(&desk, &reading("B2", 1, 200));
    rejects(&desk, &reading("B3", 1, 190), "a different claim");
    rejects(&desk, &reading("B3", 1, 190).replace("1245319599", "1234567893"), "a different claim");
    paid(&desk, &reading("B4", 7, 190));
    paid(&desk, &hospitals(3, &format!("7 of {main}"), 1));
    assert_eq!(desk.balance(), 289_000);
    desk.bill("x12", reading("B5", 8, 190));
    assert_eq!(desk.balance(), 270_000);
}

/// It says that `m0` has denied the scan of the `primary` claim.
fn to_second_plan(time: &str, frequency: u8, primary: &str) -> String {
    let earlier = format!(
        "SBR*P*18*G2******CI~CAS*PR*96*1850~AMT*D*0~OI***Y***Y~NM1*IL*1*A*B****MI*W1001~\
         NM1*PR*2*P*****PI*60054~REF*F8*{}~LX",
        number(primary)
    );
    let file = made(time, &scan("A", frequency, "", 1850).replace("LX", &earlier));
    file.replacen("SBR*P", "SBR*S", 1).replacen("PI*60054", "PI*70000", 1)
}

#[test]
fn an_entry_of_another_provider_kind_or_place_leaves_the_claim_that_has_its_account() {
    let desk = Desk::open();
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    paid(&desk, &made("20260101*0900", &scan("A", 1, "", 1850)));
    let physicians = file("B2", &[&scan("A", 7, "", 90)]).replace("1234567893", "1245319599");
    let second_policy = to_second_plan("20260402*0900", 8, "1").replace("70000", "60054");
    for entry in [physicians, second_policy] {
        rejects(&desk, &entry, "another billing provider, kind of 837 or place");
    }
    assert_eq!(desk.balance(), 120_000);
}

/// `m1` knows the patient by another id.
pub(super) fn with_second_insurer() -> Desk {
    add_second_insurer(Desk::open())
}

pub(super) fn add_second_insurer(desk: Desk) -> Desk {
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 Z9 --as m1");
    let known_as = |id| json!({ "region": "r0", "id": id });
    desk.list(
        json!({ "patients": { "m1|W1001": known_as("Z9"), "Patient/1": known_as("W1001") } }),
    );
    desk
}

#[test]
fn a_second_plan_is_billed_as_the_primary_only_after_a_denial_or_a_void() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    desk.list(json!({}));
    for (account, ending) in [("A", "deny {} CO-22"), ("B", "void {} --as m7")] {
        let first = file(account, &[&scan(account, 1, "", 1850)]);
        let second = first.replace("60054", "70000");
        let results = desk.submit("x12", first + &second);
        assert!(results[1]["reason"].to_string().contains("m0 is billed"), "{results:?}");
        desk.said(&format!(
            "claim {}",
            ending.replace("{}", results[0]["claim"].as_str().unwrap())
        ));
        desk.bill("x12", second);
    }
}

/// A claim's key grows with its patient's id, even if it is encrypted.
#[test]
fn no_note_outside_a_patients_region_has_the_key_of_a_claim() {
    let (desk, long) = (Desk::open(), "W".repeat(40));
    desk.said(&format!("claim enrol r0 {long}"));
    let sizes = [("A", "W1001", "m5"), ("B", &long, "m6")].map(|(account, patient, hospital)| {
        desk.bill("x12", file(account, &[&scan(account, 1, "", 1850)]).replace("W1001", patient));
        desk.said(&format!("claim contract {hospital} 99213=1"));
        let notes = exported(&desk, &["request"], &format!("contract/m0/{hospital}"));
        let notes = notes.iter().filter(|it| it.contains("/m7/claim-"));
        notes.map(|it| it.parse::<Value>().unwrap()["value"].to_string().len()).sum::<usize>()
    });
    assert!(sizes[0] > 0 && sizes[1] == 2 * sizes[0], "{sizes:?}");
}

#[test]
fn a_claim_that_loses_or_changes_its_first_identifier_is_not_paid_again() {
    let desk = Desk::open();
    let claim = |id: &str, names: &[&str], dollars| {
        let mut claim = resource("", dollars);
        claim["identifier"] =
            names.iter().map(|it| json!({ "system": "urn:claims", "value": it })).collect();
        claim["id"] = id.into();
        claim
    };
    let pairs: [(_, &[_], &[_]); 3] =
        [("a", &["T1", "A"], &["A"]), ("b", &["B"], &[]), ("c", &["T2", "C"], &["T3", "C"])];
    for (id, first, then) in pairs {
        let [first, copy] = [first, then].map(|names| desk.bill("fhir", claim(id, names, 100)));
        assert_eq!([hold_on(&desk, &first), hold_on(&desk, &copy)], [None, repeats(1, &first)]);
        desk.said(&format!("claim void {first} --as m7"));
    }
}

#[test]
fn cancelling_a_replaced_claim_leaves_its_correction() {
    let desk = Desk::open();
    for (name, next, has_items) in [("A", "A2", true), ("B", "B", true), ("C", "C2", false)] {
        let mut both = [resource(name, 100), replacing(name, resource(next, 1200))];
        let claim = desk.bill("fhir", format!("{}{}", both[0], both[1]));
        for (version, stage) in both.iter_mut().zip(["submitted", "voided"]) {
            version["status"] = "cancelled".into();
            version.as_object_mut().unwrap().retain(|field, _| has_items || field != "item");
            desk.submit("fhir", version);
            assert_eq!(desk.latest(&claim)["stage"], stage, "{name}");
        }
    }
}

#[test]
fn an_old_entry_undoes_no_newer_correction_of_any_form() {
    let desk = Desk::open();
    let x12 = |day: u8, account, frequency, dollars| {
        made(&format!("202604{day:02}*0900"), &scan(account, frequency, "", dollars))
    };
    let created = |day: &str, mut claim: Value| {
        claim["created"] = day.into();
        claim
    };
    let by_hand = |claim: &str, id: u8| {
        desk.said(&format!("claim correct {claim} {id} --line 73721=900 --as m7"))
    };
    by_hand(&desk.bill("x12", x12(1, "A", 1, 100)), 1);
    rejects(&desk, &x12(2, "A", 7, 200), "superseded");
    rejects(&desk, &x12(2, "A", 8, 100), "superseded");
    desk.bill("x12", made("29990101*0900", &scan("A", 7, "", 300)));

    by_hand(&desk.bill("fhir", resource("B", 100)), 2);
    assert!(
        desk.submit("fhir", created("2026-04-02T09:00:00Z", replacing("B", resource("B", 200))))
            .is_empty()
    );

    let mut newer = created("2026-04-04T09:00:00Z", replacing("", resource("C2", 900)));
    let key = desk.bill("x12", x12(1, "C", 1, 100));
    newer["related"][0]["claim"] =
        json!({ "identifier": { "system": "urn:ledgerline:key", "value": key } });
    desk.bill("fhir", newer);
    rejects(&desk, &x12(2, "C", 7, 200), "superseded");
    desk.bill("x12", x12(6, "C", 7, 200));

    for (day, frequency, dollars) in [(1, 1, 100), (2, 7, 200), (3, 7, 900)] {
        desk.bill("x12", x12(day, "D", frequency, dollars));
    }
    let reissue = |dollars| x12(9, "D", 7, dollars).replace("BHT*0019*00", "BHT*0019*18");
    rejects(&desk, &reissue(200), "an earlier correction");
    assert_eq!(desk.submit("x12", reissue(900))[0]["result"], "repeated");
    assert_eq!(desk.submit("x12", x12(4, "D", 7, 200))[0]["result"], "corrected");
}

#[test]
fn an_837_of_two_hours_ago_undoes_no_correction_by_hand() {
    let desk = Desk::open();
    let claim = desk.bill("x12", made("20260401*0900", &scan("A", 1, "", 100)));
    desk.said(&format!("claim correct {claim} 1 --line 73721=900 --as m7"));
    let time = humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(7_200));
    let time = time.to_string().replace(['-', ':'], "").replace('T', "*");
    desk.submit("x12", made(&time[..13], &scan("A", 7, "", 200)));
    assert!(desk.latest(&claim)["billed_cents"] == 90_000, "bug 180: the older entry stands");
}

/// It was made nine hours ago in Tokyo, whose clocks then showed what UTC does now.
#[test]
fn nor_does_one_from_east_of_utc_with_no_time_zone() {
    let desk = Desk::open();
    let claim = desk.bill("x12", made("20260401*0900", &scan("A", 1, "", 100)));
    desk.said(&format!("claim correct {claim} 1 --line 73721=900 --as m7"));
    let time = humantime::format_rfc3339_seconds(SystemTime::now());
    let time = time.to_string().replace(['-', ':'], "").replace('T', "*");
    desk.submit("x12", made(&time[..13], &scan("A", 7, "", 200)));
    assert!(desk.latest(&claim)["billed_cents"] == 90_000, "bug 180: the older entry stands");
}

#[test]
fn a_time_zone_or_the_latest_number_puts_an_837_after_a_correction_of_another_form() {
    let desk = Desk::open();
    let ago = |minutes: u64| {
        let time = SystemTime::now() - Duration::from_secs(60 * minutes);
        humantime::format_rfc3339_seconds(time).to_string()
    };
    // Arizona is 7 hours behind UTC all year.
    let x12 = |minutes: u64, account, frequency, original: &str| {
        let time = ago(7 * 60 + minutes).replace(['-', ':'], "").replace('T', "*");
        made(&time[..13], &scan(account, frequency, original, 200))
    };
    let [a, b, c] = ["A", "B", "C"].map(|account| desk.bill("x12", x12(600, account, 1, "")));
    desk.said(&format!("claim correct {a} 1 --line 73721=900 --as m7"));
    desk.said(&format!("claim correct {b} 2 --line 73721=900 --as m7"));
    let fhir = |minutes, name| {
        let mut claim = replacing("", resource(name, 900));
        claim["related"][0]["claim"]["identifier"] =
            json!({ "system": "urn:ledgerline:key", "value": c });
        claim["created"] = ago(minutes).into();
        claim
    };
    desk.bill("fhir", fhir(60, "C2"));
    for (account, frequency) in [("A", 7), ("A", 8), ("C", 7)] {
        rejects(&desk, &x12(0, account, frequency, ""), "time_zone");
    }
    desk.bill("x12", x12(0, "B", 7, "2"));

    desk.list(json!({ "time_zone": "America/Phoenix" }));
    for (account, older, newer) in [("A", 30, 0), ("C", 90, 30)] {
        rejects(&desk, &x12(older, account, 7, ""), "newer than the correction");
        desk.bill("x12", x12(newer, account, 7, ""));
    }
    assert_eq!(desk.submit("fhir", fhir(45, "C3")), [Value::Null; 0]);
    desk.bill("fhir", fhir(15, "C4"));
}

#[test]
fn mended_and_merged_bills_repeat_nothing_and_replace_only_their_own() {
    let desk = Desk::open();
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    let (scanned, visit) = (|day| service("73721", 1100, day), |day| service("99213", 150, day));
    let undated = || (String::from("SV2*0610*HC:73721*1200*UN*1"), 1200);
    let interim = [("2", [1, 3]), ("4", [3, 5])]
        .map(|(it, days)| desk.bill("x12", stay(1, "A", it, days, &[room(2)])));
    desk.bill("x12", stay(2, "A", "5", [1, 5], &[undated()]));
    rejects(&desk, &stay(3, "A", "5", [1, 5], &[scanned(2)]), TWICE);
    desk.refuses(&format!("claim correct {} 1 --line 0120=4500,3 --as m7", interim[0]), TWICE);
    interim.iter().for_each(|it| drop(desk.said(&format!("claim void {it} --as m7"))));
    rejects(&desk, &stay(3, "A", "1", [1, 5], &[room(4), undated()]), TWICE);

    let main = desk.bill("x12", stay(1, "B", "1", [1, 5], &[scanned(1), scanned(2), visit(1)]));
    desk.bill("x12", stay(2, "B", "5", [1, 5], &[scanned(4)]));
    desk.bill(
        "x12",
        stay(
            3,
            "B",
            &format!("7 of {main}"),
            [1, 5],
            &[scanned(1), scanned(2), visit(1), scanned(4)],
        ),
    );

    desk.bill("x12", file("B1", &[&scan("C", 1, "", 400).replace("73721", "73721:26")]));
    let whole = file("B2", &[&scan("C", 1, "", 1850)]).replace("1234567893", "1245319599");
    rejects(&desk, &whole, "a different claim");
}

#[test]
fn an_original_does_not_repeat_the_late_charge_that_came_before_it() {
    let (desk, scan) = (Desk::open(), || service("73721", 1200, 2));
    desk.bill("x12", stay(1, "A", "5", [1, 3], &[scan()]));
    let results = desk.submit("x12", stay(2, "A", "1", [1, 3], &[room(2), scan()]));
    assert!(results[0]["result"] == "rejected", "bug 346: the scan is billed twice");
    desk.bill("x12", stay(3, "A", "1", [1, 3], &[room(2)]));

    // The late charge may be the one that is held up.
    desk.bill("x12", stay(2, "B", "2", [1, 3], &[room(2), scan()]));
    rejects(&desk, &stay(1, "B", "5", [1, 3], &[scan()]), TWICE);
    // A bill that has only been overtaken has a scan of its own.
    desk.bill("x12", stay(2, "C", "5", [1, 3], &[scan()]));
    desk.bill("x12", stay(1, "C", "1", [1, 3], &[room(2), scan()]));
}

#[test]
fn a_second_primary_is_held_under_a_charter_with_no_table_for_keys() {
    let mut plan = harbor_plan(1, 8);
    plan.tables.retain(|it| it.name() != "filed");
    holds_a_second_primary_until_a_denial(&plan);
}

#[test]
fn a_second_primary_is_held_in_a_consortium_without_pseudonyms() {
    let tables = [claims_tables(false), traces::tables(false)].concat();
    holds_a_second_primary_until_a_denial(&Plan { tables, ..harbor_plan(1, 8) });
}

fn holds_a_second_primary_until_a_denial(plan: &Plan) {
    let desk = add_second_insurer(Desk::open_under(plan));
    let first = file("A", &[&scan("A", 1, "", 1850)]);
    desk.bill("x12", &first);
    holds(&desk, &first.replace("60054", "70000"));
    let first = first.replace("CLM*A", "CLM*B").replace("20270104", "20270103");
    let claim = desk.bill("x12", &first);
    desk.said(&format!("claim deny {claim} CO-22"));
    assert_eq!(hold_on(&desk, &desk.bill("x12", first.replace("60054", "70000"))), None);
}

#[test]
fn a_second_group_of_physicians_bills_the_same_code_for_another_day() {
    let desk = Desk::open();
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    desk.bill("x12", file("B1", &[&scan("A", 1, "", 400)]));
    let other = scan("A", 1, "", 500).replace("20270104", "20270101");
    let results = desk.submit("x12", file("B2", &[&other]).replace("1234567893", "1245319599"));
    assert!(results[0]["result"] != "rejected", "bug 348: {}", results[0]);

    // These are the first group's claim, with only its day, its charge or its code mended.
    let first = scan("B", 1, "", 400);
    desk.bill("x12", file("B3", &[&first]));
    for (old, new) in [("20270104", "20270101"), ("*400", "*500"), ("73721", "99213")] {
        let copy = file("B4", &[&first.replace(old, new)]).replace("1234567893", "1245319599");
        rejects(&desk, &copy, "a different claim");
    }
}

#[test]
fn a_late_charge_is_not_paid_beside_a_replacement_that_has_it_whenever_it_was_made() {
    let (desk, scan) = (Desk::open(), |dollars| service("73721", dollars, 2));
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    let main = desk.bill("x12", bill(1, "1", &[room(2)]));
    desk.bill("x12", bill(2, &format!("7 of {main}"), &[room(2), scan(1200)]));
    rejects(&desk, &bill(2, "5", &[scan(1100)]), TWICE);
    rejects(&desk, &bill(3, "5", &[scan(1200)]), TWICE);
    desk.bill("x12", bill(3, "5", &[scan(900)]));
}

#[test]
fn an_entry_for_a_late_charge_that_was_never_saved_leaves_the_main_bill() {
    let (desk, scan) = (Desk::open(), [service("73721", 1200, 2)]);
    let main = paid(&desk, &stay(1, "A", "1", [1, 3], &scan));
    for frequency in ["7", "8", "7 of A", "8 of A"] {
        rejects(&desk, &stay(2, "A", frequency, [1, 3], &scan), "its claim's number in REF*F8");
    }
    assert_eq!(desk.balance(), 120_000);
    desk.bill("x12", stay(3, "A", &format!("8 of {main}"), [1, 3], &scan));
    assert_eq!(desk.balance(), 0);

    // An 837P may go by its account while that has no other bill.
    let visit =
        |frequency, day| file(day, &[&self::scan("B", frequency, "", 9).replace("20270104", day)]);
    desk.bill("x12", visit(1, "20270101"));
    desk.bill("x12", visit(7, "20270102"));
    desk.bill("x12", visit(5, "20270103"));
    rejects(&desk, &visit(8, "20270103"), "more than one claim");
}

#[test]
fn a_late_charges_replacement_does_not_take_in_the_main_bill() {
    let desk = Desk::open();
    let all = [service("99213", 150, 2), service("73721", 1200, 2), service("00142", 40, 2)];
    desk.bill("x12", stay(1, "A", "1", [2, 2], &all[..2]));
    let late = desk.bill("x12", stay(2, "A", "5", [2, 2], &all[2..]));
    rejects(&desk, &stay(3, "A", &format!("7 of {late}"), [2, 2], &all), TWICE);
}

#[test]
fn a_replacement_does_not_add_most_of_a_late_charge_to_a_sum() {
    let desk = Desk::open();
    desk.list(json!({ "procedures": { "0250": "73721" } }));
    let bill = |hour, frequency: &str, dollars| {
        let drugs = (format!("SV2*0250**{dollars}*UN*1"), dollars);
        stay(hour, "A", frequency, [1, 3], &[room(2), drugs][usize::from(frequency == "5")..])
    };
    let replacement = format!("7 of {}", desk.bill("x12", bill(1, "1", 1000)));
    desk.bill("x12", bill(2, "5", 800));
    [1800, 1795]
        .into_iter()
        .for_each(|dollars| rejects(&desk, &bill(3, &replacement, dollars), TWICE));
    desk.bill("x12", bill(4, &replacement, 1005));
}

#[test]
fn a_place_is_taken_however_each_insurers_card_spells_the_patient() {
    let desk = with_second_insurer();
    for (account, name) in [("A", "LOVÉLL*ADA J"), ("B", "LOVEL*ADDA"), ("C", "KING*AUGUSTA")] {
        let first = file(account, &[&scan(account, 1, "", 1850)]);
        desk.bill("x12", &first);
        holds(&desk, &first.replace("60054", "70000").replace("LOVELL*ADA", name));
    }
}

#[test]
fn bills_share_no_care_by_their_statements_senders_new_numbers_or_discharge() {
    let (desk, visit) = (Desk::open(), |day| service("99213", 50, day));
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    desk.bill("x12", stay(1, "A", "2", [1, 12], &[visit(1), visit(10)]));
    rejects(&desk, &stay(2, "A", "4", [8, 20], &[visit(10), visit(20)]), TWICE);

    desk.bill("x12", stay(1, "B", "2", [1, 5], &[room(5)]));
    rejects(
        &desk,
        &stay(2, "B", "1", [1, 9], &[room(8)]).replace("1234567893", "1245319599"),
        TWICE,
    );

    let interim = desk.bill("x12", stay(1, "C", "2", [1, 3], &[room(3)]));
    desk.bill("x12", stay(2, "C2", &format!("7 of {interim}"), [1, 11], &[room(10)]));
    rejects(&desk, &stay(3, "C", "4", [6, 11], &[room(5)]), TWICE);

    let discharged = |frequency, nights| {
        let (line, dollars) = room(nights);
        let stay = "DTP*434*RD8*20260301-20260303~DTP*435*DT*202603010800~CL1*1*1*01";
        let claim = format!("CLM*D*{dollars}***11:A:{frequency}**A*Y*Y~{stay}~LX*1~{line}");
        made("20260401*0900", &claim).replace("005010X222A1", "005010X223A2")
    };
    desk.bill("x12", discharged(1, 2));
    rejects(&desk, &discharged(5, 1), TWICE);
}

#[test]
fn associated_claims_are_one_account_if_their_type_of_bill_says_so() {
    let desk = Desk::open();
    let claim = |name, kind: &str, codes: &[&str], relationship: &str| {
        let mut claim = resource(name, 100);
        if !relationship.is_empty() {
            claim = replacing("A", claim);
            claim["related"][0]["relationship"]["coding"][0]["code"] = relationship.into();
        }
        let item = |(code, sequence): (&&str, u8)| {
            let mut item = claim["item"][0].clone();
            item["productOrService"]["coding"][0]["code"] = json!(code);
            (item["sequence"], item["servicedDate"]) = (sequence.into(), "2026-03-02".into());
            item
        };
        claim["item"] = codes.iter().zip(1..).map(item).collect();
        claim["subType"] = json!({ "coding": [{ "code": kind }] });
        claim
    };
    desk.bill("fhir", claim("A", "0131", &["99213"], ""));
    let late = desk.bill("fhir", claim("L", "0135", &["99213", "73721"], "associated"));
    let whole = claim("A", "0137", &["99213", "73721"], "prior");
    for twice in [
        &whole,
        &claim("L2", "0135", &["73721"], "associated"),
        &claim("F", "0134", &["99213"], "associated"),
    ] {
        assert_eq!(desk.submit("fhir", twice), [Value::Null; 0], "{twice}");
    }
    desk.said(&format!("claim void {late} --as m7"));
    desk.bill("fhir", whole);
}

#[test]
fn a_reissue_or_a_void_with_no_time_undoes_no_correction_that_it_does_not_name() {
    let desk = Desk::open();
    let entry = |time, frequency, original: &str, dollars| {
        made(time, &scan("A", frequency, original, dollars))
    };
    let reissue = |original: &str, dollars| {
        entry("20260409*0900", 7, original, dollars).replace("BHT*0019*00", "BHT*0019*18")
    };
    desk.bill("x12", entry("20260401*0900", 1, "", 100));
    let latest = desk.bill("x12", entry("20260405*0900", 7, "", 900));
    for old in [reissue("", 200), entry("20260402*930", 8, "", 100)] {
        rejects(&desk, &old, "newer than the correction");
    }
    desk.bill("x12", reissue(number(&latest), 200));
}

#[test]
fn a_transaction_that_does_not_fit_is_refused_whole() {
    let desk = Desk::open();
    let bundle = |count: u32| {
        let entries = (0..count).map(|number| {
            let mut claim = dated(&format!("C{number}"), "2027-01-04");
            claim["id"] = number.to_string().into();
            json!({ "resource": claim, "request": { "method": "POST", "url": "Claim" } })
        });
        json!({ "resourceType": "Bundle", "type": "transaction", "entry": Value::from_iter(entries) })
    };
    assert!(desk.submit("fhir", bundle(46)).is_empty());
    desk.refuses("fhir submit in --directory directory --as m7", "split");
    let answer = desk.gateway("m7").post("/fhir", &bundle(46)).to_string();
    assert!(answer.contains("split"), "{answer}");
    for result in ["submitted", "repeated"] {
        let results = desk.submit("fhir", bundle(45));
        assert_eq!(results.iter().filter(|it| it["result"] == result).count(), 45);
    }
}

#[test]
fn a_newer_bill_is_taken_beside_a_late_charge_that_its_sum_has_no_room_for() {
    let desk = with_drugs();
    desk.bill("x12", stay(1, "A", "5", [1, 3], &[drugs(800)]));
    rejects(&desk, &stay(2, "A", "1", [1, 3], &[room(2), drugs(900)]), TWICE);
    desk.bill("x12", stay(2, "A", "1", [1, 3], &[room(2), drugs(100)]));
}

/// An undated sum of drugs, which the directory must list.
fn drugs(dollars: u32) -> Charge {
    (format!("SV2*0250**{dollars}*UN*1"), dollars)
}

fn with_drugs() -> Desk {
    let desk = Desk::open();
    desk.list(json!({ "procedures": { "0250": "73721" } }));
    desk
}

#[test]
fn a_denied_bill_is_sent_again_with_what_it_had_before_a_late_charge() {
    let desk = with_drugs();
    for (account, late, is_taken) in [("A", 50, true), ("B", 600, false)] {
        let bill =
            |hour, frequency: &str, lines: &[Charge]| stay(hour, account, frequency, [1, 3], lines);
        let first = desk.bill("x12", bill(1, "1", &[room(2), drugs(100)]));
        let again =
            |hour, dollars| bill(hour, &format!("7 of {first}"), &[room(2), drugs(dollars)]);
        desk.said(&format!("claim deny {} CO-16", desk.bill("x12", again(2, 600))));
        desk.bill("x12", bill(3, "5", &[drugs(late)]));
        rejects(&desk, &again(4, 600 + late), TWICE);
        let mended = again(5, 600).replace("11:A:7", "12:A:7");
        assert_eq!(desk.submit("x12", mended)[0]["result"] == "corrected", is_taken);
    }
}

#[test]
fn a_late_charge_bears_on_no_bill_for_the_next_period() {
    let desk = with_drugs();
    for (account, nights, next) in [("A", 10, 11), ("B", 9, 10)] {
        let first = desk.bill("x12", stay(1, account, "2", [1, 10], &[room(nights), drugs(500)]));
        desk.bill("x12", stay(2, account, "5", [1, 10], &[drugs(50)]));
        let last = desk.bill("x12", stay(3, account, "4", [next, 20], &[room(9), drugs(700)]));
        let raised = [room(9), drugs(800)];
        desk.bill("x12", stay(4, account, &format!("7 of {last}"), [next, 20], &raised));
        let raised = [room(nights), drugs(550)];
        rejects(&desk, &stay(5, account, &format!("7 of {first}"), [1, 10], &raised), TWICE);
    }
}

#[test]
fn a_replacement_does_not_roll_a_coded_late_charge_into_its_sum() {
    let desk = with_drugs();
    let drug = |code, dollars| (format!("SV2*0250*HC:{code}*{dollars}*UN*1"), dollars);
    let main =
        desk.bill("x12", stay(1, "A", "1", [1, 3], &[room(2), drugs(900), drug("99213", 90)]));
    desk.bill("x12", stay(2, "A", "5", [1, 3], &[drug("00142", 100)]));
    let whole = |dollars| stay(3, "A", &format!("7 of {main}"), [1, 3], &[room(2), drugs(dollars)]);
    rejects(&desk, &whole(1090), TWICE);
    desk.bill("x12", whole(990));
}

#[test]
fn an_accounts_care_is_not_paid_once_in_each_form() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    desk.list(json!({}));
    let x12 = |account| file(account, &[&scan(account, 1, "", 1850)]);
    let first = desk.bill("x12", x12("A"));
    let copy = desk.bill("fhir", dated("A", "2027-01-04"));
    assert_eq!([hold_on(&desk, &copy), hold_on(&desk, &first)], [None, repeats(1, &copy)]);
    desk.said(&format!("claim deny {first} OA-18"));

    // Nor to two insurers as the first.
    rejects(&desk, &x12("A").replace("60054", "70000"), "m0 is billed");
    desk.bill("x12", x12("C").replace("60054", "70000"));
    assert_eq!(desk.submit("fhir", dated("C", "2027-01-04")), [Value::Null; 0]);
    // Under another id it may be a sibling, which is for a person to say.
    desk.bill("x12", x12("D").replace("60054", "70000").replace("W1001", "Z9"));
    assert!(is_held(&desk, &desk.bill("fhir", dated("D", "2027-01-04"))));
}

fn dated(identifier: &str, day: &str) -> Value {
    let mut claim = resource(identifier, 1850);
    claim["item"][0]["servicedDate"] = day.into();
    claim
}

#[test]
fn a_childs_nights_are_not_billed_under_each_parents_id() {
    let desk = Desk::open();
    let children = [("W1001", "ANN"), ("W2002", "ANN"), ("W2002", "BEA")];
    let listed = children.map(|(parent, name)| {
        desk.said(&format!("claim enrol r0 {parent}{name}"));
        (
            format!("{parent}|2015-03-01|{name}"),
            json!({ "region": "r0", "id": format!("{parent}{name}") }),
        )
    });
    desk.list(json!({ "patients": serde_json::Map::from_iter(listed) }));
    let [first, again, twins] = children.map(|(parent, name)| {
        let (line, dollars) = room(5);
        let frequency = if parent == "W1001" { 2 } else { 1 };
        let claim = format!(
            "HL*3*2*23*0~PAT*19~NM1*QC*1*LOVELL*{name}~DMG*D8*20150301*F~\
             CLM*A*{dollars}***11:A:{frequency}**A*Y*Y~DTP*434*RD8*20260301-20260306~LX*1~{line}"
        );
        let text = made("20260401*0900", &claim).replace("005010X222A1", "005010X223A2");
        text.replace("HL*2*1*22*0", "HL*2*1*22*1")
            .replace("SBR*P*18", "SBR*P*")
            .replace("W1001", parent)
    });
    desk.bill("x12", first);
    rejects(&desk, &again, TWICE);
    desk.bill("x12", twins);
}

#[test]
fn associated_claims_are_one_account_whichever_of_them_each_names() {
    let desk = Desk::open();
    let claim = |name, kind: &str, beside: &str, [first, last]: [u8; 2]| {
        let mut claim = resource(name, 9_000);
        if !beside.is_empty() {
            claim = replacing(beside, claim);
            let relationship = if kind == "0117" { "prior" } else { "associated" };
            claim["related"][0]["relationship"]["coding"][0]["code"] = relationship.into();
        }
        let [start, end] = [first, last].map(|day| format!("2026-03-{day:02}"));
        claim["billablePeriod"] = json!({ "start": start, "end": end });
        claim["item"][0].as_object_mut().unwrap().remove("servicedDate");
        claim["subType"] = json!({ "coding": [{ "code": kind }] });
        claim["id"] = name.into();
        if beside.starts_with("Claim/") {
            claim["related"][0]["claim"] = json!({ "reference": beside });
        }
        claim
    };
    desk.bill("fhir", claim("A", "0112", "", [1, 5]));
    desk.bill("fhir", claim("B", "0113", "A", [6, 10]));
    desk.bill("fhir", claim("A2", "0117", "A", [1, 4]));
    desk.bill("fhir", claim("C", "0113", "B", [11, 15]));
    desk.bill("fhir", claim("D", "0113", "C", [16, 20]));
    for (kind, beside, days) in [
        ("0114", "D", [1, 4]),
        ("0114", "A", [16, 20]),
        ("0114", "A2", [6, 10]),
        ("0111", "A", [1, 20]),
        ("0114", "Claim/C", [1, 4]),
    ] {
        assert_eq!(
            desk.submit("fhir", claim("E", kind, beside, days)),
            [Value::Null; 0],
            "{days:?}"
        );
    }
    desk.bill("fhir", claim("E", "0114", "D", [21, 25]));
    desk.bill("fhir", claim("F", "0111", "", [26, 28]));
    desk.bill("fhir", claim("L", "0115", "F", [26, 28]));
    desk.bill("fhir", claim("G", "0111", "F", [26, 28]));
}

#[test]
fn a_bill_stays_in_its_account_under_another_npi_or_a_new_number() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0", "70000": "m1" } }));
    let all = [service("73721", 1200, 2), service("99213", 150, 2)];
    let mended = |file: String| file.replace("1234567893", "1245319599");
    let [(a, late), (b, _)] = ["A", "B"].map(|account| {
        let main = desk.bill("x12", stay(1, account, "1", [1, 3], &all[..1]));
        (main, desk.bill("x12", stay(2, account, "5", [1, 3], &all[1..])))
    });
    desk.bill("x12", mended(stay(3, "A", &format!("7 of {a}"), [1, 3], &all)));
    assert_eq!(desk.latest(&late)["stage"], "voided");
    rejects(
        &desk,
        &mended(stay(3, "B", "1", [1, 3], &all[..1])).replace("60054", "70000"),
        "m0 is billed",
    );
    desk.bill("x12", stay(3, "B2", &format!("7 of {b}"), [1, 3], &all[..1]));
    rejects(&desk, &stay(4, "B2", "5", [1, 3], &all[1..]), TWICE);
}

#[test]
fn a_replacement_does_not_void_the_twin_of_a_withdrawn_late_charge() {
    let (desk, scan) = (Desk::open(), || service("73721", 1200, 2));
    let bill = |hour, frequency: &str, lines: &[Charge]| stay(hour, "A", frequency, [1, 3], lines);
    let main = desk.bill("x12", bill(1, "1", &[room(2)]));
    let twin = desk.bill("x12", bill(2, "5", &[scan()]));
    desk.said(&format!("claim void {twin} --as m7"));
    let late = desk.bill("x12", bill(3, "5", &[service("99213", 150, 1)]));
    desk.bill("x12", bill(4, &format!("7 of {late}"), &[scan()]));
    rejects(&desk, &bill(5, &format!("7 of {main}"), &[room(2), scan()]), TWICE);
    assert_eq!(desk.latest(&late)["stage"], "submitted");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed"]
async fn an_account_of_many_bills_takes_few_round_trips() {
    let desk = Desk::open();
    let bill = |day| stay(1, "A", "3", [day, day], &[service("99213", 150, day)]);
    let claim = desk.bill("x12", String::from_iter((1..=31).map(bill)));
    let claim = ClaimId::from_key(&claim.into()).unwrap();
    let way = Wire::long(Duration::from_millis(35));
    let hospital = member_behind(&desk.cluster, MemberId(7), &way, &way).await;
    Void { claim, note: Vec::new() }.save(&hospital).await.unwrap();
}

#[test]
fn a_large_transaction_voids_long_claims_and_bills_another_insurer_in_their_place() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    let saved_as = |kind: &str, claims: Vec<Value>| {
        let entries = claims
            .into_iter()
            .map(|it| json!({ "resource": it, "request": { "method": "POST", "url": "Claim" } }));
        let bundle =
            json!({ "resourceType": "Bundle", "type": kind, "entry": Value::from_iter(entries) });
        desk.submit("fhir", bundle).len()
    };
    let saved = |claims| saved_as("transaction", claims);
    let mut claims = Vec::from_iter((0..49).map(|number: u32| {
        let mut claim = resource(&format!("C{number}"), 100);
        let item = |day: u32| {
            let mut item = claim["item"][0].clone();
            let date = format!("{}-{:02}-{day:02}", 2020 + number / 12, 1 + number % 12);
            (item["sequence"], item["servicedDate"]) = (day.into(), date.into());
            item
        };
        claim["item"] = (1..=20).map(item).collect();
        claim
    }));
    // Each month takes a key for each name, so these do not fit in one transaction.
    let mut longer = claims.clone();
    for item in longer.iter_mut().flat_map(|it| it["item"].as_array_mut().unwrap()) {
        item["servicedDate"] =
            format!("{}-01-01", 2000 + item["sequence"].as_u64().unwrap()).into();
    }
    longer.iter_mut().for_each(|it| it["identifier"][0]["system"] = "urn:longer".into());
    assert_eq!(saved(longer), 0);
    desk.refuses("fhir submit in --directory directory --as m7", "transaction");
    assert_eq!(saved_as("batch", claims.clone()), 49);
    let mut again = claims[0].clone();
    again["identifier"][0]["system"] = "urn:others".into();
    again["insurer"] = json!({ "reference": "Organization/3" });
    claims.iter_mut().for_each(|it| it["status"] = "cancelled".into());
    claims.push(again);
    assert_eq!(saved(claims), 50);
}

#[test]
fn a_large_transaction_does_not_bill_two_insurers_in_one_place() {
    let desk = with_second_insurer();
    desk.said("claim enrol r0 W1001 --as m1");
    let mut again = dated("A", "2027-01-04");
    again["identifier"][0]["system"] = "urn:others".into();
    again["insurer"] = json!({ "reference": "Organization/3" });
    let others = (0..45).map(|it| resource(&format!("C{it}"), 100));
    let entries = [dated("A", "2027-01-04"), again]
        .into_iter()
        .chain(others)
        .map(|it| json!({ "resource": it, "request": { "method": "POST", "url": "Claim" } }));
    let bundle = json!({ "resourceType": "Bundle", "type": "transaction", "entry": Value::from_iter(entries) });
    assert!(desk.submit("fhir", bundle).is_empty(), "bug 388: both are saved");
}
