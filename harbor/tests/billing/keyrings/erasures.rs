//! An erasure destroys only what was named, and succeeds only if none of that still opens.

use std::fs;

use ledgerline_client::secrecy::{Binding, Context, KeyringPlace};
use ledgerline_client::{Kind, Options, TableTerms, secrecy_tables};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{Adjudicate, ClaimId, Coordinate, CoverageId, Denial, Refund};
use serde_json::json;

use super::{
    SETTLE, bill, busy_desk, enrol_with_details, has_details, opened, rotate_all, without_keyrings,
};
use crate::billing::desk::{Desk, file};
use crate::common::changes::amend;
use crate::common::{PATIENCE, TestCluster};
use crate::exchange::typed;
use crate::exchange::{harbor_plan, save};

const FORGET_ALL: &str = "keys forget --before 2999-01-01 --without-waiting";

fn forget(patient: &str) -> String {
    format!("keys forget --patient m0 {patient} --without-waiting")
}

#[tokio::test(flavor = "multi_thread")]
async fn other_applications_records_go_only_with_consent_and_what_the_key_file_opens_is_a_failure()
{
    let (desk, names) = (without_keyrings(Desk::open()), ["W1001/m7/m0/1", "W1001/m7/m0/2"]);
    bill(&desk, names[0], SETTLE);
    desk.refuses(FORGET_ALL, "1 record under your key file");
    desk.said("keys rotate");
    bill(&desk, names[1], SETTLE);
    let client = desk.cluster.client(0).await;
    let binding = Binding { key: "rec/r0/orders/1", clear: b"" };
    let context = Context { peer: "m7", subject: "crates", binding };
    let order = client.vault().encrypt(context, b"two").await.unwrap();
    desk.said("keys rotate");

    for command in [&forget("W1001"), FORGET_ALL] {
        desk.refuses(command, "--including rec,once");
    }
    assert_eq!(client.vault().reload().open(context, &order), Ok(b"two".into()));
    desk.refuses(&(forget("W1001") + " --including rec,once"), "1 record under your key file");
    assert_eq!(opened(&desk, "m0", &names), names[..1]);
}

#[test]
fn nor_does_its_table_pass_for_a_later_one_of_harbors_by_its_name() {
    let own = TableTerms::new("filed/{id}", Kind::Record, &["id"]);
    let own = vec![own.read_by(&["anyone"]).written_by(&["anyone"])];
    let tables = [ledgerline_harbor::claims_tables(true), secrecy_tables(true), own].concat();
    let desk = Desk::open_under(&Plan { tables, ..harbor_plan(1, 8) });
    (0..2).for_each(|_| drop(desk.said("keys rotate")));
    desk.refuses(FORGET_ALL, "`--including filed`");
    desk.said(&format!("{FORGET_ALL} --including filed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_details_of_enrolments_go_only_with_consent_and_never_under_a_hold() {
    let (desk, patients) = (busy_desk(), ["ada", "bob", "cy"]);
    for patient in patients {
        enrol_with_details(&desk, patient).await;
    }
    for command in ["keys hold m0 bob", "keys rotate", FORGET_ALL] {
        desk.said(command);
    }
    desk.refuses(&forget("ada"), "the details of the patient's enrolment");
    desk.refuses(&(forget("bob") + " --including coverage"), "a hold covers");
    assert_eq!(patients.map(|it| has_details(&desk, it)), [true; 3]);
    bill(&desk, "cy/m7/m0/1", SETTLE);
    desk.said(&(forget("ada") + " --including coverage"));
    assert_eq!(patients.map(|it| has_details(&desk, it)), [false, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn erasing_a_patient_reaches_a_note_that_has_been_replaced() {
    let desk = busy_desk();
    bill(&desk, "ada/m7/m0/1", SETTLE);
    rotate_all(&desk);
    let hospital = desk.cluster.client(7).await;
    let claim = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
    let key = claim.stored(hospital.vault()).await.unwrap().refund_key();
    save(&hospital, Refund { claim, amount: 1, note: "for Ada".into() }).await.unwrap();
    let replaced = hospital.get(&key).await.unwrap().unwrap();
    for command in ["claim refund claim/r0/ada/m7/m0/1 0.01", "keys rotate", &forget("ada")] {
        desk.said(&format!("{command} --as m7"));
    }
    hospital.vault().reload();
    assert!(ledgerline_harbor::opened(hospital.vault(), &key, replaced).await.unwrap().1.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_names_an_insurer_and_outlasts_a_change_of_role() {
    let (desk, held) = (busy_desk(), ["ada/m7/m0/1"]);
    bill(&desk, held[0], SETTLE);
    desk.refuses(
        &format!("keys hold m7 {}", desk.said("claim reference m0 ada").trim()),
        "no such insurer",
    );
    desk.said("keys hold m0 ada");
    desk.said("keys rotate");
    amend(&desk.cluster, |terms| terms.members[0].role = "hospital".into()).await;
    desk.refuses(FORGET_ALL, "another role");
    amend(&desk.cluster, |terms| terms.members[0].role = "insurer".into()).await;
    assert_eq!(opened(&desk, "m0", &held), held);
}

/// The first plan has left $20 of line 1, $30 of line 2, and $120 of the claim as a whole.
const SECONDARY: &str = "*2250***11:B:1*Y*A*Y*Y~HI*ABK:M25562~SBR*P*18*******CI~CAS*PR*96*120~AMT*D*2080~OI***Y***Y~\
    NM1*IL*1*X*Y****MI*Z9~NM1*PR*2*PLAN*****PI*99999~\
    LX*1~SV1*HC:99213*400*UN*1***1~DTP*472*D8*20270104~SVD*99999*380*HC:99213**1~CAS*PR*2*20~DTP*573*D8*20270105~\
    LX*2~SV1*HC:73721*1850*UN*1***1~DTP*472*D8*20270104~SVD*99999*1820*HC:73721**1~CAS*PR*2*30~DTP*573*D8*20270105";

/// Of two such claims, whose lines are denied. The second ruling has a document.
async fn owed_after_an_erasure(desk: &Desk) -> serde_json::Value {
    for command in ["contract m7 73721=1200 99213=150", "accept m0 --as m7", "enrol r0 W1001"] {
        desk.said(&format!("claim {command}"));
    }
    let (insurer, mut claims) = (desk.cluster.client(0).await, Vec::new());
    for (account, document) in [("S1", ""), ("S2", "a letter")] {
        let sent = file(account, &[&format!("CLM*{account}{SECONDARY}")]);
        claims.push(desk.bill("x12", sent.replacen("SBR*P*18", "SBR*S*18", 1)));
        let claim = ClaimId::from_key(&claims.last().unwrap().as_str().into()).unwrap();
        let denial = |(line, reason): (_, &str)| Denial {
            line: Some(line),
            reason: reason.parse().unwrap(),
        };
        let denials = [(1, "PR-96"), (2, "CO-50")].map(denial).into();
        save(&insurer, Adjudicate { denials, document: document.into(), ..Adjudicate::new(claim) })
            .await
            .unwrap();
    }
    let owed = || {
        json!(Vec::from_iter(
            claims.iter().map(|it| desk.latest(it)["ruling"]["patient_owes_cents"].take())
        ))
    };
    assert_eq!(owed(), json!([2000, 2000]));
    desk.said("keys rotate --as m7");
    desk.said(&(forget("W1001") + " --as m7"));
    owed()
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_patient_owes_of_a_shared_amount_is_remitted_after_an_erasure() {
    let desk = busy_desk();
    assert_eq!(owed_after_an_erasure(&desk).await, json!([2000, 2000]));
    assert_remit_alike(&desk);
}

/// Only the hospital has erased anything.
fn assert_remit_alike(desk: &Desk) {
    let insurers = desk.remitted("CAS");
    desk.remit_all(" --as m7");
    let hospitals = fs::read_to_string(desk.folder.path().join("out")).unwrap();
    assert_eq!(Vec::from_iter(hospitals.lines().filter(|it| it.starts_with("CAS"))), insurers);
}

/// Under the second release's tables, a ruling has no fields for its basis.
fn desk_before_the_amendment(without: &[&str]) -> Desk {
    let mut tables = ledgerline_harbor::tables();
    tables.retain(|it| !without.contains(&it.name()));
    let rulings = tables.iter_mut().find(|it| it.name() == "response").unwrap();
    rulings.fields.retain(|name, _| name != "left" && !name.ends_with("covered"));
    let desk = Desk::beside(TestCluster::start(&Plan { tables, ..harbor_plan(1, 8) }));
    rotate_all(&desk);
    desk
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_patient_owes_by_an_older_ruling_stays_the_same_after_an_erasure() {
    let desk = desk_before_the_amendment(&[]);
    assert_eq!(owed_after_an_erasure(&desk).await, json!([2000, 2000]));
    assert_remit_alike(&desk);
    let query = "SELECT group_concat(patient_owes_cents) FROM rulings";
    assert_eq!(desk.mirrored("m7", query), "2000,2000");
}

#[test]
fn an_erasure_is_refused_if_the_figures_of_an_older_ruling_cannot_be_stored() {
    let desk = desk_before_the_amendment(&["filed"]);
    let claim = pay_a_stay_that_is_covered_in_part(&desk);
    desk.refuses(&forget("W1001"), "the figures of older rulings");
    desk.said(&format!("get {claim} --open"));
}

#[test]
fn an_835_gives_the_same_reasons_after_an_erasure() {
    remit_before_and_after_an_erasure(&busy_desk());
}

#[test]
fn nor_does_an_erasure_change_the_reasons_of_an_older_ruling() {
    remit_before_and_after_an_erasure(&desk_before_the_amendment(&[]));
}

/// The insurer then rotates, so that it can erase the claim.
fn pay_a_stay_that_is_covered_in_part(desk: &Desk) -> String {
    for command in
        ["contract m7 0120=1500 --from 2027-01-01", "accept m0 --as m7", "enrol r0 W1001"]
    {
        desk.said(&format!("claim {command}"));
    }
    let stay = "CLM*A*1600***11:A:1**A*Y*Y~DTP*434*D8*20270104~LX*1~SV2*0120**1600*DA*1**600";
    let claim = desk.bill("x12", file("B1", &[stay]).replace("005010X222A1", "005010X223A2"));
    desk.review(&claim);
    desk.said(&format!("claim pay {claim}"));
    desk.said("keys rotate");
    claim
}

fn remit_before_and_after_an_erasure(desk: &Desk) {
    let (claim, reasons) = (pay_a_stay_that_is_covered_in_part(desk), ["CAS*CO*96*600~"]);
    assert_eq!(desk.remitted("CAS"), reasons);
    desk.said(&forget("W1001"));
    desk.refuses(&format!("get {claim} --open"), "has been destroyed");
    assert_eq!(desk.remitted("CAS"), reasons);
}

#[test]
fn a_recovery_reopens_no_erased_claim_for_having_been_refunded_voided_or_corrected_since() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1", "bob/m7/m0/1"]);
    bill(&desk, names[0], SETTLE);
    bill(&desk, names[1], &[]);
    let amended = ["cy/m7/m0/1", "cy/m7/m0/2", "cy/m7/m0/3"];
    amended[..2].iter().for_each(|name| bill(&desk, name, SETTLE));
    for command in ["keys rotate", FORGET_ALL, "claim refund claim/r0/ada/m7/m0/1 0.01 --as m7"] {
        desk.said(command);
    }
    desk.said("claim void claim/r0/cy/m7/m0/1 --as m7");
    desk.said("claim correct claim/r0/cy/m7/m0/2 3 --line 73721=1 --document cy/m7/m0/3 --as m7");
    fs::remove_file(super::key_path(&desk, "m0.keyring")).unwrap();
    super::recover(&desk, "m0", "m7");
    assert_eq!(opened(&desk, "m0", &amended), amended[2..]);
    assert_eq!(opened(&desk, "m0", &names), names[1..]);
}

#[test]
fn a_recovery_reopens_nothing_that_an_earlier_release_has_erased() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1"]);
    bill(&desk, names[0], SETTLE);
    let key = super::current_key(&desk, "m0");
    desk.said("keys rotate");
    super::edit_keyring(&desk, "m0", |keyring| {
        keyring["secrets"].as_array_mut().unwrap().remove(0);
        keyring["gone"] = json!([key]);
        keyring["edition"] = json!(3);
    });
    desk.said("keys publish");
    assert!(opened(&desk, "m0", &names).is_empty());
    super::give_back_in_doubt(&desk, "m0", "m7");
    assert!(opened(&desk, "m0", &names).is_empty());

    desk.said("keys rotate");
    fs::remove_file(super::key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys rotate --lost");
    super::give_back_in_doubt(&desk, "m0", "m7");
    desk.said(FORGET_ALL);
    desk.said("keys recover m7 given");
    assert!(opened(&desk, "m0", &names).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_an_older_copy_or_a_former_key_file() {
    let (desk, names) = (without_keyrings(Desk::open()), ["W1001/m7/m0/1"]);
    let (keyring, first) = (super::key_path(&desk, "m0.keyring"), super::current_key(&desk, "m0"));
    bill(&desk, names[0], SETTLE);
    super::replace_keys(&desk, [0, 6]).await;
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    let backup = fs::read(&keyring).unwrap();
    super::edit_keyring(&desk, "m0", |keyring| {
        keyring["secrets"].as_array_mut().unwrap().remove(0);
        keyring["gone"] = json!([first]);
        keyring["edition"] = json!(2);
    });
    desk.said("keys publish");
    desk.said("keys rotate");
    desk.refuses("keys rotate --old-key cluster/keys/m0.old", "Add --may-reopen");
    assert!(opened(&desk, "m0", &names).is_empty());

    fs::write(keyring, backup).unwrap();
    desk.refuses("keys rotate --lost", "Add --own-erasures --may-reopen");
    desk.said("keys rotate --lost --own-erasures --may-reopen");
    desk.said("keys rotate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_mends_a_claim_that_was_still_sent_under_an_erased_key() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1"]);
    let hospital = desk.cluster.client(7).await;
    hospital.vault().current("m0").await.unwrap();
    desk.said("keys rotate");
    desk.said(FORGET_ALL);
    let claim = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
    let mut submit = typed(claim, vec![ledgerline_harbor::Line::new("73721", 100)]);
    submit.document = names[0].into();
    save(&hospital, submit).await.unwrap();
    super::give_back(&desk, "m0", "m7");
    assert_eq!(opened(&desk, "m0", &names), names);
    desk.settle("claim/r0/ada/m7/m0/1");
    fs::remove_file(super::key_path(&desk, "m0.keyring")).unwrap();
    super::recover(&desk, "m0", "m7");
    assert_eq!(opened(&desk, "m0", &names), names);
}

#[test]
fn no_recovery_brings_back_what_was_erased_or_drops_a_hold() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1", "bob/m7/m0/1", "cy/m7/m0/1"]);
    let keyring = super::key_path(&desk, "m7.keyring");
    names.iter().for_each(|name| bill(&desk, name, SETTLE));
    fs::remove_file(&keyring).unwrap();
    super::recover(&desk, "m7", "m0");
    let backup = fs::read(&keyring).unwrap();
    for command in [&forget("ada"), "keys hold m0 cy", "keys recover m0 given"] {
        desk.said(&format!("{command} --as m7"));
    }
    assert_eq!(opened(&desk, "m7", &names), names[1..]);

    fs::write(&keyring, backup).unwrap();
    desk.said("keys rotate --lost --as m7");
    assert_eq!(opened(&desk, "m7", &names), names[1..]);
    assert!(desk.said("keys show --as m7").contains("1 hold from a lost keyring"));
    desk.said(&format!("{FORGET_ALL} --as m7"));
    fs::remove_file(&keyring).unwrap();
    super::recover(&desk, "m7", "m0");
    assert_eq!(opened(&desk, "m7", &names), names[2..]);
    desk.said("keys release m0 cy --as m7");
    desk.said("keys hold m0 --as m7");
    let backup = fs::read(&keyring).unwrap();
    desk.said("keys release m0 --as m7");
    fs::write(&keyring, backup).unwrap();
    desk.said("keys rotate --lost --as m7");
    assert!(!desk.said("keys show --as m7").contains("hold"));

    // An earlier release put a hold in the keyring alone.
    super::edit_keyring(&desk, "m7", |keyring| keyring["holds"] = json!(["m0/cy"]));
    desk.said("keys rotate --as m7");
    fs::remove_file(&keyring).unwrap();
    desk.said("keys rotate --lost --as m7");
    desk.refuses(&(forget("cy") + " --as m7"), "a hold covers");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_that_may_be_a_thiefs_is_neither_repeated_nor_undone_unasked() {
    let (desk, names) = (busy_desk(), ["ada/m6/m0/1", "ada/m7/m0/1"]);
    names.iter().for_each(|name| bill(&desk, name, SETTLE));
    for member in ["m0", "m6", "m7"] {
        for command in ["keys rotate --lost", FORGET_ALL] {
            desk.said(&format!("{command} --keyring {member}.other --as {member}"));
        }
    }
    super::replace_keys(&desk, [6, 7]).await;
    fs::remove_file(super::key_path(&desk, "m7.keyring")).unwrap();
    for (words, answer) in [
        ("--as m0", "--may-reopen"),
        ("--as m6 --old-key cluster/keys/m6.old", "--own-erasures"),
        ("--as m7 --old-key cluster/keys/m7.old", "--may-reopen"),
    ] {
        desk.refuses(&format!("keys rotate --lost {words}"), "if a thief may have");
        desk.said(&format!("keys rotate --lost {words} {answer}"));
    }
    super::give_back(&desk, "m7", "m0");
    assert_eq!(opened(&desk, "m0", &names), names);
    assert!(opened(&desk, "m6", &names[..1]).is_empty());
    assert_eq!(opened(&desk, "m7", &names[1..]), names[1..]);
}

/// A period's erasure lists every claim that it spares.
#[tokio::test(flavor = "multi_thread")]
async fn a_note_of_any_length_is_kept_and_outlasts_the_loss_of_its_shard() {
    let (old, note) = (busy_desk(), Vec::from_iter((0..1_500_000_u32).map(|it| (it % 251) as u8)));
    let (client, path) = (old.cluster.client(0).await, super::key_path(&old, "m0.keyring"));
    let mut draft = client.vault().draft().await.unwrap();
    draft.note = Some(note.clone());
    let options = Options { timeout: PATIENCE, ..Options::default() };
    client.vault().save(&draft, &KeyringPlace::of(&path), options).await.unwrap();
    old.said("keys hold m0 ada");

    let mut plan = ledgerline_cluster::Plan { loading: true, ..harbor_plan(1, 8) };
    plan.tables
        .iter_mut()
        .filter(|it| it.name() == "cipherkey")
        .for_each(|it| it.write = vec!["anyone".into()]);
    let new = Desk::beside(old.cluster.founded_again(&plan));
    new.said(&format!("keys show --keyring {}", path.display()));
    assert!(!new.run("get request/m0/keyring-0").status.success(), "it is in the loader's way");
    amend(&new.cluster, |terms| (terms.tables, terms.loading) = (harbor_plan(1, 8).tables, false))
        .await;
    new.said(&format!("keys publish --keyring {}", path.display()));
    new.said("keys rotate --lost");
    new.refuses(&forget("ada"), "a hold covers");
    let draft = new.cluster.client(0).await.vault().draft().await.unwrap();
    assert!(draft.earlier_notes()[0].1 == note);
}

#[test]
fn the_nights_of_an_erased_bill_are_not_paid_again() {
    let desk = busy_desk();
    for command in
        ["contract m7 0120=1500 --from 2026-01-01", "accept m0 --as m7", "enrol r0 W1001"]
    {
        desk.said(&format!("claim {command}"));
    }
    let stay = |frequency: u8| {
        let claim = format!(
            "CLM*A*3000***11:A:{frequency}**A*Y*Y~DTP*434*RD8*20260301-20260303~LX*1~SV2*0120**3000*DA*2"
        );
        file("B1", &[&claim]).replace("005010X222A1", "005010X223A2")
    };
    desk.settle(&desk.bill("x12", stay(2)));
    desk.said("keys rotate --as m7");
    desk.said(&(forget("W1001") + " --as m7"));
    for room in ["0120", "0121"] {
        let results = desk.submit("x12", stay(1).replace("SV2*0120", &format!("SV2*{room}")));
        assert!(results[0]["reason"].to_string().contains("have been erased"), "{results:?}");
    }
    desk.bill("x12", stay(1).replace("W1001", "bob"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secondary_insurers_hold_on_its_own_patient_keeps_that_ones_link() {
    let desk = busy_desk();
    desk.said("keys rotate --as m1");
    let (insurer, mut reads) = (desk.cluster.client(0).await, Vec::new());
    for patient in ["ada", "bob"] {
        desk.said(&format!("claim enrol r0 {patient} --coinsurance 20"));
        desk.said(&format!("claim enrol r0 {patient}2 --place 2 --as m1"));
        bill(&desk, &format!("{patient}/m7/m0/1"), SETTLE);
        let claim = ClaimId::from_key(&format!("claim/r0/{patient}/m7/m0/1").into()).unwrap();
        reads.push(format!(
            "get {} --open --as m1",
            claim.stored(insurer.vault()).await.unwrap().link_key("m1")
        ));
        let patient = desk.said(&format!("claim reference m1 {patient}2 --as m1")).trim().into();
        let secondary = CoverageId { region: "r0".into(), patient, payer: "m1".into() };
        save(&insurer, Coordinate { claim, secondary, note: Vec::new() }).await.unwrap();
    }
    for command in ["keys hold m1 ada2", "keys rotate", FORGET_ALL] {
        desk.said(&format!("{command} --as m1"));
    }
    desk.said(&reads[0]);
    desk.refuses(&reads[1], "has been destroyed");
}

#[tokio::test(flavor = "multi_thread")]
async fn without_pseudonyms_a_hold_that_has_lost_its_name_still_keeps_a_link() {
    let tables =
        [crate::exchange::fewest_tables(), ledgerline_client::secrecy_tables(false)].concat();
    let desk = Desk::open_under(&Plan { tables, ..harbor_plan(1, 8) });
    desk.said("claim enrol r0 ada --coinsurance 20");
    for command in ["keys rotate", "claim enrol r0 ada2 --place 2", "keys hold m1 ada2"] {
        desk.said(&format!("{command} --as m1"));
    }
    bill(&desk, "ada/m7/m0/1", SETTLE);
    let claim = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
    let read = format!("get {} --open --as m1", claim.link_key("m1"));
    let secondary = CoverageId { region: "r0".into(), patient: "ada2".into(), payer: "m1".into() };
    save(&desk.cluster.client(0).await, Coordinate { claim, secondary, note: Vec::new() })
        .await
        .unwrap();
    fs::remove_file(super::key_path(&desk, "m1.keyring")).unwrap();
    desk.said("keys rotate --lost --as m1");
    let key = desk.cluster.client(0).await.vault().current("m1").await.unwrap();
    desk.said(&format!("keys give-back m1 given --to {key}"));
    desk.said("keys recover m0 given --as m1");
    desk.refuses("keys release --unnamed --as m1", "may cover a link");
    desk.said(&format!("{FORGET_ALL} --as m1"));
    desk.said(&read);
    desk.said("keys release --unnamed --and-links --as m1");
    desk.said(&format!("{FORGET_ALL} --as m1"));
    desk.refuses(&read, "has been destroyed");
}
