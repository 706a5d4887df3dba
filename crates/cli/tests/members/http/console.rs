//! The console, in a real browser.

use ledgerline_cluster::Plan;
use ledgerline_protocol::{MemberId, ShardId};
use serde_json::json;

use super::{Gateway, patiently, succeed};
use crate::common::callers::put;
use crate::common::issuer::Issuer;
use crate::common::tools::browser;
use crate::common::{TestCluster, eventually};

fn play(scene: &str, gateway: &Gateway, arguments: &[&str]) {
    let address = format!("{}/#token={}", gateway.url, gateway.token);
    succeed(
        browser("crates/cli/tests/members/http/console_faults.py")
            .args([scene, &address])
            .args(arguments),
    );
}

#[test]
fn a_hung_gateway_is_said_not_to_answer_until_it_does() {
    let cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    play("hung_gateway", &gateway, &[&gateway.process.0.id().to_string()]);
}

#[test]
fn a_proof_that_is_cut_short_is_said_not_to_be_whole() {
    let cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    let saved = patiently(|| gateway.post("/v1/commit", &put("1")));
    play("broken_proofs", &gateway, &[saved["transaction"]["proof"].as_str().unwrap()]);
}

#[test]
fn an_expired_token_brings_back_the_form_and_a_new_ones_link_signs_in() {
    let (issuer, cluster) = (Issuer::start(), TestCluster::start(&Plan::default()));
    let gateway = issuer.gateway(&cluster, MemberId(0));
    let token = |more| issuer.token(MemberId(0), "read monitor", more);
    play("expired_token", &gateway, &[&token(&["age=3700"]), &token(&[])]);
}

#[test]
fn stopped_seals_and_a_lost_quorum_are_in_view_on_a_phone() {
    let cluster = TestCluster::start(&Plan::new(2, 8));
    let gateway = Gateway::start(&cluster);
    ShardId(1).replicas().for_each(|replica| cluster.pause(replica).unwrap());
    let write = |key| json!({"op": "put", "key": key, "value": {"text": "x"}});
    let across = json!({"writes": [write("rec/r0/g/1"), write("rec/r1/g/1")]});
    eventually("it is stranded", || {
        gateway.post("/v1/commit", &across)["type"] == "urn:ledgerline:unknown"
    });
    play("stopped_seals", &gateway, &[]);
}

#[test]
fn replicas_that_lack_their_peers_are_said_to_be_cut_off_and_those_peers_are_named() {
    let cluster = TestCluster::start(&Plan::default());
    let gateway = Gateway::start(&cluster);
    ShardId(0).replicas().take(3).for_each(|replica| cluster.pause(replica).unwrap());
    play("cut_off", &gateway, &[]);
}
