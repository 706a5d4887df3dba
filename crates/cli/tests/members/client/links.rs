//! Members whose way to the replicas is long or narrow.

use std::time::Duration;

use ledgerline_client::Options;

use super::{patient, put, start, write};
use crate::common::wire::{MEGABYTE, Wire, client_behind};

const KEY: &str = "rec/r0/g/large";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_megabyte_is_saved_in_ten_times_as_long_as_its_copies_take_to_send() {
    let (cluster, up) = (start(1), Wire::of_20_mbit());
    let client = client_behind(&cluster, &up, &Wire::of_20_mbit()).await;
    let options = Options { timeout: Duration::from_secs(24), ..patient() };
    write(&client, options, |it| it.put(KEY, vec![7; MEGABYTE])).await.unwrap();
    assert!(up.megabytes() <= 12, "{} copies fill the link", up.megabytes());
}

/// The copies take longer than an epoch stays open, and the other shard has its part at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_is_saved_although_one_of_its_parts_takes_seven_seconds_to_send() {
    let cluster = start(2);
    let client = client_behind(&cluster, &Wire::of_20_mbit(), &Wire::of_20_mbit()).await;
    let saved = write(&client, patient(), |transaction| {
        (0..3).for_each(|number| transaction.put(format!("{KEY}{number}"), vec![7; MEGABYTE]));
        transaction.put("rec/r1/g/small", "x");
    });
    saved.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_replica_is_asked_twice_for_a_megabyte_that_is_arriving() {
    let (cluster, down) = (start(1), Wire::of_20_mbit());
    put(&cluster.client(0).await, KEY, &"x".repeat(MEGABYTE)).await;
    let client = client_behind(&cluster, &Wire::of_20_mbit(), &down).await;
    let read = super::run(&client, |transaction| async move { transaction.get(KEY).await });
    assert_eq!(read.await.unwrap().value.unwrap().len(), MEGABYTE);
    assert!(down.megabytes() <= 6, "{} copies fill the link", down.megabytes());
}
