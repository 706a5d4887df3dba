//! What a ruling leaves to the patient is one amount, wherever it is told.

use ledgerline_harbor::Day;
use serde_json::json;

use super::desk::{CLAIM, Desk};
use crate::common::changes::amend;
use crate::common::tools::succeed;

#[tokio::test(flavor = "multi_thread")]
async fn an_insurer_that_is_running_off_makes_no_link() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 73721=1850 --as m7"));
    desk.settle(CLAIM);
    amend(&desk.cluster, |terms| terms.running_off.push("m0".into())).await;
    let link = ["create", "link/r0/W1001/m1/m7/m0/1", "balance=0 fee=0"];
    let said = String::from_utf8(desk.command("txn").args(link).output().unwrap().stderr).unwrap();
    assert!(said.contains("makes no link"), "{said}");
}

#[test]
fn a_line_that_is_denied_as_the_patients_is_owed_everywhere_and_is_left_to_the_next_plan() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --coinsurance 20");
    let lines = "--line 73721=1850 --line 99213=180 --line 00142=70 --as m7";
    desk.said(&format!("claim submit {CLAIM} {lines}"));
    let said = desk.said(&format!("claim adjudicate {CLAIM} --deny 2=PR-96 --deny 3=CO-97"));
    desk.said(&format!("claim pay {CLAIM}"));
    let [shown, history] = ["show", "history"].map(|it| desk.said(&format!("claim {it} {CLAIM}")));
    assert!(shown.contains("denied as PR-96, patient owes $180.00"), "{shown}");
    for said in [said, shown, history] {
        assert!(said.contains("insurer owes $960.00, patient $420.00"), "{said}");
    }
    assert!(desk.remitted("CLP")[0].contains("*2100*960*420*"));
    let query = "SELECT patient_cents, patient_owes_cents FROM lines JOIN rulings USING (claim) ORDER BY line";
    assert_eq!(desk.mirrored("m7", query), "24000|42000\n18000|42000\n0|42000");
    let story = desk.latest(CLAIM);
    let ruling = ["patient_owes_cents", "patient_denied_cents"].map(|it| &story["ruling"][it]);
    assert_eq!(ruling, [42_000, 18_000]);
    assert_eq!([0, 1, 2].map(|it| &story["lines"][it]["patient_owes_cents"]), [24_000, 18_000, 0]);

    desk.said("claim contract m7 73721=1200 99213=180 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W1001 --as m1");
    let patient = desk.said("claim reference m1 W1001 --as m7");
    let link =
        json!({ "claim": CLAIM, "region": "r0", "patient": patient.trim(), "insurer": "m1" });
    assert_eq!(desk.gateway("m0").post("/harbor/coordinate", &link)["result"]["cents"], 42_000);
    desk.cluster.wait_until_sealed();
    assert_eq!(desk.mirrored("m1", "SELECT balance_cents FROM links"), "42000");
    let [paid, denied, by_http] = [1, 2, 3].map(|id| {
        let claim = format!("claim/r0/W1001/m7/m1/{id}");
        desk.said(&format!(
            "claim submit {claim} {lines} --left 240 --left 180 --after outside --left 0"
        ));
        claim
    });
    let said = desk.said(&format!("claim adjudicate {paid} --as m1"));
    assert!(said.contains("insurer owes $420.00, patient $0.00"), "{said}");
    let said = desk.said(&format!("claim deny {denied} PR-204 --as m1"));
    assert!(said.contains("denied, patient owes $420.00"), "{said}");
    let asked = json!({ "claim": by_http, "deny": [{ "reason": "PR-204" }] });
    assert_eq!(
        desk.gateway("m1").post("/harbor/adjudicate", &asked)["result"],
        json!({ "approved": false, "insurer_owes_cents": 0, "patient_owes_cents": 42_000, "patient_denied_cents": 42_000 })
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_correction_brings_new_care_to_an_insurer_that_is_running_off() {
    let desk = Desk::open();
    let claim = |id: u8| format!("claim/r0/W1001/m7/m0/{id}");
    let correct =
        |id: u8, words: &str| format!("claim correct {} {} {words} --as m7", claim(id), id + 1);
    desk.said(&format!("claim submit {} --line 99213=180,1,2025-06-01 --as m7", claim(1)));
    amend(&desk.cluster, |terms| terms.running_off.push("m0".into())).await;
    let today = Day::of(std::time::SystemTime::now());
    desk.refuses(&correct(1, &format!("--line 99213=180,1,{today}")), "adds care on");
    desk.said(&correct(1, "--line 73721=1850,1,2025-06-02"));
    desk.refuses(&correct(2, "--line 73721=1850 --reference OTHER"), "keeps neither");

    // The hospital's own software may send it all the same.
    let (old, new) =
        (|table| claim(2).replace("claim", table), |table| claim(3).replace("claim", table));
    let fields = "procedures=73721 units=1000 charges=185000 offer=1 replaces=2 revision=2 place=1";
    let record = format!("{fields}\n{}", json!({ "lines": [[[], today]] }));
    let writes = [
        ["create", &old("void"), "returned=0 replaced_by=3"],
        ["put", &old("status"), "stage=voided"],
        ["create", &new("claim"), &record],
        ["create", &new("status"), "stage=submitted"],
    ];
    succeed(desk.command("txn --as m7").args(writes.concat()));
    desk.refuses(&format!("claim adjudicate {}", claim(3)), "m0 is running off");
}
