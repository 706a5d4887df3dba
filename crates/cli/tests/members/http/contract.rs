//! The gateway does what its OpenAPI document and its guide say.

use std::fs;

use super::{Gateway, cluster_with_liars};
use crate::common::examples;
use crate::common::schemas::schemathesis;

#[test]
fn it_passes_every_check_of_schemathesis() {
    let flags = ["--exclude-path", "/v1/feed"];
    let report = schemathesis(&cluster_with_liars(), "/openapi.json", "", &flags);
    assert!(report.contains("Tested: 16"), "{report}");
}

/// Each feed waits 3 s for a seal, so it is checked beside the other routes, and not after them.
#[test]
fn so_does_its_feed() {
    let flags = ["--include-path", "/v1/feed"];
    let report = schemathesis(&cluster_with_liars(), "/openapi.json", "", &flags);
    assert!(report.contains("Tested: 1\n"), "{report}");
}

#[test]
fn the_guide_prints_what_it_shows_and_leaves_no_secret_in_the_log_or_the_metrics() {
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    let variables = [("URL", &*gateway.url), ("TOKEN", &*gateway.token)];
    let pages = ["docs/build/http.md", "crates/cli/tests/members/pages/more-http.md"];
    examples::check_in_turn(&pages, gateway.dir.path(), &variables);

    gateway.get("/ward-3/is-no-route");
    gateway.post("/v1/commit", &serde_json::json!({"ward-3": "Ada"}));
    let (_, metrics) = gateway.call("/metrics", &["--oauth2-bearer", &gateway.token]);
    let log = fs::read_to_string(gateway.file("log")).unwrap();
    let access_log = fs::read_to_string(gateway.file("access.log")).unwrap();
    for record in [log, access_log, metrics] {
        assert!(record.contains("/v1/commit"), "{record}");
        for secret in ["ward-", "Ada", "acct/", "invoice", &gateway.token] {
            assert!(!record.contains(secret), "{secret} is in:\n{record}");
        }
    }
}
