//! Checks a gateway against one of its OpenAPI documents.

use std::fs;

use super::TestCluster;
use super::gateway::Gateway;
use super::tools::{succeed, tool};

const SETTINGS: &str = r#"
# A feed that is not told to end never does.
parameters."query.once" = "true"

# It sends one Idempotency-Key with many bodies.
[[operations]]
include-path = "/v1/commit"
checks.positive_data_acceptance.expected-statuses = ["2xx", "401", "403", "404", "409", "422", "5xx"]

# Each listing that it begins waits 3 s for a seal.
[[operations]]
include-path = "/v1/table"
phases.fuzzing.generation.max-examples = 10
"#;

/// Returns its report.
pub fn schemathesis(
    cluster: &TestCluster,
    document: &str,
    settings: &str,
    flags: &[&str],
) -> String {
    let mut schemathesis = tool("schemathesis");
    let gateway = Gateway::start(cluster);
    fs::write(gateway.file("schemathesis.toml"), [SETTINGS, settings].concat()).unwrap();
    schemathesis.current_dir(&gateway.dir).arg("run").arg(format!("{}{document}", gateway.url));
    schemathesis.arg("--header").arg(format!("Authorization: Bearer {}", gateway.token));
    schemathesis.args(["--checks", "all", "--max-examples", "100", "--seed", "1"]).args(flags);
    schemathesis.args(["--request-timeout", "60", "--suppress-health-check", "too_slow"]);
    succeed(schemathesis.env("NO_PROXY", "*"))
}
