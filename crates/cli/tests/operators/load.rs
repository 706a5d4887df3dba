//! An operator can see which keys are contended and who is busy, and a member how loaded and how full a shard is.

use std::process::Command;

use futures::future::join_all;
use ledgerline_client::{Error, Transaction};
use ledgerline_cluster::Plan;
use serde_json::Value;

use crate::common::calls::{put, run, until};
use crate::common::tools::succeed;
use crate::common::watched::{create, get, start_peers, start_watched};
use crate::common::{PATIENCE, replica};

/// A key may hold any of these.
const HOT: &str = r#"rec/r0/g/"}<b>\"#;

#[tokio::test(flavor = "multi_thread")]
async fn the_monitor_lists_the_contended_key_and_the_busiest_member_and_status_shows_the_load() {
    let (mut cluster, watched) = (create(&Plan::new(1, 8)), replica(0, 0));
    let address = start_watched(&mut cluster, watched);
    start_peers(&mut cluster, watched);
    let clients = join_all([0, 1, 2, 3].map(|member| cluster.client(member))).await;
    let update = |transaction: Transaction| async move {
        transaction.get_many(["rec/r0/g/!quiet", HOT]).await?;
        transaction.put(HOT, "");
        Ok::<_, Error>(())
    };
    let work = async || {
        put(&clients[3], "rec/r0/g/large", &"x".repeat(20_000)).await;
        join_all(clients.iter().map(|it| run(it, update)))
            .await
            .into_iter()
            .for_each(|it| drop(it.unwrap()));
    };

    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", &format!("http://{address}/top")]);
    let top = until("the monitor lists a key and a member", async || {
        work().await;
        let top: Value = serde_json::from_str(&succeed(&mut curl)).unwrap();
        let is_listed = top["keys"][0]["conflicts"].as_u64() > Some(5)
            && top["members"][0]["committed_bytes"].as_u64() > Some(20_000);
        is_listed.then_some(top)
    })
    .await;
    assert_eq!((&top["keys"][0]["key"], &top["members"][0]["member"]), (&HOT.into(), &"m3".into()));
    assert!(!top.to_string().contains("quiet"), "{top}");
    assert_eq!(get(&address, "/top").0, 403, "it was asked for under another name");
    assert!(!get(&address, "/metrics").1.contains("rec/"));

    let load = async || clients[0].status(PATIENCE).await.shards[0].load().unwrap();
    until("status shows a load", async || {
        work().await;
        Some(load().await).filter(|it| it.parts_per_s > 0 && it.room_bytes > 0)
    })
    .await;
    until("status shows none", async || (load().await.parts_per_s == 0).then_some(())).await;
}
