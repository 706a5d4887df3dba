//! Sending again saves only what is still missing, and what is acknowledged is saved.

use std::fs;

use ledgerline_client::Transaction;
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, replacing, resource, scan};
use super::duplicates::{hold_on, repeats};
use crate::exchange::write;

/// The claim that it voids was billed before the hospital joined the exchange.
#[test]
fn resent_a_void_that_was_rejected_does_not_void_the_claim_that_follows_it() {
    let desk = Desk::open();
    let file = file("B1", &[&scan("A", 8, "A", 900), &scan("A", 1, "", 1000)]);
    let results = desk.submit("x12", &file);
    assert_eq!([&results[0]["result"], &results[1]["result"]], ["rejected", "submitted"]);
    desk.settle(results[1]["claim"].as_str().unwrap());
    let again = desk.submit("x12", &file);
    assert_eq!(desk.balance(), 100_000, "the same file, sent again: {again:?}");
}

#[test]
fn resent_a_mended_correction_does_not_undo_a_later_one() {
    let desk = Desk::open();
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let mended = file("B2", &[&scan("A", 7, "A", 1100), &scan("A", 7, "A", 500)]);
    let results = desk.submit("x12", mended.replace("CLM*A*1100", "CLM*A*110"));
    assert_eq!([&results[0]["result"], &results[1]["result"]], ["rejected", "corrected"]);
    let again = desk.submit("x12", mended);
    assert_eq!(desk.latest(&claim)["billed_cents"], 50_000, "{again:?}");
}

#[test]
fn resent_an_old_file_undoes_nothing_after_the_directory_has_gained_a_code() {
    let desk = Desk::open();
    let claim = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let with_a_visit = scan("A", 7, "A", 1100).replace("CLM*A*1100", "CLM*A*1200")
        + "~LX*2~SV1*HC:G0463*100*UN*1***1";
    let old = file("B2", &[&with_a_visit]);
    desk.bill("x12", &old);
    desk.settle(&desk.bill("x12", file("B3", &[&scan("A", 7, "A", 500)])));
    desk.list(json!({ "procedures": { "G0463": "99213" } }));
    let again = desk.submit("x12", &old);
    assert_eq!(
        (&desk.latest(&claim)["billed_cents"], desk.balance()),
        (&json!(50_000), 50_000),
        "{again:?}"
    );
}

#[test]
fn fhir_a_correction_back_to_an_earlier_amount_is_saved_or_refused() {
    let desk = Desk::open();
    let claim = desk.bill("fhir", resource("A", 1000));
    let mut results = Vec::new();
    for (version, dollars) in [(2, 500), (3, 1100), (4, 500)] {
        let mut correction = replacing("A", resource("A", dollars));
        correction["meta"] = json!({ "versionId": version.to_string() });
        results = desk.submit("fhir", correction);
    }
    let billed = &desk.latest(&claim)["billed_cents"];
    assert!(results.is_empty() || billed == 50_000, "{results:?}, but {billed} cents are billed");
}

#[test]
fn fhir_no_claim_in_a_batch_is_answered_with_200_and_dropped() {
    let desk = Desk::open();
    let gateway = desk.gateway("m7");
    let entry = |url, resource| json!({ "request": { "method": "POST", "url": url }, "resource": resource });
    let parameters = json!({
        "resourceType": "Parameters", "parameter": [{ "name": "resource", "resource": resource("B", 2) }],
    });
    let inner = json!({
        "resourceType": "Bundle", "type": "collection", "entry": [{ "resource": resource("C", 3) }],
    });
    let entries = [
        entry("Claim", resource("A", 1)),
        entry("Claim/$submit", parameters),
        entry("Claim/$submit", inner),
    ];
    let answer = gateway
        .post("/fhir", &json!({ "resourceType": "Bundle", "type": "batch", "entry": entries }));
    let statuses = answer["entry"].as_array().into_iter().flatten();
    let taken = statuses.filter(|it| it["response"]["status"].as_str().unwrap().starts_with('2'));
    assert_eq!(
        gateway.get("/fhir/Claim")["total"],
        taken.count(),
        "claims saved, and entries with 2xx"
    );
}

#[test]
fn fhir_a_correction_cannot_take_the_identifier_of_another_claim_that_stands() {
    let desk = Desk::open();
    let first = desk.bill("fhir", resource("A", 1000));
    // It was meant to replace A, and is sent again once the missing `related` has been noticed.
    let slip = desk.bill("fhir", resource("B", 900));
    desk.submit("fhir", replacing("A", resource("B", 900)));
    let standing = [desk.latest(&first), desk.latest(&slip)];
    let named_b = |it: &&Value| it["reference"] == "urn:claims|B" && it["stage"] == "submitted";
    assert_eq!(standing.iter().filter(named_b).count(), 1, "B is billed twice: {standing:?}");
}

#[test]
fn fhir_a_claim_that_the_gateway_gave_back_is_not_billed_again() {
    let desk = Desk::open();
    let (gateway, mut claim) = (desk.gateway("m7"), resource("", 1200));
    claim.as_object_mut().unwrap().remove("identifier");
    claim["id"] = "2027-0001".into();
    let created = gateway.post("/fhir/Claim", &claim);
    assert_eq!(created["resourceType"], "Claim");
    gateway.post("/fhir/Claim/$submit", &created);
    let found = gateway.get("/fhir/Claim");
    assert_eq!(found["total"], 1, "one Claim has become two: {found}");
}

/// The insurer `m1` only saves one patient's coverage again and again, as it stands.
#[tokio::test(flavor = "multi_thread")]
async fn x12_one_insurer_cannot_stop_the_claims_to_another() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W2002 --as m1");
    let ours = Vec::from_iter((0..100).map(|it| scan(&format!("A{it}"), 1, "", 100)));
    let text =
        file("B1", &[&scan("B", 1, "", 100)]).replace("60054", "70000").replace("W1001", "W2002")
            + &file("B2", &Vec::from_iter(ours.iter().map(String::as_str)));
    fs::write(desk.folder.path().join("in"), text).unwrap();

    let mut pests = tokio::task::JoinSet::new();
    for _ in 0..4 {
        let pest = desk.cluster.client(1).await;
        pests.spawn(async move {
            for _ in 0..100_000 {
                let touch = |it: &Transaction| it.put("coverage/r0/W2002/m1", &b"\x01\0\0\0\0"[..]);
                let _ = write(&pest, touch).await;
            }
        });
    }
    let mut submit = desk.command("x12 submit in --directory directory --timeout 10s --as m7");
    let output = tokio::task::spawn_blocking(move || submit.output().unwrap()).await.unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    drop(pests);
    desk.cluster.wait_until_sealed();
    assert_eq!(desk.said("claim list submitted").lines().count(), 100, "{said}");
}

fn words(results: &[Value]) -> Vec<&str> {
    results.iter().map(|result| result["result"].as_str().unwrap()).collect()
}

#[test]
fn a_file_may_change_a_claim_back_to_what_it_has_said_before() {
    let desk = Desk::open();
    let [low, high] = [500, 1100].map(|dollars| scan("A", 7, "A", dollars));
    let x12 = file("B1", &[&scan("A", 1, "", 1000), &low, &high, &low]);
    let [low, high] = [500, 1100].map(|dollars| created("2027-01-05T09:00:00Z", dollars));
    let fhir = format!("{}\n{low}\n{high}\n{low}", resource("A", 1000));
    for (format, text) in [("x12", x12), ("fhir", fhir)] {
        let results = desk.submit(format, &text);
        assert_eq!(words(&results), ["submitted", "corrected", "corrected", "corrected"]);
        assert_eq!(words(&desk.submit(format, &text)), ["repeated"; 4]);
        assert_eq!(desk.latest(results[0]["claim"].as_str().unwrap())["billed_cents"], 50_000);
    }
}

/// As it is when exports that overlap are joined.
#[test]
fn fhir_an_old_correction_that_comes_twice_in_a_file_undoes_nothing() {
    let desk = Desk::open();
    let (old, mut new) = (replacing("A", resource("A", 1100)), replacing("A", resource("A", 500)));
    desk.submit("fhir", format!("{}{old}", resource("A", 1000)));
    desk.settle(&desk.bill("fhir", &new));
    let again = desk.submit("fhir", format!("{old}{old}"));
    assert_eq!(desk.balance(), 50_000, "{again:?}");

    let first = new.to_string();
    new["meta"] = json!({ "versionId": "2" });
    assert_eq!(words(&desk.submit("fhir", format!("{first}{new}"))), ["repeated"; 2]);
}

/// A correction of `A` that keeps its identifier.
fn created(time: &str, dollars: u32) -> Value {
    let mut claim = replacing("A", resource("A", dollars));
    claim["created"] = time.into();
    claim
}

#[test]
fn fhir_a_correction_is_refused_unless_its_time_shows_it_to_be_the_newest() {
    let desk = Desk::open();
    desk.bill("fhir", resource("A", 1000));
    let mut untimed = created("2027-01-05", 1100);
    for _ in 0..2 {
        assert!(desk.submit("fhir", &untimed).is_empty());
        desk.refuses("fhir submit in --directory directory --as m7", "`created` needs a time");
        untimed.as_object_mut().unwrap().remove("created");
    }
    desk.settle(&desk.bill("fhir", created("2027-01-08T22:00:00-05:00", 500)));
    for time in ["2027-01-09T02:59:59Z", "2027-01-09T03:00:00Z"] {
        let late = desk.submit("fhir", created(time, 1100));
        assert_eq!((desk.balance(), late.len()), (50_000, 0), "{time}");
    }
    assert_eq!(words(&desk.submit("fhir", created("2027-01-09T03:00:01Z", 600))), ["corrected"]);
}

#[test]
fn fhir_a_correction_that_is_mended_and_sent_alone_undoes_no_later_one() {
    let desk = Desk::open();
    let [mut old, new] = [1100, 500].map(|it| replacing("A", resource("A", it)));
    desk.bill("fhir", resource("A", 1000));
    assert!(desk.submit("fhir", for_a_stranger(old.clone())).is_empty());
    desk.settle(&desk.bill("fhir", new));
    old["item"][0]["net"]["value"] = 1050.into();
    let mended = desk.submit("fhir", &old);
    assert_eq!(desk.balance(), 50_000, "{mended:?}");
}

#[test]
fn fhir_a_line_that_is_cut_inside_a_letter_stops_no_other_and_nor_does_a_byte_order_mark() {
    let desk = Desk::open();
    let [a, b, c] = ["A", "Bé", "C"].map(|it| resource(it, 1).to_string());
    let (cut, latin) = (&b.as_bytes()[..=b.find('é').unwrap()], b.chars().map(|it| it as u8));
    let lines = [format!("\u{feff}{a}").into_bytes(), cut.into(), latin.collect(), c.into()];
    fs::write(desk.folder.path().join("in"), lines.join(&b'\n')).unwrap();
    let output = desk.run("fhir submit in --directory directory --as m7");
    let [said, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!(said.matches("submitted").count(), 2, "{errors}");
    assert!(errors.contains("line 2: not a") && errors.contains("line 3: not a"), "{errors}");
}

#[test]
fn a_superseded_entry_stays_so_if_it_is_sent_alone_or_exported_anew() {
    let desk = Desk::open();
    let (void, old, new) = (scan("A", 8, "A", 9), scan("A", 7, "A", 1100), scan("A", 7, "A", 500));
    let original = scan("A", 1, "", 1000);
    let spoilt = old.replace("CLM*A*1100", "CLM*A*110");
    let results = desk.submit("x12", file("B1", &[&void, &original, &spoilt, &new]));
    assert_eq!(words(&results), ["rejected", "submitted", "rejected", "corrected"]);
    assert_eq!(words(&desk.submit("x12", file("B1", &[&old]))), ["rejected"]);
    let anew = file("B2", &[&void, &original]).replace("20270106*0930*CH", "20270107*0930*CH");
    assert_eq!(words(&desk.submit("x12", anew)), ["rejected", "repeated"]);
}

#[test]
fn a_correction_waits_for_its_original_but_not_for_one_that_was_made_by_hand_since() {
    let desk = Desk::open();
    let [first, second] = [("B2", 500), ("B3", 600)]
        .map(|(batch, dollars)| file(batch, &[&scan("A", 7, "A", dollars)]));
    for early in [&first, &second] {
        assert_eq!(words(&desk.submit("x12", early)), ["rejected"]);
    }
    desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let corrected = desk.bill("x12", first);
    desk.said(&format!("claim correct {corrected} 2 --line 73721=700 --as m7"));
    assert_eq!(words(&desk.submit("x12", second)), ["rejected"]);
}

#[test]
fn a_fhir_file_that_could_not_be_mapped_keeps_its_place() {
    let desk = Desk::open();
    let claim = desk.bill("fhir", resource("A", 1000));
    let mut old = replacing("A", resource("A", 1100));
    old["item"][0]["productOrService"] = json!({ "coding": [{ "code": "scan" }] });
    assert!(desk.submit("fhir", &old).is_empty());
    desk.bill("fhir", replacing("A", resource("A", 500)));
    desk.list(json!({ "procedures": { "scan": "73721" } }));
    assert!(desk.submit("fhir", &old).is_empty());
    assert_eq!(desk.latest(&claim)["billed_cents"], 50_000);
}

#[test]
fn a_claim_is_not_billed_again_once_the_directory_gives_it_to_another_insurer() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 W1001 --as m1");
    let text = file("B1", &[&scan("A", 1, "", 1000)]);
    desk.bill("x12", &text);
    desk.list(json!({ "members": { "1234567893": "m7", "60054": "m1" } }));
    assert_eq!(words(&desk.submit("x12", text)), ["rejected"]);
}

#[test]
fn fhir_no_claim_that_the_gateway_serves_is_billed_or_corrected_again() {
    let desk = Desk::open();
    desk.list(json!({ "procedures": { "73721": "73721" } }));
    desk.submit("x12", file("B1", &[&scan("A", 1, "", 10), &scan("B", 1, "", 20)]));
    desk.bill("x12", file("B2", &[&scan("B", 7, "B", 30)]));
    desk.submit("fhir", format!("{}{}", resource("C", 40), replacing("C", resource("D", 50))));
    let gateway = desk.gateway("m7");
    for found in gateway.get("/fhir/Claim")["entry"].as_array().unwrap() {
        let id = found["resource"]["id"].as_str().unwrap();
        gateway.post("/fhir/Claim", &gateway.get(&format!("/fhir/Claim/{id}")));
        gateway.post("/fhir/Claim", &found["resource"]);
    }
    let totals = ["", "?status=active"].map(|it| gateway.get(&format!("/fhir/Claim{it}")));
    assert_eq!(totals.map(|it| it["total"].clone()), [5, 3]);
}

#[test]
fn fhir_no_claim_is_passed_over_in_a_file_or_a_parameters() {
    let desk = Desk::open();
    let bundle = |resources: &[Value]| {
        let entries = Value::from_iter(resources.iter().map(|it| json!({ "resource": it })));
        json!({ "resourceType": "Bundle", "type": "collection", "entry": entries })
    };
    assert!(
        desk.submit("fhir", bundle(&[resource("A", 1), bundle(&[resource("B", 2)])])).is_empty()
    );
    let both = ["A", "B"].map(|it| json!({ "name": "resource", "resource": resource(it, 1) }));
    let parameters = json!({ "resourceType": "Parameters", "parameter": both });
    let answer = desk.gateway("m7").post("/fhir/Claim/$submit", &parameters);
    assert_eq!(answer["resourceType"], "OperationOutcome");
}

#[test]
fn fhir_a_claim_that_is_not_saved_stops_no_other() {
    let desk = Desk::open();
    let claims = [replacing("X", resource("A", 1)), resource("B", 2), resource("B", 3)];
    let text = String::from_iter(claims.iter().map(Value::to_string));
    fs::write(desk.folder.path().join("in"), text).unwrap();
    let output = desk.run("fhir submit in --directory directory --as m7");
    let [said, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!((said.matches("submitted").count(), errors.matches("error: ").count()), (1, 2));
    assert!(!output.status.success());
}

#[test]
fn fhir_claims_that_say_when_they_were_made_may_come_newest_first() {
    let desk = Desk::open();
    let created = |mut claim: Value, time: &str| {
        claim["created"] = format!("2027-01-05T{time}").into();
        claim.to_string()
    };
    let text = created(replacing("A", resource("A", 500)), "07:00:00-05:00")
        + &created(replacing("A", resource("A", 1100)), "13:00:00.5+02:00")
        + &created(resource("A", 1000), "10:00:00Z");
    let claim = desk.bill("fhir", &text);
    assert_eq!(words(&desk.submit("fhir", &text)), ["corrected", "repeated"]);
    assert_eq!(desk.latest(&claim)["billed_cents"], 50_000);
}

#[test]
fn a_correction_that_is_mended_to_say_what_a_later_one_does_undoes_nothing() {
    let desk = Desk::open();
    let [low, high] = [500, 1100].map(|dollars| scan("A", 7, "A", dollars));
    let [bad_low, bad_high] = [&low, &high].map(|it| it.replace("***11:", "0***11:"));
    let original = scan("A", 1, "", 1000);
    let results = desk.submit("x12", file("B1", &[&original, &bad_low, &bad_high, &low]));
    desk.settle(results[3]["claim"].as_str().unwrap());
    let again = desk.submit("x12", file("B1", &[&original, &low, &high, &low]));
    assert_eq!(desk.balance(), 50_000, "{again:?}");
}

#[test]
fn a_claim_that_is_billed_anew_after_its_void_is_not_said_to_be_saved() {
    let desk = Desk::open();
    let (original, void) = (scan("A", 1, "", 1000), scan("A", 8, "A", 1000));
    let all = desk.submit("x12", file("B1", &[&original, &void, &original]));
    assert_eq!(words(&all), ["submitted", "voided", "rejected"]);
    assert_eq!(words(&desk.submit("x12", file("B2", &[&original]))), ["rejected"]);
    assert_eq!(words(&desk.submit("x12", file("B1", &[&original]))), ["repeated"]);

    let correction = replacing("C", resource("C", 500));
    desk.bill("fhir", resource("C", 1000));
    for mut claim in [resource("B", 1000), correction] {
        let mut send = |version: &str, status: &str| {
            (claim["meta"], claim["status"]) = (json!({ "versionId": version }), status.into());
            desk.submit("fhir", &claim).len()
        };
        let saved = [send("1", "active"), send("2", "cancelled"), send("3", "active")];
        assert_eq!((saved, send("1", "active")), ([1, 1, 0], 1));
    }
}

#[test]
fn an_older_correction_that_arrives_late_undoes_nothing() {
    let desk = Desk::open();
    let made = |time: &str, dollars| {
        file(time, &[&scan("A", 7, "A", dollars)]).replace("*0930*CH", &format!("*{time}*CH"))
    };
    desk.bill("x12", file("B1", &[&scan("A", 1, "", 1000)]));
    let corrected = desk.bill("x12", made("100045", 500));
    let seconds_older = desk.submit("x12", made("100015", 1100));
    let latest = seconds_older[0]["claim"].as_str().unwrap_or(&corrected);
    desk.said(&format!("claim correct {latest} 2 --line 73721=700 --as m7"));
    let older_than_both = desk.submit("x12", made("0945", 1200));
    assert_eq!([words(&seconds_older), words(&older_than_both)], [["rejected"]; 2]);
}

#[test]
fn fhir_a_claim_is_not_paid_again_when_it_gains_an_identifier() {
    let desk = Desk::open();
    let is_held = |first: &Value, copy: &Value| {
        let [first, copy] = [first, copy].map(|it| desk.bill("fhir", it));
        assert_eq!([hold_on(&desk, &first), hold_on(&desk, &copy)], [None, repeats(1, &first)]);
        desk.said(&format!("claim void {first} --as m7"));
    };
    let mut given_one = resource("A", 100);
    given_one["id"] = "2027-0001".into();
    let mut bare = given_one.clone();
    bare.as_object_mut().unwrap().remove("identifier");
    is_held(&bare, &given_one);

    let (claim, mut put_in_front) = (resource("B", 100), resource("B", 100));
    put_in_front["identifier"] =
        json!([{ "system": "urn:clearing", "value": "7" }, claim["identifier"][0]]);
    is_held(&claim, &put_in_front);
}

fn for_a_stranger(mut claim: Value) -> Value {
    claim["patient"]["reference"] = "Patient/9".into();
    claim
}

fn bundle_of(kind: &str, claims: &[Value]) -> Value {
    let entry = |it| json!({ "request": { "method": "POST", "url": "Claim" }, "resource": it });
    json!({ "resourceType": "Bundle", "type": kind, "entry": Value::from_iter(claims.iter().map(entry)) })
}

#[test]
fn fhir_a_claim_that_cannot_be_mapped_stops_its_bundle_and_no_other_in_its_file() {
    let desk = Desk::open();
    let [a, b, c, d, e, f, g, h] = [1, 2, 3, 4, 5, 6, 7, 8].map(|it| resource(&it.to_string(), it));
    let (cut, batch) = (&b.to_string()[..40], bundle_of("batch", &[for_a_stranger(d), e.clone()]));
    let text = format!("{}\n{cut}\n{c}\n{batch}\n{f}\n", for_a_stranger(a));
    fs::write(desk.folder.path().join("in"), text).unwrap();
    let output = desk.run("fhir submit in --directory directory --as m7");
    let [said, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!((said.matches("submitted").count(), output.status.code()), (2, Some(1)), "{errors}");
    for place in ["line 1: its patient", "line 2: not a FHIR", "line 4: entry 1 of"] {
        assert!(errors.contains(place), "{errors}");
    }

    let answer =
        desk.gateway("m7").post("/fhir", &bundle_of("batch", &[h.clone(), for_a_stranger(g)]));
    assert_eq!(answer["resourceType"], "OperationOutcome", "{answer}");
    assert_eq!(words(&desk.submit("fhir", format!("{e}{h}"))), ["submitted"; 2]);
}

#[test]
fn fhir_a_transaction_is_saved_whole_or_not_at_all_in_a_file_too() {
    let desk = Desk::open();
    let [a, b, c] = ["A", "B", "C"].map(|it| resource(it, 1));
    let unmapped = bundle_of("transaction", &[a.clone(), for_a_stranger(b.clone())]);
    let refused = bundle_of("transaction", &[a.clone(), replacing("X", b.clone())]);
    assert_eq!(words(&desk.submit("fhir", &refused)), [""; 0]);
    assert_eq!(words(&desk.submit("fhir", format!("{unmapped}{c}"))), ["submitted"]);
    assert_eq!(desk.gateway("m7").post("/fhir", &unmapped)["resourceType"], "OperationOutcome");
    assert_eq!(words(&desk.submit("fhir", bundle_of("transaction", &[a, b]))), ["submitted"; 2]);
}

#[test]
fn fhir_a_correction_that_was_passed_over_undoes_nothing_when_its_file_is_mended() {
    let desk = Desk::open();
    let (old, new) = (replacing("A", resource("A", 1100)), replacing("A", resource("A", 500)));
    let text = |old: Value| format!("{}{old}{new}", resource("A", 1000));
    assert_eq!(
        words(&desk.submit("fhir", text(for_a_stranger(old.clone())))),
        ["submitted", "corrected"]
    );
    assert_eq!(words(&desk.submit("fhir", text(old))), ["repeated"; 2]);
}

#[test]
fn fhir_a_correction_that_was_passed_over_does_not_undo_a_later_change_back() {
    let desk = Desk::open();
    let [low, high, mut old] = [500, 1100, 700].map(|it| created("2027-01-05T09:00:00Z", it));
    old["item"][0]["productOrService"] = json!({ "coding": [{ "code": "scan" }] });
    desk.submit("fhir", format!("{}{low}", resource("A", 1000)));
    assert!(desk.submit("fhir", &old).is_empty());
    let results = desk.submit("fhir", format!("{low}{high}{low}"));
    assert_eq!(words(&results), ["repeated", "corrected", "corrected"]);
    desk.settle(results[2]["claim"].as_str().unwrap());
    desk.list(json!({ "procedures": { "scan": "73721" } }));
    let late = desk.submit("fhir", &old);
    assert_eq!(desk.balance(), 50_000, "{late:?}");
}

#[test]
fn what_is_saved_and_cannot_be_printed_does_not_pass_for_a_failure() {
    let desk = Desk::open();
    let put = |name, text: String| fs::write(desk.folder.path().join(name), text).unwrap();
    put("837", file("B1", &[&scan("A", 1, "", 1000)]));
    put("resource", resource("B", 500).to_string());
    put("lines", json!({ "key": "rec/r0/g/1", "value": { "text": "x" } }).to_string());
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --as m7"));
    let unprinted = |words: &str| {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        desk.command(words).stdout(full).output().unwrap().status.code().unwrap()
    };
    let resumable = [
        "x12 submit 837 --directory directory --as m7",
        "fhir submit resource --directory directory --as m7",
        "import lines",
    ];
    let codes = resumable.map(unprinted);
    for (words, repeat) in resumable.into_iter().zip(["already saved", "already saved", "earlier"])
    {
        assert!(desk.said(words).contains(repeat), "{words}");
    }
    let settling = ["adjudicate", "pay", "show"].map(|it| unprinted(&format!("fhir {it} {CLAIM}")));
    assert_eq!(desk.balance(), 120_000);
    assert_eq!((codes, settling), ([7, 7, 7], [7, 7, 1]));
}
