//! A hospital and an insurer, each at its own gateway.

use std::fs;

use ledgerline_protocol::MemberId;
use serde_json::json;

use super::{Gateway, cluster_with_liars, repository, succeed, tool};
use crate::common::{TestCluster, examples};

fn start() -> (TestCluster, Gateway, Gateway) {
    let cluster = cluster_with_liars();
    let directory = cluster.dir().join("directory.json");
    let listed = json!({
        "members": { "Organization/1": "m7", "Organization/2": "m0" },
        "patients": {
            "Patient/1": { "region": "r0", "id": "ada" },
            "urn:mrn|2": { "region": "r1", "id": "b".repeat(60) },
        },
    });
    fs::write(&directory, listed.to_string()).unwrap();
    let hospital =
        Gateway::of(&cluster, MemberId(7), &["--directory", directory.to_str().unwrap()]);
    let insurer = Gateway::start(&cluster);
    (cluster, hospital, insurer)
}

fn variables<'a>(hospital: &'a Gateway, insurer: &'a Gateway) -> [(&'static str, &'a str); 4] {
    [
        ("HOSPITAL_URL", &hospital.url),
        ("HOSPITAL_TOKEN", &hospital.token),
        ("INSURER_URL", &insurer.url),
        ("INSURER_TOKEN", &insurer.token),
    ]
}

#[test]
fn the_guide_to_the_typed_routes_prints_what_it_shows() {
    let (_cluster, hospital, insurer) = start();
    let pages = ["harbor/docs/http.md", "harbor/tests/pages/more-claims-over-http.md"];
    examples::check_in_turn(&pages, hospital.dir.path(), &variables(&hospital, &insurer));
}

#[test]
fn stock_fhir_clients_submit_correct_cancel_read_and_search() {
    let (_cluster, hospital, insurer) = start();
    let mut python = tool("python");
    python.arg(repository().join("harbor/tests/http/fhir_clients.py"));
    succeed(python.envs(variables(&hospital, &insurer)).env("NO_PROXY", "*"));
    let log = fs::read_to_string(hospital.file("log")).unwrap();
    assert!(log.contains("/fhir/Claim/{id}") && !log.contains("r0.ada"), "{log}");
}

#[test]
fn no_route_for_claims_is_served_without_the_token() {
    let (_cluster, hospital, _) = start();
    let document = hospital.get("/harbor/openapi.json");
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 15);
    let typed =
        paths.iter().map(|(path, it)| (&**path, if it["get"].is_null() { "POST" } else { "GET" }));
    let reads = ["/fhir/Claim", "/fhir/Claim/1", "/fhir/ClaimResponse", "/fhir/ClaimResponse/1"];
    let writes = ["/fhir", "/fhir/Claim", "/fhir/Claim/$submit"];
    for (path, method) in
        typed.chain(reads.map(|it| (it, "GET"))).chain(writes.map(|it| (it, "POST")))
    {
        assert_eq!(hospital.call(path, &["-X", method]).0, 401, "{path}");
    }
}
