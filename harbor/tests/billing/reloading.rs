//! Sending files again after a lost shard has been loaded from a backup. A claim and each of its notes
//! have shards of their own, so any of them may be lost while the others survive.

use std::fs;

use ledgerline_client::Transaction;
use ledgerline_harbor::{ClaimId, Inquire};
use serde_json::{Value, json};

use super::desk::{Desk, file, replacing, resource, scan};
use crate::common::{eventually, patiently, replica};
use crate::exchange::{save, write};

/// The lines of an export that are of these tables, once it has `sign` in it.
pub fn exported(desk: &Desk, tables: &[&str], sign: &str) -> Vec<String> {
    let (data, mut export) = (desk.cluster.data_dir(replica(0, 0)), String::new());
    eventually("a backup has it", || {
        desk.said(&format!("backup take --data {} --to backups", data.display()));
        export = desk.said("backup export backups");
        export.contains(sign)
    });
    let is_wanted = |line: &&str| tables.iter().any(|it| line.contains(&format!(":\"{it}/")));
    export.lines().filter(is_wanted).map(String::from).collect()
}

fn loaded_with(old: &Desk, lines: &[String]) -> Desk {
    load(old.founded_again(), "survivors", lines)
}

pub fn load(desk: Desk, name: &str, lines: &[String]) -> Desk {
    let create = |line: &String| {
        let mut write: Value = line.parse().unwrap();
        write["op"] = "create".into();
        write
    };
    // The new desk has accepted its contract, and so kept its gift, by itself.
    let lines = lines.iter().filter(|it| !it.contains("/gift-"));
    // A claim and its status are right only together.
    let all = json!({ "writes": Value::from_iter(lines.map(create)) });
    fs::write(desk.folder.path().join("survivors"), all.to_string()).unwrap();
    desk.said(&format!("import survivors --name {name} --as m7"));
    desk
}

fn results(desk: &Desk, file: &str) -> Vec<Value> {
    desk.submit("x12", file).iter().map(|line| line["result"].clone()).collect()
}

#[test]
fn what_was_lost_is_billed_again_although_its_notes_survive() {
    let claims = [
        scan("A", 1, "", 1000),
        scan("A", 7, "A", 900),
        scan("A2", 7, "A", 800),
        scan("B", 1, "", 500),
        scan("B", 8, "B", 500),
    ];
    let (old, file) = (Desk::open(), file("B1", &claims.each_ref().map(String::as_str)));
    let first = results(&old, &file);
    assert_eq!(first, ["submitted", "corrected", "corrected", "submitted", "voided"]);
    let notes = exported(&old, &["request"], "void/");
    for step in [1, 2] {
        let new = loaded_with(&old, &Vec::from_iter(notes.iter().step_by(step).cloned()));
        assert_eq!(results(&new, &file), first);
        assert_eq!(results(&new, &file), ["repeated"; 5]);
    }
}

#[test]
fn a_claim_whose_notes_were_lost_is_not_billed_twice_and_can_be_corrected() {
    let old = Desk::open();
    let original = file("B1", &[&scan("A", 1, "", 1000)]);
    let claim = old.bill("x12", &original);
    let new = loaded_with(&old, &exported(&old, &["claim", "status"], "status/"));
    assert_eq!(results(&new, &file("B2", &[&scan("A", 7, "A", 900)])), ["corrected"]);
    assert_eq!(results(&new, &original), ["repeated"]);
    assert_eq!(new.latest(&claim)["billed_cents"], 90_000);
}

/// Gives `new` each version of a claim that was never ruled on, and none of its notes.
async fn copy_claim(claim: &Value, old: &Desk, new: &Desk) {
    let claim = ClaimId::from_key(&claim.as_str().unwrap().into()).unwrap();
    let (before, hospital) = (old.cluster.client(7).await, new.cluster.client(7).await);
    let mut earlier: Option<(ClaimId, ledgerline_client::Value)> = None;
    for version in save(&before, Inquire { claim }).await.unwrap().value.versions {
        let id = version.id.stored(before.vault()).await.unwrap();
        let claim = patiently(|| before.get(id.claim_key())).await.unwrap().unwrap();
        let copy = |transaction: &Transaction| {
            transaction.create(id.claim_key(), claim.clone());
            transaction.create(id.status_key(), "stage=submitted");
            if let Some((earlier, void)) = &earlier {
                transaction.create(earlier.void_key(), void.clone());
                transaction.put(earlier.status_key(), "stage=voided");
            }
        };
        write(&hospital, copy).await.unwrap();
        earlier = patiently(|| before.get(id.void_key())).await.unwrap().map(|void| (id, void));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_notes_were_lost_undoes_no_correction_and_voids_no_later_claim() {
    let text = |passed_over: &str| {
        let of_a = [scan("A", 1, "", 1000), scan("A2", 7, "A", 900), scan("A2", 7, "A", 800)];
        let last = [passed_over.into(), scan("A2", 7, "A", 600)];
        let of_b = [scan("B", 8, "B", 500), scan("B", 1, "", 500)];
        let claims = [&of_a[..], &last, &of_b].concat();
        file("B1", &Vec::from_iter(claims.iter().map(String::as_str)))
    };
    let (old, mended) = (Desk::open(), scan("A2", 7, "A", 700));
    let new = old.founded_again();
    let first = old.submit("x12", text(&mended.replace("***11:", "0***11:")));
    for original in [0, 6] {
        copy_claim(&first[original]["claim"], &old, &new).await;
    }
    let again = results(&new, &text(&mended));
    let [same, not] = ["repeated", "rejected"];
    assert_eq!(again, [same, same, same, not, same, not, same]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_back_is_not_said_to_be_saved_because_its_notes_were_lost() {
    let correction = |version: &str, dollars| {
        let mut claim = replacing("A", resource("A", dollars));
        claim["created"] = "2027-01-05T09:00:00Z".into();
        claim["meta"] = json!({ "versionId": version });
        claim.to_string()
    };
    let text = resource("A", 1000).to_string() + &correction("2", 500) + &correction("3", 1100);
    let old = Desk::open();
    let new = old.founded_again();
    copy_claim(&old.submit("fhir", &text)[0]["claim"], &old, &new).await;
    for desk in [old, new] {
        assert_eq!(desk.submit("fhir", correction("4", 500)), [Value::Null; 0], "$1,100 stands");
        assert_eq!(desk.submit("fhir", correction("2", 500))[0]["result"], "repeated");
    }
}

#[test]
fn a_claim_that_is_billed_anew_after_its_void_is_refused_although_its_notes_were_lost() {
    let (old, original) = (Desk::open(), scan("A", 1, "", 1000));
    let claim = old.bill("x12", file("B1", &[&original]));
    let new = loaded_with(&old, &exported(&old, &["claim", "status"], "status/"));
    new.said(&format!("claim void {claim} --as m7"));
    assert_eq!(results(&new, &file("B2", &[&original])), ["rejected"]);
    assert_eq!(results(&new, &file("B1", &[&original])), ["repeated"]);
}

#[test]
fn a_lost_payment_that_is_made_again_is_remitted_once() {
    let old = Desk::open();
    let claims = [("A", 1000), ("B", 500), ("C", 300), ("D", 200)]
        .map(|(it, dollars)| old.bill("x12", file(it, &[&scan(it, 1, "", dollars)])));
    old.said("claim contract m5 99213=1");
    let new = loaded_with(&old, &exported(&old, &["claim", "status"], "contract/m0/m5"));
    // The first payment is lost, and so is a refund of the second. The last has been in no 835.
    claims[..3].iter().for_each(|it| old.settle(it));
    old.said(&format!("claim refund {} 100 --as m7", claims[1]));
    claims[1..].iter().for_each(|it| new.settle(it));
    let path = |name: &str| new.folder.path().join(name);
    old.said(&format!("x12 remit {} --directory directory --as m7", path("posted").display()));
    let advices = |name| {
        let text = fs::read_to_string(path(name)).unwrap();
        let all = text.lines().map(|it| Vec::from_iter(it.split('*'))).filter(|it| it[0] == "CLP");
        Vec::from_iter(all.map(|it| format!("{} {}", it[1], it[4])))
    };

    new.said("x12 remit rest --posted posted posted --directory directory --as m7");
    assert_eq!(advices("rest"), ["A -1000", "B -400", "B 500", "D 200"]);
    assert!(fs::read_to_string(path("rest")).unwrap().contains("BPR*I*200*"));
    new.settle(&claims[0]);
    new.said("x12 remit next --as m7");
    assert_eq!(advices("next"), ["A 1000"]);
    new.said("x12 remit none --posted next rest posted");
    assert_eq!(advices("none"), [""; 0]);

    let text = fs::read_to_string(path("posted")).unwrap();
    let cut = &text[..text.rfind("CLP").unwrap()];
    for (text, why) in [(cut, "not a whole 835"), (&text.replace("*m7", "*m6"), "not between you")]
    {
        fs::write(path("spoilt"), text).unwrap();
        new.refuses("x12 remit out --posted spoilt --as m7", why);
    }
}

/// A stay and its physicians' claim share a `CLM01`, so their order gave them their numbers.
#[test]
fn lost_namesakes_are_all_billed_again_in_either_order() {
    let stay = "CLM*A*4500***11:A:1**A*Y*Y~DTP*434*RD8*20270101-20270104~LX*1~SV2*0120**4500*DA*3";
    let stay = file("B1", &[stay]).replace("005010X222A1", "005010X223A2");
    let (old, visit) = (Desk::open(), file("B2", &[&scan("A", 1, "", 200)]));
    let stays_key = old.bill("x12", &stay);
    let stays_notes = exported(&old, &["request"], "status/");
    let visits_key = old.bill("x12", &visit);
    old.said("claim contract m5 99213=1");
    let all_notes = exported(&old, &["request"], "contract/m0/m5");
    for (notes, keys) in
        [(stays_notes, [&stays_key, &visits_key]), (all_notes, [&visits_key, &stays_key])]
    {
        let new = loaded_with(&old, &notes);
        for result in ["submitted", "repeated"] {
            for (file, key) in [&visit, &stay].into_iter().zip(keys) {
                let said = &new.submit("x12", file)[0];
                assert_eq!([&said["result"], &said["claim"]], [result, key], "{said}");
            }
        }
    }
}
