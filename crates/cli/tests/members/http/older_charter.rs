//! A gateway that starts from a charter file which a later change has left behind.

use std::fs;

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{MemberId, MemberTerms, SecretKey};
use serde_json::json;

use super::*;
use crate::common::changes::{add_findings, amend, commit_ahead};
use crate::common::eventually;

/// It has asked the replicas nothing yet, not even whether they are ready.
fn just_started(cluster: &TestCluster) -> Gateway {
    cluster.set_charter_file_back();
    let mut gateway = Gateway::launch(cluster, MemberId(0), &[]);
    gateway.token = fs::read_to_string(gateway.file("gateway.token")).unwrap().trim().into();
    gateway
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_first_answer_goes_by_the_newest_charter() {
    let (cluster, key) = (TestCluster::start(&Plan::default()), SecretKey::from_seed([1; 32]));
    let chain = amend(&cluster, |terms| {
        add_findings(terms);
        let (name, role) = ("newcomer".into(), "hospital".into());
        terms.members.push(MemberTerms { name, role, key: key.public() });
    })
    .await;
    let newcomer = Client::connect(chain, &key).await.unwrap();
    let put = |transaction: Transaction| async move {
        transaction.put("finding/1", "value");
        Ok::<_, Error>(())
    };
    let saved = crate::common::patiently(|| newcomer.transact(put)).await.unwrap();

    let exhibit = json!({ "proof": Base64::of(&*saved.expect_commit().proof) });
    let verdict = patiently(|| just_started(&cluster).post("/v1/verify", &exhibit));
    assert_eq!(verdict["valid"], true, "{verdict}");
    let item = patiently(|| just_started(&cluster).get("/v1/get?key=finding/1"));
    assert_eq!(item["key"], "finding/1", "{item}");
    assert_eq!(ledgerline_client::read_charter(cluster.charter_path()).unwrap().version(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_gives_the_role_that_is_in_force() {
    let cluster = TestCluster::start(&Plan::default());
    commit_ahead(&cluster, 3_600, |terms| terms.members[0].role = "auditor".into()).await;
    let gateway = Gateway::start(&cluster);
    eventually("it has the link", || gateway.get("/v1/status")["pending_change"].is_object());
    assert_eq!(gateway.get("/v1/status")["role"], "insurer");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_frozen_or_replaced_is_told_so_and_its_successor_can_fetch_the_change() {
    let desk = crate::common::shell::Desk::new(&Plan::default());
    let (cluster, founding) = (&desk.cluster, desk.cluster.charter().to_toml());
    let gateway = Gateway::of(cluster, MemberId(7), &[]);
    let is_unready_as = |why: &str| {
        let (status, body) = gateway.call("/readyz", &[]);
        status == 503 && body.contains(why)
    };
    let old = "--charter own.toml --key cluster/keys/m7.key";
    desk.write("own.toml", &founding);
    desk.said(&format!("freeze {old}"));
    eventually("the probe says so", || is_unready_as("key is frozen"));
    desk.fails(&format!("charter fetch {old}"), 0, "key is frozen");

    desk.said("keygen new.key");
    let key = ledgerline_client::read_key(desk.file("new.key")).unwrap();
    amend(cluster, |terms| terms.members[7].key = key.public()).await;
    const REPLACED: &str = "the key is not in the charter";
    eventually("the probe says so", || is_unready_as(REPLACED));
    assert!(gateway.get("/v1/status").to_string().contains(REPLACED));
    desk.fails(&format!("status --patience 10s {old}"), 6, REPLACED);
    desk.fails(&format!("charter fetch {old}"), 1, REPLACED);
    assert!(desk.said("charter fetch --charter own.toml --key new.key").starts_with("Version 2"));
    desk.said("status --charter own.toml --key new.key --patience 10s");
}
