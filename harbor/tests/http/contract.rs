//! Harbor's routes do what their OpenAPI document says.

use super::cluster_with_liars;
use crate::common::schemas::schemathesis;

const SETTINGS: &str = r#"
# Each run waits for a seal.
[[operations]]
include-path = "/harbor/run"
generation.max-examples = 10
"#;

/// Their schemas cannot say all that makes a request well formed, such as what a procedure is.
#[test]
fn the_routes_for_claims_take_nothing_and_give_nothing_that_their_document_rules_out() {
    let report = schemathesis(
        &cluster_with_liars(),
        "/harbor/openapi.json",
        SETTINGS,
        &["--exclude-checks", "positive_data_acceptance"],
    );
    assert!(report.contains("Tested: 15"), "{report}");
}
