//! An insurer pays a service once, whatever numbers and forms it comes under.

use futures::future::join_all;
use ledgerline_client::Level;
use ledgerline_cluster::Plan;
use ledgerline_harbor::{Adjudicate, ClaimId, Error, Operation};
use serde_json::{Value, json};

use super::desk::{Desk, file, resource, scan};
use crate::common::changes::amend;
use crate::exchange::{fewest_tables, harbor_plan};

const DAY: &str = "2027-01-04";

fn key(id: u32) -> String {
    format!("claim/r0/W1001/m7/m0/{id}")
}

fn typed(desk: &Desk, id: u32, services: &[&str]) -> String {
    let lines = String::from_iter(services.iter().map(|it| format!(" --line {it}=1850,1,{DAY}")));
    desk.said(&format!("claim submit {}{lines} --as m7", key(id)));
    key(id)
}

/// Rules on a claim with no one's consent, and says why it is held, if it is.
#[track_caller]
pub fn hold_on(desk: &Desk, claim: &str) -> Option<String> {
    let insurer = claim.split('/').nth(4).unwrap();
    let output =
        desk.command(&format!("claim adjudicate {claim} --as {insurer}")).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    let why = said.split_once("in doubt: ").and_then(|it| it.1.split(". If that").next());
    assert_eq!(why.is_none(), output.status.success(), "{said}");
    why.map(String::from)
}

pub fn repeats(line: u32, claim: &str) -> Option<String> {
    let number = claim.rsplit('/').next().unwrap();
    Some(format!("line {line} may be a duplicate of one in claim {number}"))
}

#[test]
fn a_service_is_paid_once_in_whichever_forms_it_comes() {
    let desk = Desk::open();
    let first = typed(&desk, 1, &["73721"]);
    let mut claim = resource("F", 1700);
    claim["item"][0]["servicedDate"] = json!(DAY);
    let sent = desk.bill("x12", file("B1", &[&scan("X", 1, "", 1800)]));
    let copies = [typed(&desk, 2, &["73721"]), sent, desk.bill("fhir", claim)];
    assert_eq!(hold_on(&desk, &first), None);
    for copy in &copies {
        assert_eq!(hold_on(&desk, copy), repeats(1, &first));
    }
    let run = String::from_utf8(desk.run("claim run adjudicate").stdout).unwrap();
    assert_eq!(run.matches("may be a duplicate").count(), 3, "{run}");
    desk.said("claim run pay");
    assert_eq!(desk.balance(), 120_000);
}

#[test]
fn a_repeat_needs_a_modifier_its_own_claims_word_or_a_persons_consent() {
    let desk = Desk::open();
    let first = typed(&desk, 1, &["73721:LT:26", "73721:LT:26"]);
    assert_eq!(hold_on(&desk, &first), None);
    for (id, service) in [(2, "73721:RT:26"), (3, "73721:LT:26:76"), (4, "73721:LT:26:91")] {
        assert_eq!(hold_on(&desk, &typed(&desk, id, &[service])), None, "{service}");
    }
    assert_eq!(hold_on(&desk, &typed(&desk, 5, &["73721:LT:26:76"])), repeats(1, &key(3)));
    let copy = typed(&desk, 6, &["99213", "73721:26:lt"]);
    assert_eq!(hold_on(&desk, &copy), repeats(2, &first));
    desk.said(&format!("claim adjudicate {copy} --accept-doubts"));
    desk.said(&format!("claim void {first} --as m7"));
    assert_eq!(hold_on(&desk, &typed(&desk, 7, &["73721:LT:26"])), repeats(1, &copy));
    desk.said(&format!("claim submit {} --line 73721:LT:26=9,1,2027-01-03 --as m7", key(8)));
    assert_eq!(hold_on(&desk, &key(8)), None);
}

fn only_a_line_that_stands_is_repeated(desk: &Desk) {
    let first = typed(desk, 1, &["73721", "99213"]);
    desk.said(&format!("claim adjudicate {first} --deny 2=CO-16"));
    assert_eq!(hold_on(desk, &typed(desk, 2, &["99213"])), None);
    let correct = |from, to, code| {
        desk.said(&format!("claim correct {} {to} --line {code}=900,1,{DAY} --as m7", key(from)));
        hold_on(desk, &key(to))
    };
    assert_eq!(correct(1, 3, "73721"), None);
    assert_eq!(hold_on(desk, &typed(desk, 4, &["73721"])), repeats(1, &key(3)));
    assert_eq!(correct(3, 5, "99213"), repeats(1, &key(2)));
    assert_eq!(hold_on(desk, &key(4)), None);
    desk.said(&format!("claim void {} --as m7", key(2)));
    assert_eq!(hold_on(desk, &key(5)), None);
}

#[test]
fn what_is_denied_corrected_or_void_may_be_billed_again() {
    only_a_line_that_stands_is_repeated(&Desk::open());
}

#[tokio::test]
async fn an_older_charter_has_the_check_and_its_rulings_count_after_the_amendment() {
    let desk = Desk::open_under(&Plan { tables: fewest_tables(), ..harbor_plan(1, 8) });
    only_a_line_that_stands_is_repeated(&desk);
    let (mut tables, mut added) = (fewest_tables(), ledgerline_harbor::traces::tables(false));
    added.retain(|it| !tables.contains(it));
    tables.extend(added);
    amend(&desk.cluster, |terms| terms.tables = tables.clone()).await;
    desk.upgrade();
    assert_eq!(hold_on(&desk, &typed(&desk, 6, &["73721"])), repeats(1, &key(4)));
}

/// The insurer has run the upgrade step, and then gone back to a program that leaves no keys.
#[tokio::test]
async fn an_older_programs_rulings_count_until_the_level_stops_it() {
    let desk = Desk::open_under(&Plan { level: Some(Level::SECOND), ..harbor_plan(1, 8) });
    desk.upgrade();
    let first = typed(&desk, 1, &["73721"]);
    assert_eq!(hold_on(&desk, &first), None);
    let left: Value = desk.said("scan service/r0/W1001/m0/ --json").parse().unwrap();
    desk.said(&format!("txn delete {}", left["key"].as_str().unwrap()));

    let copy = typed(&desk, 2, &["73721"]);
    assert_eq!(hold_on(&desk, &copy), repeats(1, &first));
    amend(&desk.cluster, |terms| terms.level = Level::THIRD).await;
    assert_eq!(hold_on(&desk, &copy), repeats(1, &first));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_rulings_that_race_or_share_a_batch_only_one_is_saved() {
    let desk = Desk::open();
    let clients = [desk.cluster.client(0).await, desk.cluster.client(0).await];
    let claims = Vec::from_iter((1..=6).map(|id| typed(&desk, id, &["73721"])));
    let rule = async |(at, claim): (usize, &String)| {
        let claim = ClaimId::from_key(&claim.as_str().into()).unwrap();
        loop {
            match Adjudicate::new(claim.clone()).save(&clients[at % 2]).await {
                Ok(_) | Err(Error::WrongStage { .. }) => return true,
                Err(Error::InDoubt { .. }) => return false,
                Err(error) => assert!(matches!(error, Error::Ledger(_)), "{error}"),
            }
        }
    };
    let saved = join_all(claims.iter().enumerate().map(rule)).await;
    assert_eq!(saved.iter().filter(|it| **it).count(), 1, "{saved:?}");
}

#[tokio::test]
async fn a_ruling_leaves_one_key_for_each_service() {
    let desk = Desk::open();
    let claim = typed(&desk, 1, &["73721", "99213", "99213"]);
    let ruling = &Adjudicate::new(ClaimId::from_key(&claim.into()).unwrap());
    let work = |transaction| async move {
        ruling.run(&transaction).await?;
        Ok::<_, Error>(transaction.writes())
    };
    let writes = desk.cluster.client(0).await.transact(work).await.unwrap().value;
    assert_eq!(writes.iter().filter(|it| it.0.as_str().starts_with("service/")).count(), 2);
}

#[test]
fn a_hospital_and_its_physicians_each_bill_a_visit_in_either_form_but_not_a_whole_scan() {
    let desk = Desk::open();
    for code in ["99213", "73721"] {
        let claim = |kind: &str| {
            let mut claim = resource(&format!("{kind}-{code}"), 150);
            claim["type"]["coding"][0]["code"] = kind.into();
            claim["item"][0]["productOrService"]["coding"][0]["code"] = code.into();
            claim["item"][0]["servicedDate"] = DAY.into();
            desk.bill("fhir", claim)
        };
        let (hospitals, physicians) = (claim("institutional"), claim("professional"));
        assert_eq!(hold_on(&desk, &hospitals), None);
        let held = repeats(1, &hospitals).filter(|_| code == "73721");
        assert_eq!(hold_on(&desk, &physicians), held);
        let sent = desk.bill("x12", file(code, &[&scan(code, 1, "", 150).replace("73721", code)]));
        assert_eq!(hold_on(&desk, &sent), held.or(repeats(1, &physicians)));
    }
}

#[test]
fn a_whole_scan_in_an_837p_repeats_that_in_an_837i() {
    let desk = Desk::open();
    let first = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1850)]));
    let line = "SV2*0610*HC:73721*1850*UN*1~DTP*472*D8*20270104";
    let claim = format!("CLM*B*1850***13:A:1**A*Y*Y~DTP*434*RD8*20270104-20270104~LX*1~{line}");
    let copy = desk.bill("x12", file("B2", &[&claim]).replace("005010X222A1", "005010X223A2"));
    assert_eq!([hold_on(&desk, &first), hold_on(&desk, &copy)], [None, repeats(1, &first)]);
}

/// Bills so many `units` of a visit, over these `days` of January, on one line of an 837P.
fn visits(desk: &Desk, account: &str, units: u8, [first, last]: [u8; 2]) -> String {
    let line = format!("99213*450*UN*{units}");
    let claim = scan(account, 1, "", 450).replace("73721*450*UN*1", &line);
    let days = format!("RD8*2027010{first}-2027010{last}");
    desk.bill("x12", file(account, &[&claim.replace("D8*20270104", &days)]))
}

#[test]
fn a_visit_repeats_one_on_a_line_of_several_days() {
    let desk = Desk::open();
    let long = visits(&desk, "A", 3, [3, 5]);
    assert_eq!(hold_on(&desk, &long), None);
    let copy = typed(&desk, 1, &["99213"]);
    assert_eq!(hold_on(&desk, &copy), repeats(1, &long));
    assert_eq!(hold_on(&desk, &typed(&desk, 2, &["73721", "99213:25"])), None);

    desk.said(&format!("claim void {long} --as m7"));
    assert_eq!(hold_on(&desk, &copy), None);
    assert_eq!(hold_on(&desk, &visits(&desk, "B", 3, [2, 5])), repeats(1, &copy));
}

#[test]
fn a_correction_moves_the_days_of_a_long_line() {
    let desk = Desk::open();
    assert_eq!(hold_on(&desk, &visits(&desk, "A", 3, [3, 5])), None);
    let claim = scan("A", 7, "", 450).replace("73721*450*UN*1", "99213*450*UN*3");
    let claim = claim.replace("D8*20270104", "RD8*20270101-20270103");
    let moved = desk.bill("x12", file("B", &[&claim]));
    assert_eq!(hold_on(&desk, &moved), None);
    assert_eq!(hold_on(&desk, &typed(&desk, 1, &["99213"])), None);
    desk.said(&format!("claim submit {} --line 99213=150,1,2027-01-02 --as m7", key(2)));
    assert_eq!(hold_on(&desk, &key(2)), repeats(1, &moved));
}

#[test]
fn two_periods_share_their_boundary_unless_both_count_it() {
    let desk = Desk::open();
    let first = visits(&desk, "A", 3, [3, 5]);
    assert_eq!(hold_on(&desk, &first), None);
    assert_eq!(hold_on(&desk, &visits(&desk, "B", 1, [2, 4])), repeats(1, &first));
    assert_eq!(hold_on(&desk, &visits(&desk, "C", 2, [5, 6])), repeats(1, &first));
    assert_eq!(hold_on(&desk, &visits(&desk, "D", 1, [5, 7])), None);
}

#[test]
fn lines_with_more_days_than_a_ruling_has_keys_are_held() {
    let desk = Desk::open();
    let bill = |account: &str, code: &str, lines: u8| {
        let line =
            |at| format!("~LX*{at}~SV1*HC:{code}:{at:02}*1*UN*1***1~DTP*472*RD8*20260927-20270104");
        let all = String::from_iter((1..=lines).map(line));
        let claim = format!("CLM*{account}*{lines}***11:B:1*Y*A*Y*Y{all}");
        desk.bill("x12", file(account, &[&claim]))
    };
    bill("A", "99213", 8);
    bill("B", "73721", 8);
    desk.said("claim run adjudicate");
    let held = hold_on(&desk, &bill("C", "99213", 9)).unwrap();
    assert!(held.contains("more than 800 days") && held.contains("line 8 may be a dup"), "{held}");
    assert!(hold_on(&desk, &typed(&desk, 1, &["73721:08"])).is_some());
}
