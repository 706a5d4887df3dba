//! A reload gives every record a new time, and that must change nothing that a keyring decides.

use std::fs;

use ledgerline_client::{Transaction, read_charter, read_key};
use ledgerline_cluster::Plan;
use ledgerline_commands::loading::open_for_loading;
use ledgerline_harbor::{ClaimId, Line, Submit, tables};
use ledgerline_protocol::SecretKey;

use super::losses::{NO_DIGEST_KEY, make_up_keys, payment};
use super::{
    SETTLE, bill, busy_desk, give_back, give_back_in_doubt, key_path, opened, replace_keys,
    without_keyrings,
};
use crate::billing::desk::{Desk, file, scan};
use crate::common::TestCluster;
use crate::common::changes::amend;
use crate::exchange::{harbor_plan, typed};
use crate::exchange::{save, write};

fn export(desk: &Desk) -> String {
    desk.said("claim contract m4 99213=1 --as m1");
    desk.back_up_through("contract/m1/m4");
    desk.said("backup export backups --charter cluster/charter.toml")
}

async fn load(old: &Desk, export: String) -> Desk {
    let new = load_unpublished(old, export).await;
    for member in ["m0", "m7"] {
        if key_path(&new, &format!("{member}.keyring")).exists() {
            new.said(&format!("keys publish --as {member}"));
        }
    }
    new
}

async fn load_unpublished(old: &Desk, export: String) -> Desk {
    let charter = read_charter(old.cluster.charter_path()).unwrap();
    let members = charter.terms().members.iter();
    let roles = members.map(|it| if it.name == "m2" { "loader" } else { &it.role });
    let mut plan = Plan {
        tables: tables(),
        roles: roles.map(String::from).collect(),
        loading: true,
        ..harbor_plan(1, 8)
    };
    plan.tables.iter_mut().for_each(|table| open_for_loading(table, &plan.roles, &["m2"]));
    let keys = (0..8).map(|it| read_key(key_path(old, &format!("m{it}.key"))).unwrap());
    let new = Desk::beside(TestCluster::founded_by(keys.collect(), &plan));
    fs::write(new.folder.path().join("rows"), export).unwrap();
    new.said("import rows --against account/m2 --as m2");
    let charter =
        amend(&new.cluster, |terms| (terms.tables, terms.loading) = (tables(), false)).await;
    fs::write(new.cluster.charter_path(), charter.to_toml()).unwrap();
    new.cluster.take_keyrings_of(&old.cluster);
    new
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hospital_recovers_a_later_claim_but_no_erased_one_and_needs_no_lost_gift() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1", "ada/m7/m0/2"]);
    bill(&old, names[0], SETTLE);
    let stale = old.folder.path().join("stale");
    fs::copy(key_path(&old, "m7.keyring"), &stale).unwrap();
    let running = old.cluster.client(7).await;
    running.vault().use_keyring(stale).unwrap();
    running.vault().current("m7").await.unwrap();
    old.said("keys rotate --as m7");
    old.said("keys forget --patient m0 ada --without-waiting --as m7");
    let claim = ClaimId::from_key(&format!("claim/r0/{}", names[1]).into()).unwrap();
    let submit =
        Submit { document: names[1].into(), ..typed(claim, vec![Line::new("73721", 100)]) };
    save(&running, submit).await.unwrap();
    give_back(&old, "m7", "m0");
    old.settle(&format!("claim/r0/{}", names[1]));

    let rows =
        export(&old).split_inclusive('\n').filter(|it| !it.contains("namekey/m0/m7")).collect();
    let new = load(&old, rows).await;
    fs::remove_file(key_path(&new, "m7.keyring")).unwrap();
    new.said("keys rotate --lost --as m7");
    give_back_in_doubt(&new, "m7", "m0");
    new.said("keys recover m0 given --may-reopen --as m7");
    assert_eq!(opened(&new, "m7", &names), names[1..]);

    // With no keyring and its old key, only the member can say that the erasure was a thief's.
    fs::remove_file(key_path(&new, "m7.keyring")).unwrap();
    new.said("keys rotate --lost --may-reopen --as m7");
    give_back_in_doubt(&new, "m7", "m0");
    new.said("keys recover m0 given --may-reopen --as m7");
    assert_eq!(opened(&new, "m7", &names), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_ended_under_only_one_key_of_pseudonyms_pays_nothing() {
    let old = without_keyrings(Desk::open());
    make_up_keys(&old).await;
    old.end_unknown_plan("coverage/r0/W1001/m0", "m0");
    old.said("keys rotate --old-key cluster/keys/m0.old");
    let new = load(&old, export(&old)).await;
    new.said("claim upgrade --as m7 --skip-locked");
    bill(&new, "W1001/m7/m0/1", &[]);
    new.refuses("claim adjudicate claim/r0/W1001/m7/m0/1", "enrol the patient again");
    new.said("claim enrol r0 W1001");
    bill(&new, "W1001/m7/m0/2", SETTLE);
}

/// No gift or list of keys then tells of a member's key file.
fn with_no_contract_or_keyring() -> Desk {
    without_keyrings(Desk::beside(TestCluster::start(&harbor_plan(1, 8))))
}

/// The new consortium, in which `m0` has a new key. It had made a payment under its first, which is now `m0.old`.
async fn loaded_with_a_new_key(old: &Desk, is_frozen: bool) -> Desk {
    old.said(&payment(1));
    if is_frozen {
        old.said("freeze --charter cluster/charter.toml --key cluster/keys/m0.key");
    }
    let (rows, [key, first]) = (export(old), ["m0.key", "m0.old"].map(|it| key_path(old, it)));
    fs::rename(&key, &first).unwrap();
    old.said(&format!("keygen {}", key.display()));
    load(old, rows).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_key_that_the_reload_replaces_is_still_known_as_the_first() {
    let old = with_no_contract_or_keyring();
    let new = loaded_with_a_new_key(&old, true).await;
    assert!(!new.run(&payment(1)).status.success());
    new.said(&format!("keys rotate --may-reopen --old-key {}", key_path(&old, "m0.old").display()));
    assert!(new.said(&payment(1)).contains("Already saved"));
    assert_eq!(new.balance(), 500);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 985:")]
async fn so_is_one_that_was_not_frozen() {
    let new = loaded_with_a_new_key(&with_no_contract_or_keyring(), false).await;
    new.run(&payment(1));
    assert_eq!(new.balance(), 500, "bug 985: the repeat is saved");
}

/// The exports of the releases of the first level had no record of former key files.
#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_digest_key_does_not_pass_for_true_after_a_reload_with_no_record_of_the_first() {
    let old = without_keyrings(Desk::open());
    old.said(&payment(1));
    make_up_keys(&old).await;
    let rows = export(&old);
    let rows = rows.split_inclusive('\n').filter(|it| !it.contains("/first-key"));
    let new = load(&old, rows.collect()).await;
    new.refuses(&payment(1), NO_DIGEST_KEY);
    new.said("keys rotate");
    new.refuses(&payment(1), NO_DIGEST_KEY);
    new.said(&format!("keys rotate --may-reopen --old-key {}", key_path(&old, "m0.old").display()));
    assert!((1..=2).all(|invoice| new.said(&payment(invoice)).contains("Already saved")));
    assert_eq!(new.balance(), 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_a_reload_has_set_back_has_no_claim_sent_under_an_erased_key() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1", "ada/m5/m0/1"]);
    old.said("claim contract m5 73721=1");
    old.said("claim accept m0 --as m5");
    let rows = export(&old);
    old.said("keys rotate");
    old.said("keys forget --before 2999-01-01 --without-waiting");
    let new = load_unpublished(&old, rows).await;
    new.said("claim upgrade --as m5 --skip-locked");
    new.said("claim upgrade --as m7 --skip-locked");
    let submit = format!("claim submit claim/r0/{} --line 73721=1 --document x --as m7", names[0]);
    new.refuses(&submit, "keys publish");
    // This rewrites the list, but not its keys.
    new.said("keys hold m4");
    new.refuses(&submit, "keys publish");
    new.said("keys publish");
    names.iter().for_each(|name| bill(&new, name, &[]));
    assert!(opened(&new, "m0", &names) == names, "bug 328: its insurer cannot open it");

    // A hospital that has not published holds up no other's claims. Few rulings have anything to encrypt to it, but
    // one on a secondary claim says how it has shared out what was left.
    new.said("claim enrol r0 W1001");
    let claim = scan("A", 1, "", 1850)
        .replace("~LX", "~SBR*P*18*******CI~CAS*CO*45*850~CAS*PR*2*200~AMT*D*800~LX")
        + "~LX*2~SV1*HC:73721*150*UN*1***1~DTP*472*D8*20270105";
    let claim = claim.replace("CLM*A*1850", "CLM*A*2000").replace("*45*850", "*45*1000");
    new.bill("x12", file("B1", &[&claim]).replace("SBR*P*18*G", "SBR*S*18*G"));
    new.refuses("claim run adjudicate", "1 claim skipped");
    assert!(new.said("claim history claim/r0/ada/m5/m0/1").contains("adjudicated"));
    new.said("keys publish --as m7");
    assert!(new.said("claim run adjudicate").contains("Saved 1 ruling"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_erasure_is_not_undone_unasked_once_its_shard_and_the_keyring_are_lost() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1"]);
    let backed_up = old.said("get cipherkey/m0 --raw");
    old.said("keys rotate");
    bill(&old, names[0], SETTLE);
    old.said("keys rotate");
    let mut records = (0..).map(|it| format!("request/m0/keyring-{it}"));
    let erasure = records.find(|it| !old.run(&format!("get {it}")).status.success()).unwrap();
    old.said("keys forget --patient m0 ada --without-waiting");
    assert!(opened(&old, "m0", &names).is_empty());

    // The lost shard had the list and the erasure's record.
    old.said(&format!("put cipherkey/m0 {}", backed_up.trim()));
    let rows = export(&old);
    assert!(rows.contains(&erasure));
    let rows = rows.split_inclusive('\n').filter(|it| !it.contains(&erasure)).collect();
    fs::remove_file(key_path(&old, "m0.keyring")).unwrap();
    let new = load(&old, rows).await;
    new.said("keys rotate --lost");
    give_back_in_doubt(&new, "m0", "m7");
    new.refuses(&format!("get claim/r0/{} --open", names[0]), "its key is lost");

    // As the refusal advises.
    new.said("keys recover m7 given --may-reopen");
    new.said("keys publish");
    new.said("keys forget --patient m0 ada --without-waiting");
    assert!(opened(&new, "m0", &names).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_by_a_copy_that_the_surviving_history_shows_to_be_outdated() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1"]);
    old.said("keys rotate");
    bill(&old, names[0], SETTLE);
    let backed_up = old.said("get cipherkey/m0 --raw");
    let copy = fs::read(key_path(&old, "m0.keyring")).unwrap();
    old.said("keys rotate");
    let mut records = (1..).map(|it| format!("request/m0/keyring-{it}"));
    let erasure = records.find(|it| !old.run(&format!("get {it}")).status.success()).unwrap();
    old.said("keys forget --patient m0 ada --without-waiting");

    old.said(&format!("put cipherkey/m0 {}", backed_up.trim()));
    let rows = export(&old);
    assert!(rows.contains(&erasure));
    let rows = rows.split_inclusive('\n').filter(|it| !it.contains(&erasure)).collect();
    fs::write(key_path(&old, "m0.keyring"), copy).unwrap();
    let new = load_unpublished(&old, rows).await;
    new.refuses("keys publish", "another copy");
    new.refuses("keys rotate --lost", "Add --own-erasures --may-reopen");
    new.said("keys rotate --lost --own-erasures --may-reopen");
    new.said("keys forget --patient m0 ada --without-waiting");
    assert!(opened(&new, "m0", &names).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_asks_about_every_key_from_before_a_reload_and_about_no_later_one() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1", "ada/m7/m0/2"]);
    bill(&old, names[0], SETTLE);
    let (new, keyring) = (load(&old, export(&old)).await, "m0.keyring");
    let backup = fs::read(key_path(&new, keyring)).unwrap();
    new.said("keys rotate");
    new.said("claim upgrade --as m7 --skip-locked");
    bill(&new, names[1], SETTLE);
    fs::write(key_path(&new, keyring), backup).unwrap();
    new.said("keys rotate --lost --own-erasures --may-reopen");
    give_back(&new, "m0", "m7");
    assert_eq!(opened(&new, "m0", &names), names);

    // That a keyring has been published since the reload shows nothing.
    fs::remove_file(key_path(&new, keyring)).unwrap();
    new.said("keys rotate --lost");
    give_back_in_doubt(&new, "m0", "m7");
    new.said("keys recover m7 given --may-reopen");
    assert_eq!(opened(&new, "m0", &names), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_under_a_lost_key_that_no_list_has_is_given_back() {
    let (old, names) = (busy_desk(), ["ada/m7/m0/1", "ada/m7/m0/2"]);
    let backed_up = old.said("get cipherkey/m0 --raw");
    old.said("keys rotate");
    bill(&old, names[0], &[]);
    old.said(&format!("put cipherkey/m0 {}", backed_up.trim()));
    let rows = export(&old);
    fs::remove_file(key_path(&old, "m0.keyring")).unwrap();
    let new = load(&old, rows).await;
    new.said("keys rotate --lost");
    new.refuses(&format!("claim deny claim/r0/{} CO-16", names[0]), "its key is lost");
    give_back_in_doubt(&new, "m0", "m7");
    new.said("keys recover m7 given --may-reopen");
    // The key that came to light must not pass for the newest.
    new.said("keys publish");
    new.said("claim upgrade --as m7 --skip-locked");
    bill(&new, names[1], &[]);
    assert_eq!(opened(&new, "m0", &names), names);

    // Another hospital has given nothing back, but what it sends now can be under no such key.
    new.said("keys rotate --lost --as m6");
    new.said("claim upgrade --as m6 --skip-locked");
    bill(&new, "ada/m6/m0/1", &[]);
    let patient = new.said("claim reference m0 ada");
    let key = |table: &str, id: u8| format!("{table}/r0/{}/m6/m0/{id}", patient.trim());
    let hospital = new.cluster.client(6).await;
    let mut garbled = hospital.get(key("claim", 1)).await.unwrap().unwrap().to_vec();
    let body = garbled.iter().position(|it| *it == b'\n').unwrap();
    garbled[body + 5..].iter_mut().for_each(|byte| *byte ^= 1);
    let send = |it: &Transaction| {
        it.create(key("claim", 2), garbled.clone());
        it.put(key("status", 2), "stage=submitted");
    };
    write(&hospital, send).await.unwrap();
    new.said("claim deny claim/r0/ada/m6/m0/2 CO-16");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_file_that_was_lost_just_before_a_reload_strands_nothing() {
    let (old, names) = (without_keyrings(Desk::open()), ["W1001/m7/m0/1"]);
    bill(&old, names[0], SETTLE);
    export(&old);
    replace_keys(&old, [0, 6]).await;
    let new = load(&old, old.said("backup export backups --charter cluster/charter.toml")).await;
    new.said("keys rotate --lost");
    give_back_in_doubt(&new, "m0", "m7");
    new.said("keys recover m7 given --may-reopen");
    assert_eq!(opened(&new, "m0", &names), names);
    new.said("claim enrol r0 bob");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_order_of_old_keys_does_not_decide_which_was_the_first() {
    let old = Desk::open();
    let (new, pay) = (
        load(&old, export(&old)).await,
        "txn add account/m7 -500 add account/m0 500 --idempotency-key invoice --as m7",
    );
    new.said("txn add account/m0 -1000 add account/m7 1000");
    new.said(pay);
    for name in ["first", "second"] {
        fs::rename(key_path(&new, "m7.key"), new.folder.path().join(name)).unwrap();
        let key = SecretKey::generate(rand::fill);
        ledgerline_transport::write_key(key_path(&new, "m7.key"), &key).unwrap();
        let charter = amend(&new.cluster, |terms| terms.members[7].key = key.public()).await;
        fs::write(new.cluster.charter_path(), charter.to_toml()).unwrap();
    }
    new.said("keys rotate --old-key second --old-key first --as m7");
    assert!(new.said(pay).contains("Already saved"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_spares_the_claims_of_a_role_from_before_the_reload() {
    let (old, held) = (busy_desk(), ["ada/m7/m0/1"]);
    bill(&old, held[0], SETTLE);
    old.said("keys hold m0 ada --as m7");
    old.said("keys rotate --as m7");
    let charter = amend(&old.cluster, |terms| terms.members[7].role = "insurer".into()).await;
    fs::write(old.cluster.charter_path(), charter.to_toml()).unwrap();
    let new = load(&old, export(&old)).await;
    new.refuses("keys forget --before 2999-01-01 --without-waiting --as m7", "another role");
    amend(&new.cluster, |terms| terms.members[7].role = "hospital".into()).await;
    assert_eq!(opened(&new, "m7", &held), held);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_as_old_as_the_list_does_not_call_a_later_claim_garbled() {
    let old = busy_desk();
    let keyring = key_path(&old, "m0.keyring");
    let (list, backup) = (old.said("get cipherkey/m0 --raw"), fs::read(&keyring).unwrap());
    old.said("keys rotate");
    bill(&old, "ada/m7/m0/1", &[]);
    old.said(&format!("put cipherkey/m0 {}", list.trim()));
    fs::write(keyring, backup).unwrap();
    let rows =
        export(&old).split_inclusive('\n').filter(|it| !it.contains("m0/keyring-1")).collect();
    let new = load(&old, rows).await;
    new.said("keys rotate --lost");
    new.refuses("claim deny claim/r0/ada/m7/m0/1 CO-16", "its key is lost");
    // That copy has been published, but it knows nothing of what became of the later key.
    give_back_in_doubt(&new, "m0", "m7");
}
