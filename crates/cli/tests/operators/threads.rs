//! Replicas whose stages run side by side. Left to themselves, they do so only when busy and with three processors.

use std::collections::BTreeSet;
use std::fs;

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::ReplicaId;
use tokio::task::JoinSet;

use crate::common::load::Load;
use crate::common::{BINARY, TestCluster, changes, eventually, patiently, replica};

const VALUE_BYTES: usize = 1_000;

fn threads_of(cluster: &TestCluster, replica: ReplicaId) -> BTreeSet<String> {
    let tasks = fs::read_dir(format!("/proc/{}/task", cluster.pid(replica).unwrap())).unwrap();
    let name = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
    tasks.flatten().filter_map(name).map(|name| name.trim_end().into()).collect()
}

/// The log's, the front's, and two for members.
fn wait_for_threads(cluster: &TestCluster) {
    let stages = ["log", "intake-0", "intake-1", "intake-2"].map(String::from).into();
    for replica in cluster.replicas() {
        eventually("it has its threads", || threads_of(cluster, replica).is_superset(&stages));
    }
}

fn start_threaded(plan: &Plan) -> TestCluster {
    let mut cluster = TestCluster::create(plan);
    for replica in cluster.replicas() {
        cluster
            .set_subcommand(replica, ["replica", "--test-always-threaded"].map(Into::into).into());
    }
    let cluster = cluster.serving();
    wait_for_threads(&cluster);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_saved_is_lost_through_an_amendment_a_kill_of_all_and_the_loss_of_a_disk() {
    let mut cluster = start_threaded(&Plan::new(2, 8));
    let load = Load::start(&cluster, VALUE_BYTES).await;
    load.wait_for_more(50);

    // The threads end, and begin again under the new charter.
    let chain = changes::amend(&cluster, |_| {}).await;
    cluster.follow(chain);
    load.wait_for_more(50);

    cluster.kill_all().unwrap();
    fs::remove_dir_all(cluster.data_dir(replica(1, 2))).unwrap();
    cluster.start(BINARY).unwrap();
    cluster.wait_until_sealed();
    load.wait_for_more(50);
    wait_for_threads(&cluster);

    let audited = load.audit(&cluster).await;
    cluster.replicas().into_iter().for_each(|replica| audited.assert_held_by(&cluster, replica));
}

const TALLY: &str = "rec/r0/threads/tally";

/// Makes the tally a byte longer, and says how long it was.
async fn count(client: &Client) -> usize {
    let lengthen = |transaction: Transaction| async move {
        let before = transaction.get(TALLY).await?.map_or(0, |it| it.len());
        transaction.put(TALLY, vec![0; before + 1]);
        Ok::<_, Error>(before)
    };
    patiently(|| client.transact(lengthen)).await.unwrap().value
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_different_lanes_lose_no_update_of_one_record_sealed_or_not() {
    const MEMBERS: u16 = 4;
    const TURNS: usize = 5;
    let (cluster, mut seen) = (start_threaded(&Plan::default()), Vec::new());
    for _ in 0..3 {
        let mut members = JoinSet::new();
        for member in 0..MEMBERS {
            let client = cluster.client(member).await;
            members.spawn(async move {
                let mut seen = Vec::new();
                for _ in 0..TURNS {
                    seen.push(count(&client).await);
                }
                seen
            });
        }
        seen.extend(members.join_all().await.concat());
        cluster.wait_until_sealed();
    }
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..3 * usize::from(MEMBERS) * TURNS));
}
