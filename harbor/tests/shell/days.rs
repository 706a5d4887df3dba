//! Days of service and secondary claims, as they are typed and shown.

use std::process::Command;

use serde_json::json;

use super::Desk;
use crate::common::printed_by;
use crate::exchange::harbor_plan;

fn with_contract() -> Desk {
    let desk = super::desk(&harbor_plan(1, 8));
    desk.said("claim contract m7 73721=1200");
    desk.said("claim accept m0 --as m7");
    desk
}

#[test]
fn a_service_is_priced_by_the_plan_and_the_offer_of_its_day() {
    let desk = with_contract();
    desk.said("claim enrol r0 ada --deductible 200 --from 2020-01-01 --until 2020-12-31");
    desk.said("claim enrol r0 ada --deductible 500 --from 2021-01-01");
    desk.said("claim enrol r0 ada --lapsed --until 2021-06-30");
    desk.said("claim contract m7 73721=900 --from 2021-01-01 --until 2021-12-31");
    let accepted = desk.said("claim accept m0 --as m7");
    assert!(
        accepted.starts_with("Accepted offer 2, from 2021-01-01 until 2021-12-31: "),
        "{accepted}"
    );
    for (number, day, ruling) in [
        (1, "2021-06-30", "insurer owes $400.00, patient $500.00"),
        (2, "2020-12-31", "insurer owes $1000.00, patient $200.00"),
    ] {
        let claim = format!("claim/r0/ada/m7/m0/{number}");
        desk.said(&format!("claim submit {claim} --line 73721=1850,1,{day} --as m7"));
        assert!(desk.said(&format!("claim adjudicate {claim}")).contains(ruling), "{day}");
    }
    let lines = "--line 73721=1,1,2020-12-31 --line 73721=1,1,2021-01-01";
    desk.fails(&format!("claim submit claim/r0/ada/m7/m0/3 {lines} --as m7"), 1, "from 2021-01-01");
    desk.fails("claim enrol r0 ada --from 01/04/2027", 2, "not a date");
    desk.fails("claim enrol r0 ada --lapsed --deductible 5", 2, "--lapsed");
}

#[test]
fn what_is_left_and_what_is_doubtful_are_shown_and_mirrored() {
    let desk = with_contract();
    desk.said("claim enrol r0 ada --place 2");
    let submit = "claim submit claim/r0/ada/m7/m0/1 --line 73721=1850 --line 73721=900 --as m7";
    desk.fails(submit, 1, "give --left for each line");
    desk.said(&format!("{submit} --left 240 --left 30.50 --after outside"));
    assert!(desk.said("claim adjudicate claim/r0/ada/m7/m0/1").contains("insurer owes $270.50"));
    assert!(desk.said("claim show claim/r0/ada/m7/m0/1").contains("$240.00, $30.50"));

    desk.write(
        "directory.json",
        json!({"members": {"1234567893": "m7", "SECOND": "m0"}, "region": "r0"}).to_string(),
    );
    desk.write("claim.837", include_str!("doubtful.837"));
    let send = "x12 submit claim.837 --directory directory.json --as m7";
    let (said, result) = (desk.said(send), desk.json(send));
    let (claim, doubt) = (result["claim"].as_str().unwrap(), result["doubts"][0].as_str().unwrap());
    for said in [
        said,
        desk.said(&format!("claim adjudicate {claim}")),
        desk.said(&format!("claim show {claim}")),
    ] {
        assert!(said.contains("in doubt") && said.contains(doubt), "{said}");
    }

    desk.said("mirror --once");
    let sql = "SELECT plan_place, left_cents, doubts FROM lines JOIN later_claims USING (claim) ORDER BY left_cents";
    let rows = Command::new("sqlite3").arg(desk.file("ledgerline.db")).arg(sql).output().unwrap();
    assert_eq!(printed_by(&rows), format!("2|3050|\n2|20000|{doubt}\n2|24000|\n"));
}
