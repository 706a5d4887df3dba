//! The gateway does what its OpenAPI document and its guide say.

use std::fs;

use super::{Gateway, cluster_with_liars, succeed, tool};
use crate::common::examples;

const SETTINGS: &str = r#"
# A feed that is not told to end never does.
parameters."query.once" = "true"

# It sends one Idempotency-Key with many bodies.
[[operations]]
include-path = "/v1/commit"
checks.positive_data_acceptance.expected-statuses = ["2xx", "401", "403", "404", "409", "422", "5xx"]

# Each run waits for a seal.
[[operations]]
include-path = "/harbor/run"
generation.max-examples = 10
"#;

/// Returns its report.
fn schemathesis(document: &str, flags: &[&str]) -> String {
    let mut schemathesis = tool("schemathesis");
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    fs::write(gateway.file("schemathesis.toml"), SETTINGS).unwrap();
    schemathesis.current_dir(&gateway.dir).arg("run").arg(format!("{}{document}", gateway.url));
    schemathesis.arg("--header").arg(format!("Authorization: Bearer {}", gateway.token));
    schemathesis.args(["--checks", "all", "--max-examples", "100", "--seed", "1"]).args(flags);
    schemathesis.args(["--request-timeout", "60", "--suppress-health-check", "too_slow"]);
    succeed(schemathesis.env("NO_PROXY", "*"))
}

#[test]
fn it_passes_every_check_of_schemathesis() {
    let report = schemathesis("/openapi.json", &[]);
    assert!(report.contains("Tested: 16"), "{report}");
}

/// Their schemas cannot say all that makes a request well formed, such as what a procedure is.
#[test]
fn the_routes_for_claims_take_nothing_and_give_nothing_that_their_document_rules_out() {
    let report =
        schemathesis("/harbor/openapi.json", &["--exclude-checks", "positive_data_acceptance"]);
    assert!(report.contains("Tested: 15"), "{report}");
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
