//! The gateway does what its OpenAPI document and its guide say.

use std::fs;
use std::process::Command;

use crate::common::PATIENCE;
use crate::{Gateway, cluster_with_liars, repository, succeed, tool};

#[test]
fn it_passes_every_check_of_schemathesis() {
    let mut schemathesis = tool("schemathesis");
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    // A feed that is not told to end never does.
    fs::write(gateway.file("schemathesis.toml"), "[parameters]\n\"query.once\" = \"true\"")
        .unwrap();
    schemathesis.current_dir(&gateway.dir).arg("run").arg(format!("{}/openapi.json", gateway.url));
    schemathesis.arg("--header").arg(format!("Authorization: Bearer {}", gateway.token));
    schemathesis.args(["--checks", "all", "--max-examples", "100", "--seed", "1"]);
    schemathesis.args(["--request-timeout", "60", "--suppress-health-check", "too_slow"]);
    let report = succeed(schemathesis.env("NO_PROXY", "*"));
    assert!(report.contains("Tested: 15"), "{report}");
}

/// The commands in a page's `console` blocks, and what they are shown to print.
fn examples(page: &str) -> (String, String) {
    let blocks = page.split("```console\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let (mut script, mut printed) = (String::new(), String::new());
    for line in blocks.flat_map(|block| block.split_inclusive('\n')) {
        match line.strip_prefix("$ ").or(line.strip_prefix("> ")) {
            Some(command) => script += command,
            None => printed += line,
        }
    }
    (script, printed)
}

#[test]
fn the_guide_prints_what_it_shows_and_leaves_no_secret_in_the_log_or_the_metrics() {
    let cluster = cluster_with_liars();
    let gateway = Gateway::start(&cluster);
    let (script, shown) = examples(&fs::read_to_string(repository().join("docs/http.md")).unwrap());
    assert!(shown.lines().count() > 20);
    let mut shell = Command::new("timeout");
    shell.arg(PATIENCE.as_secs().to_string()).args(["bash", "-eu", "-c", &script]);
    shell.current_dir(&gateway.dir).env("URL", &gateway.url).env("TOKEN", &gateway.token);
    assert_eq!(succeed(shell.env("NO_PROXY", "*")), shown);

    gateway.get("/ward-3/is-no-route");
    gateway.post("/v1/commit", &serde_json::json!({"ward-3": "Ada"}));
    let (_, metrics) = gateway.call("/metrics", &["--oauth2-bearer", &gateway.token]);
    let log = fs::read_to_string(gateway.file("log")).unwrap();
    for record in [log, metrics] {
        assert!(record.contains("/v1/commit"), "{record}");
        for secret in ["ward-", "Ada", "acct/", "invoice", &gateway.token] {
            assert!(!record.contains(secret), "{secret} is in:\n{record}");
        }
    }
}
