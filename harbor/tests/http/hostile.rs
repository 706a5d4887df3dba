//! What the access log holds of Harbor's routes, and what they show to a caller with few rights.

use std::process::Command;

use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{MemberId, SecretKey};
use serde_json::{Value, json};

use super::{Gateway, patiently};
use crate::common::callers::{answers, plain_gateway, put, request};
use crate::common::changes::amend;
use crate::common::issuer::Issuer;
use crate::common::tools::succeed;
use crate::common::{BINARY, TestCluster, assert_fails_with, eventually};
use crate::exchange::harbor_plan;

const INSURER: MemberId = MemberId(0);
const HOSPITAL: MemberId = MemberId(7);

fn start() -> (TestCluster, Issuer, Gateway) {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&harbor_plan(1, 8)));
    let gateway = plain_gateway(&cluster, &issuer, INSURER);
    (cluster, issuer, gateway)
}

#[test]
fn a_repeat_is_logged_with_the_transaction_that_it_repeats() {
    let (_cluster, _issuer, gateway) = start();
    let enrol = json!({"region": "r0", "patient": "ada"});
    for (route, body) in [("/v1/commit", put("once")), ("/harbor/enrol", enrol)] {
        let flags = ["--header", &format!("Idempotency-Key: {route}"), "--json", &body.to_string()];
        let mut answer = Value::Null;
        eventually("it is a repeat, with its proof", || {
            answer = gateway.json(route, &flags);
            answer["repeated"] == true && answer["transaction"].is_object()
        });
        let logged = gateway.logged("ended").pop().unwrap();
        assert_eq!(logged["transactions"], json!([answer["transaction"]["id"]]));
    }
}

#[test]
fn the_note_that_a_claim_has_arrived_is_logged_though_the_claim_is_refused() {
    let (cluster, issuer, _insurer) = start();
    let gateway = plain_gateway(&cluster, &issuer, HOSPITAL);
    let claim = json!({
        "resourceType": "Claim", "id": "1", "status": "active", "use": "claim", "type": {},
        "patient": {"reference": "unheard-of"},
        "provider": {"reference": "h"}, "insurer": {"reference": "i"},
    })
    .to_string();
    let flags = ["--oauth2-bearer", &gateway.token, "--json", &claim];
    eventually("it is refused", || gateway.call("/fhir/Claim", &flags).0 == 400);
    assert!(gateway.logged("ended").iter().any(|line| line["transactions"][0].is_string()));
}

#[test]
fn only_a_request_that_is_let_in_keeps_its_connection() {
    let (_cluster, issuer, gateway) = start();
    let (modest, last) = (issuer.token(INSURER, "bill", &[]), request("GET /healthz", "", ""));
    for (route, token, expected) in [
        ("HEAD /harbor/openapi.json", "", 1),
        ("GET /v1/activity", "forged", 1),
        ("GET /fhir/Claim", "forged", 1),
        ("GET /v1/activity", &modest, 1),
        ("GET /v1/activity", &gateway.token, 4),
    ] {
        let caller = gateway.send(&(request(route, token, "").repeat(3) + &last.repeat(3)));
        assert_eq!(answers(caller), expected, "{route}");
    }
}

#[test]
fn a_token_that_may_not_read_is_shown_no_record_that_it_did_not_name() {
    let (cluster, issuer, insurer) = start();
    let offer = json!({"hospital": "m7", "fees_cents": {"73721": 120_000, "27447": 3_141_500}});
    patiently(|| insurer.post("/harbor/offer", &offer));
    patiently(|| insurer.post("/harbor/enrol", &json!({"region": "r0", "patient": "ada"})));
    let mut hospital = plain_gateway(&cluster, &issuer, HOSPITAL);
    patiently(|| hospital.post("/harbor/accept", &json!({"insurer": "m0"})));

    hospital.token = issuer.token(HOSPITAL, "bill", &[]);
    assert_eq!(hospital.get("/v1/get?key=contract/m0/m7")["status"], 403);
    let line = json!({"procedure": "73721", "billed_cents": 100});
    let bill = json!({"claim": "claim/r0/ada/m7/m0/1", "reference": "1", "lines": [line]});
    let answer = patiently(|| hospital.post("/harbor/submit", &bill));
    let parts: Base64 = answer["parts"].as_str().unwrap().parse().unwrap();
    let shows_other_fees = String::from_utf8_lossy(&parts.0).contains("27447:3141500");
    assert!(!shows_other_fees, "the parts quote the whole contract");

    // The member has lost nothing, with a gateway or without.
    let exhibit = json!({"proof": answer["transaction"]["proof"], "parts": answer["parts"]});
    assert_eq!(hospital.post("/v1/verify", &exhibit)["status"], 403);
    assert_eq!(insurer.post("/v1/verify", &exhibit)["valid"], false);
    hospital.token = issuer.token(HOSPITAL, "read", &[]);
    let verdict = hospital.post("/v1/verify", &exhibit);
    let decrypted = json!({"proof": exhibit["proof"], "parts": verdict["parts"]});
    assert!(
        verdict["parts"].is_string() && insurer.post("/v1/verify", &decrypted)["valid"] == true
    );

    let [proof, parts] = ["proof", "parts"].map(|name| {
        let (file, bytes) = (cluster.dir().join(name), exhibit[name].as_str().unwrap());
        std::fs::write(&file, bytes.parse::<Base64>().unwrap().0).unwrap();
        file
    });
    let mut verify = Command::new(BINARY);
    verify.args(["verify", "--json", "--charter"]).arg(cluster.charter_path()).arg(proof);
    verify.arg("--parts").arg(parts).arg("--decrypt-with").arg(cluster.member_key_path(HOSPITAL));
    assert_eq!(serde_json::from_str::<Value>(&succeed(&mut verify)).unwrap(), verdict);

    // Nor once its key has been replaced, and the old file destroyed.
    let (key, path) = (SecretKey::generate(rand::fill), cluster.member_key_path(HOSPITAL));
    let replace = amend(&cluster, |terms| terms.members[7].key = key.public());
    let chain = tokio::runtime::Runtime::new().unwrap().block_on(replace);
    std::fs::write(cluster.charter_path(), chain.to_toml()).unwrap();
    let old = path.with_extension("old");
    std::fs::rename(&path, &old).unwrap();
    ledgerline_transport::write_key(&path, &key).unwrap();
    assert_fails_with(&verify.output().unwrap(), "did not encrypt these parts");
    let mut rotate = Command::new(BINARY);
    rotate.args(["keys", "rotate", "--as=m7", "--timeout=2m", "--old-key"]).arg(&old);
    succeed(rotate.arg("--charter").arg(cluster.charter_path()));
    std::fs::remove_file(old).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&succeed(&mut verify)).unwrap(), verdict);
    assert_eq!(plain_gateway(&cluster, &issuer, HOSPITAL).post("/v1/verify", &exhibit), verdict);
}
