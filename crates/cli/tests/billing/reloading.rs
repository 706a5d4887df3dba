//! Sending files again after a lost shard has been loaded from a backup. A claim and each of its notes
//! have shards of their own, so any of them may be lost while the others survive.

use std::fs;

use serde_json::Value;

use crate::common::{eventually, replica};
use crate::desk::{Desk, file, scan};

/// The lines of an export that are of these tables, once it has `sign` in it.
fn exported(desk: &Desk, tables: &[&str], sign: &str) -> Vec<String> {
    let (data, mut export) = (desk.cluster.data_dir(replica(0, 0)), String::new());
    eventually("a backup has it", || {
        desk.said(&format!("backup take --data {} --to backups", data.display()));
        export = desk.said("backup export backups");
        export.contains(sign)
    });
    let is_wanted = |line: &&str| tables.iter().any(|it| line.contains(&format!(":\"{it}/")));
    export.lines().filter(is_wanted).map(String::from).collect()
}

fn loaded_with(lines: &[String]) -> Desk {
    let desk = Desk::open();
    fs::write(desk.folder.path().join("survivors"), lines.join("\n")).unwrap();
    desk.said("import survivors --as m7");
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
        let new = loaded_with(&Vec::from_iter(notes.iter().step_by(step).cloned()));
        assert_eq!(results(&new, &file), first);
        assert_eq!(results(&new, &file), ["repeated"; 5]);
    }
}

#[test]
fn a_claim_whose_notes_were_lost_is_not_billed_twice_and_can_be_corrected() {
    let old = Desk::open();
    let original = file("B1", &[&scan("A", 1, "", 1000)]);
    let claim = old.bill("x12", &original);
    let new = loaded_with(&exported(&old, &["claim", "status"], "status/"));
    assert_eq!(results(&new, &file("B2", &[&scan("A", 7, "A", 900)])), ["corrected"]);
    assert_eq!(results(&new, &original), ["repeated"]);
    assert_eq!(new.latest(&claim)["billed_cents"], 90_000);
}
