//! Rotating keys, losing them and destroying them, beside claims at every stage.

mod copies;
mod drawn;
mod erasures;
mod losses;
mod reloads;
mod reopening;

use std::fs;
use std::path::PathBuf;

use ledgerline_client::secrecy::{Binding, Context, Locked};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{ClaimId, Coverage, CoverageId, FeeSchedule, Offer, Record};
use ledgerline_protocol::SecretKey;
use serde_json::Value;

use super::desk::{Desk, file, scan};
use crate::common::changes::amend;
use crate::common::{TestCluster, replica};
use crate::exchange::{adjudicate, harbor_plan, save, write};

/// Submits a claim whose document is its own name, such as `ada/m7/m0/1`, and takes it through the insurer's `steps`.
fn bill(desk: &Desk, name: &str, steps: &[&str]) {
    let hospital = name.split('/').nth(1).unwrap();
    desk.said(&format!(
        "claim submit claim/r0/{name} --line 73721=1 --document {name} --as {hospital}"
    ));
    steps.iter().for_each(|step| drop(desk.said(&format!("claim {step} claim/r0/{name}"))));
}

const SETTLE: &[&str] = &["adjudicate", "pay"];

/// Those of `names` whose documents the member can open. The rest must be erased.
fn opened<'a>(desk: &Desk, member: &str, names: &[&'a str]) -> Vec<&'a str> {
    let opens = |name: &&str| {
        let output = desk.run(&format!("get claim/r0/{name} --open --raw --as {member}"));
        let is_erased = String::from_utf8_lossy(&output.stderr).contains("has been destroyed");
        assert!(is_erased || output.stdout.ends_with(name.as_bytes()), "{output:?}");
        !is_erased
    };
    names.iter().copied().filter(opens).collect()
}

fn recover(desk: &Desk, member: &str, from: &str) {
    desk.said(&format!("keys rotate --lost --as {member}"));
    desk.refuses(&format!("keys give-back {member} given --to 00 --as {from}"), "not the key");
    give_back(desk, member, from);
    desk.refuses(&format!("keys recover {from} given --as m1"), "cannot take that in");
}

/// Leaves the file as `given`.
fn give_back(desk: &Desk, member: &str, from: &str) {
    let key = current_key(desk, member);
    desk.said(&format!("keys give-back {member} given --to {key} --as {from}"));
    desk.said(&format!("keys recover {from} given --as {member}"));
}

/// The same, but its member must not take it in unasked.
fn give_back_in_doubt(desk: &Desk, member: &str, from: &str) {
    let key = current_key(desk, member);
    desk.said(&format!("keys give-back {member} given --to {key} --as {from}"));
    desk.refuses(&format!("keys recover {from} given --as {member}"), "may have erased");
}

fn key_path(desk: &Desk, name: &str) -> PathBuf {
    desk.cluster.dir().join("keys").join(name)
}

fn edit_keyring(desk: &Desk, member: &str, edit: impl FnOnce(&mut Value)) {
    let path = key_path(desk, &format!("{member}.keyring"));
    let mut keyring = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut keyring);
    fs::write(path, keyring.to_string()).unwrap();
}

/// Leaves a `keys` command as if it had been killed once the ledger had decided it.
fn interrupted(desk: &Desk, member: &str, words: &str) {
    let (path, mut edition) = (key_path(desk, &format!("{member}.keyring")), 0);
    let before = fs::read(&path).unwrap();
    edit_keyring(desk, member, |keyring| edition = keyring["edition"].as_u64().unwrap());
    desk.said(&format!("keys {words} --as {member}"));
    let revision =
        desk.said(&format!("get request/{member}/keyring-{edition} --raw --as {member}"));
    let draft = revision.parse::<Value>().unwrap()["draft"].as_str().unwrap().to_owned();
    fs::rename(&path, key_path(desk, &format!(".{member}.keyring.draft-{draft}"))).unwrap();
    fs::write(path, before).unwrap();
}

/// As an earlier release stored them.
async fn enrol_with_details(desk: &Desk, patient: &str) {
    let (insurer, [region, payer]) = (desk.cluster.client(0).await, ["r0", "m0"].map(String::from));
    let plan = CoverageId { region, patient: patient.into(), payer };
    let plan = plan.stored(insurer.vault()).await.unwrap();
    let key = plan.coverage_key();
    let binding = Binding { key: key.as_str(), clear: b"" };
    let context = Context { peer: "m0", subject: &plan.patient, binding };
    let details = insurer.vault().encrypt(context, b"an address").await.unwrap();
    let coverage = Coverage { active: true, details };
    write(&insurer, |it| it.put(&key, coverage.to_value())).await.unwrap();
    assert!(has_details(desk, patient));
}

fn has_details(desk: &Desk, patient: &str) -> bool {
    desk.run(&format!("get coverage/r0/{patient}/m0 --open --raw")).stdout.ends_with(b"an address")
}

/// Leaves the old file as `MEMBER.old`.
async fn replace_keys(desk: &Desk, members: [usize; 2]) {
    let keys = members.map(|member| (member, SecretKey::generate(rand::fill)));
    let replace = |terms: &mut ledgerline_protocol::Terms| {
        keys.iter().for_each(|(member, key)| terms.members[*member].key = key.public());
    };
    fs::write(desk.cluster.charter_path(), amend(&desk.cluster, replace).await.to_toml()).unwrap();
    for (member, key) in keys {
        let path = desk.cluster.dir().join(format!("keys/m{member}.key"));
        fs::rename(&path, path.with_extension("old")).unwrap();
        ledgerline_transport::write_key(&path, &key).unwrap();
    }
}

fn assert_books_agree(desk: &Desk, cents: i64) {
    let query = "SELECT balance_cents, (SELECT sum(change_cents) FROM payments) FROM mirror";
    assert_eq!(desk.mirrored("m7", query), format!("{cents}|{cents}"));
    assert_eq!(desk.mirrored("m0", query), format!("-{cents}|-{cents}"));
}

#[test]
fn rotations_and_a_lost_keyring_lose_no_money_and_no_document() {
    let desk = Desk::open();
    let names = ["W1001/m7/m0/1", "W1001/m7/m0/2", "W1001/m7/m0/3", "W1001/m7/m0/4"];
    for (name, rotating) in names.iter().zip(["m0", "m7", "m0", "m7"]) {
        bill(&desk, name, &[]);
        desk.said(&format!("keys rotate --as {rotating}"));
    }
    names[..3]
        .iter()
        .for_each(|name| drop(desk.said(&format!("claim adjudicate claim/r0/{name}"))));

    fs::remove_file(desk.cluster.dir().join("keys/m0.keyring")).unwrap();
    names[..3].iter().for_each(|name| drop(desk.said(&format!("claim pay claim/r0/{name}"))));
    desk.said(&format!("claim refund claim/r0/{} 0.25 --keyring none --as m7", names[1]));
    desk.said(&format!("claim void claim/r0/{} --keyring none --as m7", names[2]));
    desk.said(&format!("claim reverse claim/r0/{}", names[2]));
    desk.refuses(&format!("claim adjudicate claim/r0/{}", names[3]), "is locked");
    desk.refuses("x12 remit out", "is locked");

    recover(&desk, "m0", "m7");
    desk.settle(&format!("claim/r0/{}", names[3]));
    assert_eq!(["m0", "m7"].map(|member| opened(&desk, member, &names)), [names; 2]);
    assert_books_agree(&desk, 275);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_whose_keys_are_replaced_go_on_by_the_old_files_and_repeat_nothing() {
    let (desk, sent) = (Desk::open(), file("B1", &[&scan("A1", 1, "", 9)]));
    let claim = desk.bill("x12", &sent);
    desk.settle(&claim);
    let refund = format!("claim refund {claim} 1 --idempotency-key once --as m7");
    desk.said(&refund);
    bill(&desk, "W1001/m7/m0/1", &[]);

    replace_keys(&desk, [0, 7]).await;
    for command in [&refund, "claim enrol r0 W1001", "keys rotate"] {
        desk.refuses(command, "has been replaced");
    }
    desk.refuses("keys rotate --old-key cluster/keys/m7.old", "key");
    for member in ["m0", "m7"] {
        desk.said(&format!("keys rotate --old-key cluster/keys/{member}.old --as {member}"));
    }
    assert!(desk.said(&refund).contains("Already saved"));
    assert_eq!(desk.submit("x12", &sent)[0]["result"], "repeated");
    desk.settle("claim/r0/W1001/m7/m0/1");
    assert_books_agree(&desk, 900);

    // What was under the first key file can now be erased, and the pseudonyms outlast that.
    for member in ["m0", "m7"] {
        let forget = format!(
            "keys forget --before 2999-01-01 --without-waiting --including rec,once --as {member}"
        );
        assert!(desk.said(&forget).contains("your former key file"));
        assert!(opened(&desk, member, &["W1001/m7/m0/1"]).is_empty());
    }
    bill(&desk, "W1001/m7/m0/2", SETTLE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_has_lost_every_secret_gets_all_back_from_the_other_party() {
    for (member, number, other) in [("m0", 0, "m7"), ("m7", 7, "m0")] {
        let (desk, sent) = (Desk::open(), file("B1", &[&scan("A1", 1, "", 9)]));
        let claim = desk.bill("x12", &sent);
        replace_keys(&desk, [number, 6]).await;
        recover(&desk, member, other);
        desk.said(&format!("keys give-up --first-key --as {member}"));
        desk.said(&format!("claim upgrade --as {member}"));
        assert_eq!(desk.submit("x12", &sent)[0]["result"], "repeated");
        desk.settle(&claim);
        assert_books_agree(&desk, 900);
    }
}

/// Takes back the keyrings that a trial cluster has handed out, and any list of them.
fn drop_keyrings(desk: &Desk, members: &[&str]) {
    for member in members {
        fs::remove_file(key_path(desk, &format!("{member}.keyring"))).unwrap();
        desk.said(&format!("txn delete cipherkey/{member} --as {member}"));
    }
}

/// With a contract that an earlier release has let `m0` and `m7` make before either had a keyring.
fn without_keyrings(desk: Desk) -> Desk {
    drop_keyrings(&desk, &["m0", "m7"]);
    desk
}

#[tokio::test(flavor = "multi_thread")]
async fn a_contract_waits_for_both_keyrings_and_so_its_first_claim_can_be_erased() {
    let desk = Desk::beside(TestCluster::start(&harbor_plan(1, 8)));
    drop_keyrings(&desk, &["m0", "m7"]);
    let publish_after_refusals = |member: &str, command: &str| {
        for not_enough in ["show", "publish", "rotate --prepare"] {
            desk.said(&format!("keys {not_enough} --as {member}"));
            desk.refuses(command, &format!("{member} has published no keyring"));
        }
        desk.said(&format!("keys publish --as {member}"));
    };
    publish_after_refusals("m0", "claim contract m7 73721=1");

    // This client has looked the hospital's key up before there was a keyring.
    let (insurer, name) = (desk.cluster.client(0).await, "ada/m7/m0/1");
    let claim = ClaimId::from_key(&format!("claim/r0/{name}").into()).unwrap();
    let schedule = FeeSchedule { fees: [("73721".into(), 100)].into() };
    let offer = Offer { contract: claim.contract(), schedule, days: Default::default() };
    save(&insurer, offer).await.unwrap();
    publish_after_refusals("m7", "claim accept m0 --as m7");
    desk.said("claim accept m0 --as m7");
    desk.said("claim enrol r0 ada");
    bill(&desk, name, &[]);
    save(&insurer, adjudicate(&claim)).await.unwrap();
    desk.said(&format!("claim pay claim/r0/{name}"));
    desk.said("keys rotate --as m7");
    desk.said("keys forget --patient m0 ada --without-waiting --including rec,once --as m7");
    assert!(opened(&desk, "m7", &[name]).is_empty());
    desk.refuses(&format!("get response/r0/{name} --open --as m7"), "has been destroyed");
}

/// With a second hospital, more patients, a keyring for everyone, and no other application.
fn busy_desk() -> Desk {
    let desk = Desk::beside(TestCluster::start(&Plan {
        tables: ledgerline_harbor::tables(),
        ..harbor_plan(1, 8)
    }));
    for member in ["m0", "m6", "m7"] {
        fs::remove_file(key_path(&desk, &format!("{member}.keyring"))).unwrap();
    }
    rotate_all(&desk);
    for hospital in ["m6", "m7"] {
        desk.said(&format!("claim contract {hospital} 73721=1200"));
        desk.said(&format!("claim accept m0 --as {hospital}"));
    }
    ["ada", "bob", "cy"].iter().for_each(|it| drop(desk.said(&format!("claim enrol r0 {it}"))));
    desk
}

fn rotate_all(desk: &Desk) {
    ["m0", "m6", "m7"].iter().for_each(|it| drop(desk.said(&format!("keys rotate --as {it}"))));
}

#[test]
fn after_both_have_erased_a_period_a_restored_backup_opens_only_what_was_kept() {
    let mut desk = busy_desk();
    let names @ [closed, held, waiting, approved, replaced, correction, later] = [
        "ada/m7/m0/1",
        "bob/m7/m0/1",
        "ada/m7/m0/2",
        "ada/m7/m0/3",
        "cy/m7/m0/1",
        "cy/m7/m0/2",
        "ada/m7/m0/4",
    ];
    [closed, held, replaced, "ada/m6/m0/1"].iter().for_each(|name| bill(&desk, name, SETTLE));
    bill(&desk, waiting, &[]);
    bill(&desk, approved, &["adjudicate"]);
    desk.said(&format!(
        "claim correct claim/r0/{replaced} 2 --line 73721=1 --document {correction} --as m7"
    ));
    desk.said(&format!("claim adjudicate claim/r0/{correction}"));
    rotate_all(&desk);
    bill(&desk, later, SETTLE);
    desk.back_up_through("/m7/m0/4");

    desk.refuses("keys forget --before 2999-01-01", "minutes ago");
    assert!(desk.said("keys forget --before 2020-01-01").contains("Nothing is erased"));
    desk.said("keys hold m6");
    let secrets = |member: &str| {
        let keyring =
            fs::read_to_string(desk.cluster.dir().join(format!("keys/{member}.keyring"))).unwrap();
        (keyring.parse::<Value>().unwrap()["secrets"][0].as_str().unwrap().to_owned(), keyring)
    };
    for member in ["m0", "m7"] {
        assert_eq!(opened(&desk, member, &names), names, "one party erases nothing for the other");
        let (oldest, _) = secrets(member);
        desk.said(&format!("keys hold m0 bob --as {member}"));
        desk.said(&format!("keys forget --before 2999-01-01 --without-waiting --as {member}"));
        assert!(!secrets(member).1.contains(&oldest));
    }

    let restored = replica(0, 0);
    desk.cluster.kill(restored).unwrap();
    fs::remove_dir_all(desk.cluster.data_dir(restored)).unwrap();
    desk.said("backup restore backups --data cluster/data/s0-0");
    desk.cluster.restart(restored).unwrap();
    desk.cluster.wait_until_sealed();
    assert!(desk.said("audit").contains("6 of 6 replicas agree"));
    desk.said(&format!("keys give-back m0 given --to {} --as m7", current_key(&desk, "m0")));
    desk.said("keys recover m7 given");
    assert_eq!(["m0", "m7"].map(|member| opened(&desk, member, &names)), [&names[1..]; 2]);
    assert_eq!(opened(&desk, "m0", &["ada/m6/m0/1"]).len(), 1);
    [waiting, approved, correction]
        .iter()
        .for_each(|name| desk.settle(&format!("claim/r0/{name}")));
    assert_eq!(desk.balance(), 600);

    desk.said("keys release m0 bob");
    desk.said("keys forget --before 2999-01-01 --without-waiting");
    assert_eq!(opened(&desk, "m0", &names), [later]);
    assert_eq!(
        desk.mirrored(
            "m0",
            "SELECT sum(change_cents), (SELECT count(*) FROM unreadable) FROM payments"
        ),
        "-700|6"
    );
}

fn current_key(desk: &Desk, member: &str) -> String {
    desk.said(&format!("keys show --as {member}"))
        .lines()
        .find(|line| line.contains("in use"))
        .unwrap()[..64]
        .into()
}

#[test]
fn erasing_one_patient_spares_every_other_and_waits_for_holds_and_open_claims() {
    let desk = busy_desk();
    let names =
        ["ada/m7/m0/1", "ada/m6/m0/1", "ada/m7/m0/2", "bob/m7/m0/1", "cy/m6/m0/1", "bob/m7/m0/2"];
    [0, 1, 3, 4].iter().for_each(|it| bill(&desk, names[*it], SETTLE));
    let forget = |patient| format!("keys forget --patient m0 {patient} --without-waiting");
    desk.refuses(&forget("ada"), "still in use");
    rotate_all(&desk);
    [2, 5].iter().for_each(|it| bill(&desk, names[*it], &[]));
    rotate_all(&desk);
    desk.refuses(&forget("ada"), "still to be ruled on");
    desk.settle(&format!("claim/r0/{}", names[2]));
    for held in ["m6", "m0 ada"] {
        desk.said(&format!("keys hold {held}"));
        desk.refuses(&forget("ada"), "a hold covers");
        desk.said(&format!("keys release {held}"));
    }
    assert_eq!(opened(&desk, "m0", &names), names);

    desk.said(&forget("ada"));
    assert_eq!(opened(&desk, "m0", &names), names[3..]);
    desk.said(&forget("cy"));
    assert_eq!(opened(&desk, "m0", &names), [names[3], names[5]]);
    desk.settle(&format!("claim/r0/{}", names[5]));
    bill(&desk, "ada/m7/m0/3", SETTLE);
    assert_eq!(desk.balance(), 500);
}

#[test]
fn no_copy_of_a_keyring_but_the_newest_can_be_changed() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1", "bob/m7/m0/1"]);
    let newest = desk.cluster.dir().join("keys/m0.keyring");
    let path = |copy: &str| desk.folder.path().join(copy);
    names.iter().for_each(|name| bill(&desk, name, SETTLE));
    fs::copy(&newest, path("unrotated")).unwrap();
    rotate_all(&desk);
    fs::copy(&newest, path("unheld")).unwrap();
    desk.said("keys hold m0 ada");

    let forget = "forget --before 2999-01-01 --without-waiting";
    let give_back = format!("give-back m7 given --to {}", current_key(&desk, "m7"));
    let commands =
        [forget, "forget --patient m0 ada --without-waiting", "hold m7", "rotate", &give_back];
    for (copy, why) in
        [("absent", "lacks one"), ("unrotated", "lacks one"), ("unheld", "another copy")]
    {
        let before = fs::read(path(copy)).ok();
        commands.iter().for_each(|it| desk.refuses(&format!("keys {it} --keyring {copy}"), why));
        assert_eq!(fs::read(path(copy)).ok(), before);
    }

    // A copy of the newest serves as well, and the first is then the older.
    fs::copy(&newest, path("second")).unwrap();
    assert!(desk.said(&format!("keys {forget} --keyring second")).contains("Kept 1 record,"));
    desk.refuses("keys rotate", "another copy");
    fs::copy(path("second"), &newest).unwrap();
    assert_eq!(opened(&desk, "m0", &names), names[..1]);

    fs::copy(path("unheld"), &newest).unwrap();
    desk.said("keys rotate --lost");
    desk.said("keys hold m0 ada");
    desk.refuses("keys hold m7 --keyring second", "lacks one");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_on_a_member_keeps_what_another_application_has_encrypted_for_it() {
    let desk = busy_desk();
    let client = desk.cluster.client(0).await;
    let (vault, binding) = (client.vault(), Binding { key: "order/17", clear: b"" });
    vault.use_keyring(desk.cluster.dir().join("keys/m0.keyring")).unwrap();
    let [held, other] = ["m6", "m7"].map(|peer| Context { peer, subject: "crates", binding });
    let bodies = [vault.encrypt(held, b"two").await, vault.encrypt(other, b"six").await];
    let [of_held, of_other] = bodies.map(Result::unwrap);
    for command in ["rotate", "hold m6", "forget --before 2999-01-01 --without-waiting"] {
        desk.said(&format!("keys {command}"));
    }
    assert_eq!(vault.reload().open(held, &of_held), Ok(b"two".into()));
    assert_eq!(vault.keys().open(other, &of_other), Err(Locked::Erased));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_with_an_old_charter_encrypts_nothing_to_a_key_that_has_been_replaced() {
    let desk = Desk::open();
    let thief = desk.cluster.client(7).await;
    replace_keys(&desk, [6, 7]).await;
    let binding = Binding { key: "order/17", clear: b"" };
    let [to, from] = ["m7", "m0"].map(|peer| Context { peer, subject: "crates", binding });
    let body = desk.cluster.client(0).await.vault().encrypt(to, b"two").await.unwrap();
    assert_eq!(thief.vault().keys().open(from, &body), Err(Locked::Missing));
}
