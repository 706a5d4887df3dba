//! A gateway that starts from a charter file which a later change has left behind.

use std::fs;

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_gateway::json::Base64;
use ledgerline_protocol::{MemberId, MemberTerms, SecretKey};
use serde_json::json;

use super::*;
use crate::common::changes::{add_findings, amend};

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
