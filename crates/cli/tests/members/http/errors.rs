//! Who is let in, and what callers are told when things go wrong.

use std::fs;
use std::time::SystemTime;

use ledgerline_cluster::Plan;
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{ConsortiumId, Digest, Header, MemberId, ShardId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Gateway, patiently};
use crate::common::{TestCluster, eventually, replica};

#[test]
fn nothing_about_the_data_is_served_without_the_token_and_replicas_cannot_be_controlled() {
    let cluster = TestCluster::start(&Plan::default());
    let mut gateway = Gateway::start(&cluster);
    let document = gateway.get("/openapi.json");
    let mut routes = vec![("/harbor/history".to_owned(), "GET".to_owned())];
    for (path, methods) in document["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys();
        routes.extend(methods.map(|method| (path.clone(), method.to_uppercase())));
    }
    routes.retain(|(path, _)| path != "/healthz" && path != "/readyz");
    assert_eq!(routes.len(), 15);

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

#[test]
fn an_unknown_outcome_can_be_asked_for_later_and_an_unavailable_commit_has_no_effect() {
    let mut cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    let shard = || gateway.get("/v1/status")["shards"][0].clone();
    let put = |id: &str| {
        let write = json!({"op": "put", "key": format!("rec/r0/g/{id}"), "value": {"text": "x"}});
        gateway.post("/v1/commit", &json!({"writes": [write]}))
    };
    let exists = |id: &str| {
        let item = patiently(|| gateway.get(&format!("/v1/get?key=rec/r0/g/{id}")));
        item["version"].as_str().unwrap() != "absent"
    };
    eventually("every replica serves", || shard()["spare_faults"] == 1);

    // Their connections stay open, so the commit is sent, and never answered.
    cluster.replicas().into_iter().for_each(|replica| cluster.pause(replica).unwrap());
    let unknown = put("doubtful");
    assert_eq!(
        (&unknown["type"], &unknown["status"]),
        (&json!("urn:ledgerline:unknown"), &json!(504))
    );
    cluster.replicas().into_iter().for_each(|replica| cluster.resume(replica).unwrap());
    let mut committed = None;
    eventually("the outcome is known", || {
        let outcome = gateway.post("/v1/outcome", &json!({"header": unknown["header"]}));
        committed = outcome["committed"].as_bool();
        committed.is_some()
    });
    assert_eq!(Some(exists("doubtful")), committed);

    cluster.kill(replica(0, 0)).unwrap();
    eventually("the shard has no fault to spare", || shard()["spare_faults"] == 0);
    assert_eq!(shard()["replicas"][0]["state"], "down");
    cluster.kill_all().unwrap();
    eventually("the gateway is not ready", || gateway.call("/readyz", &[]).0 == 503);
    assert_eq!((&shard()["has_quorum"], &shard()["spare_faults"]), (&json!(false), &json!(null)));
    assert_eq!(gateway.call("/healthz", &[]).0, 200);
    eventually("it refuses to send", || put("probe")["type"] == "urn:ledgerline:unavailable");
    assert_eq!(put("refused")["status"], 503);

    cluster.start(crate::common::BINARY).unwrap();
    eventually("the gateway is ready again", || gateway.call("/readyz", &[]).0 == 200);
    assert!(!exists("refused"));
}

/// The shard that answers first may be the last to get a link, under which others have committed.
#[test]
fn a_header_of_a_charter_that_cannot_be_fetched_yet_is_unknown_and_not_a_strangers() {
    let cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    let problem_with = |consortium| {
        let (ts, parts) = (SystemTime::now().into(), vec![(ShardId(0), Digest::default())]);
        let header = Header::new((consortium, 2), MemberId(0), ts, parts, Digest::default());
        gateway.post("/v1/outcome", &json!({"header": Base64::of(&header)}))["type"].clone()
    };
    let ours = cluster.charter().consortium();
    assert_eq!(problem_with(ours), "urn:ledgerline:unknown");
    assert_eq!(problem_with(ConsortiumId(ours.0.map(|byte| !byte))), "urn:ledgerline:not-found");
}
