//! A hospital tries to stop a running shard through an index of claims. It is timed, so only `make slow-tests` runs it.

use std::time::{Duration, Instant};

use ledgerline_client::Transaction;

use crate::common::direct::Direct;
use crate::common::hostile::{A_FEW_SECONDS, HONEST, honest_work, scan_everywhere};
use crate::common::unchecked::write;
use crate::common::{TestCluster, replica};
use crate::exchange::{Exchange, harbor_plan};

/// Every claim that leaves a stage leaves a deleted row in that stage's part of the index. RocksDB
/// passes them one by one.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is timed, and takes a minute"]
async fn a_member_cannot_stop_a_shard_by_listing_a_stage_that_many_claims_have_left() {
    let cluster = TestCluster::start(&harbor_plan(1, 8));
    let (Exchange { hospital, .. }, honest) =
        (Exchange::open(&cluster).await, cluster.client(HONEST).await);
    let bill = "procedures=7 units=1000 charges=1 offer=1 replaces=none revision=0";
    for patient in 0..400 {
        for (table, record, stage) in [
            ("claim", bill, "stage=submitted"),
            ("void", "returned=0 replaced_by=none", "stage=voided"),
        ] {
            let writes = |transaction: &Transaction| {
                for id in 0..250 {
                    transaction.create(format!("{table}/r0/~{patient:022}/m2/m0/{id}"), record);
                    transaction.put(format!("status/r0/~{patient:022}/m2/m0/{id}"), stage);
                }
            };
            write(&hospital, writes).await.unwrap();
        }
    }
    cluster.wait_until_sealed();
    tokio::time::sleep(Duration::from_secs(5)).await;

    // Both listings are empty.
    let (never_used, left) =
        ("status.by_provider/0/m2/denied/", "status.by_provider/0/m2/submitted/");
    let mut direct = Direct::connect(&cluster, 2);
    for prefix in [never_used, left] {
        let began = Instant::now();
        (0..20).for_each(|_| assert_eq!(direct.scan(replica(0, 0), prefix), []));
        println!("one listing of {prefix} takes {:?}", began.elapsed() / 20);
    }

    let _connections = scan_everywhere(&cluster, 2, never_used, 1_500);
    let (saved, pause) = honest_work(&honest, Duration::from_secs(10)).await;
    println!("control: {saved} saved in 10 s, and none for {pause:?}");
    assert!(pause < A_FEW_SECONDS, "the machine is too busy for this test");

    let _connections = scan_everywhere(&cluster, 2, left, 1_500);
    let (saved, pause) = honest_work(&honest, Duration::from_secs(30)).await;
    println!("attack: {saved} saved in 30 s, and none for {pause:?}");
    assert!(pause < A_FEW_SECONDS, "nothing was saved for {pause:?}");
}
