//! Plans that end or are renewed while their claims are still open.

use serde_json::json;

use super::desk::{CLAIM, Desk};
use crate::common::patiently;
use crate::exchange::write;

const SECOND: &str = "claim/r0/W1001/m7/m0/2";
const THIRD: &str = "claim/r0/W1001/m7/m0/3";
const END_IN_2020: &str = "claim enrol r0 W1001 --lapsed --until 2020-12-31";

fn end_the_plan(desk: &Desk) {
    let ended = json!({ "region": "r0", "patient": "W1001", "lapsed": true });
    assert!(desk.gateway("m0").post("/harbor/enrol", &ended)["result"].is_object());
}

#[test]
fn a_plan_that_is_misnamed_is_not_ended_and_a_last_day_is_never_dropped() {
    let desk = Desk::open();
    desk.refuses("claim enrol r0 W1010 --lapsed", "no such coverage");
    desk.refuses("claim enrol r0 W1010 --lapsed --until 2020-12-31", "no such coverage");
    assert!(!desk.run("get coverage/r0/W1010/m0").status.success());
    desk.end_unknown_plan("coverage/r0/W1010/m0", "m0");
    desk.refuses("claim enrol r0 W1010 --lapsed --until 2020-12-31", "no such coverage");
    desk.said("put deductible/r0/W1001/m0 spoilt");
    desk.refuses(END_IN_2020, "no such coverage");
    desk.said("claim enrol r0 W1001");
    desk.said(END_IN_2020);
}

#[test]
fn lapsed_a_claim_that_is_written_after_the_plan_has_ended_is_not_paid() {
    let desk = Desk::open();
    end_the_plan(&desk);
    let bill = "procedures=73721 units=1000 charges=120000 offer=1 replaces=none revision=0";
    let status = CLAIM.replacen("claim", "status", 1);
    let mut cheat = desk.command("txn --as m7");
    cheat.args(["create", CLAIM, bill, "create", &status, "stage=submitted"]).output().unwrap();
    desk.settle(CLAIM);
    assert_eq!(desk.balance(), 0, "the insurer has paid for a patient whom it no longer covers");

    desk.said(END_IN_2020);
    desk.refuses(&format!("claim submit {SECOND} --line 73721=1200 --as m7"), "lapsed");
}

#[test]
fn lapsed_ending_a_plan_does_not_raise_what_is_paid_for_a_claim_that_is_waiting() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 1000 --coinsurance 20");
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --as m7"));
    end_the_plan(&desk);
    desk.settle(CLAIM);
    assert_eq!(desk.balance(), 16_000, "the deductible and the coinsurance have gone");
}

#[test]
fn a_claim_from_after_the_end_is_denied_though_the_plan_is_ended_again_or_begun_anew() {
    let desk = Desk::open();
    end_the_plan(&desk);
    let bill = "procedures=73721 units=1000 charges=120000 offer=1 replaces=none revision=0";
    for claim in [CLAIM, SECOND] {
        let status = claim.replacen("claim", "status", 1);
        let mut cheat = desk.command("txn --as m7");
        cheat.args(["create", claim, bill, "create", &status, "stage=submitted"]).output().unwrap();
    }
    end_the_plan(&desk);
    desk.settle(CLAIM);
    desk.said("claim enrol r0 W1001");
    desk.said(&format!("claim correct {SECOND} 3 --line 73721=1100 --as m7"));
    desk.settle(THIRD);
    let denials = [CLAIM, THIRD].map(|claim| desk.latest(claim)["lines"][0]["denial"].clone());
    assert_eq!(denials, ["CO-27"; 2]);
}

#[test]
fn a_correction_after_the_end_is_owed_but_not_for_a_day_that_it_adds_after_the_end() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 73721=1000,1,2020-01-01 --as m7"));
    desk.said(END_IN_2020);
    let lines = "--line 73721=1200,1,2020-01-02 --line 99213=150,1,2021-01-01";
    desk.said(&format!("claim correct {CLAIM} 2 {lines} --as m7"));
    desk.settle(SECOND);
    assert_eq!(desk.latest(CLAIM)["lines"][1]["denial"], "CO-27");
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn deductible_a_correction_after_a_renewal_does_not_double_it() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1001 --deductible 200");
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --as m7"));
    desk.settle(CLAIM);
    desk.said("claim enrol r0 W1001 --deductible 200");
    desk.said(&format!("claim correct {CLAIM} 2 --line 73721:LT=1200 --as m7"));
    desk.settle("claim/r0/W1001/m7/m0/2");
    let ruling = &desk.latest(CLAIM)["ruling"];
    assert_eq!(ruling["patient_owes_cents"], 20_000, "on a plan whose deductible is $200");
}

#[test]
fn each_enrolment_keeps_its_own_deductible_through_rulings_corrections_and_reversals() {
    let desk = Desk::open();
    let bill = |id: u8, dollars: u32| {
        desk.said(&format!("claim submit claim/r0/W1001/m7/m0/{id} --line 73721={dollars} --as m7"))
    };
    let patient_owes = |id: u8| {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.settle(&claim);
        desk.latest(&claim)["ruling"]["patient_owes_cents"].clone()
    };
    desk.said("claim enrol r0 W1001 --deductible 200 --coinsurance 10");
    bill(1, 50);
    bill(2, 30);
    assert_eq!(patient_owes(1), 5_000);

    desk.said("claim enrol r0 W1001 --deductible 500");
    assert_eq!(patient_owes(2), 3_000);
    desk.said(&format!("claim void {SECOND} --as m7"));
    desk.said(&format!("claim reverse {SECOND}"));
    desk.said(&format!("claim correct {CLAIM} 3 --line 73721=1200 --as m7"));
    assert_eq!(patient_owes(3), 30_000, "all of the first deductible, and a tenth of the rest");
    bill(4, 1200);
    assert_eq!(patient_owes(4), 50_000, "the second deductible is as it was given");
}

/// As it is when a lost shard is loaded again.
#[tokio::test(flavor = "multi_thread")]
async fn a_claim_keeps_its_enrolment_when_the_coverage_is_written_again_as_it_stands() {
    let desk = Desk::open();
    end_the_plan(&desk);
    desk.said("claim enrol r0 W1001 --deductible 200");
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --as m7"));
    let insurer = desk.cluster.client(0).await;
    let key =
        &ledgerline_harbor::stored_key(insurer.vault(), "coverage/r0/W1001/m0").await.unwrap();
    let coverage = patiently(|| insurer.get(key)).await.unwrap().unwrap();
    write(&insurer, |transaction| transaction.put(key, coverage.clone())).await.unwrap();
    desk.settle(CLAIM);
    assert_eq!(desk.balance(), 100_000);
}

#[test]
fn a_correction_after_the_end_adds_no_service_without_saying_when_it_was_given() {
    let desk = Desk::open();
    let undated = "procedures=99213 units=1000 charges=100 offer=1 replaces=none revision=0";
    desk.write_claim(CLAIM, undated).unwrap();
    desk.said(&format!("claim correct {CLAIM} 2 --line 99213=1 --line 00142=60 --as m7"));
    end_the_plan(&desk);
    let lines = "--line 73721=12000.00,10 --line 99213=150 --line 99213=150 --line 00142=60";
    desk.said(&format!("claim correct {SECOND} 3 {lines} --as m7"));
    desk.settle(THIRD);
    assert_eq!(desk.balance(), 21_000, "only what was billed before the end is still owed");
}

/// Without a day, a line would be owed though the stay fell between two enrolments.
#[test]
fn a_fhir_item_without_a_day_has_that_of_its_claim_as_a_line_of_an_837_does() {
    let (desk, mut stay) = (Desk::open(), super::desk::resource("A", 1000));
    stay["item"][0].as_object_mut().unwrap().remove("servicedDate");
    stay["billablePeriod"] = json!({ "start": "2027-01-01T08:00:00-05:00", "end": "2027-01-03" });
    assert_eq!(desk.latest(&desk.bill("fhir", stay))["lines"][0]["date"], "2027-01-01");
}

/// The hospital skips the mapping, which would have given the line its document's day.
#[test]
fn a_day_after_the_end_is_not_owed_though_only_the_claims_document_gives_it() {
    let desk = Desk::open();
    let x12 = "NM1*85*2*H*****XX*1234567893~SBR*P~NM1*IL*1*LOVELL*ADA****MI*W1001~\
        NM1*PR*2*P*****PI*60054~CLM*A*1200***11:B:7~LX*1~SV1*HC:73721*1200*UN*1~DTP*472*D8*20210101~";
    let mut fhir = super::desk::resource("A", 1200);
    fhir["item"][0]["servicedDate"] = "2021-01-01".into();
    for claim in [CLAIM, SECOND] {
        desk.said(&format!("claim submit {claim} --line 73721=1 --as m7"));
    }
    desk.said(END_IN_2020);
    for (claim, id, document) in [(CLAIM, 3, x12.into()), (SECOND, 4, fhir.to_string())] {
        let bill = format!("--line 73721=1200 --document {document}");
        desk.said(&format!("claim correct {claim} {id} {bill} --as m7"));
        desk.settle(&format!("claim/r0/W1001/m7/m0/{id}"));
        assert_eq!(desk.latest(claim)["lines"][0]["denial"], "CO-27", "{document}");
    }
}
