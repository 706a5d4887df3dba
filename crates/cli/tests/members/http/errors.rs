//! Who is let in, and what callers are told when things go wrong.

use std::time::SystemTime;

use ledgerline_cluster::Plan;
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{ConsortiumId, Digest, Header, MemberId, ShardId};
use serde_json::json;

use super::{Gateway, patiently};
use crate::common::{TestCluster, eventually, replica};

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
