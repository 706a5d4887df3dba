//! What operators and rivals can learn of claims, and what a hostile party can do with a body.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use ledgerline_client::secrecy::{Locked, Pseudonyms};
use ledgerline_client::{
    Epoch, Error, Key, KeyRange, Kind, Listing, Stamp, Start, TableTerms, Violation, secrecy_tables,
};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{ClaimId, CoverageId, Inbox, stored_key};
use ledgerline_protocol::Hasher;
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, resource, scan};
use crate::common::{TestCluster, contents_of, eventually, patiently, replica};
use crate::exchange::{harbor_plan, write};

const FIELDS: &str =
    "procedures=73721 units=1000 charges=100 offer=1 replaces=none revision=0 place=1\n";

/// Every key and value in the export of a backup.
fn exported(desk: &Desk, backups: &str) -> Vec<u8> {
    let decoded = |line: &str| {
        let value = &line.parse::<Value>().unwrap()["value"]["base64"];
        [line.into(), BASE64_STANDARD.decode(value.as_str().unwrap_or_default()).unwrap()].concat()
    };
    desk.said(&format!("backup export {backups}")).lines().flat_map(decoded).collect()
}

fn all_in(folder: &Path) -> Vec<u8> {
    Vec::from_iter(contents_of(folder).into_values()).concat()
}

fn has(bytes: &[u8], wanted: impl AsRef<[u8]>) -> bool {
    memchr::memmem::find(bytes, wanted.as_ref()).is_some()
}

/// Gives a real id to each call of the Rust client that takes a key, a prefix or a bound. All must refuse it.
#[tokio::main]
async fn try_every_raw_call(desk: &Desk, patient: &str) {
    let client = desk.cluster.client(0).await;
    let key = &Key::from(format!("coverage/r0/{patient}/m0"));
    let prefix = format!("claim/r0/{patient}/m7/m0/");
    let sound = KeyRange::prefix(stored_key(client.vault(), &prefix).await.unwrap());
    let bound = Some(Key::from(format!("{prefix}1")));
    let listing = &Listing {
        after: Some(format!("2030-01-01T00:00:00Z/r0/{patient}")),
        ..Listing::new("status.by_payer", ["m0", "paid"])
    };
    let snapshot = client.snapshot().await.unwrap();
    let mut errors = vec![
        client.get(key).await.err(),
        client.entry(key).await.err(),
        client.provenance(key, Stamp::default()).await.err(),
        client.feed(&prefix, Start::Oldest).await.err(),
        client.transact(|it| async move { it.get_for_update(key).await }).await.err(),
        client.transact(|it| async move { it.list(listing, 1).await }).await.err(),
        write(&client, |it| it.put(key, "\n")).await.err(),
        write(&client, |it| it.create(key, "\n")).await.err(),
        write(&client, |it| it.delete(key)).await.err(),
        snapshot.get(key).await.err(),
        snapshot.entry(key).await.err(),
        snapshot.list(listing, 1).await.err(),
        snapshot.changes_after(&prefix, Epoch(0), 1).await.err(),
    ];
    for range in &[
        KeyRange::prefix(prefix.as_str()),
        KeyRange { after: bound.clone(), ..sound.clone() },
        KeyRange { through: bound, ..sound },
    ] {
        errors.push(snapshot.scan(range.clone(), 1).await.err());
        errors
            .push(client.transact(|it| async move { it.scan(range.clone(), 1).await }).await.err());
    }
    assert_eq!(errors, vec![Some(Violation::RealName.into()); errors.len()]);
}

#[test]
fn what_is_planted_through_every_interface_reaches_no_operator() {
    let mut cluster = TestCluster::create(&harbor_plan(1, 8));
    for it in cluster.replicas() {
        let path = cluster.dir().join(format!("logs/{it}.reads")).display().to_string();
        cluster.set_subcommand(it, vec!["replica".into(), "--read-log".into(), path]);
    }
    let mut desk = Desk::beside(cluster.serving());
    desk.list(json!({ "patients": { "Patient/1": { "region": "r0", "id": "QXMEMBER01" } } }));
    for insurer in ["m0", "m1"] {
        desk.said(&format!("claim contract m7 73721=1200 --as {insurer}"));
        desk.said(&format!("claim accept {insurer} --as m7"));
    }
    let (hospital, insurer) = (desk.gateway("m7"), desk.gateway("m0"));
    insurer.post("/harbor/enrol", &json!({ "region": "r0", "patient": "QXMEMBER01" }));
    desk.said("claim enrol r0 ZVSECOND02 --as m1");

    let [by_hand, by_http] = [1, 2].map(|id| format!("claim/r0/QXMEMBER01/m7/m0/{id}"));
    desk.said(&format!(
        "claim submit {by_hand} --line 73721=9 --document JWSHELLDOC --reference KYSHELLREF \
         --idempotency-key INVOICE-77 --as m7"
    ));
    let lines = json!([{ "procedure": "73721", "billed_cents": 900 }]);
    hospital.post(
        "/harbor/submit",
        &json!({ "claim": by_http, "reference": "2", "lines": lines, "document": "HGHTTPDOC" }),
    );
    let x12 = |batch, frequency, dollars| {
        let claim =
            scan("PFACCOUNT9", frequency, "", dollars).replace("LX*1", "HI*ABK:M25562~LX*1");
        file(batch, &[&claim]).replace("W1001", "QXMEMBER01").replace("LOVELL", "WXLOVELACE")
    };
    let [original, corrected] = [x12("B1", 1, 9), x12("B2", 7, 8)].map(|it| desk.bill("x12", it));
    let fhir = |identifier, diagnosis| {
        let mut claim = resource(identifier, 9);
        claim["diagnosis"] =
            json!([{ "sequence": 1, "diagnosisCodeableConcept": { "text": diagnosis } }]);
        claim
    };
    let by_file = desk.bill("fhir", fhir("UBFHIRID1", "TCMENISCUS"));
    assert_eq!(
        hospital.post("/fhir/Claim", &fhir("NDFHIRID2", "RLFRACTURE"))["resourceType"],
        "Claim"
    );
    for claim in [&by_hand, &by_http, &corrected, &by_file] {
        let ruling = json!({ "claim": claim, "document": "MSRULINGDOC", "accept_doubts": true });
        insurer.post("/harbor/adjudicate", &ruling);
        desk.said(&format!("claim pay {claim}"));
    }
    let pass_on = |patient: &Value| {
        let asked =
            json!({ "claim": corrected, "region": "r0", "patient": patient, "insurer": "m1" });
        insurer.post("/harbor/coordinate", &asked)
    };
    assert_eq!(pass_on(&json!("ZVSECOND02"))["status"], 400);
    let reference = &hospital.get("/harbor/reference?insurer=m1&patient=ZVSECOND02")["reference"];
    assert_eq!(desk.said("claim reference m1 ZVSECOND02 --as m7").trim(), reference);
    assert_eq!(pass_on(reference)["result"]["cents"], 0);

    desk.said(&format!("claim refund {by_file} 1 --as m7"));
    desk.said(&format!("claim void {by_file} --as m7"));
    desk.said(&format!("claim reverse {by_file}"));

    // The parties read all of it, by the real ids, and in every way.
    assert!(desk.said(&format!("get {by_hand} --open")).contains("JWSHELLDOC"));
    assert!(hospital.get(&format!("/v1/get?key={by_http}"))["value"].is_object());
    assert!(hospital.get(&format!("/v1/provenance?key={corrected}"))["id"].is_string());
    assert!(insurer.get("/fhir/Claim").to_string().contains("NDFHIRID2"));
    for command in ["scan", "export", "watch --from oldest --once"] {
        assert_eq!(desk.said(&format!("{command} payment/r0/QXMEMBER01/m7/m0")).lines().count(), 4);
    }
    desk.refuses("scan claim/r0/QXMEMBER01/m7 --as m7", "must go on to the insurer");
    assert!(desk.remitted("NM1").concat().contains("WXLOVELACE"));
    assert!(desk.said("claim list paid").contains(&corrected));
    let query = format!("SELECT patient, reference FROM claims WHERE claim = '{by_hand}'");
    assert_eq!(desk.mirrored("m7", &query), "QXMEMBER01|KYSHELLREF");
    assert_eq!(
        desk.mirrored("m0", "SELECT claim, first_claim FROM links"),
        format!("{corrected}|{original}")
    );
    let [region, patient, payer] = ["r0", "ZVSECOND02", "m1"].map(String::from);
    assert_eq!(
        desk.mirrored("m1", "SELECT plan FROM links"),
        CoverageId { region, patient, payer }.digest()
    );

    let patients = [desk.said("claim reference m0 DKIMPORTED"), "DKIMPORTED".into()];
    let lines = patients.map(
        |it| json!({ "key": format!("coverage/r0/{}/m0", it.trim()), "value": { "text": "\n" } }),
    );
    fs::write(desk.folder.path().join("plans"), format!("{}\n{}\n", lines[0], lines[1])).unwrap();
    desk.refuses("import plans", "line 2: denied: a key has a real name");
    desk.said("get coverage/r0/DKIMPORTED/m0");

    try_every_raw_call(&desk, "BRRAWRUST");

    desk.said("put rec/r0/GQCONTROLKEY/1 VJCLEARVALUE");
    // Any one replica may have missed it, and the flush that a backup waits for lets a log be pruned.
    let votes = |seat| all_in(&desk.cluster.data_dir(replica(0, seat)).join("log"));
    let votes = Vec::from_iter((0..6).flat_map(votes));
    let logs = desk.cluster.dir().join("logs");
    desk.said("get rec/r0/GQCONTROLKEY/1");
    eventually("the control is in a read log", || has(&all_in(&logs), "GQCONTROLKEY"));
    desk.back_up_through("GQCONTROLKEY");
    desk.cluster.kill_all().unwrap();

    let data = desk.cluster.data_dir(replica(0, 0));
    let number = |claim: &str| claim.rsplit('/').next().unwrap().parse::<u64>().unwrap();
    let numbers = [&original, &corrected, &by_file].map(|claim| number(claim));
    let words = "QXMEMBER01 ZVSECOND02 JWSHELLDOC KYSHELLREF HGHTTPDOC PFACCOUNT9 WXLOVELACE 19561210 ABK:M25562 \
                 UBFHIRID1 TCMENISCUS NDFHIRID2 RLFRACTURE MSRULINGDOC DKIMPORTED BRRAWRUST";
    let mut planted = Vec::from_iter(words.split(' ').map(Vec::from));
    planted.extend(numbers.iter().flat_map(|it| [it.to_string().into(), it.to_le_bytes().into()]));
    planted.push(
        Hasher::new("idempotency key").with(&b"INVOICE-77".to_vec()).finish().to_string().into(),
    );
    for (place, bytes, control) in [
        ("the store", all_in(&data.join("store")), "VJCLEARVALUE"),
        ("the vote log", [votes, all_in(&data.join("log"))].concat(), "VJCLEARVALUE"),
        ("the logs and read logs", all_in(&logs), "GQCONTROLKEY"),
        ("the backup", all_in(&desk.folder.path().join("backups")), "VJCLEARVALUE"),
        ("its export", exported(&desk, "backups"), "VJCLEARVALUE"),
    ] {
        assert!(
            has(&bytes, control) && has(&bytes, "GQCONTROLKEY"),
            "the control is not in {place}"
        );
        for it in &planted {
            assert!(!has(&bytes, it), "{} is in {place}", it.escape_ascii());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rival_that_knows_the_range_of_ids_finds_no_enrollee() {
    let desk = Desk::open();
    desk.said("claim enrol r0 W1234");
    let (rival, hospital) = (desk.cluster.client(1).await, desk.cluster.client(7).await);
    let found_under = async |key: Option<Pseudonyms>| {
        let ids = (1000..1500).map(|number| format!("W{number}"));
        let names = ids.map(|id| key.as_ref().and_then(|key| key.hide(&id)).unwrap_or(id));
        let keys = &Vec::from_iter(names.map(|name| Key::from(format!("coverage/r0/{name}/m0"))));
        let read = patiently(|| rival.transact(|it| async move { it.get_many(keys).await })).await;
        read.map(|it| it.value.iter().flatten().count())
    };
    assert_eq!(found_under(None).await, Err(Violation::RealName.into()));
    assert_eq!(found_under(rival.vault().own_pseudonyms().ok()).await, Ok(0));
    assert_eq!(found_under(hospital.vault().pseudonyms("m0").await.unwrap()).await, Ok(2));

    assert_eq!(rival.get("namekey/m0/m7").await, Err(Error::Denied(Violation::MayNotRead)));
    let offer = desk
        .gateway("m0")
        .post("/harbor/offer", &json!({ "hospital": "m1", "fees_cents": { "7": 1 } }));
    assert_eq!(offer["detail"], "there is no such hospital");
    assert!(rival.vault().pseudonyms("m0").await.unwrap().is_none());
    desk.refuses("get coverage/r0/W1001/m0 --as m1", "denied");
    desk.refuses("get coverage/r0/W1001/m0 --as m6", "denied");
    desk.said("get coverage/r0/W1001/m0 --as m7");
}

#[test]
fn another_applications_keys_are_not_rewritten_for_having_the_name_of_one_of_harbors_tables() {
    let table =
        TableTerms::new("payment/{region}/{invoice}/{payee}/{payer}", Kind::Record, &["invoice"]);
    let mut tables = secrecy_tables(true);
    tables.push(table.read_by(&["anyone"]).written_by(&["anyone"]));
    let desk = Desk::beside(TestCluster::start(&Plan { tables, ..harbor_plan(1, 8) }));
    desk.said("put payment/r0/17/m7/m0 paid");
    assert_eq!(desk.said("get payment/r0/17/m7/m0 --as m7").trim(), "paid");
}

#[test]
fn a_real_id_that_has_the_form_of_a_pseudonym_is_refused() {
    let (desk, patient) = (Desk::open(), "~Kq7Zp2Xw9Lm4Tr8Vb3Hn6A");
    for command in [
        format!("claim enrol r0 {patient}"),
        format!("claim enrol r0 {patient} --lapsed"),
        format!("claim submit claim/r0/{patient}/m7/m0/1 --line 73721=1 --as m7"),
    ] {
        desk.refuses(&command, "a key has a real name");
    }
}

#[test]
fn a_hospital_that_was_only_offered_a_contract_learns_of_cover_and_of_no_rivals_claim() {
    let desk = Desk::open();
    desk.said("claim contract m6 73721=1");
    desk.said(&format!("claim submit {CLAIM} --line 73721=1 --as m7"));
    desk.said("get coverage/r0/W1001/m0 --as m6");
    for read in [
        format!("get {CLAIM}"),
        "scan claim/r0/W1001/m7/m0/".into(),
        "get deductible/r0/W1001/m0".into(),
    ] {
        desk.refuses(&format!("{read} --as m6"), "denied");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_does_not_open_is_never_priced_and_stops_nothing_else() {
    let desk = Desk::open();
    let (insurer, hospital) = (desk.cluster.client(0).await, desk.cluster.client(7).await);
    desk.said(&format!("claim submit {CLAIM} --line 73721=1 --document sound --as m7"));
    let sound = stored_key(hospital.vault(), CLAIM).await.unwrap();
    let (id, sound) =
        (ClaimId::from_key(&sound).unwrap(), hospital.get(sound).await.unwrap().unwrap());
    let moved = sound.strip_prefix(FIELDS.as_bytes()).unwrap();
    let to_no_ones_key = [&moved[..4], &[9; 200]].concat();
    let in_the_clear = ClaimId { patient: "~W1001, which is no pseudonym".into(), ..id.clone() };
    let bodies =
        [moved, &moved[..10], &to_no_ones_key].into_iter().zip((2..).map(|it| id.numbered(it)));
    for (body, id) in bodies.chain([(&b"\nanother"[..], in_the_clear)]) {
        let written = write(&hospital, |it| {
            it.create(id.claim_key(), [FIELDS.as_bytes(), body].concat());
            it.create(id.status_key(), "stage=submitted");
        });
        written.await.unwrap();
    }
    desk.said("claim submit claim/r0/W1001/m7/m0/5 --line 73721=1 --as m7");
    let (mut inbox, mut arrived) =
        (Inbox::open(&insurer, Start::Oldest).await.unwrap(), BTreeSet::new());
    for _ in 1..=5 {
        let arrival = inbox.next().await.unwrap();
        arrived.insert((arrival.id.id, arrival.claim.map(|it| it.document)));
    }
    let expected = [(1, Some("sound".into())), (2, None), (3, None), (4, None), (5, Some(vec![]))];
    assert_eq!(arrived, expected.into());

    for claim in (2..=4).map(|id| format!("claim/r0/W1001/m7/m0/{id}")) {
        desk.refuses(&format!("claim adjudicate {claim}"), "claim deny CLAIM CO-16");
        desk.said(&format!("claim deny {claim} CO-16"));
    }
    desk.said("claim correct claim/r0/W1001/m7/m0/2 6 --line 73721=7 --as m7");
    desk.settle("claim/r0/W1001/m7/m0/6");
    assert_eq!((desk.balance(), desk.remitted("CLP").len()), (700, 5));
    assert_eq!(desk.mirrored("m0", "SELECT count(*) FROM unreadable"), "4");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insurer_that_lacks_its_key_stops_denies_nothing_and_misses_nothing() {
    let desk = Desk::open();
    fs::copy(desk.cluster.dir().join("keys/m0.keyring"), desk.folder.path().join("elsewhere"))
        .unwrap();
    desk.said("keys rotate --keyring elsewhere");
    desk.said(&format!("claim submit {CLAIM} --line 73721=1 --document sound --as m7"));
    for command in [
        &format!("claim adjudicate {CLAIM}"),
        &format!("claim deny {CLAIM} CO-16"),
        "mirror m0.db --once",
        "keys rotate",
    ] {
        desk.refuses(command, "lacks one of its member's keys");
    }
    let (insurer, keyring) =
        (desk.cluster.client(0).await, desk.cluster.dir().join("keys/m0.keyring"));
    insurer.vault().use_keyring(&keyring).unwrap();
    let mut inbox = Inbox::open(&insurer, Start::Oldest).await.unwrap();
    assert!(matches!(inbox.next().await, Err(ledgerline_harbor::Error::Locked(Locked::Missing))));
    let resumed = Inbox::open(&insurer, Start::After(inbox.cursor())).await.unwrap();

    fs::copy(desk.folder.path().join("elsewhere"), keyring).unwrap();
    for mut inbox in [inbox, resumed] {
        assert_eq!(inbox.next().await.unwrap().claim.unwrap().document, b"sound");
    }
    assert_eq!(
        desk.mirrored("m0", "SELECT claim, stage FROM claims"),
        format!("{CLAIM}|submitted")
    );
}

#[test]
fn an_auditor_opens_the_one_record_that_is_disclosed_to_it() {
    let mut plan = harbor_plan(1, 8);
    ledgerline_harbor::admit_auditors(&mut plan.tables);
    plan.roles = ["insurer", "hospital", "auditor"].map(String::from).into();
    let desk = Desk::open_under(&plan);
    let [one, other] = [1, 2].map(|id| {
        let claim = format!("claim/r0/W1001/m7/m0/{id}");
        desk.said(&format!(
            "claim submit {claim} --line 73721=1 --document number{id} --keep {id} --as m7"
        ));
        let said = desk.said(&format!("claim disclose {claim}"));
        said.trim()
            .split_once("  ")
            .map(|(record, secret)| (record.to_owned(), secret.to_owned()))
            .unwrap()
    });
    assert!(desk.said(&format!("get {} --open={} --as m2", one.0, one.1)).contains("number1"));
    assert!(desk.said(&format!("receipt --record {} --as m2", one.0)).contains("Its author is m7"));
    desk.refuses(&format!("get {} --open={} --as m2", other.0, one.1), "does not open it");
    desk.refuses(&format!("get {} --open --as m2", one.0), "denied");
    desk.refuses(&format!("verify 2.proof --parts 2.parts --open {}", one.1), "opens nothing");
}
