//! Tokens, scopes and the access log, on Harbor's routes and the database's together.

use ledgerline_protocol::MemberId;
use serde_json::json;

use super::Gateway;
use crate::common::TestCluster;
use crate::common::issuer::Issuer;
use crate::exchange::harbor_plan;

const INSURER: MemberId = MemberId(0);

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
