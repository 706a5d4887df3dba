//! What an 835 says, whatever the hospital has written.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use ledgerline_client::{Error, Expiry, Level, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::x12::remittances;
use ledgerline_harbor::{
    ClaimId, Directory, Operation, Record, Refund, Refunded, Source, snapshot_after,
};
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, resource, scan};
use crate::common::tools::{repository, succeed, tool};
use crate::common::{TestCluster, patiently};
use crate::exchange::{
    Exchange, adjudicate, harbor_plan, pay, save, submit, with_bare_refunds, write,
};

/// What pyx12 finds to be paid in the last 835, which must be valid and balance.
pub fn checked_total(desk: &Desk) -> i64 {
    let mut python = tool("python");
    python.arg(repository().join("harbor/tests/check_x12.py"));
    succeed(python.arg(desk.folder.path().join("out"))).trim().parse().unwrap()
}

#[test]
fn remittance_the_insurer_is_told_what_it_paid_for_and_not_what_a_document_says() {
    let desk = Desk::open();
    let document = "NM1*85*2*OTHER*****XX*1245319599~SBR*P~NM1*IL*1*HALE*BOB****MI*W2002~\
        NM1*PR*2*P*****PI*60054~CLM*A*1200***11:B:1~LX*1~SV1*HC:99213*1200*UN*1~DTP*472*D8*20270104~";
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --document {document} --as m7"));
    desk.settle(CLAIM);
    let all = desk.remitted("").concat();
    assert!(all.contains("73721") && all.contains("W1001"), "{all}");
}

/// Only the hospital knows its directory, so no one can tell this from a lie.
#[test]
fn where_an_837_has_other_codes_and_ids_the_835_gives_the_ledgers() {
    let desk = Desk::open();
    desk.list(json!({ "procedures": { "G0463": "73721" } }));
    let sent = scan("A", 1, "", 1000).replace("73721", "G0463");
    let claim = desk.bill("x12", file("B1", &[&sent]));
    let number = claim.rsplit('/').next().unwrap();
    desk.settle(&claim);

    let document = "NM1*85*2*OTHER*****XX*1245319599~SBR*P~NM1*IL*1*HALE*BOB****MI*W2002~\
        NM1*PR*2*P*****PI*60054~CLM*B*9***11:B:1~LX*1~SV1*QQ:99213:25*9*UN*1~DTP*472*D8*20270104~";
    let bill = format!("--line 99213=9 --reference B --document {document}");
    desk.said(&format!("claim submit {CLAIM} {bill} --as m7"));
    desk.settle(CLAIM);

    let bare = desk.remitted("").concat();
    let all = desk.remit_all(" --directory directory");
    for all in [&bare, &all] {
        assert!(all.contains(number) && !all.contains("W2002"), "{all}");
        assert!(all.contains("SVC*HC:73721*1000*1000**1*HC:G0463~"), "{all}");
        assert_eq!(all.matches("REF*1W*W1001~").count(), 2, "{all}");
    }
    assert_eq!(all.matches("REF*PQ*m7~").count(), 1, "{all}");
    assert_eq!(checked_total(&desk), 100_900);
}

/// The segments of the 835 that follows the one that ended at `since`, which must be valid. And what it says is paid.
fn next_835(desk: &Desk, since: &mut String) -> (Vec<String>, i64) {
    let said = desk.said(&format!("x12 remit out --json --since {since}"));
    *since = serde_json::from_str::<Value>(&said).unwrap()["next_since"].as_str().unwrap().into();
    let text = std::fs::read_to_string(desk.folder.path().join("out")).unwrap();
    (text.lines().map(String::from).collect(), checked_total(desk))
}

/// The account and the dollars of each `CLP`.
fn posted(segments: &[String]) -> Vec<(String, i64)> {
    let advices =
        segments.iter().map(|it| Vec::from_iter(it.split('*'))).filter(|it| it[0] == "CLP");
    advices.map(|it| (it[1].into(), it[4].parse().unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_refund_is_in_the_835_of_its_own_period_for_good() {
    let (desk, mut since) = (Desk::open(), String::from("1970-01-01"));
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let refund = |words| desk.said(&format!("claim refund {claim} {words} --as m7"));
    let dollars = |all: &[String]| Vec::from_iter(posted(all).into_iter().map(|it| it.1));
    desk.settle(&claim);
    refund("400");
    let (first, paid) = next_835(&desk, &mut since);
    assert_eq!((dollars(&first), paid), (vec![1000, -1000, 600], 100_000));
    let first_end = since.clone();

    // A note is encrypted, and the history with it.
    let id = ClaimId::from_key(&claim.as_str().into()).unwrap();
    let noted = Refund { claim: id, amount: 10_000, note: "Billed twice".into() };
    save(&desk.cluster.client(7).await, noted).await.unwrap();
    refund("50");
    let (second, paid) = next_835(&desk, &mut since);
    assert_eq!((dollars(&second), paid, desk.balance()), (vec![-600, 500, -500, 450], 0, 45_000));
    desk.said(&format!("claim void {claim} --as m7"));
    assert_eq!((dollars(&next_835(&desk, &mut since).0), desk.balance()), (vec![-450], 0));

    desk.said(&format!("x12 remit again --before {first_end} --as m7"));
    let again = std::fs::read_to_string(desk.folder.path().join("again")).unwrap();
    assert_eq!(Vec::from_iter(again.lines()), first);
    let offset =
        |it: &String| it.trim_end_matches('~').rsplit('*').next().unwrap().parse::<i64>().unwrap();
    assert_eq!(desk.remitted("PLB").iter().map(offset).sum::<i64>(), -1_000);
    assert_eq!(checked_total(&desk), 100_000);
}

/// At level 1 an older build may write any 835, and make any refund. The second refund here is as it makes them.
#[tokio::test(flavor = "multi_thread")]
async fn refunds_from_before_the_second_level_are_reported_when_it_begins() {
    let mut desk =
        Desk::open_on(TestCluster::at_level(&with_bare_refunds(harbor_plan(1, 8)), Level::FIRST));
    let mut since = String::from("2020-01-01");
    for id in [1, 2] {
        desk.said(&format!("claim submit {CLAIM}{id} --line 73721=1000 --as m7"));
        desk.settle(&format!("{CLAIM}{id}"));
        desk.said(&format!("claim refund {CLAIM}{id} 400 --as m7"));
    }
    let mut next = |desk: &Desk| {
        Vec::from_iter(posted(&next_835(desk, &mut since).0).into_iter().map(|it| it.1))
    };
    assert_eq!(next(&desk), [1000, 1000]);
    let refund = CLAIM.replace("claim", "refund");
    desk.said(&format!(
        "txn --as m7 put {refund}1 total=50000 add account/m7 -10000 add account/m0 10000"
    ));
    desk.said(&format!("claim void {CLAIM}2 --as m7"));
    desk.cluster.leave_first_level().await;
    assert_eq!((next(&desk), desk.balance()), (vec![-1000, -1000, 500], 50_000));
    desk.upgrade();
    desk.said(&format!("claim void {CLAIM}1 --as m7"));
    assert_eq!(next(&desk), [-500]);
}

#[test]
fn an_account_number_stays_with_the_first_claim_that_had_it_in_every_835() {
    let (desk, mut since) = (Desk::open(), String::from("2020-01-01"));
    let mut other = resource("77", 200);
    other["identifier"][0]["system"] = "urn:clinic".into();
    let claims = [
        desk.bill("fhir", resource("77", 100)),
        desk.bill("fhir", other),
        desk.bill("x12", file("B1", &[&scan("77", 1, "", 300)])),
    ];
    let number = |place: usize| claims[place].rsplit('/').next().unwrap().to_owned();
    desk.settle(&claims[1]);
    assert_eq!(posted(&next_835(&desk, &mut since).0), [(number(1), 200)]);
    desk.settle(&claims[0]);
    desk.settle(&claims[2]);
    assert_eq!(posted(&next_835(&desk, &mut since).0), [("77".into(), 100), (number(2), 300)]);
}

/// The correction is as an earlier release wrote it, with no reference. Its number is another claim's account.
#[test]
fn a_correction_is_posted_to_its_claims_account() {
    let desk = Desk::open();
    desk.settle(&desk.bill("x12", file("B1", &[&scan("1002", 1, "", 40)])));
    desk.said(&format!("claim submit {CLAIM} --line 73721=150 --reference 1001 --as m7"));
    let (old, new) = (CLAIM, "claim/r0/W1001/m7/m0/1002");
    let key = |claim: &str, table| claim.replacen("claim", table, 1);
    let number = old.rsplit('/').next().unwrap();
    let record = format!(
        "procedures=73721 units=1000 charges=120000 offer=1 replaces={number} revision=1 place=1"
    );
    let mut correct = desk.command("txn --as m7");
    correct.args(["create", new, &record, "create", &key(new, "status"), "stage=submitted"]);
    correct.args(["create", &key(old, "void"), "returned=0 replaced_by=1002"]);
    succeed(correct.args(["put", &key(old, "status"), "stage=voided"]));
    desk.settle(new);
    assert_eq!(posted(&desk.remitted("CLP")), [("1002".into(), 40), ("1001".into(), 1200)]);
}

#[test]
fn an_835_has_the_codes_and_the_dates_that_its_guide_asks_for() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 0120=100 --line 0999=5 --as m7"));
    desk.settle(CLAIM);
    for (id, reason) in [(2, "CO-50"), (3, "CO-31")] {
        desk.said(&format!("claim submit {CLAIM}{id} --line 73721=9 --as m7"));
        desk.said(&format!("claim deny {CLAIM}{id} {reason}"));
    }
    let (all, _) = next_835(&desk, &mut "2020-01-01".into());
    let of = |id: &str, element| {
        Vec::from_iter(
            all.iter()
                .filter(|it| it.starts_with(id))
                .map(|it| it.split(['*', '~']).nth(element).unwrap()),
        )
    };
    assert_eq!(of("SVC", 1), ["NU:0120", "NU:0999", "HC:73721", "HC:73721"]);
    assert_eq!((of("CLP", 2), of("LQ", 2)), (vec!["1", "1", "4"], vec!["N130"]));
    assert_eq!(of("DTM*472", 2)[1..], of("DTM*050", 2));
}

/// It waits out the minute for which a snapshot is kept.
#[tokio::test(flavor = "multi_thread")]
async fn a_remittance_goes_on_in_a_newer_snapshot_when_its_own_is_no_longer_kept() {
    let cluster = super::cluster();
    let exchange = Exchange::open(&cluster).await;
    let (claim, insurer) = (exchange.stored_claim("r0", "ada", 1), &exchange.insurer);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    save(insurer, adjudicate(&claim)).await.unwrap();
    save(insurer, pay(&claim)).await.unwrap();
    let period = SystemTime::UNIX_EPOCH..insurer.now().date();
    let mut snapshot = patiently(|| insurer.snapshot()).await.unwrap();
    while snapshot.as_of().date() < period.end {
        tokio::time::sleep(Duration::from_millis(100)).await;
        snapshot = patiently(|| insurer.snapshot()).await.unwrap();
    }
    while snapshot.get(claim.claim_key()).await != Err(Error::Expired(Expiry::Snapshot)) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let all = remittances(&snapshot, period, None, &Directory::default()).await.unwrap();
    assert_eq!(all[0].cents, 8_000);
}

/// Each is voided before any ruling, so none has a place in an 835.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes four minutes and 4 GB of disk"]
async fn volume_a_remittance_is_written_however_many_claims_have_changed_since() {
    const CLAIMS: u64 = 1_200_000;
    const AT_ONCE: u64 = 200;
    let desk = Desk::open();
    desk.settle(&desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)])));
    let control: Value = serde_json::from_str(&desk.said("x12 remit out --json")).unwrap();
    assert_eq!(control["remittances"][0]["paid_cents"], 100_000);

    let hospital = &desk.cluster.client(7).await;
    let plant = async |patient: u64| {
        let keys = || (0..AT_ONCE).map(|id| format!("r0/~{patient:022}/m7/m0/{id}"));
        let bill = "procedures=99213 units=1000 charges=1 offer=1 replaces=none revision=0";
        let submit = |transaction: &Transaction| {
            for key in keys() {
                transaction.create(format!("claim/{key}"), bill);
                transaction.create(format!("status/{key}"), "stage=submitted");
            }
        };
        let void = |transaction: &Transaction| {
            for key in keys() {
                transaction.create(format!("void/{key}"), "returned=0 replaced_by=none");
                transaction.put(format!("status/{key}"), "stage=voided");
            }
        };
        write(hospital, submit).await.unwrap();
        write(hospital, void).await.unwrap();
    };
    let began = std::time::Instant::now();
    stream::iter(0..CLAIMS / AT_ONCE).for_each_concurrent(4, plant).await;
    eprintln!("planted {CLAIMS} in {:?}", began.elapsed());

    // The very period that was remitted a moment ago.
    let (before, began) = (control["next_since"].as_str().unwrap(), std::time::Instant::now());
    let output = desk.run(&format!("x12 remit out --before {before}"));
    eprintln!("remit took {:?}", began.elapsed());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Pays `m7` for an 837 that names another hospital.
fn pay_under_anothers_npi(desk: &Desk) {
    let document = "NM1*85*2*OTHER*****XX*1245319599~SBR*P~NM1*IL*1*LOVELL*ADA****MI*W1001~\
        NM1*PR*2*P*****PI*60054~CLM*B*9***11:B:1~LX*1~SV1*HC:99213*9*UN*1~DTP*472*D8*20270104~";
    let bill = format!("--line 99213=9 --reference B --document {document}");
    desk.said(&format!("claim submit {CLAIM} {bill} --as m7"));
    desk.settle(CLAIM);
}

#[test]
fn with_a_directory_an_835_names_no_payee_but_the_one_that_was_paid() {
    let desk = Desk::open();
    desk.settle(&desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)])));
    pay_under_anothers_npi(&desk);
    desk.said("x12 remit out --directory directory");
    let all = std::fs::read_to_string(desk.folder.path().join("out")).unwrap();
    assert!(all.contains("XX*1234567893") && !all.contains("1245319599"), "{all}");
    assert_eq!(checked_total(&desk), 100_900);
}

#[test]
fn without_a_directory_an_835_names_no_payee_but_the_one_that_was_paid() {
    let desk = Desk::open();
    pay_under_anothers_npi(&desk);
    let payees = desk.remitted("N1*PE");
    assert!(!payees[0].contains("1245319599"), "bug 28: {payees:?}");
}

/// The NPI and the payer's id are the true ones, and all else is someone else's.
#[test]
fn an_835_takes_no_subscriber_from_a_document_nor_what_the_directory_says_of_a_member() {
    let desk = Desk::open();
    let mut insurer =
        json!({ "street": "3 Oak St", "city": "Bath", "state": "me", "postal_code": "04530-1234" });
    (insurer["name"], insurer["tax_id"]) = ("First Mutual".into(), "01-2345678".into());
    desk.list(json!({ "organizations": { "m0": insurer, "m7": { "name": "Bay Hospital" } } }));
    let document = "NM1*85*2*OTHER*****XX*1234567893~SBR*P~NM1*IL*1*HALE*BOB****MI*W2002~\
        NM1*PR*2*OTHER*****PI*60054~N3*OTHER~N4*OTHER*??*0~NM1*QC*1*HALE*EVE~\
        CLM*B*9***11:B:1~LX*1~SV1*HC:99213*9*UN*1~DTP*472*D8*20270104~";
    let bill = format!("--line 99213=9 --reference B --document {document}");
    desk.said(&format!("claim submit {CLAIM} {bill} --as m7"));
    desk.settle(CLAIM);
    let read = |name| std::fs::read_to_string(desk.folder.path().join(name)).unwrap();
    let said = desk.said("x12 remit out --directory directory --json");
    let (all, said) = (read("out"), serde_json::from_str::<Value>(&said).unwrap());
    assert!(!all.contains("OTHER") && !all.contains("W2002"), "{all}");
    let payer = "N1*PR*First Mutual~\nN3*3 Oak St~\nN4*Bath*ME*045301234~\nREF*2U*60054~";
    for part in [payer, "*1012345678~", "N1*PE*Bay Hospital*XX*1234567893~"] {
        assert!(all.contains(part), "{part}: {all}");
    }
    assert_eq!(checked_total(&desk), 900);

    let before = said["next_since"].as_str().unwrap();
    desk.said(&format!("x12 remit own --directory directory --before {before} --as m7"));
    assert_eq!(read("own"), all);
}

#[test]
fn an_835_names_its_parties_from_the_claim_or_the_directory_and_is_valid_without_either() {
    let desk = Desk::open();
    desk.settle(&desk.bill("fhir", resource("F", 100)));
    let parties = |flags: &str| {
        std::fs::write(desk.folder.path().join("out"), "").unwrap();
        desk.said(&format!("x12 remit out{flags}"));
        assert!(checked_total(&desk) > 0);
        let all = std::fs::read_to_string(desk.folder.path().join("out")).unwrap();
        String::from_iter(all.lines().filter(|it| it.starts_with("N1") || it.starts_with("N4")))
    };
    assert_eq!(parties(""), "N1*PR*m0~N4*UNKNOWN***US~N1*PE*m7*FI*000000000~");
    assert_eq!(
        parties(" --directory directory --as m7"),
        "N1*PR*m0~N4*UNKNOWN***US~N1*PE*m7*XX*1234567893~"
    );
    desk.settle(&desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)])));
    assert_eq!(
        parties(" --directory directory"),
        "N1*PR*PENOBSCOT MUTUAL~N4*BANGOR*ME*04401~N1*PE*ST BRENDAN HOSPITAL*XX*1234567893~N4*PORTLAND*ME*041011234~"
    );
}

#[test]
fn a_claim_response_identifies_the_parties_that_the_ledger_has() {
    let desk = Desk::open();
    let named = |system, value| json!({ "identifier": { "system": system, "value": value } });
    let mut document = resource("A", 9);
    document["provider"] = named("http://hl7.org/fhir/sid/us-npi", "1245319599");
    document["insurer"] = named("urn:payers", "70000");
    document["patient"] = named("urn:members", "W2002");
    desk.said(&format!("claim submit {CLAIM} --line 73721=9 --document {document} --as m7"));
    let response = desk.said(&format!("fhir adjudicate {CLAIM}"));
    let response: Value = serde_json::from_str(&response).unwrap();
    let parties =
        ["requestor", "insurer", "patient"].map(|it| &response[it]["identifier"]["value"]);
    assert_eq!(parties, ["m7", "m0", "r0/W1001"]);
}

#[test]
fn references_that_x12_cannot_write_are_not_made_one_account_number() {
    let desk = Desk::open();
    for (id, reference) in [(1, "A*1"), (2, "A:1")] {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.said(&format!("claim submit {claim} --line 99213=9 --reference {reference} --as m7"));
        desk.settle(&claim);
    }
    let advices = desk.remitted("CLP");
    assert_eq!(Vec::from_iter(advices.iter().map(|it| &it[..6])), ["CLP*A ", "CLP*2*"]);
}

#[test]
fn nor_is_one_that_it_can_write_made_the_same_as_one_that_it_cannot() {
    let desk = Desk::open();
    for (id, reference) in [(1, "A 1"), (2, "A*1")] {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        let words =
            format!("claim submit {claim} --line 99213=9,1,2027-01-0{id} --as m7 --reference");
        assert!(desk.command(&words).arg(reference).status().unwrap().success());
        desk.settle(&claim);
    }
    let advices = desk.remitted("CLP");
    assert_eq!(Vec::from_iter(advices.iter().filter_map(|it| it.split('*').nth(1))), ["A 1", "2"]);
}

#[test]
fn a_typed_claim_does_not_share_its_account_number_in_another_835() {
    let (desk, mut since) = (Desk::open(), String::from("2020-01-01"));
    let bill =
        format!("--line 73721=100 --reference urn:claims|77 --document {}", resource("77", 100));
    desk.said(&format!("claim submit {CLAIM} {bill} --as m7"));
    desk.settle(CLAIM);
    let first = posted(&next_835(&desk, &mut since).0);
    desk.settle(&desk.bill("x12", file("B1", &[&scan("77", 1, "", 300)])));
    let second = posted(&next_835(&desk, &mut since).0);
    assert!(first[0].0 != second[0].0, "two references have one CLP01");
}

/// The dollars in the 835s of a claim for $1,000, of which $400 is refunded by `first`, and then $100 by other software.
fn remitted_after_two_refunds(plan: &Plan, first: &str) -> i64 {
    let (desk, mut since) =
        (Desk::open_under(&with_bare_refunds(plan.clone())), String::from("2020-01-01"));
    desk.said(&format!("claim submit {CLAIM} --line 73721=1000 --as m7"));
    desk.settle(CLAIM);
    desk.said(first);
    let mut all = next_835(&desk, &mut since).0;
    desk.said(&bare_refund(10_000, 50_000));
    all.extend(next_835(&desk, &mut since).0);
    assert_eq!(desk.balance(), 50_000);
    posted(&all).iter().map(|it| it.1).sum()
}

fn bare_refund(cents: u32, total: u32) -> String {
    let refund = CLAIM.replace("claim", "refund");
    format!("txn --as m7 put {refund} total={total} add account/m7 -{cents} add account/m0 {cents}")
}

#[test]
fn a_second_refund_that_keeps_no_history_does_not_report_the_first_again() {
    assert_eq!(
        remitted_after_two_refunds(
            &harbor_plan(1, 8),
            &format!("claim refund {CLAIM} 400 --as m7")
        ),
        500
    );
}

#[test]
fn nor_does_it_if_the_first_has_left_no_trace() {
    let dollars = remitted_after_two_refunds(&harbor_plan(1, 8), &bare_refund(40_000, 40_000));
    assert!(dollars == 500, "bug 292: the 835s come to ${dollars}");
}

#[test]
fn nor_does_it_under_a_charter_with_no_table_for_notes() {
    let mut plan = harbor_plan(1, 8);
    plan.tables.retain(|it| it.name() != "filed");
    let dollars = remitted_after_two_refunds(&plan, &bare_refund(40_000, 40_000));
    assert!(dollars == 500, "bug 292: the 835s come to ${dollars}");
}

/// After an 835 with a refund of $400, the hospital adds a trace for a refund that it never made. Its next refund gives a
/// false time for the first, dates most of itself long ago, and leaves a trace for each of many totals.
#[test]
fn an_835_dates_refunds_by_the_ledgers_stamps_and_is_short_whatever_the_hospital_writes() {
    let (desk, mut since) = (Desk::open(), String::from("2020-01-01"));
    desk.said(&format!("claim submit {CLAIM} --line 73721=1000 --as m7"));
    desk.settle(CLAIM);
    desk.said(&format!("claim refund {CLAIM} 400 --as m7"));
    let (first, first_end) = (next_835(&desk, &mut since).0, since.clone());

    let trace = |total: u32| format!("{}/{total}", CLAIM.replace("claim", "refunded"));
    succeed(desk.command("txn --as m7 create").args([&trace(1), ""]));
    let history = json!({ "earlier_refunds": [[u64::MAX, 40_000], [1, 49_900]] });
    let mut refund = desk.command("txn --as m7 add account/m7 -10000 add account/m0 10000 put");
    refund.args([CLAIM.replace("claim", "refund"), format!("total=50000\n{history}\n")]);
    for total in (40_100..=50_000).step_by(100) {
        refund.args(["create", &trace(total), ""]);
    }
    succeed(&mut refund);
    let second = posted(&next_835(&desk, &mut since).0);
    assert_eq!((second[0].1, second[1].1, second.len()), (-600, 599, 32));
    assert_eq!(second.iter().map(|it| it.1).sum::<i64>(), -100);
    desk.said(&format!("x12 remit again --before {first_end}"));
    let again = std::fs::read_to_string(desk.folder.path().join("again")).unwrap();
    assert_eq!(Vec::from_iter(again.lines()), first);
}

/// 0.4.0 goes by the record's history, so that must not have the time at which the function ran.
#[tokio::test(flavor = "multi_thread")]
async fn two_refunds_in_one_transaction_have_its_time() {
    let cluster = super::cluster();
    let exchange = Exchange::open(&cluster).await;
    let (claim, insurer) = (exchange.stored_claim("r0", "ada", 1), &exchange.insurer);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    save(insurer, adjudicate(&claim)).await.unwrap();
    save(insurer, pay(&claim)).await.unwrap();
    let refund = &Refund { claim: claim.clone(), amount: 1_000, note: Vec::new() };
    let both = |it: Transaction| async move {
        refund.perform(&it).await?;
        refund.perform(&it).await
    };
    exchange.hospital.transact(both).await.unwrap();
    let snapshot =
        snapshot_after(insurer, insurer.now().date() + Duration::from_secs(1)).await.unwrap();
    let stored = snapshot.dated(claim.refund_key()).await.unwrap().unwrap();
    assert_eq!(Refunded::from_value(&stored.record).unwrap().earlier, [(u64::MAX, 1_000)]);
    for (period, advices) in
        [(SystemTime::UNIX_EPOCH..stored.at, 1), (stored.at..snapshot.as_of().date(), 4)]
    {
        let all = remittances(&snapshot, period, None, &Directory::default()).await.unwrap();
        assert_eq!(all[0].advices, advices);
    }
}

#[test]
fn a_claims_account_number_does_not_depend_on_what_else_its_835_has() {
    let (desk, mut since) = (Desk::open(), String::from("2020-01-01"));
    desk.settle(&desk.bill("fhir", resource("77", 100)));
    desk.said(&format!("claim submit {CLAIM} --line 99213=9 --reference 77 --as m7"));
    desk.settle(CLAIM);
    assert_eq!(posted(&next_835(&desk, &mut since).0), [("77".into(), 100), ("77".into(), 9)]);
    desk.said(&format!("claim void {CLAIM} --as m7"));
    assert_eq!(posted(&next_835(&desk, &mut since).0), [("77".into(), -9)]);
}

#[test]
fn a_correction_in_another_form_is_posted_to_its_claims_account() {
    let (desk, mut since) = (Desk::open(), String::from("2020-01-01"));
    let sent = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let [posted_as_fhir, typed] = ["B", "C"].map(|it| desk.bill("fhir", resource(it, 1000)));
    [&sent, &posted_as_fhir, &typed].into_iter().for_each(|it| desk.settle(it));
    let mut claim = super::desk::replacing("", resource("A", 900));
    claim["related"][0]["claim"]["identifier"] =
        json!({ "system": "urn:ledgerline:key", "value": sent });
    claim["item"][0]["servicedDate"] = "2027-01-04".into();
    desk.settle(&desk.bill("fhir", claim));
    let number = posted_as_fhir.rsplit('/').next().unwrap();
    desk.settle(&desk.bill("x12", file("B2", &[&scan("B", 7, number, 900)])));
    desk.said(&format!("claim correct {typed} 1 --line 73721=900 --as m7"));
    desk.settle(CLAIM);
    let all = posted(&next_835(&desk, &mut since).0);
    let total = |account| all.iter().filter(|it| it.0 == account).map(|it| it.1).sum::<i64>();
    assert_eq!(["A", "B", "C"].map(total), [900; 3], "{all:?}");
}

#[test]
fn a_correction_by_hand_is_remitted_to_the_npi_that_billed() {
    let desk = Desk::open();
    desk.list(json!({ "members": { "1234567893": "m7", "1245319599": "m7", "60054": "m0" } }));
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    desk.said(&format!("claim correct {claim} 1 --line 73721=900 --as m7"));
    desk.settle(CLAIM);
    desk.said("x12 remit out --directory directory");
    let all = std::fs::read_to_string(desk.folder.path().join("out")).unwrap();
    assert!(all.contains("XX*1234567893"), "{all}");
}
