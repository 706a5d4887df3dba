//! Tokens, scopes and the access log, on Harbor's routes and the database's together.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use ledgerline_protocol::MemberId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Gateway, patiently};
use crate::common::issuer::Issuer;
use crate::common::{TestCluster, examples};
use crate::exchange::harbor_plan;

const INSURER: MemberId = MemberId(0);
const HOSPITAL: MemberId = MemberId(7);

fn start() -> (TestCluster, Issuer, Gateway) {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&harbor_plan(1, 8)));
    let gateway = issuer.gateway(&cluster, INSURER);
    (cluster, issuer, gateway)
}

/// Stated apart from the code. The test sees to it that no route in the OpenAPI documents is left out.
pub const SCOPES: [(&str, &str); 5] = [
    (
        "read",
        "GET /v1/get, POST /v1/get-many, POST /v1/scan, POST /v1/list, GET /v1/snapshot, \
         POST /v1/table, \
         POST /v1/outcome, POST /v1/receipt, GET /v1/provenance, POST /v1/verify, GET /v1/feed, \
         GET /harbor/story, GET /harbor/claims, GET /harbor/history, GET /fhir/Claim?no=1, \
         GET /fhir/ClaimResponse?no=1, GET /fhir/Claim/r0.a.m7.m0.1, \
         GET /fhir/ClaimResponse/r0.a.m7.m0.1",
    ),
    (
        "bill",
        "POST /harbor/accept, POST /harbor/submit, POST /harbor/correct, POST /harbor/void, GET /harbor/reference, \
         POST /fhir, POST /fhir/, POST /fhir/Claim, POST /fhir/Claim/$submit, \
         POST /fhir/Claim/%24submit",
    ),
    (
        "pay",
        "POST /harbor/offer, POST /harbor/enrol, POST /harbor/adjudicate, POST /harbor/reverse, \
         POST /harbor/pay, POST /harbor/coordinate, POST /harbor/refund, POST /harbor/run",
    ),
    ("write", "POST /v1/commit"),
    ("monitor", "GET /v1/status, GET /v1/activity, GET /metrics"),
];

#[test]
fn each_route_takes_its_own_scope_and_no_other() {
    let (_cluster, issuer, gateway) = start();
    for (scope, routes) in SCOPES {
        let others = SCOPES.map(|(other, _)| other).join(" ").replace(scope, "");
        let [only, all_but] = [scope, &others].map(|scopes| issuer.token(INSURER, scopes, &[]));
        for (method, path) in routes.split(", ").map(|route| route.split_once(' ').unwrap()) {
            let call = |token| gateway.call(path, &["-i", "-X", method, "--oauth2-bearer", token]);
            let (status, answer) = call(&all_but);
            let challenge = format!(r#"error="insufficient_scope", scope="ledgerline.{scope}""#);
            assert!(status == 403 && answer.contains(&challenge), "{path}: {answer}");
            let (status, answer) = call(&only);
            assert!(![401, 403, 405].contains(&status), "{path}: {answer}");
        }
    }

    for document in ["/openapi.json", "/harbor/openapi.json"].map(|path| gateway.get(path)) {
        let paths = document["paths"].as_object().unwrap();
        for (path, methods) in paths.iter().filter(|(path, _)| !path.ends_with('z')) {
            for (method, operation) in methods.as_object().unwrap() {
                let route = format!("{} {path}", method.to_uppercase());
                let listed = SCOPES.iter().find(|it| it.1.split(", ").any(|it| it == route));
                let scope = format!("ledgerline.{}", listed.expect(&route).0);
                assert_eq!(operation["security"], json!([{"token": [scope]}]));
            }
        }
    }
}

#[test]
fn it_speaks_only_tls_and_says_so_in_its_links() {
    let (_cluster, _issuer, gateway) = start();
    for version in [&["--tlsv1.2", "--tls-max", "1.2"][..], &["--tlsv1.3"]] {
        assert_eq!(gateway.call("/healthz", version).0, 200);
    }
    let address = gateway.url.strip_prefix("https://").unwrap();
    let mut plain = Command::new("curl");
    plain.args(["--silent", "--noproxy", "*", &format!("http://{address}/healthz")]);
    assert!(!plain.output().unwrap().status.success());

    let mut stalled = TcpStream::connect(address).unwrap();
    stalled.write_all(&[0x16, 3, 1]).unwrap();
    let found = patiently(|| gateway.get("/fhir/Claim"));
    assert!(found["link"][0]["url"].as_str().unwrap().starts_with(&gateway.url), "{found}");
}

#[test]
fn the_guide_prints_what_it_shows_and_no_log_names_a_patient() {
    let (cluster, issuer, insurer) = start();
    let offer = json!({"hospital": "m7", "fees_cents": {"73721": 120_000}});
    patiently(|| insurer.post("/harbor/offer", &offer));
    patiently(|| insurer.post("/harbor/enrol", &json!({"region": "r0", "patient": "lovelace"})));
    let hospital = issuer.gateway(&cluster, HOSPITAL);
    patiently(|| hospital.post("/harbor/accept", &json!({"insurer": "m0"})));

    let (url, authority) = (issuer.url(), issuer.file("ca.crt"));
    let variables = [
        ("URL", &*hospital.url),
        ("ISSUER", &url),
        ("CURL_CA_BUNDLE", &authority),
        ("no_proxy", "*"),
    ];
    examples::check("docs/build/access.md", hospital.dir.path(), &variables);

    hospital.get("/fhir/Claim/r0.lovelace.m7.m0.1");
    hospital.post("/harbor/submit", &json!({"lovelace": 1}));
    hospital.call("/v1/get?key=lovelace", &["--oauth2-bearer", "lovelace"]);
    hospital.call("/v1/get", &["-X", "lovelace"]);
    for name in ["access.log", "log"] {
        let log = fs::read_to_string(hospital.file(name)).unwrap();
        assert!(log.contains("/fhir/Claim/{id}"), "{log}");
        for secret in ["lovelace", "claim/r0", "billed", "eyJ"] {
            assert!(!log.contains(secret), "{secret} is in:\n{log}");
        }
    }
}

#[test]
fn nothing_about_the_data_is_served_without_the_token_and_replicas_cannot_be_controlled() {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let mut gateway = Gateway::start(&cluster);
    let document = gateway.get("/openapi.json");
    let mut routes = vec![("/harbor/history".to_owned(), "GET".to_owned())];
    for (path, methods) in document["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys();
        routes.extend(methods.map(|method| (path.clone(), method.to_uppercase())));
    }
    routes.retain(|(path, _)| path != "/healthz" && path != "/readyz");
    assert_eq!(routes.len(), 16);

    let token = &gateway.token;
    let wrong = ["".into(), "Bearer ".into(), format!("Bearer {token}0"), format!("Basic {token}")];
    for ((path, method), wrong) in routes.iter().flat_map(|it| wrong.iter().map(move |w| (it, w))) {
        let header = format!("Authorization: {wrong}");
        assert_eq!(gateway.call(path, &["-X", method, "-H", &header]).0, 401, "{path} {header}");
    }

    let order = json!({"replica": "s0-0", "action": "kill"});
    assert_eq!(gateway.post("/playground/replica", &order)["status"], 404);

    let huge = gateway.file("huge");
    fs::write(&huge, vec![b' '; 17 << 20]).unwrap();
    let answer = gateway.json("/v1/commit", &["--json", &format!("@{}", huge.display())]);
    assert_eq!(answer["type"], "urn:ledgerline:too-large");
    // It has 4 MB, and would take a hundred times that once it was parsed.
    fs::write(&huge, format!(r#"{{"writes":[{}0]}}"#, r#"{"a":0},"#.repeat(500_000))).unwrap();
    let answer = gateway.json("/v1/commit", &["--json", &format!("@{}", huge.display())]);
    assert_eq!(answer["type"], "urn:ledgerline:too-large");

    kill_process(Pid::from_child(&gateway.process.0), Signal::TERM).unwrap();
    assert!(gateway.process.0.wait().unwrap().success());
}
