//! Liars as real processes, that hold real keys and attack on the wire.

use ledgerline_cluster::Plan;

use crate::common::load::Load;
use crate::common::{TestCluster, ledgerline, replica};

/// The simulator runs every kind. Here, the one that is all of them, and the one that makes most up.
#[tokio::test(flavor = "multi_thread")]
async fn with_a_liar_in_every_shard_transactions_are_saved_and_a_wiped_replica_is_rebuilt() {
    let plan =
        Plan::new(2, 6).with_liars(|shard| ["forge", "restless"][usize::from(shard.0)].into());
    let mut cluster = TestCluster::start(&plan);
    let load = Load::start(&cluster, 100).await;
    load.wait_for_more(200);
    let audited = load.audit(&cluster).await;

    let wiped = replica(0, 3);
    cluster.kill(wiped).unwrap();
    std::fs::remove_dir_all(cluster.data_dir(wiped)).unwrap();
    cluster.restart(wiped).unwrap();
    cluster.wait_ready().unwrap();
    audited.assert_held_by(&cluster, wiped);
    assert_eq!(cluster.dead(), [], "no replica has crashed, and no liar");
}

#[test]
fn the_command_is_hidden_and_names_its_kinds_when_given_another() {
    assert!(!String::from_utf8_lossy(&ledgerline(["--help"]).stdout).contains("liar"));
    let refused = ledgerline(["liar", "--kind", "honest"]);
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("root-per-vote"));
}
