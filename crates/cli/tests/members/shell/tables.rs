//! Exporting whole tables.

use std::collections::BTreeSet;
use std::fs;

use ledgerline_client::{Level, TableTerms};
use ledgerline_cluster::Plan;
use serde_json::{Value, json};

use super::Desk;
use crate::common::TestCluster;
use crate::common::changes::amend;

const TABLES: &str = r#"
[[tables]]
pattern = "mail/{id}/{to}"
kind = "record"
group = ["id"]
read = ["{to}"]
write = ["anyone"]

[[tables]]
pattern = "tally/{id}"
kind = "counter"
group = ["id"]
read = ["anyone"]
write = ["anyone"]

[[tables]]
pattern = "secret/{id}"
kind = "record"
group = ["id"]
read = ["hospital"]
write = ["hospital"]
indexes = { by_id = "{id}" }
"#;

fn plan() -> Plan {
    let mut plan = Plan::new(2, 8).with_application(Vec::new()).with_liars(|_| "forge".into());
    plan.tables.extend(TableTerms::from_toml(TABLES).unwrap());
    plan
}

fn record(key: String) -> String {
    format!("{{\"key\":\"{key}\",\"value\":{{\"text\":\"caf\\u00e9\"}}}}\n")
}

fn lines(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

#[test]
fn an_export_has_just_what_its_member_may_read_and_imports_elsewhere() {
    let desk = Desk::new(&plan());
    let mail = |to: &str| String::from_iter((0..50).map(|id| record(format!("mail/{id}/{to}"))));
    let tallies =
        "{\"key\":\"tally/a\",\"total\":\"-7\"}\n{\"key\":\"tally/zero\",\"total\":\"0\"}\n";
    desk.write("all", [&mail("m0"), &mail("m1"), tallies].concat());
    desk.said("import all");
    desk.write("large", r#"{"key":"tally/b","total":"1200000000000000"}"#);
    desk.fails("import large", 1, "more than the 1000000000000000 that one transaction may add");
    fs::remove_file(desk.file("large")).unwrap();

    let own = mail("m0") + tallies;
    assert_eq!(
        desk.json("export mail/ tally mail/7 --out own"),
        json!({"records": 52, "one_snapshot": true})
    );
    let exported = fs::read_to_string(desk.file("own")).unwrap();
    assert_eq!(lines(&exported), lines(&own));
    // The group has another's record too, so it could not be scanned.
    assert_eq!(desk.said("export mail/7").trim_end(), record("mail/7/m0".into()).trim_end());
    desk.fails("export secret --out none", 5, "is read by: hospital");
    desk.fails("export letters", 5, "no such table");
    desk.fails("export secret.by_id", 1, "follows from another table");
    assert_eq!(fs::read_dir(desk.file("")).unwrap().count(), 3, "a draft is left");

    let other = Desk::new(&plan());
    other.write("own", exported);
    other.said("import own");
    assert_eq!(lines(&other.said("export mail tally")), lines(&own));
}

#[tokio::test]
async fn an_export_resumes_at_its_seal_or_else_begins_again() {
    let desk = Desk::new(&plan());
    let key = |number: usize| format!("rec/r{}/g{number}/m0", number / 10_050);
    let all = String::from_iter((0..10_100).map(|number| record(key(number))));
    desk.write("all", &all);
    desk.said("import all");

    // The limit on the size of files stops it after its first page.
    let cut_short = || {
        let script =
            format!("ulimit -f {}; exec \"$0\" export rec --out copy", all.len() / 1024 - 2);
        let mut bash = std::process::Command::new("bash");
        bash.args(["-c", &script, crate::common::BINARY]).current_dir(&desk.folder);
        assert!(!bash.env("LEDGERLINE_TIMEOUT", "60s").status().unwrap().success());
        let drafts = fs::read_dir(desk.file("")).unwrap().map(|it| it.unwrap().path());
        assert_eq!(drafts.filter(|it| it.extension() == Some("begun".as_ref())).count(), 1);
    };
    cut_short();
    let gone = [key(0), key(10_099)];
    desk.said(&format!("txn delete {} delete {}", gone[0], gone[1]));
    desk.cluster.wait_until_sealed();
    assert_eq!(desk.json("export rec --out copy")["records"], 10_100);
    assert!(lines(&fs::read_to_string(desk.file("copy")).unwrap()) == lines(&all));

    cut_short();
    desk.said(&format!("txn delete {}", key(10_098)));
    amend(&desk.cluster, |terms| {
        let table = terms.tables.iter_mut().find(|it| it.name() == "rec").unwrap();
        table.read = vec![table.pattern.rsplit('/').next().unwrap().into()];
        table.write = table.read.clone();
    })
    .await;
    let output = desk.run("export rec --out copy");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("Beginning again"), "{said}");
    let copy = fs::read_to_string(desk.file("copy")).unwrap();
    let key_of =
        |line| serde_json::from_str::<Value>(line).unwrap()["key"].as_str().unwrap().to_owned();
    let keys = BTreeSet::from_iter(copy.lines().map(key_of));
    assert!(keys == (1..10_098).map(key).collect() && keys.len() == copy.lines().count());
}

#[test]
fn at_level_2_it_says_what_to_raise() {
    let cluster = TestCluster::at_level(&Plan::new(1, 8), Level::SECOND);
    let charter = cluster.charter_path();
    let output =
        crate::common::ledgerline(["export", "rec", "--charter", charter.to_str().unwrap()]);
    crate::common::assert_fails_with(&output, "charter raise 3");
}
