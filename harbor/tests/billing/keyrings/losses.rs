//! A member that has lost a key refuses what needs it, until it has the true one again.

use std::fs;

use ledgerline_client::secrecy::{Binding, Context, Names, Secret};
use ledgerline_harbor::{ClaimId, Coverage, CoverageId, Deductible, Enrol, Error};
use serde_json::{Value, json};

use super::{
    SETTLE, bill, busy_desk, edit_keyring, give_back, key_path, opened, replace_keys,
    without_keyrings,
};
use crate::billing::desk::{Desk, file, replacing, resource, scan};
use crate::common::TestCluster;
use crate::common::changes::amend;
use crate::exchange::{harbor_plan, save, write};

pub(super) const NO_DIGEST_KEY: &str = "knows its earlier requests is lost";
const NO_PSEUDONYM_KEY: &str = "pseudonyms is lost";

pub(super) fn payment(invoice: u8) -> String {
    format!("txn add account/m0 -500 add account/m7 500 --idempotency-key invoice-{invoice}")
}

fn as_the_last_release_leaves_it(keyring: &mut Value) {
    let lasting = &mut keyring["lasting"];
    *lasting = json!({ "pseudonyms": lasting["pseudonyms"], "private": lasting["private"] });
}

/// Gives `m0` a keyring with made-up keys, a payment under those, and a contract with `m5`.
pub(super) async fn make_up_keys(desk: &Desk) -> Value {
    replace_keys(desk, [0, 6]).await;
    let [old, new] = ["m0.old", "m0.key"].map(|name| {
        Secret::of_signing_seed(
            ledgerline_client::read_key(key_path(desk, name)).unwrap().expose_seed(),
        )
    });
    // What `rotate --lost` wrote in the first release that had keyrings.
    let Names { pseudonyms, private, .. } = Names::of(&new);
    let keyring = json!({
        "member": "m0", "edition": 1, "lasting": { "pseudonyms": pseudonyms, "private": private },
        "secrets": [Secret::generate()], "gone": [old.public()], "kept": [], "holds": [],
    });
    // That release went on to use them, as this one does only once the true ones are given up.
    let mut given_up = keyring.clone();
    given_up["lasting"]["remembers_since"] = json!(1);
    fs::write(key_path(desk, "m0.keyring"), given_up.to_string()).unwrap();
    for command in
        ["keys publish", &payment(2), "claim contract m5 73721=1", "claim accept m0 --as m5"]
    {
        desk.said(command);
    }
    fs::write(key_path(desk, "m0.keyring"), keyring.to_string()).unwrap();
    keyring
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_saved_under_a_made_up_key_and_the_first_key_file_restores_the_true_ones() {
    let desk = Desk::open();
    desk.said(&payment(1));
    replace_keys(&desk, [0, 6]).await;
    for _ in ["before it had a keyring", "and after"] {
        desk.said("keys rotate --lost");
        desk.refuses(&payment(1), NO_DIGEST_KEY);
        for step in ["enrol r0 ada", "enrol r0 W1001 --lapsed", "contract m5 73721=1"] {
            desk.refuses(&format!("claim {step}"), NO_PSEUDONYM_KEY);
        }
        desk.said("keys rotate --old-key cluster/keys/m0.old");
        assert!(desk.said(&payment(1)).contains("Already saved"));
        desk.said("get coverage/r0/W1001/m0");
        fs::remove_file(key_path(&desk, "m0.keyring")).unwrap();
    }

    // Giving the first file up replaces no pseudonyms that a hospital has, and holds through another loss.
    desk.said("keys rotate --lost");
    desk.said("keys give-up --first-key");
    desk.refuses("claim enrol r0 ada", NO_PSEUDONYM_KEY);
    desk.said(&payment(2));
    fs::remove_file(key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys rotate --lost");
    give_back(&desk, "m0", "m7");
    bill(&desk, "W1001/m7/m0/1", SETTLE);
    assert!(desk.said(&payment(2)).contains("Already saved"));
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    assert!([1, 2].iter().all(|it| desk.said(&payment(*it)).contains("Already saved")));
    assert_eq!(desk.balance(), 1100);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_file_undoes_no_correction_once_the_notes_of_its_arrival_are_given_up() {
    let desk = Desk::open();
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 9)]));
    let [older, newer] =
        [("B2", 8), ("B3", 7)].map(|(it, dollars)| file(it, &[&scan("A", 7, "A", dollars)]));
    desk.list(json!({ "members": { "1234567893": "m7" } }));
    assert_eq!(desk.submit("x12", &older)[0]["result"], "rejected");
    desk.list(json!({}));
    desk.bill("x12", &newer);
    replace_keys(&desk, [6, 7]).await;
    super::recover(&desk, "m7", "m0");
    desk.said("keys give-up --first-key --as m7");
    // Its record of its care was under that key.
    desk.refuses(
        &format!("claim void {claim} --as m7"),
        "must first run `ledgerline claim upgrade`",
    );
    desk.said("claim upgrade --as m7");
    assert_eq!(desk.submit("x12", &older)[0]["result"], "rejected");
    assert_eq!(desk.latest(&claim)["billed_cents"], 700);
    let later = older.replace("*20270106*0930*CH", "*20270107*0930*CH");
    assert_eq!(desk.submit("x12", later)[0]["result"], "corrected");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_with_made_up_keys_goes_on_working_and_can_be_mended() {
    let desk = without_keyrings(Desk::open());
    desk.said(&payment(1));
    let keyring = make_up_keys(&desk).await;
    give_back(&desk, "m0", "m7");
    give_back(&desk, "m0", "m5");
    give_back(&desk, "m5", "m0");
    ["W1001/m7/m0/1", "W1001/m5/m0/1"].iter().for_each(|name| bill(&desk, name, SETTLE));
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    assert!([1, 2].iter().all(|it| desk.said(&payment(*it)).contains("Already saved")));

    // That release refuses a keyring with any other field.
    let fields = |keyring: &Value| Vec::from_iter(keyring.as_object().unwrap().keys().cloned());
    edit_keyring(&desk, "m0", |written| assert_eq!(fields(written), fields(&keyring)));

    // And if it changes one, it drops what it does not know.
    edit_keyring(&desk, "m0", as_the_last_release_leaves_it);
    desk.refuses(&payment(1), NO_DIGEST_KEY);
    desk.said("keys hold m7");
    assert!(desk.said(&payment(1)).contains("Already saved"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_the_made_up_keys_still_knows_the_requests_under_those() {
    let desk = Desk::open();
    desk.said("keys rotate");
    let backup = fs::read(key_path(&desk, "m0.keyring")).unwrap();
    replace_keys(&desk, [0, 6]).await;
    let key = ledgerline_client::read_key(key_path(&desk, "m0.key")).unwrap();
    let names = Names {
        lists_all: true,
        remembers_since: 1,
        ..Names::of(&Secret::of_signing_seed(key.expose_seed()))
    };
    let first = desk.said("keys show")[..64].to_owned();
    edit_keyring(&desk, "m0", |it| {
        it["lasting"] = json!(names);
        it["edition"] = json!(2);
        it["gone"] = json!([first]);
    });
    desk.said("keys publish");
    desk.said(&payment(1));
    fs::write(key_path(&desk, "m0.keyring"), backup).unwrap();
    // That edition added no secret, so it may have been an erasure.
    let rotate = "keys rotate --lost --old-key cluster/keys/m0.old";
    desk.refuses(rotate, "may have erased");
    desk.said(&format!("{rotate} --own-erasures --may-reopen"));
    assert!(desk.said(&payment(1)).contains("Already saved"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insurer_that_was_billed_under_two_keys_of_pseudonyms_holds_and_names_all_its_claims() {
    let desk = without_keyrings(Desk::open());
    bill(&desk, "W1001/m7/m0/1", SETTLE);
    let earlier =
        format!("get claim/r0/{}/m7/m0/1 --open", desk.said("claim reference m0 W1001").trim());
    make_up_keys(&desk).await;
    desk.said("claim enrol r0 W1001");
    let later = ["W1001/m5/m0/1", "W1001/m5/m0/2"];
    later.iter().for_each(|name| bill(&desk, name, SETTLE));
    desk.said("keys hold m0 W1001");
    desk.said("mirror m0.db --once");
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    desk.said("keys forget --before 2999-01-01 --without-waiting --including rec,once");
    assert_eq!(opened(&desk, "m0", &later), later);
    desk.said(&earlier);
    desk.said("claim show claim/r0/W1001/m7/m0/1");

    // Both hospitals see an enrolment and its end, and share its deductible.
    desk.said("claim enrol r0 ada --deductible 1.50");
    let names = ["ada/m7/m0/1", "ada/m5/m0/1"];
    names.iter().for_each(|name| bill(&desk, name, &["adjudicate"]));
    assert_eq!(opened(&desk, "m0", &names), names);
    let query = "SELECT sum(patient_owes_cents) FROM rulings WHERE claim LIKE '%/ada/%'";
    assert_eq!(desk.mirrored("m0", query), "150");
    assert_eq!(desk.mirrored("m0", "SELECT sum(change_cents) FROM payments"), "-300");
    desk.said("claim enrol r0 ada --lapsed --until 2020-12-31");
    for hospital in ["m5", "m7"] {
        let submit =
            format!("claim submit claim/r0/ada/{hospital}/m0/2 --line 73721=1 --as {hospital}");
        desk.refuses(&submit, "cover");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hospital_that_loses_only_its_key_file_bills_on_and_a_late_digest_key_repeats_its_erasures()
 {
    let (desk, names) = (busy_desk(), ["ada/m7/m0/1", "bob/m7/m0/1"]);
    replace_keys(&desk, [6, 7]).await;
    desk.said("keys rotate --lost --as m7");
    names.iter().for_each(|name| bill(&desk, name, SETTLE));
    desk.said("keys rotate --as m7");
    desk.said("keys forget --patient m0 ada --without-waiting --as m7");
    fs::remove_file(key_path(&desk, "m7.keyring")).unwrap();
    desk.said("keys rotate --lost --as m7");
    super::give_back_in_doubt(&desk, "m7", "m0");
    desk.said("keys recover m0 given --may-reopen --as m7");
    desk.said("keys rotate --old-key cluster/keys/m7.old --as m7");
    assert_eq!(opened(&desk, "m7", &names), names[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loaded_consortium_does_not_take_a_later_key_file_for_the_first() {
    let old = Desk::open();
    let gift = old.cluster.client(0).await.get("namekey/m0/m7").await.unwrap().unwrap();
    replace_keys(&old, [0, 7]).await;
    old.said("keys rotate --old-key cluster/keys/m0.old");
    (0..2).for_each(|_| drop(old.said("keys rotate --as m1")));
    let mut plan = ledgerline_cluster::Plan { loading: true, ..harbor_plan(1, 8) };
    let lists = plan.tables.iter().position(|it| it.name() == "cipherkey").unwrap();
    let grants = std::mem::replace(&mut plan.tables[lists].write, vec!["anyone".into()]);
    let keys = (0..8)
        .map(|it| ledgerline_client::read_key(key_path(&old, &format!("m{it}.key"))).unwrap());
    let new = Desk::beside(TestCluster::founded_by(keys.collect(), &plan));
    fs::remove_file(key_path(&new, "m0.keyring")).unwrap();
    let load = |record: &str| {
        let member = record.split('/').nth(1).unwrap();
        let value = old.said(&format!("get {record} --raw --as {member}"));
        new.said(&format!("txn create {record} {} --as {member}", value.trim()));
    };
    ["cipherkey/m0", "cipherkey/m1"].into_iter().for_each(load);
    amend(&new.cluster, |terms| {
        (terms.tables[lists].write, terms.loading) = (grants.clone(), false)
    })
    .await;
    new.refuses(&payment(1), "has been replaced");
    ["request/m0/keyring-0", "request/m1/keyring-1"].into_iter().for_each(load);
    new.refuses(&payment(1), "has been replaced");
    new.said("claim enrol r0 ada --idempotency-key once --as m1");
    new.said("keys rotate --lost");
    new.refuses(&payment(1), NO_DIGEST_KEY);
    let take_in = format!("keys rotate --old-key {}", key_path(&old, "m0.old").display());
    new.refuses(&take_in, "may have erased");
    new.said(&format!("{take_in} --may-reopen"));
    assert_eq!(new.said("claim reference m0 ada"), old.said("claim reference m0 ada"));
    new.said(&payment(1));

    // This member has never had a keyring, so only its gift shows that it had another key.
    write(&new.cluster.client(0).await, |it| it.create("namekey/m0/m7", gift.clone()))
        .await
        .unwrap();
    new.refuses("put rec/r0/a/b c --idempotency-key once --as m7", "has been replaced");
    let rotate = |name| format!("keys rotate --old-key {} --as m7", key_path(&old, name).display());
    new.refuses(&rotate("m0.old"), "not the key of any member");
    new.said(&rotate("m7.old"));
    assert_eq!(new.said("claim reference m0 ada --as m7"), old.said("claim reference m0 ada"));
}

#[tokio::test(flavor = "multi_thread")]
async fn billing_goes_on_when_both_parties_have_lost_their_keyrings() {
    let desk = busy_desk();
    bill(&desk, "ada/m7/m0/1", SETTLE);
    // The first release that had pseudonyms gave their key under the parties' newest secrets.
    desk.said("keys rotate --as m5");
    let (insurer, key) = (desk.cluster.client(0).await, "namekey/m0/m5");
    let context = Context { peer: "m5", subject: "namekey", binding: Binding { key, clear: b"" } };
    let secret = insurer.vault().own_pseudonyms().unwrap().0;
    let gift = insurer.vault().encrypt(context, secret.expose()).await.unwrap();
    write(&insurer, |it| it.create(key, gift.clone())).await.unwrap();
    desk.said("claim contract m5 73721=1");

    for member in ["m0", "m5", "m7"] {
        fs::remove_file(key_path(&desk, &format!("{member}.keyring"))).unwrap();
    }
    desk.said("claim refund claim/r0/ada/m7/m0/1 0.25 --as m7");
    desk.said("claim void claim/r0/ada/m7/m0/1 --as m7");
    ["m0", "m5", "m7"]
        .iter()
        .for_each(|it| drop(desk.said(&format!("keys rotate --lost --as {it}"))));
    bill(&desk, "bob/m7/m0/1", SETTLE);
    desk.refuses("claim reference m0 bob --as m5", NO_PSEUDONYM_KEY);
    give_back(&desk, "m5", "m0");
    desk.said("claim accept m0 --as m5");
    bill(&desk, "bob/m5/m0/1", SETTLE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hospital_without_the_key_passes_no_pseudonym_off_as_an_id() {
    let desk = Desk::open();
    let key = format!("claim/r0/{}/m6/m0/1", desk.said("claim reference m0 W1001").trim());
    let id = ClaimId::from_stored(desk.cluster.client(6).await.vault(), &key.into()).await;
    assert!(id.unwrap_err().to_string().contains(NO_PSEUDONYM_KEY));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_rotation_keeps_the_key_of_pseudonyms_that_is_in_use() {
    let desk = without_keyrings(Desk::open());
    make_up_keys(&desk).await;
    desk.said("claim enrol r0 W1001");
    bill(&desk, "W1001/m5/m0/1", &[]);
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    bill(&desk, "W1001/m7/m0/1", &[]);
    desk.said("keys rotate");
    assert_eq!(desk.said("claim reference m0 ada"), desk.said("claim reference m0 ada --as m5"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_goes_by_both_keys_of_pseudonyms_after_a_lost_keyring_too() {
    let desk = without_keyrings(Desk::open());
    make_up_keys(&desk).await;
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    fs::remove_file(key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys rotate --lost --old-key cluster/keys/m0.old");
    desk.said("keys hold m0 ada");
    let other = desk.said("claim reference m0 ada --as m5");
    desk.refuses(&format!("keys forget --patient m0 {}", other.trim()), "a hold covers");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thiefs_hold_stops_no_erasure_of_enrolments() {
    let desk = busy_desk();
    fs::copy(key_path(&desk, "m0.keyring"), desk.folder.path().join("stolen")).unwrap();
    let held = ["ada/m7/m0/1", "bob/m6/m0/1"];
    held.iter().for_each(|name| bill(&desk, name, SETTLE));
    for hold in ["m0 unknown", "m0 ada", "m6"] {
        desk.said(&format!("keys hold {hold} --keyring stolen"));
    }
    replace_keys(&desk, [0, 6]).await;
    desk.said("keys rotate --lost --old-key cluster/keys/m0.old");
    let forget = "keys forget --before 2999-01-01 --without-waiting --including coverage";
    desk.refuses(forget, "release --unnamed");
    desk.said("keys release --unnamed");
    assert!(desk.said("keys show").ends_with("hold on m0/ada\nhold on m6\n"));
    desk.said(forget);
    assert_eq!(opened(&desk, "m0", &held), held);
}

#[tokio::test(flavor = "multi_thread")]
async fn at_level_1_a_hospital_that_loses_its_key_file_or_its_keyring_keeps_its_pseudonyms() {
    let first = ledgerline_protocol::Level::FIRST;
    let desk = Desk::open_on(crate::common::TestCluster::at_level(&harbor_plan(1, 8), first));
    // m7's contract is from before its first rotation, and m6 has yet to accept its own.
    for hospital in ["m5", "m6", "m7"] {
        desk.said(&format!("keys rotate --as {hospital}"));
        desk.said(&format!("claim contract {hospital} 73721=1"));
    }
    desk.said("claim accept m0 --as m5");
    fs::remove_file(key_path(&desk, "m5.keyring")).unwrap();
    replace_keys(&desk, [6, 7]).await;
    desk.said("keys rotate --lost --as m6");
    desk.said("keys rotate --lost --as m7");
    let named = |member| desk.said(&format!("claim reference m0 ada --as {member}"));
    assert_eq!(["m5", "m6", "m7"].map(named), ["m0"; 3].map(named));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_without_its_gift_does_not_stop_its_hospitals_listing() {
    let desk = Desk::open();
    let fees = "fees=73721:100";
    let offer = |it: &ledgerline_client::Transaction| {
        it.create("offer/m0/m6/1", fees);
        it.put("contract/m0/m6", format!("offered=1 agreed=0 {fees}"));
    };
    write(&desk.cluster.client(0).await, offer).await.unwrap();
    desk.said("claim accept m0 --as m6");
    let patient = desk.said("claim reference m0 W1001");
    let name = format!("r0/{}/m6/m0/1", patient.trim());
    let claim = |it: &ledgerline_client::Transaction| {
        let fields =
            "procedures=73721 units=1000 charges=100 offer=1 replaces=none revision=0 place=1";
        it.create(format!("claim/{name}"), fields);
        it.create(format!("status/{name}"), "stage=submitted");
    };
    write(&desk.cluster.client(6).await, claim).await.unwrap();
    desk.cluster.wait_until_sealed();
    assert!(desk.said("claim list submitted --as m6").contains(&name));
    let query =
        "SELECT group_concat(claim), (SELECT group_concat(record) FROM unreadable) FROM claims";
    assert_eq!(desk.mirrored("m6", query), format!("claim/{name}|claim/{name}"));
    desk.said("claim contract m6 73721=1");
    assert_eq!(desk.mirrored("m6", query), "claim/r0/W1001/m6/m0/1|");
}

#[test]
fn what_is_lost_is_neither_remitted_nor_denied_and_a_mirror_reads_it_again_once_it_is_back() {
    let desk = busy_desk();
    desk.said("claim enrol r0 W1001");
    desk.settle(&desk.bill("x12", file("B1", &[&scan("A1", 1, "", 9)])));
    bill(&desk, "ada/m6/m0/1", &[]);
    fs::remove_file(key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys rotate --lost");
    let deny = "claim deny claim/r0/ada/m6/m0/1 CO-16";
    ["x12 remit out", deny].iter().for_each(|it| desk.refuses(it, "its key is lost"));
    let query = "SELECT count(*), max(reference), (SELECT count(*) FROM unreadable) FROM claims";
    assert_eq!(desk.mirrored("m0", query), "2||2");

    give_back(&desk, "m0", "m7");
    assert_eq!(desk.mirrored("m0", query), "2|A1|1");
    assert!(desk.remitted("CLP")[0].starts_with("CLP*A1*"));
    desk.said("keys give-up m6");
    desk.said(deny);
    assert_eq!(desk.mirrored("m0", query), "2|A1|1");
    give_back(&desk, "m0", "m6");
    assert_eq!(desk.mirrored("m0", query), "2|A1|0");
}

#[test]
fn a_false_key_that_is_given_back_hides_and_destroys_nothing() {
    let (desk, held) = (busy_desk(), ["ada/m7/m0/1"]);
    let [theirs, ours] = ["m0", "m7"].map(|member| super::current_key(&desk, member));
    bill(&desk, held[0], SETTLE);
    let forget = "keys forget --before 2999-01-01 --without-waiting --as m7";
    for command in ["keys rotate", "keys rotate --as m7", "keys hold m0 ada --as m7", forget] {
        desk.said(command);
    }
    // An earlier release's keyring does not say which keys it has erased.
    edit_keyring(&desk, "m7", |keyring| keyring["lasting"]["erased"] = json!([]));
    edit_keyring(&desk, "m0", |keyring| {
        let reach = json!({ "pair": { "peer": "m7", "ours": theirs, "theirs": ours }, "level": "pair", "of": "" });
        keyring["secrets"].as_array_mut().unwrap().remove(0);
        keyring["gone"] = json!([theirs]);
        keyring["kept"] = json!([{ "reach": reach, "secret": Secret::generate() }]);
        keyring["lasting"]["pseudonyms"] = json!(Secret::generate());
    });
    give_back(&desk, "m7", "m0");
    assert_eq!(opened(&desk, "m7", &held), held);
    desk.said(forget);
    assert_eq!(opened(&desk, "m7", &held), held);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_enrolment_takes_no_details_which_a_lost_keyring_would_take_with_it() {
    let desk = Desk::open();
    let insurer = desk.cluster.client(0).await;
    for [of_coverage, of_deductible] in [["an address", ""], ["", "an address"]] {
        let enrol = Enrol {
            plan: CoverageId { region: "r0".into(), patient: "ada".into(), payer: "m0".into() },
            coverage: Coverage { active: true, details: of_coverage.into() },
            deductible: Deductible {
                remaining: 0,
                coinsurance_percent: 0,
                details: of_deductible.into(),
            },
            days: Default::default(),
            place: None,
        };
        assert!(matches!(save(&insurer, enrol).await, Err(Error::Details)));
    }
    assert!(!desk.run("get coverage/r0/ada/m0").status.success());
}

#[test]
fn nothing_is_filed_against_a_claim_whose_key_is_lost() {
    let desk = busy_desk();
    desk.said("claim enrol r0 W1001");
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 9)]));
    desk.bill("fhir", resource("F", 9));
    fs::remove_file(key_path(&desk, "m7.keyring")).unwrap();
    desk.said("keys rotate --lost --as m7");
    let files = [
        ("x12", file("B2", &[&scan("A", 7, "", 8)])),
        ("fhir", replacing("F", resource("G", 8)).to_string()),
    ];
    for (format, text) in &files {
        fs::write(desk.folder.path().join("in"), text).unwrap();
        let output = desk.run(&format!("{format} submit in --directory directory --as m7"));
        assert!(
            !output.status.success() && format!("{output:?}").contains("its key is lost"),
            "{output:?}"
        );
    }
    desk.refuses(&format!("claim correct {claim} 2 --line 73721=7 --as m7"), "its key is lost");
    give_back(&desk, "m7", "m0");
    files
        .iter()
        .for_each(|(format, text)| assert_eq!(desk.submit(format, text)[0]["result"], "corrected"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_a_made_up_key_hides_is_not_ended_until_the_true_one_is_back() {
    let desk = without_keyrings(Desk::open());
    make_up_keys(&desk).await;
    let end = "claim enrol r0 W1001 --lapsed --until 2020-12-31";
    desk.refuses(end, "no such coverage");
    desk.refuses("claim enrol r0 W1001 --lapsed", "no such coverage");
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    desk.said(end);
    let submit = "claim submit claim/r0/W1001/m7/m0/1 --as m7 --line 73721=1,1";
    desk.refuses(&format!("{submit},2021-01-01"), "lapsed");
    desk.said(&format!("{submit},2020-12-31"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ending_under_a_made_up_key_still_counts_once_the_true_one_is_back() {
    let desk = without_keyrings(Desk::open());
    make_up_keys(&desk).await;
    desk.end_unknown_plan("coverage/r0/W1001/m0", "m0");
    desk.said("keys rotate --old-key cluster/keys/m0.old");
    // A line with today's date would still be covered.
    let undated = "procedures=73721 units=1000 charges=100 offer=1 replaces=none revision=0";
    desk.write_claim("claim/r0/W1001/m7/m0/1", undated).unwrap();
    desk.said("claim adjudicate claim/r0/W1001/m7/m0/1");
    assert_eq!(desk.latest("claim/r0/W1001/m7/m0/1")["stage"], "denied");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_with_a_made_up_digest_key_pays_no_earlier_request_again() {
    let desk = without_keyrings(Desk::open());
    desk.said(&payment(1));
    make_up_keys(&desk).await;
    desk.run(&payment(1));
    assert!(desk.balance() == 1000, "bug 313: it has been paid twice");

    // The rotation that follows an upgrade does not make it pass for true.
    desk.said("keys rotate");
    desk.refuses(&payment(1), NO_DIGEST_KEY);
    desk.said("keys give-up --first-key");
    assert!(desk.said(&payment(2)).contains("Already saved"));
    edit_keyring(&desk, "m0", as_the_last_release_leaves_it);
    desk.said(&payment(3));
    assert_eq!(desk.balance(), 1500);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_digest_key_is_not_refused_although_its_key_file_is_gone() {
    let desk = Desk::open();
    desk.said(&payment(1));
    desk.said("keys rotate");
    replace_keys(&desk, [0, 6]).await;
    desk.said("keys rotate --lost");
    edit_keyring(&desk, "m0", as_the_last_release_leaves_it);
    assert!(desk.said(&payment(1)).contains("Already saved"));
    desk.refuses("keys give-up --first-key", "lacks nothing");
}

/// Of a member that need not sign amendments, and so can have its key replaced again.
const OF_A_HOSPITAL: &str = "txn put rec/r0/g/1 x --idempotency-key once --as m7";

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_digest_key_does_not_pass_for_true_once_its_key_file_is_gone_too() {
    let desk = Desk::open();
    desk.said(OF_A_HOSPITAL);
    replace_keys(&desk, [6, 7]).await;
    fs::rename(key_path(&desk, "m7.old"), desk.folder.path().join("first")).unwrap();
    desk.said("keys rotate --lost --as m7");
    let key = ledgerline_client::read_key(key_path(&desk, "m7.key")).unwrap();
    edit_keyring(&desk, "m7", |keyring| {
        keyring["lasting"] = json!(Names::of(&Secret::of_signing_seed(key.expose_seed())));
        as_the_last_release_leaves_it(keyring);
    });
    replace_keys(&desk, [6, 7]).await;
    desk.said("keys rotate --lost --as m7");
    desk.refuses(OF_A_HOSPITAL, NO_DIGEST_KEY);
    desk.said("keys rotate --old-key first --as m7");
    assert!(desk.said(OF_A_HOSPITAL).contains("Already saved"));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_has_been_seen_to_be_true_outlasts_any_number_of_key_files() {
    let desk = Desk::open();
    desk.said(OF_A_HOSPITAL);
    desk.said("keys rotate --as m7");
    for _ in 0..2 {
        replace_keys(&desk, [6, 7]).await;
        desk.said("keys rotate --lost --as m7");
    }
    assert!(desk.said(OF_A_HOSPITAL).contains("Already saved"));
}

#[test]
fn a_file_from_an_earlier_recovery_passes_no_later_loss_off_as_an_erasure() {
    let desk = busy_desk();
    give_back(&desk, "m0", "m7");
    let backup = fs::read(key_path(&desk, "m0.keyring")).unwrap();
    desk.said("keys rotate");
    bill(&desk, "ada/m7/m0/1", &[]);
    fs::write(key_path(&desk, "m0.keyring"), backup).unwrap();
    desk.said("keys rotate --lost");
    desk.said("keys recover m7 given");
    desk.refuses("claim deny claim/r0/ada/m7/m0/1 CO-16", "its key is lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_the_last_release_gave_up_as_lost_does_not_pass_for_erased() {
    let (desk, names) = (without_keyrings(Desk::open()), ["W1001/m7/m0/1"]);
    bill(&desk, names[0], &[]);
    let patient = desk.said("claim reference m0 W1001");
    make_up_keys(&desk).await;
    desk.said("keys rotate");
    desk.refuses(&format!("get claim/r0/{}/m7/m0/1 --open", patient.trim()), "its key is lost");
    give_back(&desk, "m0", "m7");
    assert_eq!(opened(&desk, "m0", &names), names);
}
