//! The alert rules and the dashboard, against promtool and a real Prometheus.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use ledgerline_cluster::Plan;
use ledgerline_protocol::MemberId;
use serde_json::{Value, json};

use super::{Gateway, Running, repository, succeed};
use crate::common::issuer::Issuer;
use crate::common::tools::install;
use crate::common::{TestCluster, eventually, replica};

fn shipped(name: &str) -> PathBuf {
    repository().join("deploy/monitoring").join(name)
}

fn read(name: &str) -> String {
    fs::read_to_string(shipped(name)).unwrap()
}

#[test]
fn promtool_passes_the_rules_and_each_has_a_case_and_a_runbook() {
    for words in [
        "check rules --lint-fatal alerts.yml",
        "test rules tests.yml",
        "check config --syntax-only prometheus.yml",
    ] {
        let mut promtool = Command::new(install("prometheus").join("bin/promtool"));
        succeed(promtool.args(words.split(' ')).current_dir(shipped("")));
    }

    let runbooks = fs::read_to_string(repository().join("docs/operate/alerts.md")).unwrap();
    for rule in read("alerts.yml").split("- alert: ").skip(1) {
        let name = rule.lines().next().unwrap();
        assert!(read("tests.yml").contains(&format!("alertname=\"{name}\"")), "{name}");
        let runbook = runbooks.split("\n## ").find(|it| it.contains(&format!("`{name}`")));
        let anchor = runbook.expect(name).lines().next().unwrap().to_lowercase().replace(' ', "-");
        assert!(rule.contains(&format!("/docs/operate/alerts.md#{anchor}\n")), "{name}");
    }
}

struct Prometheus {
    address: String,
    _process: Running,
}

impl Prometheus {
    /// With the example of a configuration, changed only in its addresses, secrets and pace.
    fn start(issuer: &Issuer, gateway: &Gateway, monitor: &str) -> Prometheus {
        let trust = format!("tls_config: {{ ca_file: {} }}", issuer.file("ca.crt"));
        let settings = read("prometheus.yml")
            .replace("interval: 15s", "interval: 3s")
            .replace("[alerts.yml]", &format!("[{}]", shipped("alerts.yml").display()))
            .replace("127.0.0.1:9464", monitor)
            .replace("gateway.example.org:7600", gateway.url.trim_start_matches("https://"))
            .replace("https://login.example.org/harbor", &issuer.url())
            .replace("    oauth2:", &format!("    {trust}\n    oauth2:\n      {trust}"));
        fs::write(gateway.file("prometheus.yml"), settings).unwrap();
        fs::write(gateway.file("client-secret"), "secret").unwrap();

        let log = gateway.file("prometheus.log");
        let mut command = Command::new(install("prometheus").join("bin/prometheus"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.args(["--web.listen-address=127.0.0.1:0", "--log.format=json"]);
        command.current_dir(&gateway.dir).stderr(File::create(&log).unwrap());
        let _process = Running::start(&mut command);
        let address = announced(|| fs::read_to_string(&log).unwrap(), "Listening on");
        Prometheus { address, _process }
    }

    fn has_data(&self, query: &str) -> bool {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--data-urlencode", &format!("query={query}")]);
        let answer = succeed(curl.arg(format!("http://{}/api/v1/query", self.address)));
        // Until it is ready, it answers in plain text.
        let answer: Value = serde_json::from_str(&answer).unwrap_or_default();
        assert_ne!(answer["status"], "error", "{query}: {answer}");
        !answer["data"]["result"][0].is_null()
    }
}

/// The address in the line of a JSON log that has these words.
fn announced(log: impl Fn() -> String, words: &str) -> String {
    let address = || {
        let line: Value = log().lines().find(|line| line.contains(words))?.parse().ok()?;
        line["address"].as_str().map(String::from)
    };
    eventually(words, || address().is_some());
    address().unwrap()
}

/// Each metric that the rules name, with its matchers. A gateway has a series for a result only once
/// that has happened, so those are held against the OpenAPI document's list of errors instead.
fn selectors(rules: &str, gateway: &Gateway) -> Vec<String> {
    let document = gateway.get("/openapi.json");
    let errors = document["components"]["schemas"]["Problem"]["properties"]["type"]["enum"].clone();
    let selector = |(start, _)| {
        let rest: &str = &rules[start..];
        let name = rest.split(|it: char| it != '_' && !it.is_alphanumeric()).next().unwrap();
        let matchers = rest[name.len()..].strip_prefix('{').map(|it| it.split_once('}').unwrap().0);
        let (results, others): (Vec<_>, Vec<_>) =
            matchers.unwrap_or_default().split(", ").partition(|it| it.starts_with("result="));
        for result in results.iter().flat_map(|it| it.split('"').nth(1).unwrap().split('|')) {
            let uri = json!(format!("urn:ledgerline:{result}"));
            assert!(errors.as_array().unwrap().contains(&uri), "no error is called {result}");
        }
        format!("{name}{{{}}}", others.join(", "))
    };
    rules.match_indices("ledgerline_").chain(rules.match_indices("up{")).map(selector).collect()
}

fn panel_queries() -> Vec<String> {
    let filled = read("dashboard.json").replace("$__rate_interval", "1m");
    let dashboard: Value =
        filled.replace("$gateway", ".*").replace("$replica", ".*").parse().unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    targets.map(|target| target["expr"].as_str().unwrap().into()).collect()
}

#[test]
fn every_series_that_a_rule_or_a_panel_names_is_scraped_and_an_outage_is_noticed() {
    let (issuer, mut cluster) = (Issuer::start(), TestCluster::start(&Plan::default()));
    let watched = replica(0, 0);
    let words = ["replica", "--monitor", "127.0.0.1:0", "--log-format", "json"];
    cluster.set_subcommand(watched, words.map(String::from).into());
    cluster.restart(watched).unwrap();
    let monitor = announced(|| cluster.log(watched), "serving metrics");
    let gateway = issuer.gateway(&cluster, MemberId(0));
    let prometheus = Prometheus::start(&issuer, &gateway, &monitor);

    gateway.get("/v1/snapshot");
    let (panels, selectors) = (panel_queries(), selectors(&read("alerts.yml"), &gateway));
    assert!(!panels.is_empty() && !selectors.is_empty());
    for query in [panels, selectors].concat() {
        eventually(&format!("there is data for {query}"), || prometheus.has_data(&query));
    }

    eventually("no alert is pending", || !prometheus.has_data("ALERTS"));
    cluster.kill_together(&[watched, replica(0, 1)]).unwrap();
    for name in ["LedgerlineReplicaDown", "LedgerlineShardAtRisk"] {
        eventually(name, || prometheus.has_data(&format!("ALERTS{{alertname=\"{name}\"}}")));
    }
}
