//! Exporting Harbor's tables, whose keys have pseudonyms and whose documents are encrypted.

use serde_json::{Value, json};

use super::desk_with_liars;

#[test]
fn an_export_has_a_members_own_claims_as_a_scan_shows_them_and_names_no_patient() {
    let desk = desk_with_liars();
    desk.said("claim enrol r0 lovelace --deductible 200 --coinsurance 20");
    for hospital in ["m6", "m7"] {
        desk.said(&format!("claim contract {hospital} 73721=1200"));
        desk.said(&format!("claim accept m0 --as {hospital}"));
        let claim = format!("claim/r0/lovelace/{hospital}/m0/1");
        desk.said(&format!(
            "claim submit {claim} --line 73721=1850 --document knee --as {hospital}"
        ));
    }
    let export = |words: &str| {
        let text = desk.said(&format!("export {words}"));
        assert!(!text.contains("lovelace"), "{text}");
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };
    let [first, second] = ["m6", "m7"].map(|hospital| {
        let scanned = desk.json(&format!("scan claim/r0/lovelace/{hospital}/m0"));
        json!({"key": scanned["key"], "value": scanned["value"]})
    });
    assert_eq!(export("claim"), [first, second.clone()]);
    assert_eq!(export("claim --as m1"), [] as [Value; 0]);

    // The patient's group has a rival's claim too.
    let key = second["key"].as_str().unwrap();
    let patient = key.strip_suffix("/m7/m0/1").unwrap();
    assert_eq!(export(&format!("{patient} --as m7")), std::slice::from_ref(&second));
    assert!(desk.said(&format!("get {key} --open --as m7")).contains("knee"));
    desk.fails("export coverage --as m7", 5, "is read by: insurer {payer}");
}
