//! An entry is matched exactly to its claim, its patient and its fee, or else is refused.

use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, file, replacing, resource, scan};
use crate::common::tools::{repository, succeed, tool};

#[test]
fn x12_a_void_that_names_a_claim_which_is_not_there_voids_no_other() {
    let desk = Desk::open();
    desk.settle(&desk.bill("x12", file("B1", &[&scan("A", 1, "", 1200)])));
    let late_charge = desk.bill("x12", file("B2", &[&scan("A", 5, "", 50)]));
    let number = late_charge.rsplit('/').next().unwrap();
    let results = desk.submit("x12", file("B3", &[&scan("A", 8, &number[1..], 50)]));
    assert_eq!(
        desk.balance(),
        120_000,
        "a void of $50 has taken the claim for $1,200: {results:?}"
    );
}

#[test]
fn fhir_cancelling_a_correction_that_was_never_sent_leaves_the_original() {
    let desk = Desk::open();
    desk.settle(&desk.bill("fhir", resource("A", 1000)));
    let mut abandoned = replacing("A", resource("B", 900));
    abandoned["status"] = "cancelled".into();
    desk.submit("fhir", abandoned);
    assert_eq!(desk.balance(), 100_000, "cancelling B has voided A");
}

/// A member id is its insurer's own, so two insurers may give the same one to two people.
#[test]
fn x12_the_same_member_id_at_another_insurer_is_not_taken_for_the_same_patient() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    // Ada is W1001 to m0, and has a second plan with m1. To m1, W1001 is Bob.
    for words in ["r0 ada --as m0", "r0 ada --as m1", "r0 W1001 --as m1"] {
        desk.said(&format!("claim enrol {words}"));
    }
    let ada = json!({ "region": "r0", "id": "ada" });
    let adas = file("B1", &[&scan("A", 1, "", 1000)]);
    let bobs = file("B2", &[&scan("B", 1, "", 700)]);
    let bobs = bobs.replace("60054", "70000").replace("LOVELL*ADA", "HALE*BOB");

    desk.list(json!({ "patients": { "W1001": ada } }));
    for (file, key) in [(&bobs, "`m1|W1001`"), (&adas, "`m0|W1001`")] {
        let results = desk.submit("x12", file);
        assert!(results[0]["reason"].to_string().contains(key), "{results:?}");
    }
    desk.list(json!({ "patients": { "m0|W1001": ada } }));
    assert!(desk.bill("x12", &adas).starts_with("claim/r0/ada/m7/m0/"));
    assert!(desk.bill("x12", &bobs).starts_with("claim/r0/W1001/m7/m1/"));

    let members = json!({ "1234567893": "m7", "60054": "m0" });
    desk.list(json!({ "members": members, "patients": { "W1001": ada } }));
    assert!(desk.bill("x12", adas.replace("CLM*A", "CLM*C")).starts_with("claim/r0/ada/m7/m0/"));
}

#[test]
fn fhir_a_patient_may_have_another_id_at_each_insurer() {
    let desk = Desk::open();
    desk.said("claim contract m7 73721=1200 --as m1");
    desk.said("claim accept m1 --as m7");
    desk.said("claim enrol r0 Z9 --as m1");
    let id = |id| json!({ "region": "r0", "id": id });
    desk.list(json!({ "patients": { "Patient/1": id("W1001"), "m1|Patient/1": id("Z9") } }));
    let mut other = resource("B", 100);
    other["insurer"] = json!({ "reference": "Organization/3" });
    assert!(desk.bill("fhir", resource("A", 100)).starts_with("claim/r0/W1001/m7/m0/"));
    assert!(desk.bill("fhir", other).starts_with("claim/r0/Z9/m7/m1/"));
}

#[test]
fn remittance_two_fhir_claims_are_not_given_one_patient_control_number() {
    let desk = Desk::open();
    for number in ["1000001", "1000002"] {
        let mut claim = resource(number, 100);
        claim["identifier"][0]["system"] = "https://fhir.st-brendan.example.org/claims".into();
        desk.settle(&desk.bill("fhir", claim));
    }
    let advices = desk.remitted("CLP");
    assert_ne!(advices[0].split('*').nth(1), advices[1].split('*').nth(1));
}

/// Anaesthesia is billed in minutes, and a contract has a fee for each unit, of 15 minutes.
#[test]
fn x12_minutes_are_not_priced_as_units() {
    let desk = Desk::open();
    let claim = "CLM*A*3000***22:B:1*Y*A*Y*Y~LX*1~SV1*HC:00142*3000*MJ*60***1~DTP*472*D8*20270104";
    for result in desk.submit("x12", file("B1", &[claim])) {
        result["claim"].as_str().inspect(|claim| desk.settle(claim));
    }
    assert!(desk.balance() <= 4 * 6_000, "{} cents for an hour, at $60 a unit", desk.balance());
}

#[test]
fn fhir_minutes_are_not_priced_as_units() {
    let desk = Desk::open();
    let mut claim = resource("A", 3000);
    for quantity in [json!({ "value": 60, "code": "min" }), json!({ "value": 1, "unit": "Hour" })] {
        claim["item"][0]["quantity"] = quantity;
        assert!(desk.submit("fhir", &claim).is_empty());
    }
    claim["item"][0]["quantity"] = json!({ "value": 4, "unit": "units" });
    desk.bill("fhir", claim);
}

#[test]
fn a_patient_control_number_is_whole_or_is_the_claims_number() {
    let desk = Desk::open();
    let mut expected = Vec::new();
    for (value, fits) in [("96123451", true), (&*"9".repeat(39), false), ("a:1", false)] {
        let claim = desk.bill("fhir", resource(value, 100));
        desk.settle(&claim);
        expected.push(if fits { value } else { claim.rsplit('/').next().unwrap() }.to_owned());
    }
    let advices = desk.remitted("CLP");
    assert_eq!(Vec::from_iter(advices.iter().map(|it| it.split('*').nth(1).unwrap())), expected);
    let mut pyx12 = tool("python");
    pyx12.arg(repository().join("harbor/tests/check_x12.py"));
    assert_eq!(succeed(pyx12.arg(desk.folder.path().join("out"))), "30000\n");
}

#[test]
fn x12_a_void_that_could_mean_either_of_two_claims_voids_neither() {
    let desk = Desk::open();
    desk.said(&format!("claim submit {CLAIM} --line 73721=10 --as m7"));
    let billed = [scan("A", 1, "", 1200), scan("A", 5, "", 50), scan("1", 1, "", 7)];
    let voids = [scan("A", 8, "A", 50), scan("1", 8, "1", 7), scan("1", 8, "A", 1200)];
    let results = desk.submit("x12", file("B1", &billed.each_ref().map(String::as_str)));
    for result in desk.submit("x12", file("B2", &voids.each_ref().map(String::as_str))) {
        assert!(result["reason"].to_string().contains("more than one claim"), "{result}");
    }
    for (place, dollars) in [(1, 50), (0, 1200)] {
        let number = results[place]["claim"].as_str().unwrap().rsplit('/').next().unwrap();
        let void = scan("A", 8, number, dollars);
        assert_eq!(desk.bill("x12", file("B3", &[&void])), results[place]["claim"]);
    }
}

#[test]
fn fhir_a_void_takes_no_claim_that_it_only_resembles() {
    let desk = Desk::open();
    let gateway = desk.gateway("m7");
    desk.said(&format!("claim submit {CLAIM} --line 73721=10 --as m7"));
    let served = gateway.post("/fhir/Claim", &resource("A", 1000));
    let cancel = |mut claim: Value| {
        claim["status"] = "cancelled".into();
        gateway.post("/fhir/Claim", &claim)["resourceType"] == "Claim"
    };

    let mut another_patients = resource("B", 10);
    another_patients["id"] = "r0.bob.m7.m0.1".into();
    assert!(!cancel(another_patients));

    let mut never_sent = replacing("A", served.clone());
    never_sent["identifier"][0]["value"] = "B".into();
    assert!(!cancel(never_sent.clone()));

    // Once it is replaced, the gateway itself serves the first version as cancelled.
    gateway.post("/fhir/Claim", &never_sent);
    assert!(!cancel(served));
    assert_eq!(gateway.get("/fhir/Claim?status=active")["total"], 2);

    // The void that was refused is older than the claim. It takes a new one.
    assert!(!cancel(never_sent.clone()));
    never_sent["meta"] = json!({ "versionId": "2" });
    assert!(cancel(never_sent));
}

#[test]
fn x12_what_may_be_meant_for_a_late_charge_leaves_the_main_claim() {
    let desk = Desk::open();
    let main = desk.bill("x12", file("B1", &[&scan("A", 1, "", 1200), &scan("A", 5, "", 50)]));
    desk.settle(&main);
    for entry in [scan("A", 7, "A", 60), scan("A-2", 7, "A", 60), scan("A-2", 8, "A", 50)] {
        let results = desk.submit("x12", file("B2", &[&entry]));
        assert_eq!(desk.balance(), 120_000, "{entry}: {results:?}");
    }
    let by_number = scan("A", 7, main.rsplit('/').next().unwrap(), 1100);
    let with_a_visit = by_number.replace("A*1100*", "A*1200*") + "~LX*2~SV1*HC:99213*100*UN*1***1";
    desk.submit("x12", file("B3", &[&by_number, &with_a_visit]));
    assert_eq!(desk.latest(&main)["billed_cents"], 120_000);
    assert_eq!(desk.balance(), 0);
}

#[test]
fn fhir_no_other_measure_is_priced_as_units() {
    let desk = Desk::open();
    let ucum = |code| json!({ "value": 40, "system": "http://unitsofmeasure.org", "code": code });
    let written = |unit| json!({ "value": 40, "unit": unit });
    let is_billed = |quantity: Value| {
        let mut claim = resource(&quantity.to_string(), 100);
        claim["item"][0]["quantity"] = quantity;
        claim["item"][0]["servicedDate"] = "2026-01-01".into();
        !desk.submit("fhir", claim).is_empty()
    };
    let measures = [ucum("mg"), ucum("[mi_i]"), written("mL"), written("minute(s)")];
    assert_eq!(measures.map(is_billed), [false; 4]);
    assert_eq!(
        [ucum("1"), ucum("{tablet}"), ucum("d"), written("visits")].map(is_billed),
        [true; 4]
    );
}

#[test]
fn an_835_does_not_give_one_number_to_the_claims_of_two_billing_systems() {
    let desk = Desk::open();
    for (system, day) in [("urn:wards", "2027-01-02"), ("urn:laboratory", "2027-01-03")] {
        let mut claim = resource("1001", 100);
        claim["identifier"][0]["system"] = system.into();
        claim["item"][0]["servicedDate"] = day.into();
        desk.settle(&desk.bill("fhir", claim));
    }
    let advices = desk.remitted("CLP");
    let [first, second] = [0, 1].map(|place| Vec::from_iter(advices[place].split(['*', '~'])));
    assert_eq!([first[1], second[1]], ["1001", second[7]]);
}

/// A FHIR server marks a Claim as `cancelled` when another replaces it, and exports both.
#[test]
fn fhir_a_claim_that_is_cancelled_beside_its_correction_does_not_void_that() {
    let desk = Desk::open();
    let (mut old, mut new) = (resource("A", 1000), replacing("A", resource("B", 500)));
    let claim = desk.bill("fhir", &old);
    old["status"] = "cancelled".into();
    for _ in 0..2 {
        let results = desk.submit("fhir", format!("{new}\n{old}"));
        assert_eq!(desk.latest(&claim)["stage"], "submitted", "{results:?}");
    }
    new["status"] = "cancelled".into();
    assert_eq!(desk.submit("fhir", format!("{old}\n{new}")).len(), 2);
    assert_eq!(desk.latest(&claim)["stage"], "voided");
}

/// A server exports the older one first, and the correction may have kept its identifier.
#[test]
fn fhir_a_claim_that_is_cancelled_beside_its_correction_voids_nothing_in_either_order() {
    let desk = Desk::open();
    let cases = [
        ("A", "A2", 900, true),
        ("B", "B", 900, true),
        ("C", "C", 900, false),
        ("D", "D", 500, false),
    ];
    let stands = cases.map(|(name, next, dollars, is_first)| {
        let (mut old, mut new) = (resource(name, dollars), replacing(name, resource(next, 500)));
        (old["id"], new["id"]) = (format!("{name}-1").into(), format!("{name}-2").into());
        let claim = desk.bill("fhir", &old);
        old["status"] = "cancelled".into();
        for _ in 0..2 {
            desk.submit(
                "fhir",
                if is_first { format!("{old}{new}") } else { format!("{new}{old}") },
            );
        }
        let latest = desk.latest(&claim);
        latest["stage"] == "submitted" && latest["billed_cents"] == 50_000
    });
    assert_eq!(stands, [true; 4]);
}

#[test]
fn fhir_an_export_with_two_cancelled_versions_voids_nothing_until_the_last_is_cancelled_too() {
    let desk = Desk::open();
    let [a, b, c] = [("A", 1000), ("B", 900), ("C", 500)].map(|(name, it)| resource(name, it));
    let mut all = [a, replacing("A", b), replacing("B", c)];
    let claim = desk.bill("fhir", format!("{}{}", all[0], all[1]));
    for (count, stage) in [(2, "submitted"), (2, "submitted"), (3, "voided")] {
        all[..count].iter_mut().for_each(|it| it["status"] = "cancelled".into());
        desk.submit("fhir", String::from_iter(all.iter().map(Value::to_string)));
        let latest = desk.latest(&claim);
        assert_eq!((&latest["stage"], &latest["billed_cents"]), (&json!(stage), &json!(50_000)));
    }
}

#[test]
fn fhir_a_version_that_was_replaced_before_it_was_ever_sent_voids_nothing() {
    let desk = Desk::open();
    for (name, order) in [("A", [0, 1, 2]), ("B", [2, 1, 0]), ("C", [1, 2, 0])] {
        let [a, b, c] = [1000, 900, 500].map(|dollars| resource(name, dollars));
        let mut all = [a, replacing(name, b), replacing(name, c)];
        all.iter_mut()
            .zip(1..)
            .for_each(|(it, number)| it["id"] = format!("{name}-{number}").into());
        let claim = desk.bill("fhir", &all[0]);
        for (count, stage) in [(2, "submitted"), (2, "submitted"), (3, "voided")] {
            all[..count].iter_mut().for_each(|it| it["status"] = "cancelled".into());
            desk.submit("fhir", String::from_iter(order.map(|it| all[it].to_string())));
            let latest = desk.latest(&claim);
            let found = (&latest["stage"], &latest["billed_cents"]);
            assert_eq!(found, (&json!(stage), &json!(50_000)), "{order:?}");
        }
    }
}

/// It was corrected twice between two exports, the second time in something other than its lines.
#[test]
fn fhir_nor_does_one_with_the_lines_of_its_correction_or_with_an_identifier_of_its_own() {
    let desk = Desk::open();
    let orders = [[0, 1, 2], [0, 2, 1], [2, 1, 0]];
    let cases = orders.into_iter().flat_map(|order| [(order, false), (order, true)]);
    let stands = cases.zip(1..).map(|((order, is_renamed), case)| {
        let name = |version: u8| format!("A{case}-{}", if is_renamed { version } else { 1 });
        let correction = |version| replacing(&name(version - 1), resource(&name(version), 500));
        let mut all = [resource(&name(1), 1000), correction(2), correction(3)];
        all.iter_mut().zip(1..).for_each(|(it, at)| it["id"] = format!("{case}-{at}").into());
        let claim = desk.bill("fhir", &all[0]);
        all[..2].iter_mut().for_each(|it| it["status"] = "cancelled".into());
        for _ in 0..2 {
            desk.submit("fhir", String::from_iter(order.map(|it| all[it].to_string())));
        }
        let latest = desk.latest(&claim);
        // The last is refused if it names a version that was never sent.
        latest["stage"] == "submitted"
            && latest["billed_cents"] == if is_renamed { 100_000 } else { 50_000 }
    });
    assert_eq!(Vec::from_iter(stands), [true; 6]);
}

/// The first correction was a mistake, and was cancelled before any export. The original is sent again as it was.
#[test]
fn fhir_nor_does_one_whose_file_has_the_original_too() {
    let desk = Desk::open();
    let stands = [[0, 1, 2], [0, 2, 1]].into_iter().zip(1..).map(|(order, case)| {
        let name = format!("A{case}");
        let correction = |dollars| replacing(&name, resource(&name, dollars));
        let mut all = [resource(&name, 1000), correction(50), correction(500)];
        all.iter_mut().zip(1..).for_each(|(it, at)| it["id"] = format!("{case}-{at}").into());
        all[1]["status"] = "cancelled".into();
        let claim = desk.bill("fhir", String::from_iter(order.map(|it| all[it].to_string())));
        let latest = desk.latest(&claim);
        latest["stage"] == "submitted" && latest["billed_cents"] == 50_000
    });
    assert_eq!(Vec::from_iter(stands), [true; 2]);
}

/// The correction names the claim as the gateway does, and comes after the version that it has replaced.
#[test]
fn fhir_a_claim_that_is_cancelled_beside_its_correction_voids_nothing_however_that_names_it() {
    let desk = Desk::open();
    let stands = [0, 1, 2].map(|way| {
        let (mut old, mut new) =
            (resource(&format!("A{way}"), 900), replacing("", resource(&format!("B{way}"), 500)));
        let claim = desk.bill("fhir", &old);
        let served = claim.replace('/', ".").replace("claim.", "Claim/");
        let names = [
            json!({ "reference": served }),
            json!({ "reference": format!("https://gateway.example/fhir/{served}") }),
            json!({ "identifier": { "system": "urn:ledgerline:key", "value": claim } }),
        ];
        (old["status"], new["related"][0]["claim"]) = ("cancelled".into(), names[way].clone());
        desk.submit("fhir", format!("{old}{new}"));
        let latest = desk.latest(&claim);
        latest["stage"] == "submitted" && latest["billed_cents"] == 50_000
    });
    assert_eq!(stands, [true; 3]);
}

/// Two days' exports are sent as one file, whether or not the first has been sent by itself.
#[test]
fn fhir_a_claim_is_not_voided_by_a_file_that_goes_on_to_correct_it() {
    let desk = Desk::open();
    let cases = [("A", "A2", false), ("B", "B2", true), ("C", "C", false), ("D", "D", true)];
    let stands = cases.map(|(name, next, was_sent)| {
        let (old, new) = (resource(name, 900), replacing(name, resource(next, 500)));
        let mut cancelled = old.clone();
        cancelled["status"] = "cancelled".into();
        if was_sent {
            desk.settle(&desk.bill("fhir", &old));
        }
        let claims = [(); 2].map(|()| desk.bill("fhir", format!("{old}{cancelled}{new}")));
        let latest = desk.latest(&claims[0]);
        latest["stage"] == "submitted" && latest["billed_cents"] == 50_000
    });
    assert_eq!(stands, [true; 4]);
}

/// The exports overlap, so the cancelled version comes again after its correction.
#[test]
fn fhir_nor_by_a_second_copy_of_that_void_though_a_true_void_still_takes_it() {
    let desk = Desk::open();
    let (old, new) = (resource("A", 900), replacing("A", resource("A2", 500)));
    let [gone, withdrawn] = [&old, &new].map(|claim| {
        let mut claim = claim.clone();
        claim["status"] = "cancelled".into();
        claim
    });
    let file = format!("{old}{gone}{new}{gone}");
    let claim = desk.bill("fhir", &file);
    assert_eq!(desk.latest(&claim)["stage"], "submitted");
    desk.submit("fhir", format!("{file}{withdrawn}"));
    assert_eq!(desk.latest(&claim)["stage"], "voided");
}

#[test]
fn x12_twins_are_told_apart_in_their_claims_and_their_835_and_in_either_loop() {
    let desk = Desk::open();
    let as_self = |account: &str, twin: &str| {
        let sent = file(account, &[&scan(account, 1, "", 100)]);
        sent.replace("LOVELL*ADA**", &format!("LOVELL*MARIA*{twin}*"))
            .replace("19561210", "20150301")
    };
    let mut patients = json!({});
    for twin in ["JOSE", "LUISA"] {
        desk.said(&format!("claim enrol r0 {twin}"));
        let key = format!("W1001|2015-03-01|MARIA {twin}");
        if twin == "LUISA" {
            let results = desk.submit("x12", as_self(twin, twin));
            assert!(results[0]["reason"].to_string().contains(&key), "{results:?}");
        }
        patients[key] = json!({ "region": "r0", "id": twin });
        desk.list(json!({ "patients": patients }));
        let claim = desk.bill("x12", as_self(twin, twin));
        assert!(claim.starts_with(&format!("claim/r0/{twin}/")), "{claim}");
        desk.settle(&claim);
    }
    let named = desk.remitted("NM1*QC").concat();
    assert!(named.contains("MARIA*JOSE*") && named.contains("MARIA*LUISA*"), "{named}");
}
