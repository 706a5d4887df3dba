//! A keyring's file, beside other copies, crashes and running clients.

use std::fs;

use ledgerline_client::secrecy::{CipherKey, KeyringPlace, Locked};
use ledgerline_client::{NotSaved, Options, Start};
use ledgerline_harbor::{ClaimId, Error, Hold, Inbox, Inquire, reference};
use ledgerline_protocol::SecretKey;

use super::{SETTLE, bill, busy_desk, current_key, interrupted, key_path, opened};
use crate::billing::desk::Desk;
use crate::common::PATIENCE;
use crate::common::changes::commit_ahead;
use crate::exchange::{save, write};

#[tokio::test(flavor = "multi_thread")]
async fn of_two_changes_that_begin_from_one_edition_only_one_is_saved() {
    let desk = busy_desk();
    let (client, path) = (desk.cluster.client(0).await, key_path(&desk, "m0.keyring"));
    let before = fs::read(&path).unwrap();
    fs::write(desk.folder.path().join("second"), &before).unwrap();
    let draft = Hold::Member("m7".into()).placed(client.vault()).await.unwrap();
    desk.said("keys hold m6 --keyring second");
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let saved = client.vault().save(&draft, &KeyringPlace::of(&path), options).await;
    assert!(matches!(saved, Err(NotSaved::Outdated)), "{saved:?}");
    assert_eq!(
        (fs::read(&path).unwrap(), KeyringPlace::of(&path).drafts().unwrap()),
        (before, vec![])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_a_new_member_key_keeps_the_holds_that_were_placed_since() {
    let desk = busy_desk();
    let backup = fs::read(key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys hold m0 ada");
    super::replace_keys(&desk, [0, 6]).await;
    fs::write(key_path(&desk, "m0.keyring"), backup).unwrap();
    desk.said("keys rotate --lost --old-key cluster/keys/m0.old");
    desk.refuses("keys forget --patient m0 ada", "a hold covers");
}

#[test]
fn an_interrupted_erasure_outdates_other_copies_and_the_next_command_finishes_it() {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1"]);
    bill(&desk, names[0], SETTLE);
    desk.said("keys rotate");
    fs::copy(key_path(&desk, "m0.keyring"), desk.folder.path().join("older")).unwrap();
    interrupted(&desk, "m0", "forget --patient m0 ada --without-waiting");
    let give_back =
        format!("keys give-back m7 given --to {} --keyring older", current_key(&desk, "m7"));
    desk.refuses(&give_back, "another copy");
    assert!(desk.said("keys show").contains("Replace every other copy"));
    assert!(opened(&desk, "m0", &names).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_that_cannot_be_read_opens_nothing_is_tried_again_and_is_not_given_up() {
    let desk = busy_desk();
    bill(&desk, "ada/m7/m0/1", &[]);
    let client = desk.cluster.client(0).await;
    let claim = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
    let inquire = async || {
        client.vault().reload();
        save(&client, Inquire { claim: claim.clone() }).await
    };
    let [path, away, target] = ["m0.keyring", "away", "target"].map(|it| key_path(&desk, it));
    fs::rename(&path, &away).unwrap();
    fs::write(&path, "{").unwrap();
    assert!(matches!(inquire().await, Err(Error::Locked(Locked::Unreadable))));
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&target, &path).unwrap();
    desk.refuses("keys rotate --lost", "a link to a file which is not there");
    fs::rename(away, target).unwrap();
    inquire().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_names_a_key_which_is_yet_to_take_over_is_garbled() {
    let (desk, next) = (Desk::open(), SecretKey::generate(rand::fill).public());
    commit_ahead(&desk.cluster, 10_000, |terms| terms.members[0].key = next).await;
    let (insurer, hospital) = (desk.cluster.client(0).await, desk.cluster.client(7).await);
    let name = format!("r0/{}/m7/m0/1", reference(hospital.vault(), "m0", "W1001").await.unwrap());
    let fields =
        b"procedures=73721 units=1000 charges=100 offer=1 replaces=none revision=0\n\xffLL\x01";
    let claim = [fields, &CipherKey::of_signing_key(&next.0).0[..], &[1; 200]].concat();
    let written = write(&hospital, |it| {
        it.create(format!("claim/{name}"), claim.clone());
        it.create(format!("status/{name}"), "stage=submitted");
    });
    written.await.unwrap();
    let mut inbox = Inbox::open(&insurer, Start::Oldest).await.unwrap();
    assert_eq!(inbox.next().await.unwrap().claim, None);
    desk.said(&format!("claim deny claim/{name} CO-16"));
}
