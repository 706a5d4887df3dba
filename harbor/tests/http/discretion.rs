//! Every route against every scope, by what the answer holds.

use std::collections::BTreeSet;

use ledgerline_gateway::json::Base64;
use ledgerline_protocol::MemberId;
use serde_json::{Value, json};

use super::access::SCOPES;
use super::{Gateway, patiently};
use crate::common::issuer::Issuer;
use crate::common::{TestCluster, eventually};
use crate::exchange::harbor_plan;

/// What other callers have stored: a diagnosis, a charge, a payment, a stage, a record and a pseudonym.
const SECRETS: [&str; 8] =
    ["dropsy", "4321.98", "432198", "3579.13", "357913", "Paid", "sealed letter", PSEUDONYM];

/// Stands for the patient's, which differs in each run.
const PSEUDONYM: &str = "PSEUDONYM";

const PAID: &str = "claim/r0/ada/m7/m0/1";

fn claim(id: &str, status: &str) -> Value {
    json!({
        "resourceType": "Claim", "id": id, "status": status, "use": "claim",
        "type": { "coding": [{ "code": "institutional" }] },
        "patient": { "reference": "Patient/1" },
        "provider": { "reference": "Organization/1" },
        "insurer": { "reference": "Organization/2" },
    })
}

fn billing(mut claim: Value, dollars: f64) -> Value {
    let coding = json!([{ "system": "http://www.ama-assn.org/go/cpt", "code": "99213" }]);
    claim["item"] = json!([{
        "sequence": 1, "servicedDate": "2027-01-04", "productOrService": { "coding": coding }, "net": { "value": dollars, "currency": "USD" },
    }]);
    claim
}

/// Each names the patient by her id.
fn refused_writes() -> [Value; 3] {
    [
        json!({ "op": "delete", "key": PAID }),
        json!({ "op": "create", "key": PAID, "value": { "text": "" } }),
        json!({ "op": "create", "key": "coverage/r0/ada/m0", "value": { "text": "" } }),
    ]
}

/// Requests that are about the secrets. Those that write are repeats, or are refused.
fn requests() -> Vec<(String, Option<Value>)> {
    let (cancelled, repeated) =
        (claim("void", "cancelled"), billing(claim("ruled", "active"), 9000.0));
    let entry =
        |it: &Value| json!({ "resource": it, "request": { "method": "POST", "url": "Claim" } });
    let bundle = |kind| json!({ "resourceType": "Bundle", "type": kind, "entry": [entry(&cancelled), entry(&repeated)] });
    let (named, letter) = (json!({ "claim": PAID }), "once/r0/g/letter");
    let again = json!({ "claim": PAID, "reference": "1", "lines": [{ "procedure": "99213", "billed_cents": 1 }] });
    let mut posts = vec![
        ("/fhir", bundle("batch")),
        ("/fhir/", bundle("transaction")),
        ("/fhir/Claim/%24submit", bundle("collection")),
        ("/harbor/accept", json!({ "insurer": "m0", "offer": 9 })),
        ("/harbor/correct", json!({ "replaces": PAID, "with": again })),
        ("/harbor/submit", again),
        ("/harbor/void", json!({ "claim": "claim/r0/ada/m7/m0/2" })),
        ("/harbor/offer", json!({ "hospital": "m6", "fees_cents": { "1": 1 } })),
        ("/harbor/enrol", json!({ "region": "r0", "patient": "bob" })),
        (
            "/harbor/coordinate",
            json!({ "claim": PAID, "region": "r0", "patient": "ada", "insurer": "m1" }),
        ),
        ("/harbor/refund", json!({ "claim": PAID, "cents": 999_999 })),
        ("/harbor/run", json!({ "task": "adjudicate" })),
        (
            "/v1/commit",
            json!({ "writes": [{ "op": "create", "key": letter, "value": { "text": "" } }] }),
        ),
        ("/v1/get-many", json!({ "keys": [letter] })),
        ("/v1/scan", json!({ "prefix": "once/r0/g/" })),
        ("/v1/list", json!({ "index": "status.by_payer", "leading": ["m0"] })),
        ("/v1/table", json!({ "prefix": "once" })),
    ];
    posts.extend(
        ["/harbor/adjudicate", "/harbor/reverse", "/harbor/pay"].map(|it| (it, named.clone())),
    );
    posts.extend(refused_writes().map(|it| ("/v1/commit", json!({ "writes": [it] }))));
    posts.extend(["/v1/outcome", "/v1/receipt", "/v1/verify"].map(|it| (it, json!({}))));
    for route in ["/fhir/Claim", "/fhir/Claim/$submit"] {
        posts.extend([(route, cancelled.clone()), (route, repeated.clone())]);
    }
    let gets = format!(
        "/v1/get?key={letter} /v1/snapshot /v1/provenance?key={letter} /v1/feed?prefix=once&start=oldest&once=true \
         /harbor/story?claim={PAID} /harbor/claims?stage=paid /harbor/history?claim={PAID} /fhir/Claim \
         /fhir/ClaimResponse /fhir/Claim/r0.ada.m7.m0.1 /fhir/ClaimResponse/r0.ada.m7.m0.1 \
         /harbor/reference?insurer=m0&patient=ada /v1/status /v1/activity /metrics"
    );
    let posts = posts.into_iter().map(|(path, body)| (path.into(), Some(body)));
    posts.chain(gets.split(' ').map(|path| (path.into(), None))).collect()
}

/// The secrets in the answer, or in its parts.
fn shown(
    gateway: &Gateway,
    token: &str,
    path: &str,
    body: Option<&Value>,
    pseudonym: &str,
) -> Vec<&'static str> {
    let body = body.map(Value::to_string);
    let mut flags = vec!["--oauth2-bearer", token];
    flags.extend(body.iter().flat_map(|body| ["--json", body]));
    let mut answer = (0, String::new());
    eventually("the gateway can answer", || {
        answer = gateway.call(path, &flags);
        answer.0 < 500
    });
    let json: Value = serde_json::from_str(&answer.1).unwrap_or_default();
    let parts = json["parts"].as_str().map_or(Vec::new(), |it| it.parse::<Base64>().unwrap().0);
    let text = format!(" {} {} ", answer.1, String::from_utf8_lossy(&parts));
    // Making one is that route's job.
    let text = match path.starts_with("/harbor/reference") {
        true => text,
        false => text.replace(pseudonym, &format!(" {PSEUDONYM} ")),
    };
    // A number may turn up by chance in a time, a digest or a metric.
    let is_apart = |it: char| !it.is_ascii_alphanumeric() && !".+/".contains(it);
    let has = |secret: &&str| {
        let mut places = text.match_indices(secret).map(|it| it.0);
        places.any(|at| {
            text[..at].ends_with(is_apart) && text[at + secret.len()..].starts_with(is_apart)
        })
    };
    let is_count = |secret: &&str| SCOPES[4].1.contains(path) && secret.parse::<u32>().is_ok();
    SECRETS.into_iter().filter(has).filter(|it| !is_count(it)).collect()
}

#[test]
fn no_answer_shows_what_is_stored_to_a_token_that_may_not_read() {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&harbor_plan(1, 8)));
    let directory = cluster.dir().join("directory.json");
    let listed = json!({
        "currency": "USD",
        "members": { "Organization/1": "m7", "Organization/2": "m0" },
        "patients": { "Patient/1": { "region": "r0", "id": "ada" } },
    });
    std::fs::write(&directory, listed.to_string()).unwrap();
    let flags = ["--directory", directory.to_str().unwrap()];
    let gateways =
        [0, 7].map(|it| (MemberId(it), issuer.gateway_with(&cluster, MemberId(it), &flags)));
    let [(_, insurer), (_, hospital)] = &gateways;
    let must = |gateway: &Gateway, path: &str, body: Value| {
        let answer = patiently(|| gateway.post(path, &body));
        assert!(answer["detail"].is_null() && answer["issue"].is_null(), "{path}: {answer}");
        answer
    };
    must(insurer, "/harbor/offer", json!({ "hospital": "m7", "fees_cents": { "99213": 357_913 } }));
    must(hospital, "/harbor/accept", json!({ "insurer": "m0" }));
    must(insurer, "/harbor/enrol", json!({ "region": "r0", "patient": "ada" }));
    must(
        hospital,
        "/harbor/submit",
        json!({ "claim": PAID, "reference": "1", "lines": [{ "procedure": "99213", "billed_cents": 432_198 }] }),
    );
    let mut diagnosed = billing(claim("void", "active"), 4321.98);
    diagnosed["diagnosis"] =
        json!([{ "sequence": 1, "diagnosisCodeableConcept": { "text": "dropsy" } }]);
    must(hospital, "/fhir/Claim", diagnosed);
    let ruled = must(hospital, "/fhir/Claim", billing(claim("ruled", "active"), 9000.0));
    let ruled = &ruled["identifier"].as_array().unwrap().last().unwrap()["value"];
    for claim in [&json!(PAID), ruled] {
        must(insurer, "/harbor/adjudicate", json!({ "claim": claim }));
        must(insurer, "/harbor/pay", json!({ "claim": claim }));
    }
    let letter =
        json!({ "op": "create", "key": "once/r0/g/letter", "value": { "text": "sealed letter" } });
    must(insurer, "/v1/commit", json!({ "writes": [letter] }));

    let reference = hospital.get("/harbor/reference?insurer=m0&patient=ada");
    let (pseudonym, requests) = (reference["reference"].as_str().unwrap(), requests());
    let stem = |path: &str| path.split('?').next().unwrap().replace("r0.ada.", "r0.a.");
    let asked = BTreeSet::from_iter(requests.iter().map(|(path, _)| stem(path)));
    let routes = SCOPES.iter().flat_map(|it| it.1.split(", "));
    assert_eq!(asked, routes.map(|it| stem(it.split_once(' ').unwrap().1)).collect());

    for (member, gateway) in &gateways {
        for scopes in ["bill", "pay", "write", "monitor", "bill pay write monitor"] {
            let token = issuer.token(*member, scopes, &[]);
            for (path, body) in &requests {
                let shown = shown(gateway, &token, path, body.as_ref(), pseudonym);
                assert!(shown.is_empty(), "{path} shows {shown:?} to {scopes} of {member:?}");
            }
            for key in ["coverage/r0/ada/m0", "coverage/r0/nobody/m0"] {
                let body = json!({ "reads": [{ "key": key, "version": "absent" }] }).to_string();
                assert_eq!(
                    gateway.call("/v1/commit", &["--oauth2-bearer", &token, "--json", &body]).0,
                    403
                );
            }
        }
    }
    let token = issuer.token(MemberId(7), "write", &[]);
    for write in refused_writes() {
        let body = json!({ "writes": [write] }).to_string();
        let mut answer = (0, String::new());
        eventually("the gateway can answer", || {
            answer = hospital.call("/v1/commit", &["--oauth2-bearer", &token, "--json", &body]);
            answer.0 < 500
        });
        assert_eq!(answer.1.parse::<Value>().unwrap()["key"], write["key"], "{answer:?}");
    }
    // A secondary claim that omits the stored primary is refused, and only a reader is told whose that is.
    let other = issuer.gateway_with(&cluster, MemberId(1), &flags);
    must(&other, "/harbor/offer", json!({ "hospital": "m7", "fees_cents": { "99213": 1 } }));
    must(hospital, "/harbor/accept", json!({ "insurer": "m1" }));
    must(&other, "/harbor/enrol", json!({ "region": "r0", "patient": "ada" }));
    let secondary = json!({
        "claim": "claim/r0/ada/m7/m1/1", "reference": "1", "place": 2, "left_cents": [1], "after": "outside",
        "lines": [{ "procedure": "99213", "billed_cents": 432_198 }],
    });
    let names_the_insurer =
        [&issuer.token(MemberId(7), "bill", &[]), &hospital.token].map(|token| {
            let flags = ["--oauth2-bearer", token, "--json", &secondary.to_string()];
            let mut answer = (0, String::new());
            eventually("the gateway can answer", || {
                answer = hospital.call("/harbor/submit", &flags);
                answer.0 < 500
            });
            answer.1.contains(" m0")
        });
    assert_eq!(names_the_insurer, [false, true]);

    let to_a_reader = requests.iter().flat_map(|(path, body)| {
        gateways
            .each_ref()
            .map(|(_, it)| shown(it, &it.token, path, body.as_ref(), pseudonym))
            .concat()
    });
    assert_eq!(BTreeSet::from_iter(to_a_reader), SECRETS.into());
}
