//! The step that each member runs over its stored claims, and what waits for it.

use ledgerline_client::{Level, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{claims_tables, traces};
use serde_json::{Value, json};

use super::accounts::{add_second_insurer, with_second_insurer};
use super::desk::{Desk, file, resource, scan};
use super::reloading::{exported, load};
use super::rivals::is_held;
use crate::common::TestCluster;
use crate::common::changes::amend;
use crate::common::tools::succeed;
use crate::exchange::{harbor_plan, write};

const NOT_UPGRADED: &str = "must first run `ledgerline claim upgrade`";

fn at_first_level() -> Plan {
    Plan { level: Some(Level::FIRST), ..harbor_plan(1, 8) }
}

/// The members of `old` in a consortium that began at level 1, with the hospital's claims and none of their notes.
async fn raised_with_claims_of(old: &Desk) -> Desk {
    let mut cluster = old.cluster.founded_again(&at_first_level());
    cluster.leave_first_level().await;
    let new = add_second_insurer(Desk::open_on(cluster));
    add_claims_of(old, new, "m5")
}

/// The old insurer's offer to a `hospital` shows that the backup is late enough.
fn add_claims_of(old: &Desk, new: Desk, hospital: &str) -> Desk {
    old.said(&format!("claim contract {hospital} 99213=1"));
    let mut lines = exported(old, &["claim", "status"], &format!("contract/m0/{hospital}"));
    let key = |line: &String| line.parse::<Value>().unwrap()["key"].as_str().unwrap().to_owned();
    lines.retain(|it| !new.run(&format!("get {} --as m7", key(it))).status.success());
    load(new, hospital, &lines)
}

fn original(account: &str) -> String {
    file(account, &[&scan(account, 1, "", 1850)])
}

fn named(names: &[&str]) -> Value {
    let mut claim = resource("", 100);
    claim["identifier"] =
        names.iter().map(|it| json!({ "system": "urn:claims", "value": it })).collect();
    claim
}

fn findings(desk: &Desk, options: &str) -> Vec<Value> {
    let said = desk.said(&format!("claim upgrade --json --as m7{options}"));
    let lines = said.lines().map(|it| it.parse::<Value>().unwrap());
    lines.filter(|it| it["finding"].is_string()).collect()
}

#[test]
fn a_consortium_at_level_1_must_raise_that_first() {
    let desk = Desk::beside(TestCluster::start(&at_first_level()));
    for words in ["claim upgrade --as m7", "put request/m7/a b --create --as m7"] {
        desk.refuses(words, "`ledgerline charter raise 2`");
    }
    desk.cluster.wait_until_sealed();
    desk.said("backup take --data cluster/data/s0-0 --to backups");
    assert!(!desk.said("backup export backups").contains("request/"));
}

/// The second two come from an older program that was still running, and a second run finds them.
#[tokio::test(flavor = "multi_thread")]
async fn claims_that_were_stored_without_notes_are_not_billed_again() {
    let old = with_second_insurer();
    let bill = |account, names: [&str; 2]| {
        old.bill("x12", original(account));
        old.bill("fhir", named(&names));
    };
    let is_known = |new: &Desk, account| {
        assert_eq!(findings(new, ""), [Value::Null; 0]);
        assert!(is_held(new, &new.bill("x12", original(account).replace("60054", "70000"))));
    };
    bill("A", ["T1", "F1"]);
    let new = raised_with_claims_of(&old).await;

    let gateway = new.gateway("m7");
    let refused = gateway.post("/fhir/Claim", &named(&["F9"]));
    assert!(refused.to_string().contains(NOT_UPGRADED), "{refused}");
    for (format, text) in [("x12", original("Z")), ("fhir", named(&["F1"]).to_string())] {
        std::fs::write(new.folder.path().join("in"), text).unwrap();
        new.refuses(&format!("{format} submit in --directory directory --as m7"), NOT_UPGRADED);
    }
    is_known(&new, "A");
    let mut later = named(&["F9"]);
    later["item"][0]["servicedDate"] = "2026-03-01".into();
    assert_eq!(gateway.post("/fhir/Claim", &later)["resourceType"], "Claim");

    bill("B", ["T2", "F2"]);
    let new = add_claims_of(&old, new, "m6");
    is_known(&new, "B");

    // Nor does another claim get the number by which one of them is posted.
    let other = new.bill("x12", original("T1").replace("20270104", "20260401"));
    new.settle(&other);
    let number = other.rsplit('/').next().unwrap();
    assert!(new.remitted("CLP")[0].starts_with(&format!("CLP*{number}*")));
}

const TO_FIRST: &str = "claim/r0/W1001/m7/m0/1";

fn typed(claim: &str, account: &str) -> String {
    format!("claim submit {claim} --reference {account} --line 73721=1850,1,2027-01-04 --as m7")
}

/// The hospital has run the step, and then gone back to a program that has billed the account `A` with no notes.
async fn after_going_back() -> Desk {
    let old = with_second_insurer();
    let new = raised_with_claims_of(&old).await;
    assert_eq!(findings(&new, ""), [Value::Null; 0]);
    old.said(&typed(TO_FIRST, "A"));
    add_claims_of(&old, new, "m6")
}

/// The level shuts that program out, and this one then bills only once it has entered all that was left.
async fn raise_and_upgrade(desk: &Desk) -> Vec<Value> {
    amend(&desk.cluster, |terms| terms.level = Level::FOURTH).await;
    desk.refuses(&typed("claim/r0/Z9/m7/m1/9", "A"), NOT_UPGRADED);
    desk.refuses(&format!("claim void {TO_FIRST} --as m7"), NOT_UPGRADED);
    findings(desk, "")
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_programs_claims_count_under_any_id_for_the_patient() {
    let desk = after_going_back().await;
    desk.said("claim enrol r0 W1001 --as m1");
    assert_eq!(raise_and_upgrade(&desk).await, [Value::Null; 0]);
    let to_second = |patient, number| format!("claim/r0/{patient}/m7/m1/{number}");
    desk.refuses(&typed(&to_second("W1001", 1), "A"), "m0 is billed");
    desk.said(&typed(&to_second("Z9", 1), "A"));
    assert!(is_held(&desk, &to_second("Z9", 1)), "both insurers would pay as the primary");

    desk.said(&typed(&to_second("W1001", 2), "B").replace("01-04", "01-03"));
    assert!(!is_held(&desk, &to_second("W1001", 2)));
    desk.said(&format!("claim void {TO_FIRST} --as m7"));
    desk.said(&typed(&to_second("W1001", 1), "A"));
    assert!(!is_held(&desk, &to_second("W1001", 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_two_programs_have_both_billed_before_the_raise_is_listed() {
    let (desk, to_second) = (after_going_back().await, "claim/r0/Z9/m7/m1/1");
    desk.said(&typed(to_second, "A"));
    let mut found = raise_and_upgrade(&desk).await;
    found.sort_by_key(|it| it["claim"].to_string());
    let finding = |claim, payer| {
        let finding =
            format!("it may bill the same care as claim 1 to {payer}: correct or void one");
        json!({ "claim": claim, "finding": finding })
    };
    assert_eq!(found, [finding(TO_FIRST, "m1"), finding(to_second, "m0")]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 741:")]
async fn and_is_held_before_the_raise_too() {
    let (desk, to_second) = (after_going_back().await, "claim/r0/Z9/m7/m1/1");
    let steps = [typed(to_second, "A"), format!("claim adjudicate {to_second} --as m1")];
    assert!(!steps.iter().all(|it| desk.run(it).status.success()), "bug 741: it is approved");
}

/// Writes a claim on the account `A` as an earlier release did, with no entry and no link.
fn store(desk: &Desk, claim: &str, place: &str) {
    let fields = "procedures=73721 units=1000 charges=185000 offer=1 replaces=none revision=0";
    let details = json!({ "reference": "A", "lines": [[[], "2027-01-04"]] });
    desk.write_claim(claim, &format!("{fields} place={place}\n{details}\n")).unwrap();
}

#[test]
fn each_run_links_a_secondary_by_its_account_or_lists_it_if_its_primary_has_gone() {
    let tables = [claims_tables(false), traces::tables(false)].concat();
    let desk = add_second_insurer(Desk::open_under(&Plan { tables, ..harbor_plan(1, 8) }));
    let (secondary, listed) = ("claim/r0/Z9/m7/m1/1", || findings(&desk, ""));
    store(&desk, TO_FIRST, "1");
    store(&desk, secondary, "2 left=185000");
    assert!(listed().iter().any(|it| it["finding"].to_string().contains("has not been ruled on")));
    desk.said(&format!("claim deny {TO_FIRST} PR-96"));
    assert_eq!(listed(), [Value::Null; 0]);
    desk.refuses(&typed("claim/r0/W1001/m7/m0/2", "B"), "m1 has been billed for it");

    // An older program follows no link.
    let [void, status] = ["void", "status"].map(|it| TO_FIRST.replacen("claim", it, 1));
    let writes = ["create", &void, "returned=0 replaced_by=none", "put", &status, "stage=voided"];
    succeed(desk.command("txn --as m7").args(writes));
    let finding =
        format!("it may follow {TO_FIRST}, which has been corrected or voided: correct or void it");
    assert_eq!(listed(), [json!({ "claim": secondary, "finding": finding })]);
}

#[tokio::test(flavor = "multi_thread")]
async fn many_stored_claims_of_one_account_are_all_entered() {
    let tables = [claims_tables(false), traces::tables(false)].concat();
    let desk = add_second_insurer(Desk::open_under(&Plan { tables, ..harbor_plan(1, 8) }));
    let fields = "units=1000 charges=100 offer=1 replaces=none revision=0 place=1";
    let details = json!({ "reference": "A", "lines": [[[], "2027-01-04"]] });
    let store = |transaction: &Transaction| {
        for id in 0..200 {
            let code = if id == 150 { 73721 } else { 99213 };
            let claim = format!("procedures={code} {fields}\n{details}\n");
            transaction.create(format!("claim/r0/W1001/m7/m0/{id}"), claim);
            transaction.create(format!("status/r0/W1001/m7/m0/{id}"), "stage=submitted");
        }
    };
    write(&desk.cluster.client(7).await, store).await.unwrap();
    assert_eq!(findings(&desk, ""), [Value::Null; 0]);
    desk.said(&typed("claim/r0/Z9/m7/m1/1", "A"));
    assert!(is_held(&desk, "claim/r0/Z9/m7/m1/1"));
}

/// Each comes from a consortium of its own, so neither was told apart when it came.
#[tokio::test(flavor = "multi_thread")]
async fn stored_claims_that_share_a_number_are_listed() {
    let one = Desk::open();
    let other = one.founded_again();
    one.bill("x12", original("78"));
    let mut pair = [one.bill("fhir", resource("77", 100)), other.bill("x12", original("77"))];
    pair.sort();
    let new = add_claims_of(&other, raised_with_claims_of(&one).await, "m6");
    for options in ["", " --from-the-start"] {
        let mut found = findings(&new, options);
        found.sort_by_key(|it| it["claim"].to_string());
        let finding = "shares its CLP01, 77, with another claim to m0";
        assert_eq!(found, pair.each_ref().map(|it| json!({ "claim": it, "finding": finding })));
    }
}

#[test]
fn a_locked_claim_stops_the_step_unless_it_is_to_be_skipped() {
    let desk = Desk::open();
    desk.said("keys rotate --as m7");
    let claim = desk.bill("x12", original("A"));
    std::fs::remove_file(desk.cluster.dir().join("keys/m7.keyring")).unwrap();
    desk.said("keys rotate --lost --as m7");
    desk.refuses("claim upgrade --as m7", "--skip-locked");
    let found = findings(&desk, " --skip-locked");
    assert_eq!(found[0]["claim"], claim);
    assert!(found[0]["finding"].to_string().contains("passed over"), "{found:?}");
}
