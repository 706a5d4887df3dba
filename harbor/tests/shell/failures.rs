//! Exit codes and messages, when a command is mistaken or its output is closed.

use std::fs;

use serde_json::json;

use super::{desk, desk_with_liars};
use crate::exchange::harbor_plan;

#[test]
fn each_mistake_has_its_exit_code_and_says_what_to_do() {
    let desk = desk_with_liars();
    desk.said("put once/r0/g/1 first --create");
    for (words, code, advice) in [
        ("get rec/r0/g/1 --charter nowhere", 1, "Start `ledgerline dev`"),
        ("get rec/r0/g/1 --as m7 --key cluster/keys/m1.key", 1, "the key is m1's, not m7's"),
        ("outcome 0123abcd", 1, "An id is not enough"),
        ("txn put rec/r0/g/1 x add acct/m0/a 1.5", 2, "step 2: \"1.5\" is not a whole number"),
        ("put rec/r0/g/1 x --idempotency-key=", 2, "--idempotency-key"),
        ("claim submit claim/r0/p/m7/m0/1 --procedure 1 --billed 1.5", 2, "such as 1850"),
        ("claim contract m1 1=5", 1, "no hospital called m1"),
        ("get rec/r0/g/1 --epoch 99999999", 3, "in the future"),
        ("scan acct/m0", 5, "Counters cannot be scanned"),
        ("get rec/r0/g/2", 3, "rec/r0/g/2 holds nothing"),
        ("claim pay claim/r0/p/m7/m0/1", 3, "submitted, adjudicated, and then paid"),
        ("put once/r0/g/1 second --create", 4, "once/r0/g/1 is taken"),
        ("txn expect once/r0/g/1 absent put rec/r0/g/2 x", 4, "once/r0/g/1 has changed"),
        ("put once/r0/g/2 x", 5, "put --create"),
        ("get beds/1", 5, "rec/{region}/{group}/{id}"),
        ("scan rec/r0", 5, "a prefix must name {group}"),
        ("txn add acct/m7/a -1 add acct/m0/a 1", 5, "You are insurer m0."),
        ("get rec/r0/g/1 --key cluster/keys/s0-1.key", 5, "not the key of any member"),
    ] {
        desk.fails(words, code, advice);
    }
    desk.fails("get rec/r0/g/2", 3, "holds nothing");

    desk.said("claim contract m7 1=5");
    desk.said("claim accept m0 --as m7");
    desk.said("claim enroll r0 p");
    desk.said("claim submit claim/r0/p/m7/m0/1 --line 1=5 --as m7");
    desk.fails("claim adjudicate claim/r0/p/m7/m0/1 --as m7", 5, "written by: insurer {payer}");
}

#[test]
fn a_key_that_a_file_has_in_quotes_is_not_printed() {
    let desk = desk(&harbor_plan(1, 8));
    let key = fs::read_to_string(desk.file("cluster/keys/m0.key")).unwrap();
    desk.write("secret", format!("{:?}", key.trim()));
    for words in ["import secret", "fhir submit secret --directory secret --json"] {
        let said = String::from_utf8(desk.run(words).stderr).unwrap();
        assert!(said.contains("(hidden)") && !said.contains(&key[..16]), "{said}");
    }
}

#[test]
fn an_idempotency_key_stands_for_one_request() {
    let desk = desk_with_liars();
    let bed = |patient| format!("txn expect rec/r0/g/1 absent put rec/r0/g/1 {patient}");
    let fee = |dollars| format!("claim contract m7 1={dollars}");
    let bill =
        |dollars| format!("claim submit claim/r0/p/m7/m0/1 --procedure 1 --billed {dollars}");
    desk.said("claim enrol r0 p");
    for (key, first, other) in [
        ("bed", bed("ada"), bed("bob")),
        ("fee", fee(5), fee(6)),
        ("bill --as m7", bill(5), bill(6)),
    ] {
        let [first, other] = [first, other].map(|it| format!("{it} --idempotency-key {key}"));
        if key.starts_with("bill") {
            desk.said("claim accept m0 --as m7");
        }
        desk.said(&first);
        desk.fails(&other, 4, "for a different request");
        assert!(desk.said(&first).starts_with("Already saved"));
    }
}

#[test]
fn a_known_claim_identifier_is_refused_with_other_content() {
    let desk = desk_with_liars();
    for words in [
        "claim contract m7 1=500",
        "claim accept m0 --as m7",
        "claim enrol r0 ada",
        "claim enrol r1 bob",
    ] {
        desk.said(words);
    }
    let directory = json!({
        "currency": "USD", "members": {"h": "m7", "i": "m0"}, "procedures": {"scan": "1"},
        "patients": {"ada": {"region": "r0", "id": "ada"}, "bob": {"region": "r1", "id": "bob"}},
    });
    desk.write("directory", directory.to_string());
    let claim = |patient: &str, dollars: u32| {
        let scan = json!({"coding": [{"code": "scan"}]});
        json!({
            "resourceType": "Claim", "id": "1", "status": "active", "use": "claim", "type": {},
            "patient": {"reference": patient},
            "provider": {"reference": "h"}, "insurer": {"reference": "i"},
            "item": [{"sequence": 1, "servicedDate": "2027-01-04", "productOrService": scan, "net": {"value": dollars}}],
        })
    };
    let submit = "fhir submit claim --directory directory --as m7";
    desk.write("claim", claim("ada", 100).to_string());
    desk.said(submit);
    for corrected in [claim("ada", 90), claim("bob", 100)] {
        desk.write("claim", corrected.to_string());
        desk.fails(submit, 4, "different claim with this identifier");
    }
    desk.write("claim", format!("{:#}", claim("ada", 100)));
    assert!(desk.said(submit).contains("already saved"));
}

#[test]
fn what_could_be_misread_is_refused_by_its_cause() {
    let desk = desk(&harbor_plan(1, 8));
    desk.fails("claim submit claim/r0/a/m7/m0/1 --line 73721=1,850.00 --as m7", 2, "that comma");
    desk.fails("claim contract m7 73721=1200 99213=1 73721=900", 2, "73721 is given twice");
    desk.fails("import none --against acct/m0/a --against acct/m0/b", 2, "two accounts");
    desk.write("directory.json", "\u{feff}{}");
    for (claim, why) in [
        ("", "the file is empty"),
        ("\u{feff}\r\n", "the file is empty"),
        (
            r#"{"resourceType": "Claim", "total": {"value": 1, "value": 2}}"#,
            "\"value\" is given twice",
        ),
    ] {
        desk.write("claim.json", claim);
        desk.fails("fhir submit claim.json --directory directory.json --as m7", 1, why);
    }
    desk.write("directory.json", b"\xff\xfe{\0}\0");
    desk.fails("fhir submit claim.json --directory directory.json --as m7", 1, "not UTF-8");
}

#[test]
fn every_claim_is_billed_though_the_output_is_closed() {
    let desk = desk(&harbor_plan(1, 8));
    for words in ["claim contract m7 1=500", "claim accept m0 --as m7", "claim enrol r0 ada"] {
        desk.said(words);
    }
    let directory = json!({
        "currency": "USD", "members": {"h": "m7", "i": "m0"}, "procedures": {"scan": "1"},
        "patients": {"ada": {"region": "r0", "id": "ada"}},
    });
    desk.write("directory", directory.to_string());
    let claim = |id: u32| {
        let scan = json!({"coding": [{"code": "scan"}]});
        let claim = json!({
            "resourceType": "Claim", "id": id.to_string(), "status": "active", "use": "claim",
            "type": {}, "patient": {"reference": "ada"},
            "provider": {"reference": "h"}, "insurer": {"reference": "i"},
            "item": [{"sequence": 1, "servicedDate": "2027-01-04", "productOrService": scan, "net": {"value": 100}}],
        });
        format!("{claim}\n")
    };
    desk.write("claims", String::from_iter((0..10).map(claim)));
    let submit = "fhir submit claims --directory directory --as m7";
    assert_eq!(desk.unread(submit), 0);
    assert_eq!(desk.said(submit).matches("already saved").count(), 10);
}
