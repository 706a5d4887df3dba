//! The time at which a claim was loaded into a new consortium never passes for that of its submission.

use ledgerline_client::{Level, TableTerms};
use ledgerline_cluster::Plan;
use ledgerline_harbor::origin::LOADER;
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, replacing, resource};
use crate::common::TestCluster;
use crate::common::changes::amend;
use crate::common::tools::succeed;
use crate::exchange::{fewest_tables, harbor_plan};

const LOADED: [&str; 10] = [
    "claim",
    "status",
    "void",
    "coverage",
    "deductible",
    "contract",
    "offer",
    "origin",
    "response",
    "payment",
];

async fn open_for_loading() -> Desk {
    let desk =
        Desk::beside(TestCluster::start(&Plan { tables: fewest_tables(), ..harbor_plan(1, 8) }));
    let open = |table: &mut TableTerms| {
        (table.consults, table.changes, table.rules, table.transfer) = Default::default();
        (table.write, table.look_up) = (vec![LOADER.into()], vec![LOADER.into()]);
    };
    amend(&desk.cluster, |terms| {
        terms.members[6].role = LOADER.into();
        terms.tables.iter_mut().filter(|it| LOADED.contains(&it.name())).for_each(open);
    })
    .await;
    desk
}

/// Imports these `lines` of an export.
fn load(desk: &Desk, lines: impl IntoIterator<Item = Value>) {
    let lines = Vec::from_iter(lines);
    for (member, tables) in [("m6", &LOADED[..]), ("m7", &["request"])] {
        let is_wanted =
            |it: &&Value| tables.contains(&it["key"].as_str().unwrap().split('/').next().unwrap());
        let text = String::from_iter(lines.iter().filter(is_wanted).map(|it| format!("{it}\n")));
        std::fs::write(desk.folder.path().join(member), text).unwrap();
        desk.said(&format!("import {member} --name {} --as {member}", lines.len()));
    }
}

async fn put_rules_in_force(desk: &Desk) {
    amend(&desk.cluster, |terms| terms.tables = fewest_tables()).await;
    desk.upgrade();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_has_run_during_the_loading_misses_nothing() {
    let old = Desk::open_under(&Plan { tables: fewest_tables(), ..harbor_plan(1, 8) });
    old.said(&format!("claim submit {CLAIM} --line 73721=1850 --as m7"));
    old.said(&format!("claim void {CLAIM} --as m7"));
    old.back_up_through("void/r0");
    let export = old.said("backup export backups");
    let lines =
        export.lines().map(|it| it.parse::<Value>().unwrap()).filter(|it| it["key"].is_string());
    let (void, rest): (Vec<_>, Vec<_>) =
        lines.partition(|it| it["key"].as_str().unwrap().starts_with("void/"));
    let (new, voids) =
        (open_for_loading().await, "SELECT COUNT(*) FROM writes WHERE record LIKE 'void/%'");
    load(&new, rest);
    new.refuses("mirror m7.db --once --as m7", "load");
    load(&new, void);
    put_rules_in_force(&new).await;
    assert_eq!(new.mirrored("m7", voids), "1");
    // The last release did run, and left its mirror so.
    new.mirrored(
        "m7",
        "DELETE FROM writes; UPDATE mirror SET place = json_remove(place, '$.rights')",
    );
    assert_eq!(new.mirrored("m7", voids), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn loaded_claims_keep_their_offer_their_cover_and_their_order() {
    let old = Desk::open_under(&Plan { tables: fewest_tables(), ..harbor_plan(1, 8) });
    let key = |patient: &str, id: u8| format!("claim/r0/{patient}/m7/m0/{id}");
    // An earlier release gave a typed line no day.
    let undated = |claim: &str, procedure, cents| {
        let bill = format!("procedures={procedure} units=1000 charges={cents}");
        old.write_claim(claim, &format!("{bill} offer=1 replaces=none revision=0 place=1")).unwrap()
    };
    undated(CLAIM, 73721, 185_000);
    let filed = old.bill("fhir", resource("A", 100));
    old.said(&format!("claim correct {filed} 5 --line 73721=200 --as m7"));
    // It arrives after that, and cannot be mapped yet.
    let mut late = replacing("A", resource("A", 300));
    late["item"][0]["productOrService"] = json!({ "coding": [{ "code": "scan" }] });
    assert!(old.submit("fhir", &late).is_empty());
    for patient in ["bob", "cy"] {
        old.said(&format!("claim enrol r0 {patient}"));
        undated(&key(patient, 1), 99213, 18_000);
        old.said(&format!(
            "claim correct {} 2 --line 99213=180 --line 73721=1850 --as m7",
            key(patient, 1)
        ));
        old.said(&format!("claim enrol r0 {patient} --lapsed"));
    }
    old.said("claim enrol r0 last");
    old.back_up_through("coverage/r0/last");
    let export = old.said("backup export backups");
    let lines = export.lines().map(|it| it.parse::<Value>().unwrap()).filter_map(|mut line| {
        match line["key"].as_str()? {
            "origin/r0/W1001/m0/m7.1" => line["value"] = json!({ "text": "2020-06-01T12:00:00Z" }),
            // An earlier release's export has no origin for a correction.
            "origin/r0/cy/m0/m7.2" => return None,
            _ => {}
        }
        Some(line)
    });
    let new = open_for_loading().await;
    load(&new, lines);
    put_rules_in_force(&new).await;
    assert!(new.said(&format!("claim adjudicate {}", key("bob", 2))).contains("owes $1350.00"));
    new.refuses(&format!("claim adjudicate {}", key("cy", 2)), "loaded without that time");
    new.list(json!({ "procedures": { "scan": "73721" } }));
    assert_eq!(new.submit("fhir", late)[0]["result"], "corrected");

    new.said("claim contract m7 73721=200 --from 2021-01-01");
    new.said("claim accept m0 --as m7");
    new.said(&format!("claim correct {CLAIM} 2 --line 73721:RT=1850 --as m7"));
    assert!(new.said(&format!("claim adjudicate {}", key("W1001", 2))).contains("owes $1200.00"));
}

/// The `CLP01` of a correction with no reference, as an earlier release wrote them, that was paid at this `level`.
async fn account_before_and_after_a_reload(level: Level) -> [String; 2] {
    let plan = Plan { tables: fewest_tables(), ..harbor_plan(1, 8) };
    let old = Desk::open_on(TestCluster::at_level(&plan, level));
    if !level.is_first() {
        old.said("claim upgrade --as m7");
    }
    old.said(&format!("claim submit {CLAIM} --line 73721=150 --reference A7 --as m7"));
    let key = |table: &str, id: u8| format!("{table}/r0/W1001/m7/m0/{id}");
    let record = "procedures=73721 units=1000 charges=90000 offer=1 replaces=1 revision=1 place=1";
    let mut correct = old.command("txn --as m7");
    correct.args([
        "create",
        &key("claim", 2),
        record,
        "create",
        &key("status", 2),
        "stage=submitted",
    ]);
    correct.args(["create", &key("void", 1), "returned=0 replaced_by=2"]);
    succeed(correct.args(["put", &key("status", 1), "stage=voided"]));
    if level.is_first() {
        let ruling = "ruling=approved insurer_owes=90000 patient_owes=0 benefits=90000 deductibles=0 \
                      coinsurances=0 adjustments=0 groups=ok reasons=-";
        let mut rule = old.command("txn");
        succeed(rule.args([
            "create",
            &key("response", 2),
            ruling,
            "put",
            &key("status", 2),
            "stage=approved",
        ]));
    }
    old.settle(&key("claim", 2));
    old.back_up_through("payment/r0");
    let (export, new) = (old.said("backup export backups"), open_for_loading().await);
    let lines = export.lines().map(|it| it.parse::<Value>().unwrap());
    load(&new, lines.filter(|it| it["key"].is_string()));
    put_rules_in_force(&new).await;
    [old, new].map(|desk| desk.remitted("CLP")[0].split('*').nth(1).unwrap().into())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_correction_keeps_the_account_that_it_was_posted_to() {
    assert_eq!(account_before_and_after_a_reload(Level::FIRST).await, ["2", "2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn also_if_it_was_paid_after_the_level_was_raised() {
    let [before, after] = account_before_and_after_a_reload(Level::SECOND).await;
    assert_eq!(before, "A7");
    assert_eq!(after, "A7", "bug 352: it goes by its number");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_may_have_been_lost_is_not_made_again_from_the_day_of_the_reload() {
    let new = open_for_loading().await;
    let founded = new.cluster.client(0).await.charter().chain().last().unwrap().terms().clone();
    let old = Desk::open_under(&Plan { tables: founded.tables.clone(), ..harbor_plan(1, 8) });
    old.back_up_through("coverage/r0/W1001");
    let export = old.said("backup export backups");
    load(
        &new,
        export.lines().map(|it| it.parse::<Value>().unwrap()).filter(|it| it["key"].is_string()),
    );
    amend(&new.cluster, |terms| terms.tables = founded.tables.clone()).await;
    let (offer, enrol) = ("claim contract m7 73721=900", "claim enrol r0 W1001 --deductible 50");
    for words in [offer, enrol] {
        new.refuses(words, "must state its first day");
    }
    new.said("claim enrol r0 bob");
    new.said(&format!("{enrol} --from 2026-01-01"));
    new.upgrade();
    new.said(enrol);
    new.refuses(offer, "must state its first day");
    new.said(&format!("{offer} --from 2026-01-01"));
    new.said(offer);
}
