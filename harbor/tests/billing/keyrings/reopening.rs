//! The version that reopens a secondary claim has no body of its own.

use std::fs;

use super::{give_back, key_path};
use crate::billing::desk::Desk;
use crate::common::TestCluster;
use crate::exchange::harbor_plan;

const FIRST: &str = "claim/r0/W1001/m7/m0/1";
const SECOND: &str = "claim/r0/W1001/m7/m1/1";
const LINE: &str = "--line 73721:LT=1850,1,2027-01-04";

fn with_both_plans_paid() -> Desk {
    let desk = Desk::beside(TestCluster::start(&harbor_plan(1, 8)));
    for (insurer, deductible) in [("m0", 1000), ("m1", 0)] {
        desk.said(&format!("claim contract m7 73721=1200 --as {insurer}"));
        desk.said(&format!("claim accept {insurer} --as m7"));
        desk.said(&format!("claim enrol r0 W1001 --deductible {deductible} --as {insurer}"));
    }
    desk.said(&format!("claim submit {FIRST} --reference A-1 {LINE} --as m7"));
    desk.settle(FIRST);
    let more = format!("--left 1000 --after {FIRST} --document dropsy");
    desk.said(&format!("claim submit {SECOND} --reference A-1 {LINE} {more} --as m7"));
    for step in ["adjudicate", "pay"] {
        desk.said(&format!("claim {step} {SECOND} --as m1"));
    }
    desk
}

#[test]
fn it_shows_the_body_of_the_claim_only_to_a_party_that_has_not_erased_that() {
    let desk = with_both_plans_paid();
    desk.said("keys rotate --as m1");
    desk.said("keys forget --patient m1 W1001 --without-waiting --including rec,once --as m1");
    desk.said(&format!("claim void {FIRST} --as m7"));
    let copy = desk.latest(SECOND)["claim"].as_str().unwrap().to_owned();
    assert_ne!(copy, SECOND);
    for fact in ["dropsy", "A-1", "2027-01-04"] {
        let shows = |command: &str| desk.said(command).contains(fact);
        assert!(shows(&format!("claim show {copy} --as m7")), "{fact}");
        assert!(!shows(&format!("claim show {copy} --as m1")), "{fact}");
        assert!(!shows(&format!("get {copy} --open --raw --as m1")), "{fact}");
    }
}

#[test]
fn it_waits_for_a_lost_key_and_its_correction_keeps_the_account_and_the_day() {
    let desk = with_both_plans_paid();
    fs::remove_file(key_path(&desk, "m7.keyring")).unwrap();
    desk.said("keys rotate --lost --as m7");
    give_back(&desk, "m7", "m0");
    let correction = format!("claim correct {FIRST} 2 {LINE} --as m7");
    desk.refuses(&correction, "a record is locked");
    give_back(&desk, "m7", "m1");
    desk.said(&correction);
    desk.settle("claim/r0/W1001/m7/m0/2");
    let after = "--left 1000 --after claim/r0/W1001/m7/m0/2";
    desk.said(&format!("claim correct {SECOND} 2 --line 73721:LT=1850 {after} --as m7"));
    let latest = desk.latest(SECOND);
    assert_eq!([&latest["reference"], &latest["lines"][0]["date"]], ["A-1", "2027-01-04"]);
}
